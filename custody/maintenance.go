package custody

import (
	"context"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maintenanceInterval bounds the new keys that a query must check, and the rate of a view's reads of histories in the background.
const maintenanceInterval = 250 * time.Millisecond

// startMaintenance keeps the historyIndex of one shard, or the joinIndex of several in ascending order, current until v closes.
// A refresh that fails keeps its progress, and the next query gets the error from its own.
func startMaintenance(v *view.View, shards []entry.ShardName) {
	if v.GetClient() == nil {
		// The history of a log in memory costs no request.
		return
	}
	v.StartTask(fmt.Sprint("custody.maintenance", shards), func(ctx context.Context) {
		anyPositions := view.Positions{}
		for _, shard := range shards {
			anyPositions[shard] = 0
		}
		for wait.Sleep(ctx, maintenanceInterval); ctx.Err() == nil; wait.Sleep(ctx, maintenanceInterval) {
			if len(shards) == 1 {
				_, _ = runRefresh(ctx, v, shards[0], 0, (*historyRefresh).runIdleRounds)
			} else if join, positions, err := openJoin(ctx, v, anyPositions); join != nil {
				_ = join.refreshKeys(ctx, positions)
			} else if err == nil && positions == nil {
				return
			}
		}
	})
}
