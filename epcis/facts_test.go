package epcis

import "testing"

func TestDeleteEmptiesParentOnlyIfItListsNoOtherObject(t *testing.T) {
	for list, expected := range map[string]bool{
		`"childEPCs":[]`: true, `"epcList":[]`: true, `"epcList":["urn:parent"]`: true,
		`"childEPCs":["urn:a"]`: false, `"epcList":["urn:a"]`: false, `"epcList":["urn:a"],"childEPCs":[]`: false, `"quantityList":[{"epcClass":"urn:c"}]`: false,
	} {
		for _, eventType := range []string{"AggregationEvent", "AssociationEvent"} {
			event := mapEventMembers(t, `"type":"`+eventType+`","action":"DELETE","parentID":"urn:parent",`+list)[0]
			if facts, _ := ParseFacts([]byte(event.Key), event.Payload); facts.UnpacksAll != expected {
				t.Errorf("%s: UnpacksAll = %t, expected %t", event.Payload, facts.UnpacksAll, expected)
			}
		}
	}
}
