package ingest

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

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
		var chain lineChain
		var id inputID
		var lastID []byte
		for input := range MapEPCISDocument(document) {
			testutil.RequireNoError(t, (&entry.Entry{Kind: entry.KindEvents, Events: input.Events}).ValidateFields())
			if chain.addEntry(input); chain.count == 1 {
				id = chain.deriveInputID()
			}
			lastID = chain.encodeID(id)
		}
		if actualID := hex.EncodeToString(lastID); actualID != testCase.expectedID {
			t.Errorf("%s: the last ID is %s, expected %s", name, actualID, testCase.expectedID)
		}
	}
}

func TestFailedUploadIsDueAgainWhileTheInputIsIdle(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*uploadRetryInterval)
		defer cancel()
		run := Run{uploadErr: context.DeadlineExceeded, uploadTime: time.Now()}
		for range batchInputs(ctx, func(func(Entry) bool) { <-ctx.Done() }, outboxBatchDelay, run.getRetryDelay) {
			if !run.mayUpload() {
				t.Error("an empty batch came before the upload was due")
			}
			return
		}
		t.Fatal("no batch started another upload")
	})
}
