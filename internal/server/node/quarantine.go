package node

import (
	"context"
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// abandonmentCheckInterval separates the searches for replicas with abandoned records.
const abandonmentCheckInterval = time.Second

// runAbandonmentChecks requests the quarantine of each replica whose records a later epoch has abandoned or
// a majority contradicts, and reports the quarantined ones. A former replica stays where it is, since eraseAbandoned reaches it there.
func (n *Node) runAbandonmentChecks(ctx context.Context) error {
	for isRunning := true; isRunning; isRunning = wait.Sleep(ctx, abandonmentCheckInterval) {
		n.health.recordProblem(n.logger, problemRecordsQuarantined, n.checkQuarantine(""))
		var divergences error
		for _, hosted := range n.listShards() {
			canQuarantine, err := n.checkDivergence(ctx, hosted)
			divergences = errors.Join(divergences, err)
			isAbandoned := n.isDataReplicaAbandoned
			if hosted.GetName().IsRegistry() {
				isAbandoned = n.isRegistryReplicaAbandoned
			}
			// A diverged voter does not wait for the reserve, but its quarantine must get the records that only the write-ahead log has.
			hasSpace := !n.health.hasProblem(problemDiskFull) || canQuarantine && hosted.SyncHead() == nil
			if hasSpace && hosted.getLastStoredPosition() > 0 && (canQuarantine || isAbandoned(ctx, hosted)) {
				hosted.hasDiverged.Store(canQuarantine)
				hosted.needsQuarantine.Store(true)
				n.salvageRequests.Notify()
			}
		}
		n.health.recordProblem(n.logger, problemDivergedReplica, divergences)
	}
	return nil
}

// getLastStoredPosition includes the records that a salvage has set aside.
func (h *hostedShard) getLastStoredPosition() uint64 {
	return max(h.GetApplied().Position, h.GetStore().GetSalvagedPosition())
}

// isRegistryReplicaAbandoned compares hosted with the node's verified copy.
func (n *Node) isRegistryReplicaAbandoned(_ context.Context, hosted *hostedShard) bool {
	// In this order, the replica's epoch covers applied.
	version, applied := n.registry.GetVersion(), hosted.GetApplied()
	if applied.Position == 0 || hosted.GetEpochNumber() >= version.GetEpochNumber() {
		return false
	}
	chainHash, err := n.registry.GetStore().GetChainHash(min(applied.Position, version.Size))
	(*registryReplica)(n).ReportError(err)
	return err == nil && chainHash != applied.ChainHash
}

// isDataReplicaAbandoned reports whether hosted waits to join its shard, while a majority of the replicas
// holds the whole history of a later epoch that lacks its last record.
func (n *Node) isDataReplicaAbandoned(ctx context.Context, hosted *hostedShard) bool {
	if _, isInGroup := hosted.GetGroupEpochNumber(); isInGroup {
		return false
	}
	name, applied, version := hosted.GetName(), hosted.GetApplied(), n.registry.GetVersion()
	if definition, _ := version.GetShard(name); !definition.HasReplicaOn(n.env.Self) {
		return false
	}
	replicas, contradictionCount := version.ListReplicaNodes(name), 0
	for _, peer := range slices.DeleteFunc(hosted.ListLivePeers(), func(peer entry.Node) bool { return !slices.Contains(replicas, peer) }) {
		status := findShardStatus(n.fetchStatusWithin(ctx, peer, &api.GetStatusRequest{Shards: []string{string(name)}}, chainHashTimeout), name)
		if status.GetEpoch() <= hosted.GetEpochNumber() || status.Leader == "" || !hasIntactHistory(status) {
			continue
		}
		if status.Position < hosted.getLastStoredPosition() {
			contradictionCount++ // hosted would have applied that epoch's record, or cannot join below its salvaged records
		} else if applied.Position == 0 {
			continue
		} else if _, divergence := n.countMatchingReplicas(ctx, name, applied, []entry.Node{peer}); divergence != nil {
			contradictionCount++
		}
	}
	return contradictionCount > len(replicas)/2
}

// quarantineShards sets aside the replicas that runAbandonmentChecks or quarantineFormerReplica has found. applyVersion opens the present ones again, empty.
func (f *registryFollower) quarantineShards(ctx context.Context) error {
	for _, hosted := range f.listShards() {
		if !hosted.needsQuarantine.Load() {
			continue
		}
		reason, listedName := "a recovery abandoned records of the replica", hosted.GetName()
		if hosted.hasDiverged.Load() {
			// The replica loses its vote before its records move. If that move fails, only the marker makes checkDivergence find it again.
			if err := hosted.GetStore().MarkDiverged(); errors.Is(err, storage.ErrNoSpace) {
				hosted.needsQuarantine.Store(false)
				continue
			} else if err != nil {
				return err
			}
			// No operator has accepted the loss of these records, so those of a registry are reported too.
			if reason = "a majority contradicts the records of the replica"; listedName.IsRegistry() {
				listedName = registrycopy.ForkedCopyName
			}
		}
		f.logger.Warn(reason+", which moves to the quarantine", "shard", hosted.GetName(), "position", hosted.getLastStoredPosition())
		// The empty replica must not found its shard again.
		if identity := f.env.Log.GetIdentity(); identity.HasFoundingFloor() {
			definition, _ := f.version.GetShard(hosted.GetName())
			f.env.Log.RaiseFoundingFloor(identity.DiskEpoch, definition.CreatedAt)
		}
		f.isIncomplete = true
		if err := f.discardShard(hosted, func() error { return hosted.Quarantine(ctx, listedName) }); err != nil {
			return err
		}
		f.health.recordProblem(f.logger, problemRecordsQuarantined, f.checkQuarantine(""))
		if hosted.abandoned.isDiverged.Load() {
			// removeReplacedShards runs only while a former replica remains, and then reports that one again.
			f.health.recordProblem(f.logger, problemFormerReplicaFork, nil)
		}
	}
	return nil
}

// checkQuarantine fails while the quarantine has records of the named shard, or of any if name is empty. Those
// of the registry have nothing to erase, and count only under registrycopy.ForkedCopyName.
func (n *Node) checkQuarantine(name entry.ShardName) error {
	shards, err := n.env.Store.ListQuarantinedShards()
	registryName := n.registry.GetVersion().GetName()
	for _, directory := range slices.Sorted(maps.Keys(shards)) {
		path := filepath.Join(n.config.DataDirectory, storageDirectory, storage.QuarantineDirectory, directory)
		switch found := shards[directory]; {
		case name != "" && found != name, found.IsRegistry(), registrycopy.IsStorageName(found, registryName):
		case found == registrycopy.ForkedCopyName:
			return entry.Errorf(entry.CodeAlreadyExists, "node %s keeps a history of %s in %s, from a recovery that the current history does not record, or from a fork; "+
				"if that history was the valid one, repeat the registry's changes since then; then delete the directory", n.config.Name, registryName, path)
		default:
			return entry.Errorf(entry.CodeAlreadyExists, "node %s keeps an abandoned history of %s in %s, which may have copies of erased events; save it elsewhere or delete it", n.config.Name, found, path)
		}
	}
	return err
}
