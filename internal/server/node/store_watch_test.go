package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// filteredBucket lists no object under a prefix for which isHidden is true.
type filteredBucket struct {
	objectstore.Bucket
	isHidden func(prefix string) bool
}

func (b *filteredBucket) List(ctx context.Context, prefix string) ([]objectstore.Object, error) {
	if b.isHidden != nil && b.isHidden(prefix) {
		return nil, nil
	}
	return b.Bucket.List(ctx, prefix)
}

// checkLossIsDetected runs a second store watch of running for pollCount polls, on a store that has lost the chunks of testShard.
func checkLossIsDetected(t *testing.T, running *Node, pollCount int) error {
	bucket := &filteredBucket{Bucket: running.objects}
	watcher := &Node{config: running.config, logger: running.logger, registry: running.registry, objects: bucket}
	watcher.config.DataDirectory = t.TempDir()
	shards := &shardSet{byName: map[entry.ShardName]*hostedShard{}}
	for _, hosted := range running.listShards() {
		name, store := hosted.GetName(), hosted.GetStore()
		tail := archive.NewUploaderGroup(archive.Config{
			Location: archive.Location{Bucket: bucket, Shard: name, ShardID: store.GetShardID()}, Store: store, GetHead: hosted.GetHead, IsLeader: hosted.LeadsShard, Logger: running.logger,
		}, func(context.Context, objectstore.Bucket) error { return nil })
		waitUntil(t, "the store has the shard", func() error {
			return errors.Join(hosted.tail.StoreThrough(t.Context(), store.GetPosition()), tail.StoreThrough(t.Context(), store.GetPosition()))
		})
		shards.byName[name] = &hostedShard{Runner: hosted.Runner, tail: tail}
	}
	watcher.shards.Store(shards)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	lost := shards.byName[testShard]
	lostPrefix := storage.TailsDirectory + "/nl.rtm"
	bucket.isHidden = func(prefix string) bool {
		// Each poll begins with the owner record.
		if strings.HasPrefix(prefix, "owners/") {
			if pollCount--; pollCount < 0 {
				cancel()
			}
		}
		return ctx.Err() == nil && strings.HasPrefix(prefix, lostPrefix)
	}
	watcher.runStoreWatch(ctx)
	if !lost.tail.ListStatuses()[0].IsRefilling {
		return errors.New("the lost chunks are not detected")
	}
	return nil
}

func TestOnePollDetectsAnEarlierCopyOfTheStore(t *testing.T) {
	store := t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(filepath.Join(store, "country"), 0o700), os.WriteFile(filepath.Join(store, "country", "nl"), nil, 0o600)))
	running := startCluster(t, 1, func(config *Config) { config.ObjectStore = "file://" + store }).nodes[0].running
	testutil.RequireNoError(t, checkLossIsDetected(t, running, len(running.listShards())))
	testutil.ExpectFailure(t, "are not detected", checkLossIsDetected(t, running, 1))
}
