package subscriber

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// parentLink is the connection on which one stripe arrives.
type parentLink struct {
	sender
	node *treeNode
}

// isPaused reports that node's stripe is of no use: no child needs it, and it is a paused spare, or the queue cannot hold the live pages.
func (r *stripeReceiver) isPaused(node *treeNode) bool {
	return (r.isQueueAtLimit.Load() || r.isPausedSpare(int(node.stripeIndex.Load()))) && !node.buffer.HasChildren()
}

// isPausedSpare takes the parity stripes for the spare ones, since the others rebuild a page without arithmetic.
func (r *stripeReceiver) isPausedSpare(stripeIndex int) bool {
	return r.areSparesPaused.Load() && int64(stripeIndex) >= r.neededLinkCount.Load()
}

// getNextPosition returns the position from which node needs its stripe.
func (r *stripeReceiver) getNextPosition(node *treeNode) uint64 {
	// A Subscriber that is behind already holds the fragments that it has received.
	state := r.queue.getState()
	from := max(state.position+1, node.nextPosition.Load())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.order) > 0 && node.buffer.HasChildren() {
		// The children may lack the latest pages, which this Subscriber has from other stripes or its stream.
		// Any earlier ones would flood the subtree.
		latest := max(r.order[max(0, len(r.order)-maxChildLag)].key.First, state.earlierPositions[0]+1)
		return min(from, max(node.nextBufferedPosition.Load(), latest))
	}
	return from
}

// sendDemands tells node's parent each time that the stripe is paused or resumed.
func (r *stripeReceiver) sendDemands(ctx context.Context, conn *transport.Conn, node *treeNode) error {
	for isPaused := false; r.demandChanged.WaitUntil(ctx, func() bool { return r.isPaused(node) != isPaused }); {
		isPaused = !isPaused
		if err := conn.WriteMessage(transport.FrameStripeDemand, &api.StripeDemand{IsPaused: isPaused, FromPosition: r.getNextPosition(node)}); err != nil {
			return err
		}
	}
	return nil
}
