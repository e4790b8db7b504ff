package custody

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maintenanceInterval bounds the new keys that a query must look up, and the rate of a view's searches in the background.
const maintenanceInterval = 250 * time.Millisecond

// IndexHoldings makes v index expired rows from now on, as a first query of holdings does: for each shard, each port with its
// country's shard, and each country. That query is then as fast as later ones. It is not the default because it searches
// the replicas for every row after each start; call it in the views that answer holdings. See journal/decisions/queries-of-old-shards.md.
func IndexHoldings(v *view.View) {
	v.StartTask("custody.IndexHoldings", func(ctx context.Context) {
		// The view can gain shards.
		for ; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
			countries := map[string][]entry.ShardName{}
			for _, shard := range v.ListShards() {
				countries[shard.GetCountry()] = append(countries[shard.GetCountry()], shard)
				startMaintenance(v, []entry.ShardName{shard})
				if covered, err := ListCoveredShards(ctx, v, shard); err == nil {
					startMaintenance(v, slices.Sorted(slices.Values(covered)))
				}
			}
			for _, shards := range countries {
				startMaintenance(v, shards)
			}
		}
	})
}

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
