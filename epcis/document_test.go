package epcis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/jsonscan"
)

const (
	containerKey    = "urn:epc:id:bic:RCXU1234565"
	firstPalletKey  = "https://id.gs1.org/00/195212340000000010"
	secondPalletKey = "https://id.gs1.org/00/195212340000000027"
	shipperKey      = "https://id.gs1.org/417/9521234000013"
	carrierKey      = "https://id.gs1.org/417/9529876000026"
)

func readJourney(t testing.TB) []byte {
	data, err := os.ReadFile("testdata/journey.jsonld")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func mapDocument(t *testing.T, data []byte) [][]LogEvent {
	t.Helper()
	document, err := ReadDocument(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	var groups [][]LogEvent
	for index := range document.CountEvents() {
		groups = append(groups, slices.Collect(document.MapEvent(index)))
	}
	return groups
}

func wrapEvent(members string) []byte {
	return []byte(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"ObjectEvent","eventTime":"2026-03-01T08:00:00Z",` + members + `}]}}`)
}

func TestEventsGetKeysAndTypes(t *testing.T) {
	var actual []string
	for index, group := range mapDocument(t, readJourney(t)) {
		for _, event := range group {
			actual = append(actual, fmt.Sprint(index, " ", event.Type, " ", event.Key))
		}
	}
	expected := []string{
		"0 packing " + containerKey, "0 packing " + firstPalletKey, "0 packing " + secondPalletKey,
		"1 shipping " + containerKey, "2 receiving " + containerKey, "3 receiving " + containerKey,
		"4 AggregationEvent " + containerKey, "4 AggregationEvent " + firstPalletKey,
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}

func TestPayloadKeepsContextOrderAndSpelling(t *testing.T) {
	const format = `{"@context":["https://ref.gs1.org/standards/epcis/2.0.0/epcis-context.jsonld",{"rcx":"https://ridgeway.example/epcis/"}],` +
		`"type":"AggregationEvent","eventTime":"2026-03-01T08:00:00+01:00","eventTimeZoneOffset":"+01:00","action":"ADD","bizStep":"packing",` +
		`"parentID":"urn:epc:id:bic:RCXU1234565","childEPCs":[%s],"rcx:grossWeight":1250.50%s}`
	first, second := `"urn:epc:id:sscc:9521234.1000000001"`, `"https://id.ridgeway.example/00/195212340000000027"`
	group := mapDocument(t, readJourney(t))[0]
	for index, children := range []string{first + "," + second, first, second} {
		identity := ""
		if index != 0 {
			identity = fmt.Sprintf(`,%q:%s`, objectsHashName, buildIdentityMembers(jsonscan.Parse(group[0].Payload).GetRoot())[0].value)
		}
		if expected := fmt.Sprintf(format, children, identity); string(group[index].Payload) != expected {
			t.Errorf("payload %d is\n%s\nexpected\n%s", index, group[index].Payload, expected)
		}
	}
}

func TestWindowsFileGivesTheSameEvents(t *testing.T) {
	clean := readJourney(t)
	saved := append([]byte("\uFEFF"), bytes.ReplaceAll(clean, []byte("\n"), []byte("\r\n"))...)
	if !reflect.DeepEqual(mapDocument(t, saved), mapDocument(t, clean)) {
		t.Error("a byte order mark and CRLF changed the events")
	}
}

func TestLongPackingListCostsLinearBytes(t *testing.T) {
	const childCount = 5000
	children := make([]string, childCount)
	for index := range children {
		children[index] = fmt.Sprintf(`"urn:epc:id:sgtin:9521234.000001.%d"`, index)
	}
	group := mapDocument(t, wrapEvent(`"epcList":[`+strings.Join(children, ",")+`]`))[0]
	totalBytes := 0
	for _, event := range group {
		totalBytes += len(event.Payload)
	}
	if len(group) != childCount || totalBytes > 200*childCount {
		t.Errorf("%d children gave %d events of %d bytes in all", childCount, len(group), totalBytes)
	}
}

func TestKeysFallBackWithoutAnInstance(t *testing.T) {
	for members, expected := range map[string][]string{
		`"epcList":["a","b","a"],"quantityList":[{"epcClass":"c"}]`:                                        {"a", "b"},
		`"quantityList":[{"epcClass":"c"},{"epcClass":"d"}],"bizTransactionList":[{"bizTransaction":"t"}]`: {"c", "d"},
		`"epcList":[],"bizTransactionList":[{"bizTransaction":"t"}],"readPoint":{"id":"r"}`:                {"t"},
		`"readPoint":{"id":"r"},"eventID":"1","eventID":"2"`:                                               {"r"},
	} {
		var keys []string
		for _, event := range mapDocument(t, wrapEvent(members))[0] {
			keys = append(keys, event.Key)
		}
		if !slices.Equal(keys, expected) {
			t.Errorf("%s: keys are %q, expected %q", members, keys, expected)
		}
	}
}

func TestInvalidDocumentNamesTheCause(t *testing.T) {
	for document, expected := range map[string]string{
		"{\n\"type\":\n}":                                          "line 3",
		`<epcis:EPCISDocument/>`:                                   "undeclared namespace prefix",
		"{\"type\":\"\xff\"}":                                      "not valid UTF-8",
		`{"key":"k","type":"loaded"}`:                              `type is "loaded"`,
		`{"type":"EPCISDocument"}`:                                 "no eventList",
		string(wrapEvent(`"action":"ADD"`)):                        "event 1 of eventList: it names no object",
		string(wrapEvent(`"action":"delete"`)):                     `action is "delete"`,
		string(wrapEvent(`"type":"objectevent"`)):                  `type is "objectevent"`,
		string(wrapEvent(`"epcList":["a"],"bizstep":"receiving"`)): `must be spelled "bizStep"`,
		string(wrapEvent(`"epcList":"a"`)):                         "epcList is a JSON string",
		string(wrapEvent(`"epcList":["a",""]`)):                    "element 2 of epcList",
		string(wrapEvent(`"epcList":["a"],"epclist":["b"]`)):       "appears twice",
		string(bytes.Replace(wrapEvent(`"epcList":["a"]`), []byte("2026-03-01T"), []byte("01/03/2026 "), 1)): "RFC 3339",
	} {
		if _, err := ReadDocument(strings.NewReader(document)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected it to contain %q", document, err, expected)
		}
	}
}

func TestFactsFollowTheJourney(t *testing.T) {
	groups := mapDocument(t, readJourney(t))
	parse := func(event LogEvent) Facts {
		facts, ok := ParseFacts([]byte(event.Key), event.Payload)
		if !ok {
			t.Fatalf("ParseFacts refused %s", event.Payload)
		}
		return facts
	}
	const terminal = "https://id.gs1.org/414/9529876000101"
	for _, testCase := range []struct {
		event    LogEvent
		expected Facts
	}{
		{groups[0][0], Facts{IsParent: true}},
		{groups[0][2], Facts{Container: containerKey, Packing: Packed}},
		{groups[1][0], Facts{Holder: shipperKey, Recipient: carrierKey, Disposition: "in_transit"}},
		{groups[2][0], Facts{Holder: carrierKey, Location: terminal}},
		{groups[3][0], Facts{Holder: carrierKey, Location: terminal, IsErrorDeclaration: true}},
		{groups[4][0], Facts{IsParent: true}},
		{groups[4][1], Facts{Container: containerKey, Packing: Unpacked}},
		{LogEvent{Key: "p", Payload: []byte(`{"type":"AggregationEvent","eventTime":"2026-03-04T08:30:00Z","action":"DELETE","parentID":"p"}`)}, Facts{IsParent: true, UnpacksAll: true}},
	} {
		actual := parse(testCase.event)
		actual.Identity, actual.Time, actual.HasTime = Identity{}, time.Time{}, false
		if actual != testCase.expected {
			t.Errorf("%s: got %+v, expected %+v", testCase.event.Payload, actual, testCase.expected)
		}
	}
	shipping, receiving, declaration := parse(groups[1][0]), parse(groups[2][0]), parse(groups[3][0])
	if declaration.Identity != receiving.Identity || declaration.Identity == shipping.Identity {
		t.Errorf("fingerprints: shipping %x, receiving %x, its declaration %x", shipping.Identity, receiving.Identity, declaration.Identity)
	}
	for _, payload := range []string{``, `{"holder":"x"}`, `"eventTime"`, `{"eventTime":"2026-03-04T08:30:00Z"}`} {
		if _, ok := ParseFacts(nil, []byte(payload)); ok {
			t.Errorf("ParseFacts accepted %s", payload)
		}
	}
}

func FuzzAcceptedDocumentGivesValidPayloads(f *testing.F) {
	f.Add(readJourney(f))
	f.Add(wrapEvent(`"quantityList":[{"epcClass":"c"},{"epcClass":"d"}]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := ReadDocument(bytes.NewReader(data)); err != nil {
			return
		}
		for _, event := range slices.Concat(mapDocument(t, data)...) {
			if event.Key == "" || !json.Valid(event.Payload) {
				t.Errorf("key %q has payload %s", event.Key, event.Payload)
			}
		}
	})
}
