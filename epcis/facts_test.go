package epcis

import (
	"strings"
	"testing"
)

func TestDeleteEmptiesParentOnlyIfItListsNoOtherObject(t *testing.T) {
	for list, expected := range map[string]bool{
		`"childEPCs":[]`: true, `"epcList":[]`: true, `"epcList":["urn:parent"]`: true,
		`"childEPCs":["urn:a"]`: false, `"epcList":["urn:a"]`: false, `"epcList":["urn:a"],"childEPCs":[]`: false, `"quantityList":[{"epcClass":"urn:c"}]`: false,
	} {
		for _, eventType := range []string{"AggregationEvent", "AssociationEvent"} {
			// Writers refuse a quantityList here, but stored events have it.
			key := "urn:parent"
			payload := `{"eventTime":"2026-03-01T08:00:00Z","type":"` + eventType + `","action":"DELETE","parentID":"urn:parent",` + list + `}`
			if !strings.HasPrefix(list, `"quantityList"`) {
				event := mapEventMembers(t, `"type":"`+eventType+`","action":"DELETE","parentID":"urn:parent",`+list)[0]
				key, payload = event.Key, string(event.Payload)
			}
			if facts, _ := ParseFacts([]byte(key), []byte(payload)); facts.UnpacksAll != expected {
				t.Errorf("%s: UnpacksAll = %t, expected %t", payload, facts.UnpacksAll, expected)
			}
		}
	}
}
