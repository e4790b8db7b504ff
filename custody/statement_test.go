package custody

import (
	"fmt"
	"testing"
)

func TestOtherMembersDistinguishOnlyEPCISHandOvers(t *testing.T) {
	for members, expected := range map[string]string{
		`"type":"","attempt":%d`: "depot", `"type":"40ft","attempt":%d`: "depot",
		`"type":"ObjectEvent","attempt":%d`: "terminal", `"type":"example:CustomEvent","attempt":%d`: "terminal", `"type":"HandOver","eventID":"%d"`: "terminal",
	} {
		c := newTester(t)
		for attempt, holder := range []string{"terminal", "depot", "terminal"} {
			c.Append("box", "loaded", fmt.Sprintf(`{"holder":%q,"eventTime":"2025-03-01T08:00:00Z",`+members+`}`, holder, attempt))
		}
		c.requireHoldings(expected, "box")
	}
}

func TestDeclarationOfAnUnknownTypeKeepsItsCorrection(t *testing.T) {
	c := newTester(t)
	for _, step := range [][2]string{{`"gate":1`, "carrier"}, {`"gate":1` + errorDeclaration, ""}, {`"gate":2`, "carrier"}, {`"gate":2` + errorDeclaration, ""}} {
		c.Append("box", "loaded", `{"type":"HandOver","holder":"carrier","eventTime":"2025-03-01T08:00:00Z",`+step[0]+`}`)
		c.requireHolder("box", step[1])
	}
}
