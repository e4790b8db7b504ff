package epcis

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// describeCustodyEffects lists what the custody rules read of each log event of a document with eventList.
func describeCustodyEffects(eventList string) (effects []string, _ error) {
	document, err := ReadDocument(strings.NewReader(`{"type":"EPCISDocument","epcisBody":{"eventList":` + eventList + `}}`))
	if err != nil {
		return nil, err
	}
	for index := range document.CountEvents() {
		for event := range document.MapEvent(index) {
			facts, _ := ParseFacts([]byte(event.Key), event.Payload)
			effects = append(effects, fmt.Sprint(event.Key, " ", event.Type, " ", facts.IsErrorDeclaration, facts.Packing, facts.IsByQuantity, facts.UnpacksAll))
		}
	}
	return effects, nil
}

func TestVariantOfADocumentIsUnderstoodOrRefused(t *testing.T) {
	const (
		start       = `{"eventTime":"2026-03-01T08:00:00Z",`
		aggregation = start + `"type":"AggregationEvent","parentID":"urn:tote",`
		hold        = start + `"type":"ObjectEvent","action":"OBSERVE","bizStep":"customs_hold","epcList":["urn:box"]}`
	)
	for _, test := range []struct{ name, events, standardText, variantText string }{
		{"a type with a prefix", aggregation + `"action":"ADD","childEPCs":["urn:box"]}`, `"AggregationEvent"`, `"epcis:AggregationEvent"`},
		{"a misspelled list of children", aggregation + `"action":"DELETE","childEPCs":["urn:box"]}`, `"childEPCs"`, `"childEpcList"`},
		{"an errorDeclaration of nulls", hold, `"action"`, `"errorDeclaration":{"declarationTime":null,"reason":null},"action"`},
		{"eventList twice", hold + "," + hold, `},{`, `}],"eventList":[{`},
	} {
		t.Run(test.name, func(t *testing.T) {
			expected := testutil.Must(describeCustodyEffects("[" + test.events + "]"))
			actual, refusal := describeCustodyEffects("[" + strings.Replace(test.events, test.standardText, test.variantText, 1) + "]")
			if refusal == nil && !slices.Equal(actual, expected) {
				t.Errorf("the variant is accepted with the effects %q, expected %q", actual, expected)
			}
		})
	}
}
