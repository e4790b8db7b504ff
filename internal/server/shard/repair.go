package shard

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

func (s *Runner) newRepairer(scrub history.ScrubProgress) *history.Repairer {
	newReporter := func(code string) func(error) {
		return func(err error) {
			s.failIfFatal(err)
			s.problems.setError(code, err)
		}
	}
	return history.NewRepairer(history.RepairConfig{
		Store: s.store, ListPeers: s.listRepairSources, FindFallbackSources: s.findFallbackSources, ScrubInterval: s.env.ScrubInterval, Logger: s.logger,
		OnBackfill: newReporter(problemBackfillFailed), OnDamage: newReporter(problemCorruptData),
		OnScrubProgress: s.syncs.markDirty, OnBeyondRepair: s.requestSalvage,
	}, scrub)
}

// listRepairSources puts the leader last, since its links carry the Raft traffic.
func (s *Runner) listRepairSources() []history.Peer {
	nodes, leader := s.ListLivePeers(), s.status.Load().Leader
	index := slices.IndexFunc(nodes, func(node entry.Node) bool { return node.Number == leader })
	return s.connectPeers(slices.Concat(nodes[index+1:], nodes[:index+1]))
}

func (s *Runner) findFallbackSources(ctx context.Context, from uint64) iter.Seq[batch.PageSource] {
	definition, _ := s.env.GetRegistry().GetShard(s.name)
	return recovery.FindRepairSources(ctx, s.store, s.name, definition.Genesis, from)
}

// ReportError schedules a repair if err reports damage, and stops the node if it reports a failed
// write. It ignores any other error, and nil.
func (s *Runner) ReportError(err error) {
	s.failIfFatal(err)
	s.repairer.ReportError(err)
}

// errStoreIsBehind refuses the records after one that could not be stored.
var errStoreIsBehind = errors.New("the store lacks an earlier record")

// handleStoreError stops the node after applied records could not be stored, unless a salvage will
// replace the store. That is so if a malicious peer fed a catch-up records of another history.
func (s *Runner) handleStoreError(err error) {
	s.hasStoreFailed.Store(true)
	if !s.needsSalvage.Load() || errors.Is(err, storage.ErrFailed) {
		s.env.Fail(fmt.Errorf("store the records of shard %s: %w", s.name, err))
		return
	}
	s.problems.setError(problemCorruptData, err)
	s.requestSalvage()
}

func (s *Runner) requestSalvage() {
	s.needsSalvage.Store(true)
	s.env.RequestSalvage()
}

// NeedsSalvage reports whether the store is beyond repair, so that only Salvage can rebuild the replica.
func (s *Runner) NeedsSalvage() bool { return s.needsSalvage.Load() }

// HasPeerMajority reports whether the other voters are a live majority without this replica.
func (s *Runner) HasPeerMajority() bool {
	voters, liveCount := s.status.Load().Voters, 0
	for _, node := range voters {
		if node != s.env.Self && s.env.Monitor.GetPeer(node).IsAlive {
			liveCount++
		}
	}
	return liveCount > len(voters)/2
}

// Salvage empties a stopped replica. When it is opened again it rejoins under a new Raft ID, and
// reuses the segments that verify.
func (s *Runner) Salvage() error {
	if err := s.log.Remove(context.Background()); err != nil {
		return err
	}
	emptied, err := s.env.Store.SalvageShard(s.name, s.id)
	if err != nil {
		return err
	}
	return emptied.Close()
}
