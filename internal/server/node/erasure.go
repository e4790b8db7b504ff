package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// runLogErasure wipes the write-ahead log by age. Besides erased events, it holds rejected and
// resent entries, which no tombstone names. runAbandonedErasure runs beside it.
func (n *Node) runLogErasure(ctx context.Context) error {
	var abandoned sync.WaitGroup
	defer abandoned.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	abandoned.Go(func() { n.runAbandonedErasure(ctx) })
	interval := n.env.ErasureDeadline / compaction.CyclesPerDeadline
	// The log may be as old as the time for which the node was down, so the first wipe comes early.
	wipeTimer := time.NewTimer(min(interval, 10*time.Second))
	defer wipeTimer.Stop()
	var registryReplaced <-chan struct{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-registryReplaced:
			registryReplaced = n.updateLogErasureProblem()
			continue
		case <-wipeTimer.C:
		}
		overdue := time.AfterFunc(n.env.ErasureDeadline-interval, func() {
			n.health.recordProblem(n.logger, problemLogErasureOverdue, fmt.Errorf("the write-ahead log was not wiped within %s", n.env.ErasureDeadline))
		})
		err := n.env.Log.Erase(ctx)
		overdue.Stop()
		if err != nil {
			return fmt.Errorf("wipe the write-ahead log: %w", err)
		}
		registryReplaced = n.updateLogErasureProblem()
		wipeTimer.Reset(interval)
	}
}

// updateLogErasureProblem records whether entries outlasted the last wipe. If so, it returns a channel that the
// next registry version closes, because a lagging copy makes a shard seem lost. Otherwise it returns nil.
func (n *Node) updateLogErasureProblem() <-chan struct{} {
	replaced := n.registry.GetVersion().Replaced
	err := errors.Join(n.checkDiscardedLog(), n.checkUnlistedShards())
	n.health.recordProblem(n.logger, problemLogErasureOverdue, err)
	if err == nil {
		return nil
	}
	return replaced
}

// compactCopies is shard.Environment.CompactCopies.
func (n *Node) compactCopies(ctx context.Context, name entry.ShardName, store *storage.ShardStore) error {
	hosted := n.shards.Load().byName[name]
	if hosted == nil || hosted.reads == nil {
		return nil
	}
	hosted.reads.DropCachedPages()
	return n.snapshots.Compact(ctx, name, store)
}

// checkDiscardedLog fails while the data directory has a log that an earlier version moved aside.
// No erasure reaches it, and it may be the last copy of an entry.
func (n *Node) checkDiscardedLog() error {
	path := filepath.Join(n.config.DataDirectory, walDirectory+".discarded")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return entry.Errorf(entry.CodeNotReady, "%s may hold erased content; node %s deletes it once all its replicas are ready", path, n.config.Name)
}

// confirmDeletion returns once no file holds a record of a shard whose replica has left this node.
func (n *Node) confirmDeletion(ctx context.Context, definition registry.ShardDefinition) error {
	stored, err := n.env.Store.ListShards()
	if slices.Contains(stored, definition.Name) || n.env.Log.HasGroup(shard.ComputeGroup(definition.ID)) {
		return entry.Errorf(entry.CodeNotReady, "node %s keeps its former replica of shard %s until the successors hold the history", n.config.Name, definition.Name)
	}
	// The caller has no grant here, so it can cause only one wipe for each replica set.
	key := fmt.Sprintf("%s %d", definition.Name, len(definition.ReplicaSets))
	if _, isWiped := n.health.wipedReplicas.Load(key); isWiped || err != nil {
		return err
	}
	if err = n.env.Log.Erase(ctx); err == nil {
		n.health.wipedReplicas.Store(key, nil)
	}
	return err
}

