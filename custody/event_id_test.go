package custody

import (
	"strings"
	"testing"
)

func TestCorrectionOfAPackingUnderTheSameEventIDCounts(t *testing.T) {
	const eventID = `,"eventID":"urn:event"`
	packing := formatPacking("ADD", "urn:tote", "urn:item")
	for name, test := range map[string]struct {
		wrongEvent, correction, key string
		expectedHoldCount           int
	}{
		"association": {strings.Replace(packing, "Aggregation", "Association", 1), packing, "urn:item", 1},
		"observation": {formatQuantityPacking("OBSERVE", "urn:tote", `,"quantity":5`), formatQuantityPacking("ADD", "urn:tote", `,"quantity":5`), lot, 1},
		"no amount":   {formatQuantityPacking("DELETE", "urn:tote", `,"quantity":0`), formatQuantityPacking("DELETE", "urn:tote", ``), lot, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTester(t)
			if test.expectedHoldCount == 0 {
				c.appendEPCISAt(1, formatQuantityPacking("ADD", "urn:tote", `,"quantity":5`))
			}
			for _, members := range []string{test.wrongEvent, test.wrongEvent + errorDeclaration, test.correction} {
				c.appendEPCISAt(2, members+eventID)
			}
			c.Append("urn:tote", "customs_hold", `{}`)
			if holds := c.getShipment(test.key).Holds; len(holds) != test.expectedHoldCount {
				t.Errorf("%s has the holds %v, expected %d", test.key, holds, test.expectedHoldCount)
			}
		})
	}
}
