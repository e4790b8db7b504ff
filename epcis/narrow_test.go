package epcis

import (
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

func mapEventMembers(t *testing.T, members string) []LogEvent {
	t.Helper()
	document, err := ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"eventTime":"2026-03-01T08:00:00Z",` + members + `}]}}`))
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(document.MapEvent(0))
}

func TestNarrowedTransformationsShareATransformationID(t *testing.T) {
	const members = `"type":"TransformationEvent","holder":"x","inputEPCList":["urn:a","urn:b"],"outputEPCList":["urn:c","urn:d"]`
	events := mapEventMembers(t, members)
	wholeFacts, _ := ParseFacts(nil, events[0].Payload)
	wholeHash, _ := ParseSharedContent(events[0].Payload)
	expectedID := getMember(events[1].Payload, "transformationID").GetString()
	for _, event := range events[1:] {
		facts, _ := ParseFacts(nil, event.Payload)
		hash, isEvent := ParseSharedContent(event.Payload)
		if id := getMember(event.Payload, "transformationID").GetString(); id == "" || id != expectedID || facts != wholeFacts || !isEvent || hash != wholeHash {
			t.Errorf("payload %s: expected transformationID %q, and the facts and content hash of the whole event", event.Payload, expectedID)
		}
	}
	if other := mapEventMembers(t, strings.Replace(members, "urn:a", "urn:e", 1))[1]; strings.Contains(string(other.Payload), expectedID) {
		t.Errorf("payload %s has the transformationID of another event", other.Payload)
	}
	if named := mapEventMembers(t, members+`,"transformationID":"urn:t"`)[1]; strings.Count(string(named.Payload), "transformationID") != 1 {
		t.Errorf("payload %s: expected only the writer's transformationID", named.Payload)
	}
	// Outboxes store hashes of this encoding.
	if expected := `{"eventTime":"2026-03-01T08:00:00Z","type":"TransformationEvent","holder":"x","outputEPCList":["urn:d"]}`; string(events[1].SourcePayload) != expected {
		t.Errorf("SourcePayload = %s, expected %s", events[1].SourcePayload, expected)
	}
}

func TestSharedContentIsEqualOnlyForCopiesOfOneEvent(t *testing.T) {
	const bill, otherBill = `{"bizTransaction":"urn:bill:1"}`, `{"bizTransaction":"urn:bill:2"}`
	var events [][]LogEvent
	for _, members := range []string{
		`"epcList":["urn:a"]`,
		`"epcList":["urn:b"]`,
		`"epcList":["urn:a","urn:b"]`,
		`"epcList":["urn:c","urn:b"]`,
		`"epcList":["urn:a","urn:b"],"bizTransactionList":[` + bill + `]`,
		`"epcList":["urn:a","urn:b"],"bizTransactionList":[` + otherBill + `]`,
		`"eventID":"urn:id","epcList":["urn:a","urn:b"],"bizTransactionList":[` + bill + `]`,
		`"eventID":"urn:id","epcList":["urn:a","urn:b"],"bizTransactionList":[` + otherBill + `]`,
		`"quantityList":[{"epcClass":"urn:a","quantity":1},{"epcClass":"urn:b"}]`,
		`"quantityList":[{"epcClass":"urn:a","quantity":2},{"epcClass":"urn:b"}]`,
		`"bizTransactionList":[` + bill + `]`,
		`"bizTransactionList":[` + otherBill + `]`,
		`"bizTransactionList":[` + bill + `,` + otherBill + `]`,
		`"eventID":"urn:id","bizTransactionList":[` + bill + `,` + otherBill + `]`,
	} {
		events = append(events, mapEventMembers(t, `"type":"ObjectEvent","action":"OBSERVE",`+members))
	}
	for index, copies := range events {
		first, _ := ParseSharedContent(copies[0].Payload)
		set := EventSet{}
		set.Add(first)
		for otherIndex, otherCopies := range events {
			for _, other := range otherCopies {
				if content, _ := ParseSharedContent(other.Payload); set.Contains(content) != (index == otherIndex) {
					t.Errorf("Contains is %t for %s and %s", index != otherIndex, copies[0].Payload, other.Payload)
				}
			}
		}
	}
}

func TestNarrowedEventWithoutObjectsKeepsItsEmptyList(t *testing.T) {
	events := mapEventMembers(t, `"type":"ObjectEvent","action":"OBSERVE","epcList":[],"bizTransactionList":[{"bizTransaction":"urn:a"},{"bizTransaction":"urn:b"}]`)
	if !getMember(events[1].Payload, "epcList").IsArray() {
		t.Errorf("payload %s has no epcList", events[1].Payload)
	}
}

func TestErrorDeclarationHasNoTypeThatEndsAShipment(t *testing.T) {
	event := mapEventMembers(t, `"type":"ObjectEvent","action":"DELETE","bizStep":"destroying","epcList":["urn:a"],"errorDeclaration":{"declarationTime":"2026-03-02T08:00:00Z"}`)[0]
	if event.Type != "destroying.errorDeclaration" || event.SourceType != "destroying" {
		t.Errorf("Type = %q and SourceType = %q, expected destroying.errorDeclaration and destroying", event.Type, event.SourceType)
	}
}

func getMember(payload []byte, name string) jsonscan.Value {
	return jsonscan.Parse(payload).GetRoot().GetMember(name)
}
