package node

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// recheckInterval is how often the node tries again to open a replica for which the disk had no
// space, and asks whether a replaced replica may be deleted. It also bounds each such question.
const recheckInterval = 500 * time.Millisecond

// registryFollower makes the node's replicas and peers match the registry.
type registryFollower struct {
	*Node
	// served is the copy of the registry in the read service.
	served  *readservice.ServedShard
	version *registrycopy.Version
	// isIncomplete is set while a replica that should run is not open.
	isIncomplete bool
	// isSalvageDeferred is set while a replica that is beyond repair may hold the last copy of a record.
	isSalvageDeferred bool
	// restrictionChanges is notified by runRestrictionChecks, and sets hasRestrictionChange until applyVersion.
	restrictionChanges   wait.Signal
	hasRestrictionChange bool
}

func (n *Node) newRegistryFollower() *registryFollower {
	n.env.Network.AllowsGroup = n.allowsGroup
	return &registryFollower{Node: n, restrictionChanges: wait.NewSignal(), served: n.reads.AddShard(n.registry.GetVersion().GetName(), n.registry.GetStore(), (*registryReplica)(n))}
}

func (f *registryFollower) run(ctx context.Context) error {
	var updates sync.WaitGroup
	defer updates.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	updates.Go(func() { f.runFoundingFloorUpdates(ctx) })
	updates.Go(func() { f.runRestrictionChecks(ctx) })
	for {
		var err error
		var recheck <-chan time.Time
		// On a full disk, only the deletion of a replica may free the space for the version that retires it.
		verified := f.registry.GetVerifiedVersion()
		retired := f.listRetiredShards(verified.State)
		if f.isIncomplete || f.isSalvageDeferred || len(retired) > 0 {
			recheck = time.After(recheckInterval)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-f.version.Replaced:
		case <-f.registry.GetUnstoredChanges():
		case <-f.restrictionChanges:
			f.hasRestrictionChange = true
		case <-f.salvageRequests:
			err = errors.Join(f.quarantineShards(ctx), f.salvageShards(ctx))
		case <-recheck:
			err = errors.Join(f.removeReplacedShards(ctx, verified.State, retired), f.salvageShards(ctx))
		}
		if err == nil {
			err = f.applyVersion()
		}
		if err != nil {
			return err
		}
	}
}

// applyVersion applies the latest version of the registry. Clients see it only after its replicas run.
func (f *registryFollower) applyVersion() error {
	previous := f.version
	f.version = f.registry.GetVersion()
	hasChanged := previous == nil || previous.GetPosition() != f.version.GetPosition() || f.hasRestrictionChange
	hadRecordedAllowlist := previous != nil && len(f.env.Log.GetRestrictionsAfter(previous.GetPosition()).Networks) > 0 || f.hasRestrictionChange
	f.hasRestrictionChange = false
	if hasChanged {
		if err := f.applyFeatureLevel(f.version.State); err != nil {
			return err
		}
		f.credentials.setAuthorities(f.version.State)
		f.env.Log.RecordRestrictions(f.version.GetRestrictions())
		peers := slices.DeleteFunc(listPeers(f.version.State, f.env.Self), func(node peer.Node) bool { return f.isRemovedAfter(f.version.State, node.Number) })
		f.env.Network.SetPeers(peers, f.credentials.authorities.Load())
		f.updateLeadershipPreference()
	}
	if previous != nil && (!slices.Equal(previous.ListNetworks(), f.version.ListNetworks()) || hasChanged && hadRecordedAllowlist) {
		// The previous allowlist may have dropped messages in both directions.
		for number := range f.env.Network.ListPeers() {
			f.env.Monitor.ReportLoss(number)
			f.requestResend(number)
		}
	}
	if hasChanged || f.isIncomplete {
		if err := f.placeShards(previous != nil); err != nil {
			return err
		}
	}
	if f.version != previous && f.version.Size > 0 {
		f.served.PublishHead(f.version.Size, f.version.Note)
	}
	return nil
}

// listPeers returns the nodes that hold or held a shard of node self. The relation is symmetric,
// and includes a replaced replica that still serves a backfill.
func listPeers(state *registry.State, self uint16) []peer.Node {
	isPeer := map[uint16]bool{}
	for _, definition := range state.ListShards() {
		var numbers []uint16
		for _, set := range definition.ReplicaSets {
			numbers = append(numbers, set.Nodes...)
		}
		if slices.Contains(numbers, self) {
			for _, number := range numbers {
				isPeer[number] = number != self
			}
		}
	}
	var peers []peer.Node
	for _, node := range state.ListNodes() {
		if isPeer[node.Number] {
			peers = append(peers, peer.Node{Number: node.Number, Name: node.Name, Address: node.Address, PublicKey: node.PublicKey})
		}
	}
	return peers
}

// computePlacements returns the placement of each of version.Creations. Every node computes the same.
func computePlacements(version *registrycopy.Version) []replica.Placement {
	placements := make([]replica.Placement, len(version.Creations))
	candidates := make([][]replica.NodeID, len(version.Creations))
	for i, name := range version.Creations {
		definition, _ := version.GetShard(name)
		placements[i].IsOfGenesis = definition.CreatedAt == entry.GenesisPosition
		for _, set := range definition.ReplicaSets {
			placements[i].Sets = append(placements[i].Sets, replica.ReplicaSet{
				Number: uint64(set.Index) + 1, Nodes: set.Nodes, StartPosition: set.StartPosition, EndPosition: set.EndPosition, IsRollback: set.IsRollback,
				IsPending: name.IsRegistry() && !set.IsRollback && version.NeedsEndorsement(set),
			})
		}
		openSets := definition.ListOpenSets()
		for _, number := range openSets[len(openSets)-1].Nodes {
			if node, _ := version.GetNode(number); !node.Draining {
				candidates[i] = append(candidates[i], number)
			}
		}
	}
	for i, leader := range replica.AssignLeaders(candidates) {
		placements[i].PreferredLeader = leader
	}
	return placements
}

