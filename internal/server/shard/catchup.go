package shard

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// catchUpRetryDelay keeps a failing catch-up from spinning.
const catchUpRetryDelay = 200 * time.Millisecond

var errNoSpaceToCatchUp = errors.New("the disk has no room for the records that the replica lacks; free some space, or move the shard")

// handleSnapshot brings the replica to a point that the leader's Raft log no longer reaches.
func (s *Runner) handleSnapshot(snapshot replica.Snapshot) {
	s.isCatchingUp.Store(true)
	err := s.catchUp(snapshot)
	s.problems.setError(problemCatchUpFailed, err)
	s.isCatchingUp.Store(false)
	if err != nil {
		s.ReportError(err)
		wait.Sleep(s.ctx, catchUpRetryDelay)
		s.raftCalls.post(func() { s.replica.ReportSnapshot(false) })
		return
	}
	if s.syncs.markDirty(); !s.syncs.syncWithRetries(s.ctx) {
		return
	}
	s.raftCalls.post(func() { s.replica.ReportSnapshot(true) })
	s.signHead(snapshot.Point.Position, s.applier.GetVerifier().ComputeRoot())
}

// catchUp verifies the records up to the snapshot with a verifier of its own, and installs that.
func (s *Runner) catchUp(snapshot replica.Snapshot) error {
	if err := s.checkSalvagedRecords(snapshot.Point.Position); err != nil {
		return err
	}
	if err := s.waitForBudget(0); err != nil {
		return err
	}
	state, err := s.takeCatchUpState(snapshot.Point.Position)
	if err != nil {
		return err
	}
	sources := s.listCatchUpSources(snapshot)
	var pacer catchUpPacer
	catchUp := history.CatchUp{
		Target: proof.Head{Size: snapshot.Point.Position, Root: snapshot.Point.Root}, Peers: s.connectPeers(sources), LatePeers: s.connectLatePeers(sources),
		MaxReplayedRecords: s.env.MaxReplayedRecords, Lookahead: &s.lookahead, CheckSkipped: s.checkFetchedHeads, Logger: s.logger,
		StoreBatch: func(verified batch.Verified) error {
			var peerSize uint64
			for _, source := range sources {
				peerSize = max(peerSize, s.heads.collector.GetSignedSize(source.Number))
			}
			wait.Sleep(s.ctx, pacer.computeDelay(time.Now(), verified.GetRecords(), peerSize))
			return s.storeFetched(verified)
		},
		FetchSignedHeads: func(ctx context.Context) ([]proof.Head, error) { return s.fetchSignedHeads(ctx, snapshot.Source) },
	}
	if storeCount := s.store.GetObjectStoreCount(); s.store.GetPosition() == 0 && storeCount < storage.MaxObjectStoreCount {
		if err := history.CheckPeersHaveNoOtherStores(s.ctx, catchUp.Peers, storeCount); err != nil {
			return err
		}
	}
	if s.store.GetFirstPosition() > 1 {
		// A second skip would discard the records since the first, which may be the last copy.
		catchUp.MaxReplayedRecords = math.MaxUint64
	}
	if s.store.GetPosition() > 0 || s.store.GetSalvagedPosition() > 0 {
		// A skip drops the acknowledged entries that are not applied, and stops serving the stored records.
		catchUp.MinCompletePeers = len(s.env.GetRegistry().ListReplicaNodes(s.name))/2 + 1
	}
	startPosition := state.GetPosition()
	reached, hasSkipped, err := catchUp.Run(s.ctx, state)
	if err == nil {
		s.lookahead = history.Lookahead{}
	}
	switch {
	case err != nil:
		// Each compaction on the peers can fail a long replay, which would then never end if it started over.
		if (state.GetPosition() > startPosition || entry.GetCode(err) == entry.CodeInvalidStub) && state.GetPosition() <= s.store.GetPosition() && !s.needsSalvage.Load() {
			s.catchUpState = state
		}
		return err
	case hasSkipped:
		return s.skipToSnapshot(snapshot, reached)
	}
	return s.installSnapshot(snapshot, reached)
}

