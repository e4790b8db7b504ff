package main

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestProvedEntryWithADeeplyNestedPayloadIsValidJSON(t *testing.T) {
	for depth := 9990; depth <= 10_001; depth++ {
		payload := []byte(strings.Repeat("[", depth) + strings.Repeat("]", depth))
		var proved verifier.ProvedEntry
		proved.Position, proved.Entry = 2, &entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{entry.NewEvent("scan", []byte("key"), payload)}}
		encoded, err := json.Marshal(formatProvedEntry(&proved))
		testutil.RequireNoError(t, err)
		var decoded struct {
			Events []struct {
				Payload       json.RawMessage `json:"payload"`
				PayloadBase64 []byte          `json:"payload_base64"`
			} `json:"events"`
		}
		testutil.RequireNoError(t, json.Unmarshal(encoded, &decoded))
		if event := decoded.Events[0]; !bytes.Equal(event.Payload, payload) && !bytes.Equal(event.PayloadBase64, payload) {
			t.Errorf("the output lacks the payload of %d levels", depth)
		}
	}
}
