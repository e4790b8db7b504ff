package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func formatElements(format string, count int) string {
	elements := make([]string, count)
	for index := range elements {
		elements[index] = fmt.Sprintf(format, index)
	}
	return "[" + strings.Join(elements, ",") + "]"
}

// An outbox that does not recognize an input appends it again. The expected IDs are those that
// commit 85b67b10b040 gives the last entry, and they depend on all entries before it.
func TestOutboxIDsOfEPCISEventsAreThoseOfTheFirstRelease(t *testing.T) {
	objects := formatElements(`"urn:epc:id:sgtin:0614141.107346.%d"`, 1500)
	for name, testCase := range map[string]struct{ members, expectedID string }{
		"transformation": {`"type":"TransformationEvent","inputEPCList":["urn:a"],"outputEPCList":` + objects, "04d274650000000000000004c13dc8a87c934ed3449994c96cbf568c"},
		"empty lists": {
			`"type":"TransactionEvent","action":"ADD","inputEPCList":[],"inputQuantityList":[],"childEPCs":[],"childQuantityList":[],"epcList":[ ],"quantityList":[],` +
				`"bizTransactionList":` + formatElements(`{"bizTransaction":"urn:order:%d"}`, 1500),
			"8952a5e0000000000000000440faefc10ca78707a45ac98d1949d8ef",
		},
		"error declaration of a hold": {
			`"type":"ObjectEvent","action":"OBSERVE","bizStep":"customs_hold","errorDeclaration":{"declarationTime":"2026-03-02T08:00:00Z"},"epcList":` + objects,
			"500f81640000000000000004833f2d696b7335e1c6371b4e6fd7ebea",
		},
	} {
		document, err := epcis.ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"eventTime":"2026-03-01T08:00:00Z","rcx:note":"` +
			strings.Repeat("x", 2000) + `",` + testCase.members + `}]}}`))
		testutil.RequireNoError(t, err)
		var ids outboxIDs
		var lastID []byte
		for input := range mapEPCISDocument(document) {
			testutil.RequireNoError(t, (&entry.Entry{Kind: entry.KindEvents, Events: input.events}).ValidateFields())
			lastID = ids.computeNextID(input)
		}
		if actualID := hex.EncodeToString(lastID); actualID != testCase.expectedID {
			t.Errorf("%s: the last ID is %s, expected %s", name, actualID, testCase.expectedID)
		}
	}
}

func TestFailedUploadIsDueAgainWhileTheInputIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*uploadRetryInterval)
		defer cancel()
		run := outboxRun{uploadErr: context.DeadlineExceeded, uploadTime: time.Now()}
		for range batchInputs(ctx, func(func(inputEntry) bool) { <-ctx.Done() }, run.getRetryDelay) {
			if !run.mayUpload() {
				t.Error("an empty batch came before the upload was due")
			}
			return
		}
		t.Fatal("no batch started another upload")
	})
}

// Commit 85b67b10b040 stored no digests.
func TestLinesAfterACorrectedOneWithoutADigestAreRecognized(t *testing.T) {
	outbox := testutil.Must(client.OpenOutbox(t.TempDir(), "nl/rtm"))
	defer func() { testutil.RequireNoError(t, outbox.Close()) }()
	newInput := func(eventType string) inputEntry {
		return inputEntry{events: []entry.Event{{Type: eventType, Key: []byte("key")}}}
	}
	var ids outboxIDs
	for _, input := range []inputEntry{newInput("mistyped"), newInput("later")} {
		testutil.RequireNoError(t, outbox.Enqueue(client.OutboxEntry{ID: ids.computeNextID(input), Events: input.events}))
	}
	matcher := outboxIDMatcher{outbox: outbox, candidates: []outboxIDs{{}}}
	testutil.RequireNoError(t, matcher.loadRefused())
	matcher.candidates = testutil.Must(matcher.findMatch(newInput("corrected"))).candidates
	if !testutil.Must(matcher.findMatch(newInput("later"))).isKnown {
		t.Fatal("the second line counts as new")
	}
}
