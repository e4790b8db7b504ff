package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
)

// hostedShard is a replica on this node.
type hostedShard struct {
	*shard.Runner
	// reads serves its records. It is nil for the registry, which is served from the copy.
	reads *readservice.ServedShard
	// placement belongs to Node.placementMutex.
	placement replica.Placement
	// snapshotCopyAt belongs to Node.runSnapshotCopying, which sets hasCopiedSnapshots after the first copy.
	snapshotCopyAt     time.Time
	hasCopiedSnapshots atomic.Bool
	// tail and archive are nil without an object store. So is the archive of a registry.
	tail            *archive.UploaderGroup
	archive         *history.Archive
	cancelArchive   context.CancelFunc
	archiveTask     sync.WaitGroup
	ownership       atomic.Pointer[ownershipCheck]
	needsQuarantine atomic.Bool
	hasDiverged     atomic.Bool
	abandoned       abandonedErasure
}

// GetStatus adds the state of the snapshots and the archive to the replica's status.
func (h *hostedShard) GetStatus() *api.ShardStatus {
	status := h.Runner.GetStatus()
	status.IsCopyingSnapshots = h.reads != nil && !h.hasCopiedSnapshots.Load()
	h.addArchiveStatus(status)
	return status
}

// shardSet is the node's replicas at one moment.
type shardSet struct {
	byName  map[entry.ShardName]*hostedShard
	byGroup map[uint64]*hostedShard
}

// updateShards replaces the set of replicas by one with added and without removed.
func (n *Node) updateShards(added, removed []*hostedShard) {
	next := &shardSet{byName: map[entry.ShardName]*hostedShard{}, byGroup: map[uint64]*hostedShard{}}
	for _, hosted := range slices.AppendSeq(slices.Clone(added), maps.Values(n.shards.Load().byName)) {
		if !slices.Contains(removed, hosted) {
			next.byName[hosted.GetName()], next.byGroup[hosted.GetGroup()] = hosted, hosted
		}
	}
	n.shards.Store(next)
}

// listShards returns the node's replicas in the order of their names.
func (n *Node) listShards() []*hostedShard {
	return slices.SortedFunc(maps.Values(n.shards.Load().byName), func(a, b *hostedShard) int {
		return strings.Compare(string(a.GetName()), string(b.GetName()))
	})
}

// startShard serves and runs an open replica that is in the set.
func (n *Node) startShard(hosted *hostedShard) {
	hosted.UpdateDiskEpoch() // renewEpoch misses a replica that is not in the set yet
	if hosted.reads != nil {
		hosted.Start(hosted.reads.AddBatch, hosted.reads.PublishHead)
	} else {
		hosted.Start(func(batch.Verified) {}, func(uint64, []byte) { n.hasRegistryHead.Notify() })
	}
	hosted.startArchive()
}

func (n *Node) stopShard(hosted *hostedShard) error {
	if hosted.reads != nil {
		n.reads.RemoveShard(hosted.reads)
	}
	hosted.stopArchive()
	return hosted.Stop()
}

func (n *Node) stopShards() error {
	shards := n.listShards()
	failures := make([]error, len(shards))
	var stopGroup sync.WaitGroup
	for i, hosted := range shards {
		stopGroup.Go(func() { failures[i] = n.stopShard(hosted) })
	}
	stopGroup.Wait()
	return errors.Join(failures...)
}

// findShard returns the replica of the shard with a name as a caller spelled it.
func (n *Node) findShard(name string) (*hostedShard, error) {
	parsed, err := entry.ParseShardName(name)
	if err != nil {
		return nil, err
	}
	if hosted := n.shards.Load().byName[parsed]; hosted != nil {
		return hosted, nil
	}
	return nil, (*readBackend)(n).ExplainMissingShard(parsed)
}

// findRegistryReplica returns the node's replica of the registry, or nil.
func (n *Node) findRegistryReplica() *hostedShard {
	return n.shards.Load().byName[n.registry.GetVersion().GetName()]
}

// readBackend is a Node as a readservice.Backend.
type readBackend Node

// GetRegistryPosition implements readservice.Backend.
func (b *readBackend) GetRegistryPosition() uint64 {
	if b.health.hasProblem(problemRegistryWithheld) {
		return 0 // a client would wait for the withheld records
	}
	return b.registry.GetVersion().Size
}

func (b *readBackend) GetSetIndex(name entry.ShardName) (index, replicaCount int) {
	version := b.registry.GetVersion()
	definition, found := version.GetShard(name)
	if !found {
		return -1, 1
	}
	keys := version.ListReplicaKeys(definition.ReplicaSets[len(definition.ReplicaSets)-1])
	return slices.Index(keys, b.GetSigner().GetPublicKey()), len(keys)
}

// GetFeatureLevel implements readservice.Backend.
func (b *readBackend) GetFeatureLevel() entry.FeatureLevel {
	return b.registry.GetVersion().GetFeatureLevel()
}

// GetSigner implements readservice.Backend.
func (b *readBackend) GetSigner() *entry.Signer { return b.credentials.signer }

// ExplainMissingShard implements readservice.Backend.
func (b *readBackend) ExplainMissingShard(name entry.ShardName) error {
	state := b.registry.GetVersion()
	if name.GetCountry() != state.GetCountry() {
		return entry.Errorf(entry.CodeWrongCountry, "node %s is in country %s and holds nothing of shard %s; use a node of country %s",
			b.config.Name, state.GetCountry(), name, name.GetCountry())
	}
	if _, found := state.GetShard(name); !found {
		return entry.Errorf(entry.CodeUnknownShard, "the registry at position %d has no shard %s; `chainlog status` lists the shards", state.Size, name)
	}
	var names []string
	for _, node := range state.ListReplicaNodes(name) {
		names = append(names, node.Name)
	}
	return entry.Errorf(entry.CodeUnavailable, "node %s runs no replica of shard %s; its replicas are on nodes %v", b.config.Name, name, names)
}

// registryReplica is the copy of the registry as a readservice.Replica.
type registryReplica Node

// CheckServing implements readservice.Replica. Every record of the copy is under a verified head.
func (r *registryReplica) CheckServing() error {
	if message, isWithheld := r.health.problems.Load(problemRegistryWithheld); isWithheld {
		return entry.Errorf(entry.CodeUnavailable, "%s", message)
	}
	return nil
}

// Authorize implements readservice.Replica.
func (r *registryReplica) Authorize(caller transport.Peer, permission entry.Permissions) error {
	isPermittedAt := func(timestamp int64) bool { return r.registry.HasPermission(caller.PublicKey, permission, timestamp) }
	if isPermittedAt(r.env.RegistryClock.GetLatestTime()) {
		return nil
	}
	if err := r.env.RegistryClock.CheckExpired(isPermittedAt); err != nil {
		return err
	}
	return entry.Errorf(entry.CodePermissionDenied, "key %s has no live grant with the %s permission in %s; issue one with `chainlog grant`",
		caller.PublicKey, permission, r.registry.GetVersion().GetName())
}

// ConfirmPosition implements readservice.Replica. Only a replica of the registry can confirm.
func (r *registryReplica) ConfirmPosition(ctx context.Context) (uint64, error) {
	hosted, err := (*Node)(r).findShard(string(r.registry.GetVersion().GetName()))
	if err != nil {
		return 0, err
	}
	return hosted.ConfirmPosition(ctx)
}

// ReportError implements readservice.Replica. A restart replaces a damaged copy.
func (r *registryReplica) ReportError(err error) {
	if storage.IsCorruption(err) {
		r.health.recordProblem(r.logger, problemRegistryCopyCorrupt, err)
	}
}