// takeCatchUpState returns the verifier that the last catch-up left, if it is at or below maxPosition,
// and otherwise a copy of the applier's.
func (s *Runner) takeCatchUpState(maxPosition uint64) (*verifier.Verifier, error) {
	state := s.catchUpState
	if s.catchUpState = nil; state != nil && state.GetPosition() > s.GetApplied().Position && state.GetPosition() <= maxPosition {
		return state, nil
	}
	s.verifierMutex.Lock()
	encoded := s.applier.GetVerifier().EncodeState()
	s.verifierMutex.Unlock()
	return verifier.Restore(encoded)
}

// checkSalvagedRecords fails if continuing from position would delete later records that a salvage has set aside.
func (s *Runner) checkSalvagedRecords(position uint64) error {
	if salvaged := s.store.GetSalvagedPosition(); salvaged > position {
		return fmt.Errorf("the damaged store of shard %s on node %s holds records up to position %d, which continuing from position %d would delete; "+
			"if no other node has them, save this disk and replace it", s.name, s.getNodeName(s.env.Self), salvaged, position)
	}
	return nil
}

// listCatchUpSources puts the followers that have the records first, since the leader's links carry the Raft traffic.
func (s *Runner) listCatchUpSources(snapshot replica.Snapshot) []entry.Node {
	getRank := func(node entry.Node) int {
		switch {
		case node.Number == snapshot.Source:
			return 1
		case s.heads.collector.GetSignedSize(node.Number) >= snapshot.Point.Position:
			return 0
		}
		return 2
	}
	nodes := s.ListLivePeers()
	// After a recovery of the registry, only the records to be fetched may show that its leader is a replica.
	if leader, isListed := s.env.GetRegistry().GetNode(snapshot.Source); isListed && s.name.IsRegistry() && !slices.Contains(nodes, leader) {
		nodes = append(nodes, leader)
	}
	slices.SortStableFunc(nodes, func(a, b entry.Node) int { return getRank(a) - getRank(b) })
	return nodes
}

// connectLatePeers returns the other replicas that are not among sources. A node that has just started may have heard only from the leader.
func (s *Runner) connectLatePeers(sources []entry.Node) (peers []history.LatePeer) {
	for _, node := range s.env.GetRegistry().ListReplicaNodes(s.name) {
		if node.Number != s.env.Self && !slices.ContainsFunc(sources, func(source entry.Node) bool { return source.Number == node.Number }) {
			peers = append(peers, history.LatePeer{
				Copy: s.connectPeers([]entry.Node{node})[0], IsAlive: func() bool { return s.env.Monitor.GetPeer(node.Number).IsAlive },
			})
		}
	}
	return peers
}

// skipToSnapshot restarts the store at the snapshot, which state has reached. The Repairer backfills the history.
func (s *Runner) skipToSnapshot(snapshot replica.Snapshot, state *verifier.Verifier) error {
	return s.moveToSnapshot(snapshot, state, func(applyPoint []byte) error {
		defer s.repairer.RequestBackfill()
		return s.store.StartAt(getStart(state), applyPoint)
	})
}

// moveToSnapshot installs the snapshot, which state has reached, once moveStore has made the store end there.
func (s *Runner) moveToSnapshot(snapshot replica.Snapshot, state *verifier.Verifier, moveStore func(applyPoint []byte) error) error {
	// The store and the applier must move together, so a trial applier checks the snapshot first.
	trial, err := replica.NewApplier(s.id, nil)
	if err != nil {
		return err
	}
	if err := trial.Install(snapshot, state); err != nil {
		return err
	}
	s.syncs.mutex.Lock()
	defer s.syncs.mutex.Unlock()
	if err := moveStore(s.encodeApplyPoint(trial, nil)); err != nil {
		return err
	}
	return s.installSnapshot(snapshot, state)
}

func (s *Runner) installSnapshot(snapshot replica.Snapshot, state *verifier.Verifier) error {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	if err := s.applier.Install(snapshot, state); err != nil {
		return err
	}
	s.handleAuthorityChange()
	s.publishApplied()
	return nil
}

func (s *Runner) storeFetched(verified batch.Verified) error {
	if err := s.store.CheckWritable(); err != nil {
		return err
	}
	if err := s.admitFetched(verified.GetRecords(), s.store.GetPosition()); err != nil {
		return err
	}
	if err := s.checkFetchedHeads(verified.GetRecords()); err != nil {
		return err
	}
	return s.storeBatch(verified)
}
