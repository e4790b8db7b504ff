package shard

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// conditionRetryDelay is the time between two attempts to read the records that a condition needs.
const conditionRetryDelay = 20 * time.Millisecond

// resolveConditions waits until the conditions of committed can be evaluated: a guess would fork the
// chain. It returns false if the shard stops first, and then for every later batch.
func (s *Runner) resolveConditions(committed *replica.Batch) (isResolved bool) {
	for hasFailed := false; !s.hasSkippedBatch; hasFailed = true {
		err := s.applier.ResolveConditions(committed, func(keyHashes []entry.KeyHash, from, to uint64) ([]uint64, error) {
			return s.findRecentEvents(keyHashes, from, to, committed.HasTombstone())
		})
		if hasFailed {
			s.problems.setError(problemCatchUpFailed, err)
		}
		if err == nil {
			return true
		}
		s.hasSkippedBatch = !wait.Sleep(s.ctx, conditionRetryDelay)
	}
	return false
}

// findRecentEvents is a replica.LastEventFinder for a short range that ends at the applied position.
// It waits for neither a rebuild of the index nor a backfill.
func (s *Runner) findRecentEvents(keyHashes []entry.KeyHash, from, to uint64, hasTombstone bool) (positions []uint64, err error) {
	if hasTombstone {
		positions, err = replica.FindConfirmedEvents(storedHistory{s.store}, s.id, keyHashes, from, to)
	} else {
		positions, err = s.store.FindLastEvents(keyHashes, from, to)
	}
	if err == nil {
		return positions, nil
	}
	events := history.NewLastEvents(keyHashes)
	err = s.store.VisitAcceptedEntries(from, to, events.AddEntry)
	if s.ReportError(err); err != nil {
		err = events.Fetch(s.ctx, s.id, s.listRepairSources(), from, proof.Head{Size: to, Root: s.applier.GetPoint().Root})
	}
	return events.ListPositions(), err
}

// MayHaveUnlistedSpellings implements commit.Target.
func (t *commitTarget) MayHaveUnlistedSpellings() bool {
	return t.env.GetRegistry().MayHaveUnlistedSpellings(t.name)
}
