package custody

import (
	"fmt"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestDeclarationWithAFurtherEmptyMemberWithdrawsItsEvent(t *testing.T) {
	for name, member := range map[string]string{"null": `,"disposition":null`, "list": `,"bizTransactionList":[]`} {
		t.Run(name, func(t *testing.T) {
			c := newTester(t)
			c.appendEPCISAt(1, formatHandOver("box", "seller"))
			c.appendEPCISAt(2, formatHandOver("box", "buyer"))
			c.appendEPCISAt(2, formatHandOver("box", "buyer")+member+errorDeclaration)
			var err error
			if holder := c.getShipment("box").Holder; holder != "seller" {
				err = fmt.Errorf("the holder is %q, expected seller", holder)
			}
			testutil.ExpectFailure(t, `the holder is "buyer"`, err)
		})
	}
}
