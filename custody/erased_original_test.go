package custody

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// correctAndErase appends wrong, its declaration and correction, and then erases the copy of wrong under key.
func (c custodyTester) correctAndErase(key, wrong, correction string) {
	c.t.Helper()
	c.appendEPCISAt(2, wrong)
	wrongPosition := c.getShipment(key).LastPosition
	c.appendEPCISAt(2, wrong+errorDeclaration)
	c.appendEPCISAt(2, correction)
	c.EraseEvent(key, wrongPosition, 0)
}

func TestErasureOfARespelledHandOverDoesNotRestoreTheFormerHolder(t *testing.T) {
	handOver := formatHandOver("box", "buyer")
	respelled := handOver + `,"disposition":null`
	for _, spellings := range [][2]string{{respelled, handOver}, {handOver, respelled}} {
		c := newTester(t)
		c.appendEPCISAt(1, formatHandOver("box", "seller"))
		c.correctAndErase("box", spellings[0], spellings[1])
		c.requireHolder("box", "")
		for _, party := range []string{"seller", "buyer"} {
			if keys := testutil.Must(ListHoldings(t.Context(), c.View, viewtest.Shard, party, 0, 10)).Keys; len(keys) != 0 {
				t.Errorf("the holdings of %s are %v, expected none", party, keys)
			}
		}
		c.appendEPCISAt(2, handOver+`,"eventID":"urn:correction"`)
		c.requireHolder("box", "buyer")
	}
}

func TestErasureOfARespelledPackingKeepsItsCorrection(t *testing.T) {
	c, packing := newTester(t), formatPacking("ADD", "urn:tote", "urn:item")
	c.Append("urn:tote", "customs_hold", `{}`)
	c.correctAndErase("urn:item", packing+`,"disposition":null`, packing)
	var err error
	if holds := c.getShipment("urn:item").Holds; len(holds) != 1 {
		err = fmt.Errorf("the item has %d holds, expected 1", len(holds))
	}
	testutil.ExpectFailure(t, "the item has 0 holds", err)
}
