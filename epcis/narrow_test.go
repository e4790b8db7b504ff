package epcis

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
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
	const members = `"type":"TransformationEvent","inputEPCList":["urn:a","urn:b"],"outputEPCList":["urn:c","urn:d"]`
	events := mapEventMembers(t, members)
	wholeFacts, _ := ParseFacts(nil, events[0].Payload)
	wholeHash, _ := HashSharedContent(events[0].Payload)
	expectedID := gjson.GetBytes(events[1].Payload, "transformationID").Str
	for _, event := range events[1:] {
		facts, _ := ParseFacts(nil, event.Payload)
		hash, isEvent := HashSharedContent(event.Payload)
		if id := gjson.GetBytes(event.Payload, "transformationID").Str; id == "" || id != expectedID || facts != wholeFacts || !isEvent || hash != wholeHash {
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
	if expected := `{"eventTime":"2026-03-01T08:00:00Z","type":"TransformationEvent","outputEPCList":["urn:d"]}`; string(events[1].SourcePayload) != expected {
		t.Errorf("SourcePayload = %s, expected %s", events[1].SourcePayload, expected)
	}
}

func TestNarrowedEventWithoutObjectsKeepsItsEmptyList(t *testing.T) {
	events := mapEventMembers(t, `"type":"ObjectEvent","action":"OBSERVE","epcList":[],"bizTransactionList":[{"bizTransaction":"urn:a"},{"bizTransaction":"urn:b"}]`)
	if !gjson.GetBytes(events[1].Payload, "epcList").IsArray() {
		t.Errorf("payload %s has no epcList", events[1].Payload)
	}
}

func TestCorrectionOfBusinessTransactionsChangesEachCopysFingerprint(t *testing.T) {
	getSecondFingerprint := func(names ...string) uint64 {
		list := `{"bizTransaction":"` + strings.Join(names, `"},{"bizTransaction":"`) + `"}`
		event := mapEventMembers(t, `"type":"ObjectEvent","action":"OBSERVE","epcList":[],"bizTransactionList":[`+list+`]`)[1]
		facts, _ := ParseFacts([]byte(event.Key), event.Payload)
		return facts.Fingerprint
	}
	var err error
	if getSecondFingerprint("urn:a", "urn:b", "urn:c") == getSecondFingerprint("urn:a", "urn:b") {
		err = errors.New("the correction has the original's fingerprint")
	}
	testutil.ExpectFailure(t, "has the original's fingerprint", err)
}

func TestErrorDeclarationHasNoTypeThatEndsAShipment(t *testing.T) {
	event := mapEventMembers(t, `"type":"ObjectEvent","action":"DELETE","bizStep":"destroying","epcList":["urn:a"],"errorDeclaration":{}`)[0]
	if event.Type != "destroying.errorDeclaration" || event.SourceType != "destroying" {
		t.Errorf("Type = %q and SourceType = %q, expected destroying.errorDeclaration and destroying", event.Type, event.SourceType)
	}
}

func TestCorrectionThatItsDeclarationWouldWithdrawIsRefused(t *testing.T) {
	formatEvent := func(members string, names ...string) string {
		return `{` + members + `"type":"ObjectEvent","eventTime":"2026-03-01T08:00:00Z","action":"OBSERVE","bizStep":"receiving","epcList":[],` +
			`"destinationList":[{"type":"possessing_party","destination":"urn:importer"}],` +
			`"bizTransactionList":[{"bizTransaction":"` + strings.Join(names, `"},{"bizTransaction":"`) + `"}]}`
	}
	const declared = `"errorDeclaration":{},`
	original, declaration, correction := formatEvent("", "urn:a", "urn:b", "urn:c"), formatEvent(declared, "urn:a", "urn:b", "urn:c"), formatEvent("", "urn:a", "urn:b")
	for name, test := range map[string]struct {
		events        []string
		expectedError string
	}{
		"shorter list":         {[]string{original, declaration, correction}, `event 3 of eventList: under key "urn:b"`},
		"correction first":     {[]string{correction, declaration}, `event 1 of eventList: under key "urn:b"`},
		"one transaction":      {[]string{declaration, formatEvent("", "urn:c")}, `event 2 of eventList: under key "urn:c"`},
		"longer list":          {[]string{formatEvent(declared, "urn:b"), correction}, `event 2 of eventList: under key "urn:b"`},
		"other order":          {[]string{original, formatEvent(declared, "urn:c", "urn:b", "urn:a")}, `event 1 of eventList: under key "urn:a", the errorDeclaration of event 2 would miss`},
		"both orders":          {events: []string{original, declaration, formatEvent(declared, "urn:c", "urn:b", "urn:a")}},
		"same first key":       {events: []string{original, formatEvent(declared, "urn:a", "urn:c", "urn:b")}},
		"other order with ID":  {events: []string{formatEvent(`"eventID":"urn:e",`, "urn:a", "urn:b"), formatEvent(`"eventID":"urn:e",`+declared, "urn:b", "urn:a")}},
		"only a withdrawal":    {events: []string{original, declaration}},
		"no declaration":       {events: []string{original, correction}},
		"withdrawn correction": {events: []string{declaration, correction, formatEvent(declared, "urn:a", "urn:b")}},
		"correction with ID":   {events: []string{original, declaration, formatEvent(`"eventID":"urn:e",`, "urn:a", "urn:b")}},
	} {
		_, err := ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":[` + strings.Join(test.events, ",") + `]}}`))
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestOrderOfBusinessTransactionsChangesNoCopysFingerprint(t *testing.T) {
	getFingerprint := func(index int, first, second string) uint64 {
		event := mapEventMembers(t, `"type":"ObjectEvent","action":"OBSERVE","epcList":[],"bizTransactionList":[{"bizTransaction":"`+first+`"},{"bizTransaction":"`+second+`"}]`)[index]
		facts, _ := ParseFacts([]byte(event.Key), event.Payload)
		return facts.Fingerprint
	}
	var err error
	if getFingerprint(0, "urn:a", "urn:b") != getFingerprint(1, "urn:b", "urn:a") {
		err = errors.New("the fingerprint under urn:a depends on the order")
	}
	testutil.ExpectFailure(t, "depends on the order", err)
}
