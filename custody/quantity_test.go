package custody

import (
	"fmt"
	"strings"
	"testing"
)

const lot = "urn:epc:class:lgtin:4012345.012345.L77"

// formatQuantityPacking has one element of lot for each of amounts, which are further members.
func formatQuantityPacking(action, parent string, amounts ...string) string {
	var elements []string
	for _, amount := range amounts {
		elements = append(elements, fmt.Sprintf(`{"epcClass":%q%s}`, lot, amount))
	}
	return formatPacking(action, parent, "") + `,"childQuantityList":[` + strings.Join(elements, ",") + `]`
}

func formatKilograms(amount float64) string { return fmt.Sprintf(`,"quantity":%v,"uom":"KGM"`, amount) }

func TestLotHasTheHoldsOfEachContainerThatHasSomeOfIt(t *testing.T) {
	c := newTester(t)
	const palletCount = MaxFactCount + 3
	for number := range palletCount {
		c.appendEPCISAt(1, formatQuantityPacking("ADD", fmt.Sprint("urn:pallet", number), formatKilograms(800)))
		c.Append(fmt.Sprint("urn:pallet", number), "customs_hold.vet", `{}`)
	}
	c.appendEPCISAt(2, formatPacking("ADD", "urn:truck", "urn:pallet0"))
	c.Append("urn:truck", "customs_hold", `{"holder":"urn:carrier"}`)
	requireHoldCount := func(expected int) {
		t.Helper()
		if actual := len(c.getShipment(lot).Holds); actual != expected {
			t.Errorf("the lot has %d holds, expected %d", actual, expected)
		}
	}
	requireHoldCount(palletCount + 1)
	c.requireHoldings("urn:carrier", "urn:pallet0", "urn:truck")
	c.appendEPCISAt(3, formatPacking("DELETE", "urn:pallet0", ""))
	requireHoldCount(palletCount + 1)
	for key, suffix := range map[string]string{"urn:pallet0": ".vet", "urn:truck": ""} {
		c.Append(key, "customs_release"+suffix, `{}`)
		c.Append(key, "customs_hold"+suffix, `{}`)
	}
	requireHoldCount(palletCount - 1)
}

func TestLotStaysInAContainerUntilAllOfItIsUnpacked(t *testing.T) {
	type step struct {
		action  string
		amounts []string
	}
	add := func(amounts ...string) step { return step{"ADD", amounts} }
	remove := func(amounts ...string) step { return step{"DELETE", amounts} }
	// Only the last step of each case empties the container.
	for name, steps := range map[string][]step{
		"parts":             {add(formatKilograms(0.1)), add(formatKilograms(0.2)), remove(formatKilograms(0.25)), remove(formatKilograms(0.05))},
		"repeated elements": {add(formatKilograms(5), formatKilograms(5)), remove(formatKilograms(5)), remove(formatKilograms(2), formatKilograms(3))},
		"observation":       {add(formatKilograms(5)), {"OBSERVE", []string{formatKilograms(5)}}, {"OBSERVE", []string{""}}, remove(formatKilograms(5))},
		"other unit":        {add(formatKilograms(5)), remove(`,"quantity":5`), remove(formatKilograms(6))},
		"unknown amount":    {add(""), remove(formatKilograms(1e9)), remove("")},
		"invalid amounts":   {add(formatKilograms(5)), remove(`,"quantity":"5"`), remove(formatKilograms(-5)), remove("")},
	} {
		c := newTester(t)
		for index, current := range steps {
			// A document with a negative amount is refused, but logs have such events.
			for event := range c.mapEPCIS(index, strings.ReplaceAll(formatQuantityPacking(current.action, "urn:pallet", current.amounts...), ":-5", ":555")) {
				c.Append(event.Key, event.Type, strings.ReplaceAll(string(event.Payload), `"quantity":555`, `"quantity":-5`))
			}
			// Only a new hold shows whether the lot is still in the pallet.
			c.Append("urn:pallet", "customs_release", `{}`)
			c.Append("urn:pallet", "customs_hold", `{}`)
			if actual, expected := c.getShipment(lot).IsOnCustomsHold, index != len(steps)-1; actual != expected {
				t.Errorf("%s: IsOnCustomsHold = %t after step %d, expected %t", name, actual, index, expected)
			}
		}
	}
}

func TestLotThatIsObservedAfterAnEmptyingHasAnUnknownAmount(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatQuantityPacking("ADD", "urn:pallet", formatKilograms(5)))
	c.appendEPCISAt(2, formatPacking("DELETE", "urn:pallet", ""))
	c.appendEPCISAt(3, formatQuantityPacking("OBSERVE", "urn:pallet", ""))
	c.appendEPCISAt(4, formatQuantityPacking("DELETE", "urn:pallet", formatKilograms(5)))
	c.Append("urn:pallet", "customs_hold", `{}`)
	c.requireHold(lot, true)
}
