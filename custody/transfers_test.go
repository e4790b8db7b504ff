package custody

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

func formatPayload(members string) string {
	return `{"eventTime":"2025-01-01T00:00:00Z",` + members + `}`
}

func TestUnpackedShipmentKeepsHolderAndStaysInHoldings(t *testing.T) {
	c := newTester(t)
	c.appendEPCIS(formatHandOver(carton, "urn:shipper"))
	c.appendEPCIS(formatPacking("ADD", pallet, carton))
	c.appendEPCIS(formatPacking("ADD", container, pallet))
	c.appendEPCIS(formatHandOver(container, "urn:carrier"))
	c.appendEPCIS(formatPacking("DELETE", container, pallet))
	c.appendEPCIS(formatPacking("DELETE", pallet, carton))
	c.appendEPCIS(formatPacking("ADD", "urn:trailer", pallet))
	c.requireHoldings("urn:carrier", container, pallet, carton)
	c.Append(pallet, "loaded", `{"holder":"urn:depot"}`)
	c.requireHoldings("urn:carrier", container, carton)
	c.appendEPCIS(formatPacking("ADD", "urn:tote", carton))
	c.requireHoldings("urn:carrier", container, carton)
}

func TestEventsOfOneEntryAreOrderedByIndex(t *testing.T) {
	c := newTester(t)
	var events []entry.Event
	for _, event := range [][2]string{
		{"tote", formatPacking("ADD", "tote", "box")}, {"box", formatPacking("ADD", "tote", "box")},
		{"tote", formatHandOver("tote", "urn:first")}, {"tote", formatPacking("DELETE", "tote", "")}, {"tote", formatHandOver("tote", "urn:second")},
	} {
		events = append(events, entry.NewEvent("scanned", []byte(event[0]), []byte(formatPayload(event[1]))))
	}
	c.AppendEvents(viewtest.DefaultSubject, append(events, entry.NewEvent("customs_hold", []byte("tote"), nil))...)
	c.requireHoldings("urn:first", "box")
	c.requireHold("box", false)
}

func TestOnlyReleaseTypeEndsHold(t *testing.T) {
	c := newTester(t)
	c.Append("box", "customs_hold", formatPayload(formatHandOver("box", "urn:customs")))
	c.Append("box", "gate_in", formatPayload(formatHandOver("box", "urn:customs")+errorDeclaration))
	position := c.Append("box", "delivered", "")
	c.AdvanceClock(2 * day)
	c.requireHold("box", true)
	c.EraseEvent("box", position, 0)
	c.AdvanceClock(1000 * day)
	c.requireHold("box", true)
}
