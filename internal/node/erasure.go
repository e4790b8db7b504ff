package node

import (
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/node/shard"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// runLogErasure wipes the write-ahead log by age. Besides erased events, it holds rejected and
// resent entries, which no tombstone names.
func (n *Node) runLogErasure(ctx context.Context) error {
	interval := n.env.ErasureDeadline / shard.ErasureCyclesPerDeadline
	// The log may be as old as the time for which the node was down, so the first wipe comes early.
	for delay := min(interval, 10*time.Second); ; delay = interval {
		if !wait.Sleep(ctx, delay) {
			return nil
		}
		overdue := time.AfterFunc(n.env.ErasureDeadline-interval, func() {
			n.health.recordProblem(n.logger, problemLogErasureOverdue, fmt.Errorf("the write-ahead log was not wiped within %s", n.env.ErasureDeadline))
		})
		err := n.env.Log.Erase(ctx)
		overdue.Stop()
		if err != nil {
			return fmt.Errorf("wipe the write-ahead log: %w", err)
		}
		n.health.recordProblem(n.logger, problemLogErasureOverdue, nil)
	}
}

// compactCopies is shard.Environment.CompactCopies.
func (n *Node) compactCopies(ctx context.Context, name entry.ShardName, store *storage.Shard) error {
	hosted := n.shards.Load().byName[name]
	if hosted == nil || hosted.reads == nil {
		return nil
	}
	hosted.reads.DropCachedPages()
	return n.snapshots.Compact(ctx, name, store)
}
