package custody

import (
	"encoding/json"
	"testing"
)

func TestShipmentWithAnEventTimeBeforeYearZeroEncodesAsJSON(t *testing.T) {
	const eventTime = `{"eventTime":"0000-01-01T00:00:00+01:00",`
	c := newTester(t)
	c.Append("box", "loaded", eventTime+`"holder":"carrier"}`)
	c.Append("box", "packing", eventTime+formatPacking("ADD", "tote", "box")+`}`)
	c.requireHolder("box", "carrier")
	if _, err := json.Marshal(c.getShipment("box")); err != nil {
		t.Error(err)
	}
}
