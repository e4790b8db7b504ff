package custody

import (
	"fmt"
	"testing"
)

func TestWithdrawnFinalEventExpiresNoRow(t *testing.T) {
	c := newTester(t)
	formatStep := func(key, step, further string) string {
		return fmt.Sprintf(`"type":"ObjectEvent","action":"OBSERVE","bizStep":%q,"epcList":[%q]%s`, step, key, further)
	}
	const identifier, correction = `,"eventID":"urn:wrong"`, `,"readPoint":{"id":"urn:gate"}`
	// Each element has the step and the further members of an event. All have the same eventTime.
	histories := map[string][][2]string{
		"redelivered":     {{"decommissioning", ""}, {"decommissioning", errorDeclaration}, {"decommissioning", ""}},
		"declared-first":  {{"departing", identifier + errorDeclaration}, {"departing", identifier}},
		"shortened":       {{"destroying", errorDeclaration}, {"departing", ""}, {"destroying", ""}},
		"ended-corrected": {{"destroying", ""}, {"destroying", errorDeclaration}, {"destroying", correction}, {"destroying", ""}},
	}
	for key, history := range histories {
		c.appendEPCISAt(1, formatHandOver(key, "urn:warehouse"))
		for _, event := range history {
			c.appendEPCISAt(2, formatStep(key, event[0], event[1]))
		}
	}
	c.Append("plain", "received", `{"holder":"urn:warehouse","eventTime":"2025-01-01T00:00:00Z"}`)
	c.Append("plain", "delivered", `{"type":"delivery","holder":"urn:customer","eventTime":"2025-01-02T00:00:00Z"}`)
	c.Append("plain", "delivered", `{"type":"delivery","holder":"urn:customer","eventTime":"2025-01-02T00:00:00Z","errorDeclaration":{}}`)
	c.AdvanceClock(3 * day)
	c.requireHoldings("urn:warehouse", "redelivered", "declared-first", "shortened", "plain")
	c.AdvanceClock(30 * day)
	for _, key := range []string{"redelivered", "declared-first", "plain"} {
		if holder := c.getShipment(key).Holder; holder != "urn:warehouse" {
			t.Errorf("holder of %s = %q, expected urn:warehouse", key, holder)
		}
	}
}
