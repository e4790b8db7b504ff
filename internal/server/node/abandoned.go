package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/compaction"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxAbandonedTargetCount bounds the targets that one pass over an abandoned replica holds in memory.
const maxAbandonedTargetCount = 1 << 18

var errMovingToQuarantine = errors.New("it is moving to the quarantine")

// abandonedErasure is the progress of erasure in a former replica with records that a recovery gave up.
type abandonedErasure struct {
	// isDiverged is set once the replica is known to have such records.
	isDiverged atomic.Bool
	mutex      sync.Mutex
	// The recovered shard's tombstones up to head are applied to the replica's records up to position.
	head     proof.Head
	position uint64
}

// runAbandonedErasure calls eraseAbandoned and eraseQuarantine as often as the other replicas compact.
func (n *Node) runAbandonedErasure(ctx context.Context) {
	interval := n.env.ErasureDeadline / compaction.CyclesPerDeadline
	for wait.Sleep(ctx, interval) {
		var passes sync.WaitGroup
		passes.Go(func() {
			passContext, cancel := context.WithTimeout(ctx, n.env.ErasureDeadline-interval)
			defer cancel()
			n.eraseQuarantine(passContext, "")
		})
		for _, hosted := range n.listShards() {
			if definition, _ := n.registry.GetVersion().GetShard(hosted.GetName()); !hosted.abandoned.isDiverged.Load() || definition.HasReplicaOn(n.env.Self) {
				continue
			}
			passes.Go(func() {
				passContext, cancel := context.WithTimeout(ctx, n.env.ErasureDeadline-interval)
				defer cancel()
				if _, err := n.eraseAbandoned(passContext, hosted); err != nil && ctx.Err() == nil {
					n.logger.Warn("erasures have not reached a former replica", "shard", hosted.GetName(), "error", err)
				}
			})
		}
		passes.Wait()
	}
}

// eraseAbandoned applies the recovered shard's tombstones to hosted, and returns the position up to which it has done so.
func (n *Node) eraseAbandoned(ctx context.Context, hosted *hostedShard) (uint64, error) {
	progress, name := &hosted.abandoned, hosted.GetName()
	if !progress.mutex.TryLock() {
		return 0, errors.New("an earlier erasure is still running")
	}
	defer progress.mutex.Unlock()
	if hosted.needsQuarantine.Load() {
		return 0, errMovingToQuarantine
	}
	logClient, err := n.getLogClient()
	if err != nil {
		return 0, err
	}
	head, isConfirmed, err := logClient.GetHead(ctx, name, 0)
	if err != nil {
		return 0, err
	} else if !isConfirmed {
		return 0, errors.New("no majority confirms the head of the recovered shard")
	}
	if err := n.quarantineSalvagedRecords(ctx, hosted); err != nil {
		return 0, err
	}
	position, after := hosted.GetApplied().Position, uint64(0)
	if progress.position == position {
		// A further recovery may have replaced the tombstones that were applied.
		if evidence, err := logClient.CompareHeads(ctx, name, progress.head, head); err == nil && evidence == nil {
			after = progress.head.Size
		}
	} else if compacted, err := hosted.Compact(ctx, position); err != nil { // It also wipes the write-ahead log.
		return 0, err
	} else if compacted < position {
		return 0, errors.New("it has records of an unfinished backfill or salvage")
	}
	successors, err := n.listIntactSuccessors(ctx, name)
	if err != nil {
		return 0, err
	}
	getCommonPosition := sync.OnceValue(func() uint64 { return n.findCommonPosition(ctx, hosted, min(position, head.Size), successors) })
	if after == 0 {
		after = getCommonPosition()
	}
	if after < head.Size {
		if err := n.applyForeignTombstones(ctx, logClient, hosted, client.Query{Kind: entry.KindTombstone, From: after + 1, To: head.Size}, getCommonPosition); err != nil {
			return 0, err
		}
	}
	progress.head, progress.position = head, position
	if hosted.GetStore().GetSalvagedPosition() > 0 {
		return 0, errors.New("it has records that a salvage has set aside; save its disk and replace it")
	}
	return head.Size, nil
}

// quarantineSalvagedRecords moves the set-aside records of a former replica to the quarantine, whose erasure needs no index.
func (n *Node) quarantineSalvagedRecords(ctx context.Context, hosted *hostedShard) error {
	store := hosted.GetStore()
	if store.GetSalvagedPosition() == 0 {
		return nil
	}
	if _, err := n.listIntactSuccessors(ctx, hosted.GetName()); err != nil {
		return err
	}
	if err := store.QuarantineSalvagedRecords(ctx, 0); err != nil {
		return err
	}
	err := store.DiscardSalvagedRecords()
	n.eraseQuarantine(ctx, hosted.GetName())
	return err
}

// quarantineFormerReplica copies the unapplied entries of hosted to the quarantine, and requests the move of its records there, which removes its Raft log.
// No event in that log can be stubbed. The tombstones after keptPosition follow all of its entries. The caller holds hosted.abandoned.mutex.
func (n *Node) quarantineFormerReplica(ctx context.Context, hosted *hostedShard, keptPosition uint64) error {
	page, err := hosted.EncodeLoggedEntries(ctx)
	if err == nil {
		err = hosted.GetStore().QuarantineEntries(page, keptPosition)
	}
	if err != nil {
		return fmt.Errorf("its write-ahead log has an uncommitted event of an erased key, and was not copied to the quarantine: %w", err)
	}
	n.eraseQuarantine(ctx, hosted.GetName())
	hosted.needsQuarantine.Store(true)
	n.salvageRequests.Notify()
	return errMovingToQuarantine
}