// compactReplica implements Compact for a present or former replica.
func (s *adminService) compactReplica(ctx context.Context, name string, minPosition uint64, root []byte) (uint64, error) {
	parsed, err := entry.ParseShardName(name)
	if definition, isListed := s.registry.GetVersion().GetShard(parsed); err == nil && isListed && !definition.HasReplicaOn(s.env.Self) {
		// An abandoned history of the registry may have placed the shard here, or another of its name.
		if err := (*Node)(s).checkUnlistedShards(); err != nil {
			return 0, err
		}
		(*Node)(s).eraseQuarantine(ctx, parsed)
		hosted := s.shards.Load().byName[parsed]
		if hosted == nil || !hosted.abandoned.isDiverged.Load() {
			return minPosition, (*Node)(s).confirmDeletion(ctx, definition)
		}
		position, err := (*Node)(s).eraseAbandoned(ctx, hosted)
		if err != nil {
			return 0, entry.Errorf(entry.CodeNotReady, "node %s keeps its former replica of shard %s, and has not erased from it: %v", s.config.Name, parsed, err)
		}
		return position, nil
	}
	hosted, err := s.authorizeOperator(ctx, name, entry.PermissionConfigure, entry.PermissionErase)
	if err != nil {
		return 0, err
	}
	// A replica that a recovery left behind may have reached minPosition on another history.
	if status := hosted.GetStatus(); status.Leader == "" || len(status.Voters) == 0 {
		return 0, entry.Errorf(entry.CodeNotReady, "this replica of shard %s follows no leader, so it may lack tombstones", hosted.GetName())
	}
	position, err := hosted.Compact(ctx, minPosition)
	if err == nil && len(root) > 0 && position >= minPosition {
		err = checkRoot(hosted, minPosition, root)
	}
	if err == nil {
		(*Node)(s).eraseQuarantine(ctx, hosted.GetName())
	}
	if err == nil && hosted.archive != nil {
		if err = hosted.archive.WaitUntilErased(ctx, position); err == nil {
			err = (*Node)(s).checkErasureReachesAllStores(ctx)
		}
	} else if err == nil && hosted.GetStore().HasObjects() {
		err = entry.Errorf(entry.CodeUnavailable, "node %s has segments in an object store, but no object_store", s.config.Name)
	}
	if err == nil {
		err = (*Node)(s).checkUnlistedShards()
	}
	if err == nil {
		err = (*Node)(s).checkErasureInFormerStores(ctx, hosted.GetStore())
	}
	return position, err
}

// checkRoot fails unless the first size records of hosted have the root expected.
func checkRoot(hosted *hostedShard, size uint64, expected []byte) error {
	root, err := hosted.GetStore().GetRoot(size)
	if err == nil && !bytes.Equal(root[:], expected) {
		return entry.Errorf(entry.CodeNotReady, "this replica of shard %s has another history up to position %d, so it may lack tombstones", hosted.GetName(), size)
	}
	return err
}

// checkUnlistedShards fails if the write-ahead log or the storage has entries of a shard that the registry does not list.
// It may be an earlier shard of any name, and no erasure reaches it.
func (n *Node) checkUnlistedShards() error {
	version := n.registry.GetVersion()
	for _, group := range n.env.Log.ListUnopenedGroups() {
		if !slices.ContainsFunc(version.Creations, func(name entry.ShardName) bool {
			definition, _ := version.GetShard(name)
			return shard.ComputeGroup(definition.ID) == group
		}) {
			return entry.Errorf(entry.CodeNotReady, "the write-ahead log of node %s has entries of a shard that the registry has lost, and no erasure reaches them; "+
				"if that persists while all shards are healthy, replace its disk", n.config.Name)
		}
	}
	stored, err := n.env.Store.ListShards()
	// A shard's files follow the version that lists it.
	version = n.registry.GetVersion()
	for _, name := range stored {
		if _, isListed := version.GetShard(name); !isListed && !registrycopy.IsStorageName(name, version.GetName()) {
			return entry.Errorf(entry.CodeNotReady, "node %s stores %s, a shard that the registry has lost, and no erasure reaches it; "+
				"if that persists while all shards are healthy, replace its disk", n.config.Name, name)
		}
	}
	return err
}
