package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// listShardDirectories returns, in ascending order, the directories of bucket that hold a shard's segments or its tail.
func listShardDirectories(ctx context.Context, bucket objectstore.Bucket) ([]string, error) {
	segments, err := bucket.List(ctx, storage.ShardsDirectory+"/")
	tails, tailErr := bucket.List(ctx, storage.TailsDirectory+"/")
	directories := map[string]bool{}
	for _, object := range append(segments, tails...) {
		if elements := strings.SplitN(object.Name, "/", 3); len(elements) == 3 {
			directories[path.Join(elements[:2]...)] = true
		}
	}
	return slices.Sorted(maps.Keys(directories)), cmp.Or(err, tailErr)
}

// findUnlistedShards fails if the store has records of a shard that the registry chosen does not list. A new shard's
// chunks can reach the store before the registry's.
func (s *StoreContent) findUnlistedShards(chosen History) error {
	if len(s.ShardDirectories) == 0 {
		return nil
	}
	isListed := map[string]bool{}
	if state := chosen.state.GetRegistry(); state != nil {
		for _, shard := range state.ListShards() {
			isListed[storage.FormatShardScope(shard.Name, shard.ID)] = true
		}
	}
	unlisted := slices.DeleteFunc(slices.Clone(s.ShardDirectories), func(directory string) bool { return isListed[path.Base(directory)] })
	if len(unlisted) == 0 {
		return nil
	}
	return fmt.Errorf("the objects in %q are of shards that this registry does not list; bring back a disk or backup with a longer one, or move them away if they are abandoned", unlisted)
}

// checkStoredShards fails if a node stores a shard that the registry of plan does not list, unless the request names plan's end.
// That shows a longer registry than the request's heads.
func (d *decision) checkStoredShards(plan *Plan) error {
	if len(d.StoredShards) == 0 || !d.request.AcceptsLossAfterHeads || d.request.AcceptsLossAfter(plan.Position) || plan.Position == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(d.StoredShards)) {
		if _, isListed := plan.state.GetRegistry().GetShard(name); !isListed {
			return entry.Errorf(entry.CodeUnsafeChange, "node %s stores shard %s, which the registry up to position %d does not list; save that disk, "+
				"and bring back a disk or backup with a longer registry, or give up that shard with %s", d.StoredShards[name], name, plan.Position, d.formatAcceptance(plan.Position))
		}
	}
	return nil
}
