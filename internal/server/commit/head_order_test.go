package commit

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func TestDelayedHeadDoesNotReplaceALaterOneOfTheSameSize(t *testing.T) {
	earlier, later := &transport.ReceiptHead{Size: 7, Sequence: 1}, &transport.ReceiptHead{Size: 7, Sequence: 2}
	for _, order := range [][]*transport.ReceiptHead{{earlier, later}, {later, earlier}} {
		var waiters headWaiters
		for _, head := range order {
			waiters.publishHead(head)
		}
		if actual, err := waiters.waitForHead(7); actual != later {
			t.Errorf("with sequence %d published first, receipts have the head %+v (error %v), expected sequence 2", order[0].Sequence, actual, err)
		}
	}
}
