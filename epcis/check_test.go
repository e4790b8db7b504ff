package epcis

import (
	"cmp"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCheckOfEventsMatchesTheSharedVectors(t *testing.T) {
	var vectors []struct {
		Type, Key, Problem string
		Payload            json.RawMessage
	}
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile("../testdata/payload_vectors.json")), &vectors))
	for _, vector := range vectors {
		err := CheckEvents(entry.Event{Type: cmp.Or(vector.Type, "scan"), Key: []byte(cmp.Or(vector.Key, "box")), Payload: vector.Payload})
		if (err == nil) != (vector.Problem == "") || err != nil && !strings.Contains(err.Error(), vector.Problem) {
			t.Errorf("key %q with payload %s: err = %v, expected the problem %q", vector.Key, vector.Payload, err, vector.Problem)
		}
	}
}

func TestUnambiguousSpellingsGiveTheSameFacts(t *testing.T) {
	for _, eventTime := range []string{"2026-03-01T09:00:00+0100", "2026-03-01 09:00:00+01:00", "2026-03-01 09:00:00.000 +01", "2026-03-01t08:00z", "20260301T023000-0530", "2026-03-01 08:00:00 UTC"} {
		facts, _ := ParseFacts([]byte("lot"), []byte(`{"type":"AggregationEvent","action":"DELETE","eventTime":"`+eventTime+`","parentID":"tote","childQuantityList":[{"epcClass":"lot","quantity":"2.5"}]}`))
		if !facts.Time.Equal(time.Date(2026, time.March, 1, 8, 0, 0, 0, time.UTC)) || facts.Packing != Unpacked || facts.Quantity.Amount != 2.5 {
			t.Errorf("eventTime %q gives %+v, expected an unpacking of 2.5 at 08:00 UTC", eventTime, facts)
		}
	}
}

func TestDocumentIsRefusedForWhatTheRulesWouldMisread(t *testing.T) {
	for problem, members := range map[string]string{
		"action is missing": `"type":"AggregationEvent","parentID":"urn:tote","childEPCs":["urn:box"]`,
		"a quantity in":     `"type":"AggregationEvent","action":"DELETE","parentID":"urn:tote","childQuantityList":[{"epcClass":"urn:lot","quantity":"1,000"}]`,
		"Digital Link":      `"type":"ObjectEvent","action":"OBSERVE","epcList":["urn:box","https://example.com/21/7/01/09521234000013"]`,
	} {
		_, err := ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"eventTime":"2026-03-01T08:00:00Z",` + members + `}]}}`))
		if err == nil || !strings.Contains(err.Error(), problem) {
			t.Errorf("%s: err = %v, expected %q", members, err, problem)
		}
		if _, err := ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"eventTime":"2026-03-01T08:00:00Z","errorDeclaration":{"declarationTime":"2026-03-02T08:00:00Z"},` + members + `}]}}`)); err != nil {
			t.Errorf("%s: err = %v, expected that its error declaration is accepted", members, err)
		}
	}
}

func TestByteOrderMarkIsRefusedOnlyBeforeCustodyMembers(t *testing.T) {
	for payload, isRefused := range map[string]bool{
		`{"holder":"a"}`: true, `{"bizStep":"receiving"}`: true, `{"parentID":"tote"}`: true, `{"errorDeclaration":{}}`: true,
		`{"holder":null,"weight":1}`: false, `holder,weight`: false, ``: false,
	} {
		err := CheckEvents(entry.Event{Type: "scan", Key: []byte("box"), Payload: []byte("\uFEFF" + payload)})
		if (err != nil) != isRefused || err != nil && !strings.Contains(err.Error(), "byte order mark") {
			t.Errorf("payload %s: err = %v, expected isRefused = %t", payload, err, isRefused)
		}
	}
}
