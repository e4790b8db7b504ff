package epcis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func readUnpacking(members string) (*Document, error) {
	return ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[
		{"type":"AggregationEvent","action":"DELETE","eventTime":"2026-01-01T00:00:00Z","parentID":"urn:parent",` + members + `}]}}`))
}

func TestEventLargerThanEntryIsMappedCompletely(t *testing.T) {
	var children []string
	for number := range 2500 {
		children = append(children, fmt.Sprintf("urn:child:%0500d", number))
	}
	document, err := readUnpacking(`"childQuantityList":[{"epcClass":"urn:a"},{"epcClass":"urn:b"}],"childEPCs":["` + strings.Join(children, `","`) + `"]`)
	if err != nil {
		t.Fatal(err)
	}
	events := slices.Collect(document.MapEvent(0))
	if len(events) != len(children)+3 || !strings.Contains(string(events[0].Payload), `"urn:a"}],"childEPCs":["`+children[0]) {
		t.Fatalf("%d events, expected %d; the first has payload %.400s", len(events), len(children)+3, events[0].Payload)
	}
	expected, _ := ParseFacts([]byte("urn:parent"), events[0].SourcePayload)
	if facts, _ := ParseFacts([]byte("urn:parent"), events[0].Payload); facts != expected {
		t.Errorf("the parent's facts are %+v, expected %+v", facts, expected)
	}
	for _, event := range events {
		if len(event.Payload) > entry.MaxEntryBytes/2 || !strings.Contains(string(event.Payload), event.Key) {
			t.Fatalf("the payload of key %.40q has %d bytes, or lacks the key", event.Key, len(event.Payload))
		}
	}
}

func TestDocumentWithUnstorableEventIsRefused(t *testing.T) {
	for name, members := range map[string]string{
		"large extension":    `"urn:note":"` + strings.Repeat("x", entry.MaxEntryBytes) + `"`,
		"long key":           `"childEPCs":["urn:a","` + strings.Repeat("x", entry.MaxKeyBytes+1) + `"]`,
		"unpaired surrogate": `"childEPCs":["urn:\ud83d","urn:\ud83e"]`,
	} {
		if _, err := readUnpacking(members); err == nil || !strings.Contains(err.Error(), "event 1 of eventList") {
			t.Errorf("%s: ReadDocument returned %v, expected an error that names event 1", name, err)
		}
	}
}

func TestShortNamesAreNormalized(t *testing.T) {
	for spelling, expected := range map[string]string{
		"https://id.gs1.org/gtin/9521234000013/lot/L/ser/lot": "01/09521234000013/21/lot",
		"https://example.com/01/09521234000013/ser/A2":        "01/09521234000013/21/A2",
		"https://example.com/assets/giai/9521234B4":           "8004/9521234B4",
	} {
		document, err := readUnpacking(`"childEPCs":["` + spelling + `"]`)
		if err != nil {
			t.Fatal(err)
		}
		event := slices.Collect(document.MapEvent(0))[1]
		if event.Key != digitalLinkPrefix+expected {
			t.Errorf("Key = %q, expected %q", event.Key, digitalLinkPrefix+expected)
		}
		if event.SourceKey != spelling {
			t.Errorf("SourceKey = %q, expected %q", event.SourceKey, spelling)
		}
	}
}

func TestEntriesFitAndIdentifyClassesByTheirParent(t *testing.T) {
	for classCount, expectedCounts := range map[int][]int{3: {1}, 1500: {1, 501}} {
		var elements []string
		for number := range classCount {
			elements = append(elements, fmt.Sprintf(`{"epcClass":"urn:lot:%d"}`, number))
		}
		document := testutil.Must(readUnpacking(`"childQuantityList":[` + strings.Join(elements, ",") + `]`))
		var sourceCounts []int
		eventCount := 0
		for mapped := range document.MapEntries(0) {
			testutil.RequireNoError(t, (&entry.Entry{Kind: entry.KindEvents, Events: mapped.Events}).ValidateFields())
			sourceCounts, eventCount = append(sourceCounts, len(mapped.SourceEvents)), eventCount+len(mapped.Events)
		}
		if !slices.Equal(sourceCounts, expectedCounts) || eventCount != classCount+1 {
			t.Errorf("%d classes gave %d events and %v source events, expected %d and %v", classCount, eventCount, sourceCounts, classCount+1, expectedCounts)
		}
	}
}
