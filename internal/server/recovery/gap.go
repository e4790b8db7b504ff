package recovery

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Gap is the positions before a log that its backfill has yet to copy, and that no peer supplies.
type Gap struct {
	storage.Range
	// CanPeersSkip means that enough peers for a majority have, or can start at, a later position.
	CanPeersSkip bool
}

// findGap returns nil if the replica has no backfill, or that has a source.
func (c *collector) findGap(ctx context.Context, log *storage.StoredLog) *Gap {
	missing, head, needsPeer := c.Store.FindBackfillRange()
	if !needsPeer {
		return nil
	}
	// A peer may have pinned the genesis of a segment that it cannot read now, or lack only what precedes missing.
	for _, position := range slices.Compact([]uint64{entry.GenesisPosition, missing.From}) {
		copies := batch.Copies{ShardID: c.Store.GetShardID(), Head: head, List: c.Peers}
		if copies.VisitEntries(ctx, []uint64{position}, func(int, *verifier.Prepared) {}) == nil {
			return nil
		}
	}
	holderCount := 1
	for _, position := range c.Review.ListPeerPositions() {
		if position >= missing.To {
			holderCount++
		}
	}
	// Half suffices, since the replicas of an open move include the one that leaves.
	hasMajority := 2*holderCount >= len(c.Registry.ListReplicaNodes(c.Request.Shard))
	return &Gap{Range: missing, CanPeersSkip: hasMajority || c.canPeersStartFromCheckpoint(ctx, log)}
}

// checkGap fails if the shard would resume without its earlier records, unless it can get a majority and the request names plan's end.
func (d *decision) checkGap(plan *Plan) error {
	gap := plan.Local.Gap
	if gap == nil || gap.CanPeersSkip && d.request.AcceptsLossAfter(plan.Position) {
		return nil
	}
	alternative := fmt.Sprintf("to give up its log, stop %[1]s and add --lost-node %[1]s", d.NodeName)
	if gap.CanPeersSkip {
		alternative = fmt.Sprintf("to resume without positions 1 to %d, give position %d with --accept-loss-after", gap.To, plan.Position)
	}
	return entry.Errorf(entry.CodeUnsafeChange, "the most recent log, on node %s, has yet to copy positions %d to %d, and no other node supplies them; "+
		"bring back a disk, or on another node that is stopped and empty run `chainlog restore --from-store` or restore a backup that reaches position %[3]d, then start that node and repeat this command; %[4]s",
		d.NodeName, gap.From, gap.To, alternative)
}