// placeShards updates the running replicas, and opens those that the registry assigns to this
// node or that its disk still holds. If the node isRunning, a store that cannot be read stops no other
// replica: it is reported and retried. A failed write still ends the node, through checkDisk.
func (f *registryFollower) placeShards(isRunning bool) error {
	stored, listErr := f.env.Store.ListShards()
	if listErr != nil && !isRunning {
		return listErr
	}
	var openGroup errgroup.Group
	openGroup.SetLimit(4 * runtime.GOMAXPROCS(0))
	opened := make([]*hostedShard, len(f.version.Creations))
	retriedErrors := make([]error, len(opened))
	for i, placement := range computePlacements(f.version) {
		name := f.version.Creations[i]
		definition, _ := f.version.GetShard(name)
		if hosted := f.shards.Load().byName[name]; hosted != nil {
			f.placementMutex.Lock()
			hosted.placement = placement
			hosted.SetPlacement(placement)
			f.placementMutex.Unlock()
		} else if definition.HasReplicaOn(f.env.Self) || slices.Contains(stored, name) || f.env.Log.HasGroup(shard.ComputeGroup(definition.ID)) {
			openGroup.Go(func() (err error) {
				opened[i], err = f.openShard(definition, placement)
				// A recovery of the registry may have lost the creation of the stored shard.
				isWrongShard := errors.Is(err, storage.ErrWrongShard)
				if isWrongShard && !name.IsRegistry() || !isWrongShard && isRunning && errors.Is(err, shard.ErrStoreNotOpen) {
					retriedErrors[i], err = err, nil
				}
				return err
			})
		}
	}
	err := openGroup.Wait()
	if opened = slices.DeleteFunc(opened, func(hosted *hostedShard) bool { return hosted == nil }); len(opened) > 0 {
		f.updateShards(opened, nil)
		for _, hosted := range opened {
			f.startShard(hosted)
		}
		// The peers' messages for these shards were dropped until now.
		for number := range f.env.Network.ListPeers() {
			f.requestResend(number)
		}
	}
	f.recordFormerShards(f.version.State)
	retriedErr := errors.Join(append(retriedErrors, listErr)...)
	f.health.recordProblem(f.logger, problemReplicaNotOpen, errors.Join(err, retriedErr))
	// A replica needs the object store to open only if it has lost its index.
	if f.isIncomplete = errors.Is(err, storage.ErrNoSpace) || errors.Is(err, storage.ErrObjectStore); f.isIncomplete {
		return nil
	}
	f.isIncomplete = retriedErr != nil
	return err
}

func (n *Node) openShard(definition registry.ShardDefinition, placement replica.Placement) (*hostedShard, error) {
	opened, err := shard.Open(&n.env, definition, placement, func(hasRecords bool) bool { return n.isNewShard(definition, hasRecords) })
	if err != nil {
		return nil, err
	}
	hosted := &hostedShard{Runner: opened, placement: placement}
	if !definition.Name.IsRegistry() {
		hosted.reads = n.reads.AddShard(definition.Name, opened.GetStore(), shard.ReadReplica{Runner: opened})
	}
	n.attachArchive(hosted)
	return hosted, nil
}

// preferLeader overrides a shard's preferred leader until the registry changes.
func (n *Node) preferLeader(hosted *hostedShard, leader replica.NodeID) {
	n.placementMutex.Lock()
	defer n.placementMutex.Unlock()
	hosted.placement.PreferredLeader = leader
	hosted.SetPlacement(hosted.placement)
}

// copyStoredRegistry is runRegistryCopying before the replicas open, which waits until the copy lists this node.
func (n *Node) copyStoredRegistry(ctx context.Context) error {
	version := n.registry.GetVersion()
	definition, _ := version.GetShard(version.GetName())
	if stored, err := n.env.Store.ListShards(); !slices.Contains(stored, definition.Name) {
		return err
	}
	records, err := n.env.Store.OpenShard(definition.Name, definition.ID)
	if err != nil {
		return err
	}
	note, err := shard.GetStoredHead(records)
	if len(note) > 0 {
		err = n.registry.ExtendFrom(ctx, storage.Copy{Records: records}, note)
	}
	return errors.Join(err, records.Close())
}

// runRegistryCopying extends the copy of the registry from the node's own replica, which is faster
// than from another node, and is the only source of a country with one node.
func (n *Node) runRegistryCopying(ctx context.Context) error {
	// copyStoredRegistry needs a synced head that lists this node, as the registry does at listedSize.
	listedSize, isListingSynced := n.registry.GetVersion().Size, false
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-n.hasRegistryHead:
		case <-retry:
		}
		retry = nil
		if hosted := n.findRegistryReplica(); hosted != nil {
			size, note := hosted.GetHead()
			if !isListingSynced && size >= listedSize {
				isListingSynced = hosted.SyncHead() == nil
			}
			err := n.registry.ExtendFrom(ctx, storage.Copy{Records: hosted.GetStore()}, note)
			// After a recovery, the records may have a later replica set than the copy, which has chosen the signers of note.
			if head := hosted.CollectAllSignatures(); entry.GetCode(err) == entry.CodeInvalidHead && head != nil {
				err = n.registry.ExtendFrom(ctx, storage.Copy{Records: hosted.GetStore()}, head.Encode())
			}
			if errors.Is(err, storage.ErrFailed) {
				return err
			}
			if err != nil {
				hosted.ReportError(err)
				retry = time.After(recheckInterval)
			}
		}
	}
}
