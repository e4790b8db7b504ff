package shard

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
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

// FindLastEvents implements commit.Target.
func (t *commitTarget) FindLastEvents(keyHashes []entry.KeyHash, from uint64, mayFetch bool) (positions []uint64, size uint64, err error) {
	size, find := t.applied.Load().Position, t.store.PollLastEvents
	if from > size {
		return make([]uint64, len(keyHashes)), size, nil
	} else if mayFetch {
		find = t.store.AwaitLastEvents
	}
	if positions, err = find(keyHashes, from, size); errors.Is(err, storage.ErrNotStored) {
		t.lacksHistory.Notify()
	}
	return positions, size, err
}

// FindPredecessorEvents implements commit.Target.
func (t *commitTarget) FindPredecessorEvents(keys [][]byte, mayFetch bool) ([]uint64, error) {
	predecessor, hasPredecessor := t.env.GetRegistry().FindPredecessor(t.name)
	if !hasPredecessor {
		return make([]uint64, len(keys)), nil
	}
	return t.env.FindLastEvents(t.ctx, predecessor, keys, mayFetch)
}

// FindConfirmedLastEvents returns the last position of each of keys in the shard of source, as a condition counts it, or 0.
// The result covers every entry that was acknowledged before the call, and concurrent calls share one confirmation.
// Without mayFetch, a key that needs the object store, or that would fail the call, gets commit.UnknownPosition.
func FindConfirmedLastEvents(ctx context.Context, source *Runner, keys [][]byte, mayFetch bool) ([]uint64, error) {
	if err := source.CheckSupersession(); err != nil {
		return nil, err
	}
	confirmedSize, err := source.ConfirmPosition(ctx)
	if err != nil {
		return nil, err
	}
	target, lacksAliases := (*commitTarget)(source), false
	hadLevel1 := target.MayHaveUnlistedSpellings()
	if hadLevel1 {
		source.UseVerifier(func(state *verifier.Verifier) { lacksAliases = !migrationmarker.HasMarker(state, confirmedSize) })
	}
	var keyHashes []entry.KeyHash
	// The hashes of keys[i] are keyHashes[offsets[i]:offsets[i+1]].
	offsets := make([]int, 1, len(keys)+1)
	for _, key := range keys {
		for _, spelled := range spelling.ListConditionKeys(source.id, string(key), hadLevel1) {
			keyHashes = append(keyHashes, entry.HashKey(source.id, []byte(spelled)))
		}
		offsets = append(offsets, len(keyHashes))
	}
	found, _, err := target.FindLastEvents(keyHashes, entry.GenesisPosition, mayFetch)
	if err != nil {
		return nil, err
	}
	positions := make([]uint64, len(keys))
	for i, key := range keys {
		positions[i] = slices.Max(found[offsets[i]:offsets[i+1]])
		if lacksAliases && epcis.HasUnlistedSpellings(epcis.NormalizeIdentifier(string(key))) {
			if positions[i] = commit.UnknownPosition; mayFetch {
				return nil, migrationmarker.NewError(source.name)
			}
		}
	}
	return positions, nil
}
