package main

import (
	"bytes"
	"encoding/json"
	"testing"
	"unicode"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func FuzzRecordIsOneLineThatKeepsItsEvent(f *testing.F) {
	f.Add("loaded", []byte("Malmö <1>"), []byte(`{"z": 1.50}`))
	f.Add("a\"b\\", []byte("\xff\n"), []byte("\x1b[2J"))
	f.Add("\u2028", []byte("k"), []byte("{\r\n}"))
	f.Add("", []byte("k"), []byte(""))
	f.Fuzz(func(t *testing.T, eventType string, key, payload []byte) {
		content := &entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: eventType, Key: key, Payload: payload}}}
		if content.ValidateFields() != nil {
			return
		}
		record := &client.Record{Entry: content, Subject: eventType}
		line, text := appendRecordJSON(nil, record), appendRecordText(nil, record)
		if bytes.IndexAny(line, "\r\n") != len(line)-1 || bytes.IndexFunc(text, unicode.IsControl) != len(text)-1 {
			t.Fatalf("%q or %q is not one printable line", line, text)
		}
		var decoded struct {
			Events [1]struct {
				Type, Key     string
				Payload       json.RawMessage
				KeyBase64     []byte `json:"key_base64"`
				PayloadBase64 []byte `json:"payload_base64"`
			}
		}
		if err := json.Unmarshal(line, &decoded); err != nil {
			t.Fatalf("%q is not JSON: %v", line, err)
		}
		event := decoded.Events[0]
		switch {
		case event.PayloadBase64 != nil:
			event.Payload = event.PayloadBase64
		case bytes.ContainsAny(payload, "\r\n"):
			return
		default:
			payload = bytes.TrimSpace(payload)
		}
		if event.Type != eventType || event.Key+string(event.KeyBase64) != string(key) || !bytes.Equal(event.Payload, payload) {
			t.Errorf("%q does not hold type %q, key %q and payload %q", line, eventType, key, payload)
		}
	})
}

func TestRejectedRecordShowsItsReasonAndNoContent(t *testing.T) {
	record := &client.Record{
		Entry:    &entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{{Type: "forged", Key: []byte("forged"), Payload: []byte(`"forged"`)}}},
		Rejected: entry.Errorf(entry.CodeInvalidSignature, "signature 0 does not match"),
	}
	for _, line := range [][]byte{appendRecordJSON(nil, record), appendRecordText(nil, record)} {
		if bytes.Contains(line, []byte("forged")) || !bytes.Contains(line, []byte(entry.CodeInvalidSignature)) {
			t.Errorf("a rejected record is printed as %q", line)
		}
	}
}
