package epcis

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	benchmarkKey    = "https://id.gs1.org/01/09521234000013/21/4711"
	benchmarkHeader = `{"@context":["https://ref.gs1.org/standards/epcis/epcis-context.jsonld"],"eventTime":"2026-03-01T08:00:00.000+01:00","eventTimeZoneOffset":"+01:00",` +
		`"readPoint":{"id":"urn:epc:id:sgln:9521234.00777.0"},"bizLocation":{"id":"urn:epc:id:sgln:9521234.00888.0"},"disposition":"in_progress",`
	benchmarkHandOver = `"type":"ObjectEvent","action":"OBSERVE","bizStep":"receiving","epcList":["urn:epc:id:sgtin:9521234.000001.4711"],` +
		`"sourceList":[{"type":"possessing_party","source":"urn:epc:id:pgln:9521234.00001"}],"destinationList":[{"type":"possessing_party","destination":"urn:epc:id:pgln:9521234.00002"}]}`
)

var benchmarkPayloads = []struct{ name, payload string }{
	{"plain", `{"holder":"Maersk"}`},
	{"observation", benchmarkHeader + `"type":"ObjectEvent","action":"OBSERVE","bizStep":"inspecting","epcList":["urn:epc:id:sgtin:9521234.000001.4711"]}`},
	{"hand-over with ID", benchmarkHeader + `"eventID":"urn:uuid:374d95fc-9457-4a51-bd6a-0bba133845a8",` + benchmarkHandOver},
	{"hand-over", benchmarkHeader + benchmarkHandOver},
	{"packing", benchmarkHeader + `"type":"AggregationEvent","action":"ADD","bizStep":"packing","parentID":"https://id.gs1.org/00/095212340000000013",` +
		`"childEPCs":["` + benchmarkKey + `"],"urn:chainlog:objectsHash":"d093ab2552cd1a3c:"}`},
}

func BenchmarkParseFacts(b *testing.B) {
	for _, sample := range benchmarkPayloads {
		b.Run(sample.name, func(b *testing.B) {
			key, payload := []byte(benchmarkKey), []byte(sample.payload)
			b.ReportAllocs()
			for b.Loop() {
				ParseFacts(key, payload)
			}
		})
	}
}

func BenchmarkCheckEvents(b *testing.B) {
	for _, sample := range benchmarkPayloads {
		b.Run(sample.name, func(b *testing.B) {
			event := entry.Event{Type: "receiving", Key: []byte("urn:epc:id:sgtin:9521234.000001.4711"), Payload: []byte(sample.payload)}
			b.ReportAllocs()
			for b.Loop() {
				if err := CheckEvents(event); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkMapDocument reads and maps a document of 100 hand-overs.
func BenchmarkMapDocument(b *testing.B) {
	events := slices.Repeat([]string{benchmarkHeader + benchmarkHandOver}, 100)
	data := []byte(`{"type":"EPCISDocument","epcisBody":{"eventList":[` + strings.Join(events, ",") + `]}}`)
	b.ReportAllocs()
	for b.Loop() {
		document := testutil.Must(ReadDocument(bytes.NewReader(data)))
		for index := range document.CountEvents() {
			_ = slices.Collect(document.MapEntries(index))
		}
	}
}
