package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// repairRetryDelay follows a backfill or repair that failed.
	repairRetryDelay = time.Second
	// scrubSliceRecords is how many positions are scrubbed between two checks for urgent work.
	scrubSliceRecords = 1 << 16
	// maxSuspectPositions bounds the damage that reads have reported and no scrub has examined.
	maxSuspectPositions = 64
)

// repairState schedules the backfill, the scrub and repairs.
type repairState struct {
	requests wait.Signal
	// scrubbedAt is the time, in Unix microseconds, at which the last complete scrub ended, and
	// scrubPosition the next position of the one in progress, or 0. Both survive a restart.
	scrubbedAt    atomic.Int64
	scrubPosition atomic.Uint64
	// needsSalvage is set when the store cannot be repaired in place.
	needsSalvage atomic.Bool

	mutex sync.Mutex
	// suspects lists the positions at which reads met damage; 0 stands for a file without records.
	suspects []uint64
}

// ReportError schedules a repair if err reports damage, and stops the node if it reports a failed
// write. It ignores any other error, and nil.
func (s *Shard) ReportError(err error) {
	s.failIfFatal(err)
	corruption, isCorrupt := errors.AsType[*storage.CorruptionError](err)
	if !isCorrupt {
		return
	}
	s.recordProblem(problemCorruptData, err)
	s.repairs.mutex.Lock()
	defer s.repairs.mutex.Unlock()
	if len(s.repairs.suspects) < maxSuspectPositions && !slices.Contains(s.repairs.suspects, corruption.Position) {
		s.repairs.suspects = append(s.repairs.suspects, corruption.Position)
		s.repairs.requests.Notify()
	}
}

// errStoreIsBehind refuses the records after one that could not be stored.
var errStoreIsBehind = errors.New("the store lacks an earlier record")

// handleStoreError stops the node after applied records could not be stored, unless a salvage will
// replace the store. That is so if a malicious peer fed a catch-up records of another history.
func (s *Shard) handleStoreError(err error) {
	s.hasStoreFailed.Store(true)
	if !s.repairs.needsSalvage.Load() || errors.Is(err, storage.ErrFailed) {
		s.env.Fail(fmt.Errorf("store the records of shard %s: %w", s.name, err))
		return
	}
	s.recordProblem(problemCorruptData, err)
	s.requestSalvage()
}

func (s *Shard) requestSalvage() {
	s.repairs.needsSalvage.Store(true)
	s.env.RequestSalvage()
}

// NeedsSalvage reports whether the replica should be rebuilt with Salvage: its store is beyond
// repair, and the other voters are a live majority without it.
func (s *Shard) NeedsSalvage() bool {
	voters, liveCount := s.status.Load().Voters, 0
	for _, node := range voters {
		if node != s.env.Self && s.env.Monitor.GetPeer(node).IsAlive {
			liveCount++
		}
	}
	return s.repairs.needsSalvage.Load() && liveCount > len(voters)/2
}

// Salvage empties a stopped replica. When it is opened again it rejoins under a new Raft ID, and
// reuses the segments that verify.
func (s *Shard) Salvage() error {
	if err := s.log.Remove(); err != nil {
		return err
	}
	emptied, err := s.env.Store.SalvageShard(s.name, s.id)
	if err != nil {
		return err
	}
	return emptied.Close()
}

// runRepair backfills missing history, repairs reported damage, and scrubs when a scrub is due.
func (s *Shard) runRepair() {
	for s.ctx.Err() == nil {
		hasWorked, err := s.performRepairStep()
		s.failIfFatal(err)
		if err != nil {
			wait.Sleep(s.ctx, repairRetryDelay)
		} else if !hasWorked {
			// An empty store is never due, so the wait has a lower bound.
			delay := max(repairRetryDelay, s.env.ScrubInterval-time.Since(time.UnixMicro(s.repairs.scrubbedAt.Load())))
			select {
			case <-s.repairs.requests:
			case <-time.After(delay):
			case <-s.ctx.Done():
			}
		}
	}
}

// performRepairStep does the most urgent piece of work, if there is any.
func (s *Shard) performRepairStep() (hasWorked bool, err error) {
	repairs, first := &s.repairs, s.store.GetFirstPosition()
	repairs.mutex.Lock()
	suspects := repairs.suspects
	repairs.mutex.Unlock()
	switch {
	case len(suspects) > 0:
		// A slice that starts at the first position also covers the files without records.
		if err := s.repairSlice(max(suspects[0], first)); err != nil {
			return true, err
		}
		if suspects[0] == 0 {
			repairs.scrubPosition.CompareAndSwap(0, first)
		}
		repairs.mutex.Lock()
		repairs.suspects = repairs.suspects[1:]
		repairs.mutex.Unlock()
		return true, nil
	case first > 1:
		err := s.store.Backfill(s.ctx, s.fetchFromAnyPeer)
		s.recordProblem(problemBackfillFailed, err)
		s.ReportError(err)
		return true, err
	case s.store.GetSyncedPosition() == 0:
		return false, nil
	case repairs.scrubPosition.Load() == 0 && time.Since(time.UnixMicro(repairs.scrubbedAt.Load())) < s.env.ScrubInterval:
		return false, nil
	}
	from := max(1, repairs.scrubPosition.Load())
	if err := s.repairSlice(from); err != nil {
		return true, err
	}
	if next := from + scrubSliceRecords; next <= s.store.GetSyncedPosition() {
		repairs.scrubPosition.Store(next)
	} else {
		repairs.scrubPosition.Store(0)
		repairs.scrubbedAt.Store(time.Now().UnixMicro())
	}
	s.syncs.markDirty()
	return true, nil
}

// repairSlice scrubs the slice that starts at position from, and repairs it from peers.
func (s *Shard) repairSlice(from uint64) error {
	damage, err := s.store.Scrub(s.ctx, storage.Range{From: from, To: from + scrubSliceRecords - 1})
	if err == nil && !damage.IsEmpty() {
		if err = s.store.Repair(s.ctx, damage, s.fetchFromAnyPeer); err == nil {
			s.logger.Warn("repaired damaged storage from peers", "ranges", damage.Ranges, "checkpoints", damage.Checkpoints)
		} else if storage.IsCorruption(err) {
			s.requestSalvage()
		}
	}
	if err != nil {
		err = fmt.Errorf("repair positions %v and checkpoints %v: %w", damage.Ranges, damage.Checkpoints, err)
	}
	s.recordProblem(problemCorruptData, err)
	return err
}

// fetchFromAnyPeer is the store's storage.Fetch.
func (s *Shard) fetchFromAnyPeer(ctx context.Context, from, to uint64) ([]entry.Record, error) {
	return s.fetchRecords(ctx, 0, from, to)
}