// listIntactSuccessors fails unless a majority of a shard's replicas has its whole history. Until then
// they may need the former replica's records, and would refuse its stubs.
func (n *Node) listIntactSuccessors(ctx context.Context, name entry.ShardName) ([]entry.Node, error) {
	nodes := n.registry.GetVersion().ListReplicaNodes(name)
	requiredCount := len(nodes)/2 + 1
	nodes = slices.DeleteFunc(nodes, func(node entry.Node) bool {
		return !slices.ContainsFunc(n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{}, chainHashTimeout).GetShards(), func(status *api.ShardStatus) bool {
			return status.Shard == string(name) && status.HeadPosition > 0 && hasIntactHistory(status)
		})
	})
	if len(nodes) < requiredCount {
		return nil, errors.New("no majority of its successors holds the whole history")
	}
	return nodes, nil
}

// findCommonPosition returns the last position up to maxPosition at which hosted and all of nodes have
// one chain hash. A failed request can only lower the result.
func (n *Node) findCommonPosition(ctx context.Context, hosted *hostedShard, maxPosition uint64, nodes []entry.Node) uint64 {
	return uint64(sort.Search(int(maxPosition), func(index int) bool {
		position := uint64(index) + 1
		chainHash, err := hosted.GetStore().GetChainHash(position)
		matchCount, _ := n.countMatchingReplicas(ctx, hosted.GetName(), shard.Receipt{Position: position, ChainHash: chainHash}, nodes)
		return err != nil || matchCount < len(nodes)
	}))
}

// convertForeignTargets returns, in place, what targets of the recovered history erase on an abandoned one. A position that is not common
// to both selects other events there, so such a bounded target erases the whole key, and the key hash of a single one goes to onOmitted.
func convertForeignTargets(targets []entry.Target, isCommon func(entry.Target) bool, onOmitted func(entry.KeyHash)) []entry.Target {
	converted := targets[:0]
	for _, target := range targets {
		switch {
		case target.Position == 0 || isCommon(target):
			converted = append(converted, target)
		case target.IsBounded():
			converted = append(converted, entry.Target{KeyHash: target.KeyHash})
		default:
			onOmitted(target.KeyHash)
		}
	}
	return converted
}

// applyForeignTombstones erases from hosted what the tombstones of query name, except those of its own history.
// It fails if an event that they erase by position may have a copy at another position of hosted,
// or if it has called quarantineFormerReplica for an unapplied event of an erased key.
func (n *Node) applyForeignTombstones(ctx context.Context, logClient *client.Client, hosted *hostedShard, query client.Query, getCommonPosition func() uint64) error {
	store, isUnapplied := hosted.GetStore(), map[entry.KeyHash]bool{}
	keys, isRunning := hosted.ListUnappliedKeys()
	if !isRunning {
		return errors.New("it has stopped")
	}
	for _, key := range keys {
		isUnapplied[entry.HashKey(store.GetShardID(), []byte(key))] = true
	}
	var targets []entry.Target
	var hasUnappliedTarget bool
	var firstForeignPosition uint64
	// The keys of events that are erased by a position after the common one.
	erasedKeyHashes := map[entry.KeyHash]struct{}{}
	eraseTargets := func() error {
		hasUnappliedTarget = hasUnappliedTarget || slices.ContainsFunc(targets, func(target entry.Target) bool { return isUnapplied[target.KeyHash] })
		isCommon := func(target entry.Target) bool { return target.Position <= getCommonPosition() }
		targets = convertForeignTargets(targets, isCommon, func(keyHash entry.KeyHash) { erasedKeyHashes[keyHash] = struct{}{} })
		if len(targets) == 0 {
			return nil
		}
		defer hosted.reads.DropCachedPages()
		err := errors.Join(n.snapshots.RemoveShard(hosted.GetName()), store.EraseAbandoned(ctx, targets))
		targets = nil
		return err
	}
	for record, err := range logClient.FindRecords(ctx, hosted.GetName(), query) {
		var ownChainHash entry.Hash
		if err == nil && record.Position <= store.GetPosition() {
			ownChainHash, err = store.GetChainHash(record.Position)
		}
		if err == nil && ownChainHash != record.ChainHash {
			firstForeignPosition = cmp.Or(firstForeignPosition, record.Position)
			if targets = append(targets, record.Entry.Tombstone.Targets...); len(targets) >= maxAbandonedTargetCount {
				err = eraseTargets()
			}
		}
		if err != nil {
			return err
		}
	}
	if err := eraseTargets(); err != nil {
		return err
	} else if hasUnappliedTarget {
		return n.quarantineFormerReplica(ctx, hosted, firstForeignPosition-1)
	}
	for keyHash := range erasedKeyHashes {
		if position, err := store.FindLocalBody(keyHash, getCommonPosition()); err != nil {
			return err
		} else if position != 0 {
			return fmt.Errorf("its abandoned record %d has the key of an event that was erased by position, and may be a copy of it; erase that key or replace its disk", position)
		}
	}
	return nil
}
