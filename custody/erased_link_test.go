package custody

import "testing"

// eraseLastEvent erases the latest event of key that is not erased yet.
func (c custodyTester) eraseLastEvent(key string) {
	c.t.Helper()
	c.EraseEvent(key, c.getShipment(key).LastPosition, 0)
}

func TestErasedEndOfLinkMakesHolderUnknownAndKeepsHolds(t *testing.T) {
	for name, test := range map[string]struct{ members, erasedKey string }{
		"emptying":              {formatPacking("DELETE", "urn:tote", ""), "urn:tote"},
		"emptying with bizStep": {formatPacking("DELETE", "urn:tote", "") + `,"bizStep":"inspecting"`, "urn:tote"},
		"unpacking":             {formatPacking("DELETE", "urn:tote", "urn:box"), "urn:box"},
		"repacking":             {formatPacking("ADD", "urn:crate", "urn:box"), "urn:box"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTester(t)
			c.appendEPCISAt(1, formatPacking("ADD", "urn:box", "urn:item"))
			c.appendEPCISAt(2, formatHandOver("urn:box", "urn:shipper"))
			c.appendEPCISAt(3, formatPacking("ADD", "urn:tote", "urn:box"))
			c.appendEPCISAt(4, formatHandOver("urn:tote", "urn:first"))
			c.appendEPCISAt(6, formatHandOver("urn:tote", "urn:second"))
			c.Append("urn:tote", "customs_hold", "")
			c.appendEPCISAt(5, test.members)
			c.requireHoldings("urn:first", "urn:box", "urn:item")
			c.eraseLastEvent(test.erasedKey)
			c.requireHold("urn:item", true)
			for range 2 {
				c.requireHolder("urn:item", "")
				c.requireHoldings("urn:shipper")
				c.requireHoldings("urn:second", "urn:tote")
				c.appendEPCISAt(7, formatPacking("DELETE", "urn:tote", ""))
			}
			c.appendEPCISAt(5, formatPacking("DELETE", "urn:tote", "urn:box"))
			c.requireHolder("urn:box", "urn:first")
		})
	}
}

func TestErasureKeepsHolderThatItCannotHaveChanged(t *testing.T) {
	c := newTester(t)
	c.appendEPCISAt(1, formatPacking("ADD", "urn:tote", "urn:box"))
	c.appendEPCISAt(2, formatHandOver("urn:tote", "urn:carrier"))
	c.appendEPCISAt(3, formatPacking("ADD", "urn:tote", "urn:later"))
	c.EraseEvent("urn:tote", c.Append("urn:tote", "customs_hold", ""), 0)
	c.requireHoldings("urn:carrier", "urn:box", "urn:later", "urn:tote")
	for range MaxFactCount + 1 {
		c.EraseEvent("urn:tote", c.Append("urn:tote", "inspecting", ""), 0)
	}
	c.requireHoldings("urn:carrier", "urn:later", "urn:tote")
	// This day is after the log's time, which then applies.
	c.appendEPCISAt(1000, formatPacking("OBSERVE", "urn:tote", "urn:box"))
	c.Append("urn:tote", "loaded", `{"holder":"urn:importer"}`)
	c.requireHoldings("urn:importer", "urn:box", "urn:tote")
}
