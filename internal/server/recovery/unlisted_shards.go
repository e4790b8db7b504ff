package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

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
