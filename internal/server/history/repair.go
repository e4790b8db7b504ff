package history

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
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

// ScrubProgress is the state of a Repairer that should survive a restart.
type ScrubProgress struct {
	// CompletedAt is the time, in Unix microseconds, at which the last complete scrub ended.
	CompletedAt int64
	// NextPosition is that of the scrub in progress, or 0.
	NextPosition uint64
}

// RepairConfig connects a Repairer to its replica. The functions must not block.
type RepairConfig struct {
	Store *storage.ShardStore
	// ListPeers returns the reachable nodes that hold or held the shard.
	ListPeers func() []Peer
	// FindFallbackSources, unless nil, yields the sources that may have the records from a position on, if no peer has. It may block.
	FindFallbackSources func(ctx context.Context, from uint64) iter.Seq[batch.PageSource]
	ScrubInterval       time.Duration
	Logger              *slog.Logger

	// OnBackfill receives the result of each backfill, and OnDamage each unrepaired damage, or nil.
	OnBackfill, OnDamage func(error)
	// OnScrubProgress is called when the result of GetScrubProgress has changed.
	OnScrubProgress func()
	// OnBeyondRepair is called when only storage.Store.SalvageShard can make the store usable.
	OnBeyondRepair func()
}

// Repairer keeps one replica's stored history complete and intact. It is safe for concurrent use.
type Repairer struct {
	config   RepairConfig
	requests wait.Signal

	mutex sync.Mutex
	scrub ScrubProgress
	// suspects lists the positions at which reads met damage; 0 stands for a file without records.
	suspects []uint64
}

// NewRepairer returns a Repairer that continues from scrub. Call Run.
func NewRepairer(config RepairConfig, scrub ScrubProgress) *Repairer {
	return &Repairer{config: config, requests: wait.NewSignal(), scrub: scrub}
}

// GetScrubProgress returns the argument for the next NewRepairer.
func (r *Repairer) GetScrubProgress() ScrubProgress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.scrub
}

// ReportError schedules a repair if err reports damage. It ignores any other error, and nil.
func (r *Repairer) ReportError(err error) {
	position, isDamage := storage.FindDamage(err)
	if !isDamage {
		return
	}
	r.config.OnDamage(err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.suspects) < maxSuspectPositions && !slices.Contains(r.suspects, position) {
		r.suspects = append(r.suspects, position)
		r.requests.Notify()
	}
}

// RequestBackfill must follow the store's StartAt.
func (r *Repairer) RequestBackfill() { r.requests.Notify() }

// Run backfills missing history, repairs reported damage, and scrubs when a scrub is due, until ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	for ctx.Err() == nil {
		hasWorked, err := r.performStep(ctx)
		if err != nil {
			wait.Sleep(ctx, repairRetryDelay)
		} else if !hasWorked {
			select {
			case <-r.requests:
			// An empty store is never due, so the wait has a lower bound.
			case <-time.After(max(repairRetryDelay, r.getTimeUntilScrub())):
			case <-ctx.Done():
			}
		}
	}
}

func (r *Repairer) getTimeUntilScrub() time.Duration {
	age := time.Since(time.UnixMicro(r.GetScrubProgress().CompletedAt))
	if age < 0 {
		// The clock was ahead, so the last scrub's age is unknown.
		return 0
	}
	return r.config.ScrubInterval - age
}

// performStep does the most urgent piece of work, if there is any.
func (r *Repairer) performStep(ctx context.Context) (hasWorked bool, err error) {
	store := r.config.Store
	loadErr := store.LoadBacklog()
	r.ReportError(loadErr)
	r.mutex.Lock()
	suspects, scrub := r.suspects, r.scrub
	r.mutex.Unlock()
	switch {
	case len(suspects) > 0:
		return true, r.repairSuspect(ctx, suspects[0])
	case loadErr != nil:
		return true, loadErr
	case store.GetFirstPosition() > 1:
		err := store.Backfill(ctx, listCopies(r.config.ListPeers())...)
		r.config.OnBackfill(err)
		r.ReportError(err)
		return true, err
	case store.GetSyncedPosition() == 0, scrub.NextPosition == 0 && r.getTimeUntilScrub() > 0:
		return false, nil
	}
	from := max(1, scrub.NextPosition)
	if err := r.repairSlice(ctx, from); err != nil {
		r.ReportError(err)
		return true, err
	}
	if scrub.NextPosition = from + scrubSliceRecords; scrub.NextPosition > store.GetSyncedPosition() {
		scrub = ScrubProgress{CompletedAt: time.Now().UnixMicro()}
	}
	r.mutex.Lock()
	r.scrub = scrub
	r.mutex.Unlock()
	r.config.OnScrubProgress()
	return true, nil
}

func (r *Repairer) repairSuspect(ctx context.Context, position uint64) error {
	// A slice that starts at the first position also covers the files without records.
	first := r.config.Store.GetFirstPosition()
	err := r.repairSlice(ctx, max(position, first))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.suspects = r.suspects[1:]; err != nil {
		// The damage that err names, and the other suspects, come before the next attempt.
		if blocking, isDamage := storage.FindDamage(err); isDamage && blocking != position && !slices.Contains(r.suspects, blocking) {
			r.suspects = append([]uint64{blocking}, r.suspects...)
		}
		r.suspects = append(r.suspects, position)
	} else if position == 0 {
		r.scrub.NextPosition = cmp.Or(r.scrub.NextPosition, first)
	}
	return err
}

// repairSlice scrubs the slice that starts at position from, and repairs it from peers, from its own frames, or else from the fallback sources.
func (r *Repairer) repairSlice(ctx context.Context, from uint64) error {
	damage, err := r.config.Store.Scrub(ctx, storage.Range{From: from, To: from + scrubSliceRecords - 1})
	if err == nil && !damage.IsEmpty() {
		copies := append(listCopies(r.config.ListPeers()), r.config.Store.GetCurrentLog())
		if err = r.config.Store.Repair(ctx, damage, batch.ListRotations(copies)...); err == nil {
			r.config.Logger.Warn("repaired damaged storage from peers", "ranges", damage.Ranges, "checkpoints", damage.Checkpoints)
		} else if r.repairFromFallback(ctx, damage) {
			err = nil
			r.config.Logger.Warn("repaired damaged storage from the object store or the registry", "ranges", damage.Ranges, "checkpoints", damage.Checkpoints)
		} else if position, _ := storage.FindDamage(err); storage.IsCorruption(err) && position >= from && position < from+scrubSliceRecords {
			r.config.OnBeyondRepair()
		}
	}
	if err != nil {
		err = fmt.Errorf("repair positions %v and checkpoints %v: %w", damage.Ranges, damage.Checkpoints, err)
	}
	r.config.OnDamage(err)
	return err
}

func (r *Repairer) repairFromFallback(ctx context.Context, damage storage.Damage) (isRepaired bool) {
	if r.config.FindFallbackSources == nil || len(damage.Ranges) == 0 {
		return false
	}
	for source := range r.config.FindFallbackSources(ctx, damage.Ranges[0].From) {
		if r.config.Store.Repair(ctx, damage, source) == nil {
			return true
		}
	}
	return false
}
