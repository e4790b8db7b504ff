// Package removedkeys is the set of the key hashes whose rows a view has removed from one shard.
//
// The view's writer adds one batch for each entry that removes rows. A goroutine of the Set folds the batches, in
// order, into Contents: a tail, which it seals as a run at a fixed count, and runs, which it merges in fours.
//
// Invariants:
//  1. MayContain is true for each added hash. A Set that lacks its earlier hashes, or has found a damaged
//     run, is incomplete, and MayContain is then true for every hash.
//  2. Contents depend only on the sequence of batches. So all attesters publish equal parts.
//  3. A batch reaches the journal before AddBatch returns, and the view stores its Mark with the rows that
//     reflect it. Open uses the journal only up to the record with the rows' Mark, so no file that is older
//     than the rows, or from a chain that a recovery has replaced, is taken for their set.
//  4. The queue has every batch after basePosition. So any part of a checkpoint from there on completes the Set.
//  5. AddBatch waits for no sort, merge, sync or download, and MayContain takes no lock.
package removedkeys

import (
	"cmp"
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// maxWaitingCount bounds the prefixes in the queue of an incomplete Set. Past it, the Set needs a later part.
const maxWaitingCount = 1 << 22

// Mark names a state of the set in one chain. The zero Mark names none.
type Mark [7]byte

// GenesisMark names the empty set of a shard's first entry.
var GenesisMark = Mark{1}

// NewMark returns the Mark of the state after an entry. hash must depend on the chain up to that entry.
func NewMark(hash entry.Hash) Mark { return Mark(hash[:]) }

// Options configures a Set.
type Options struct {
	// Directory holds the Set's files. If it is "", the runs are on the heap.
	Directory string
	// SealCount replaces DefaultSealCount in tests.
	SealCount int
	// Yield is called between small pieces of a merge or of LoadPart, by one goroutine at a time.
	Yield func()
	// OnWriteError is told why a file was not written. The Set continues in memory.
	OnWriteError func(error)
}

// batch has the prefixes that the entry at position adds, in any order, or else a capture.
type batch struct {
	mark     Mark
	position uint64
	prefixes []prefix
	capture  chan *Contents
}

// version is what a probe reads.
type version struct {
	base  *Contents
	queue []batch
}

// Set is the set of one start of a view's shard. AddBatch and Capture belong to one goroutine, and
// the other methods are safe for concurrent use.
type Set struct {
	options Options
	store   runStore
	// current is nil while the Set is incomplete.
	current atomic.Pointer[version]

	// workLock admits one of foldBatches and LoadPart.
	workLock *semaphore.Weighted
	queued   wait.Signal
	cancel   context.CancelFunc
	group    sync.WaitGroup

	mutex sync.Mutex
	// base is nil if it is unknown. It has the batches up to basePosition, of which the last has baseMark.
	base         *Contents
	baseMark     Mark
	basePosition uint64
	// queue is only appended to and resliced, since versions share it.
	queue []batch
	// changed is closed and replaced when the Set becomes complete or incomplete.
	changed chan struct{}
	// journal is nil unless its file has base and queue.
	journal *os.File
}

// Open returns the set of rows that were stored with mark. No entry after position has added to it.
// It changes no file, and reads only the journal.
func Open(options Options, mark Mark, position uint64) *Set {
	options.SealCount = cmp.Or(options.SealCount, DefaultSealCount)
	s := &Set{
		options: options, baseMark: mark, basePosition: position,
		workLock: semaphore.NewWeighted(1), queued: wait.NewSignal(), changed: make(chan struct{}),
	}
	s.store = runStore{directory: options.Directory, onWriteError: options.OnWriteError, onDamage: s.reportDamage}
	if mark == GenesisMark {
		s.base = &Contents{}
	} else if stored, records := readJournal(options.Directory, mark); records != nil {
		s.base, s.baseMark, s.basePosition, s.queue = &Contents{tail: stored.tail}, records[0].mark, records[0].position, records[1:]
		for _, header := range stored.headers {
			s.base.runs = append(s.base.runs, s.store.openRun(header))
		}
	}
	s.publishVersion()
	ctx, cancel := context.WithCancel(context.Background())
	s.cancel = cancel
	s.group.Go(func() {
		for s.workLock.Acquire(ctx, 1) == nil {
			s.foldBatches(ctx)
			s.workLock.Release(1)
			select {
			case <-s.queued:
			case <-ctx.Done():
			}
		}
	})
	return s
}

// Close stops the background work. No call of AddBatch or LoadPart may be running or follow.
func (s *Set) Close() {
	s.cancel()
	s.group.Wait()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.closeJournal()
}

// publishVersion requires s.mutex.
func (s *Set) publishVersion() {
	var published *version
	if s.base.isIntact() {
		published = &version{s.base, s.queue}
	}
	if previous := s.current.Swap(published); (previous == nil) != (published == nil) {
		close(s.changed)
		s.changed = make(chan struct{})
	}
}

// reportDamage makes the Set incomplete if one of its runs is damaged.
func (s *Set) reportDamage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.publishVersion()
}

// AddBatch adds the key hashes of the entry at position. mark names the result. keyHashes must not be empty.
func (s *Set) AddBatch(mark Mark, position uint64, keyHashes []entry.KeyHash) {
	added := batch{mark: mark, position: position, prefixes: make([]prefix, len(keyHashes))}
	for index, keyHash := range keyHashes {
		added.prefixes[index] = getPrefix(keyHash)
	}
	s.enqueueBatch(added)
}

// Capture returns a channel that receives the Contents after the batches so far, of which none follows position.
// That waits for their merges, and for the Set to be complete. If it becomes so at a later position, the channel receives nil.
func (s *Set) Capture(position uint64) <-chan *Contents {
	capture := make(chan *Contents, 1)
	s.enqueueBatch(batch{position: position, capture: capture})
	return capture
}

func (s *Set) enqueueBatch(added batch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue = append(s.queue, added); added.capture == nil {
		s.journalBatch(&added)
	}
	if s.publishVersion(); s.current.Load() == nil && s.workLock.TryAcquire(1) {
		s.trimQueue()
		s.workLock.Release(1)
	}
	s.queued.Notify()
}

// trimQueue keeps the latest batches of an incomplete Set. It requires both locks.
func (s *Set) trimQueue() {
	count := 0
	for _, waiting := range slices.Backward(s.queue) {
		// A batch itself takes the memory of 8 prefixes.
		if count += len(waiting.prefixes) + 8; count > maxWaitingCount {
			s.replaceBase(nil, waiting.position)
			s.closeJournal()
			return
		}
	}
}

// replaceBase drops the batches up to position, which base has. It requires both locks.
func (s *Set) replaceBase(base *Contents, position uint64) {
	for ; len(s.queue) != 0 && s.queue[0].position <= position; s.queue = s.queue[1:] {
		switch dropped := &s.queue[0]; {
		case dropped.capture == nil:
			s.baseMark = dropped.mark
		case dropped.position == position:
			dropped.capture <- base
		default:
			dropped.capture <- nil
		}
	}
	if s.base, s.basePosition = base, position; len(s.queue) == 0 {
		s.queue = nil
	}
	s.publishVersion()
}

// foldBatches moves the queued batches into the base. It requires s.workLock.
func (s *Set) foldBatches(ctx context.Context) {
	start := s.current.Load()
	if start == nil || len(start.queue) == 0 {
		return
	}
	base, hasNewRuns := start.base, false
	for _, next := range start.queue {
		if next.capture == nil {
			added, err := base.addBatch(ctx, next.prefixes, &s.options, s.store)
			if err != nil {
				// Either ctx has ended, or a merge has read a damaged run.
				break
			}
			base, hasNewRuns = added, hasNewRuns || len(added.tail) == 0
		}
		s.mutex.Lock()
		s.replaceBase(base, next.position)
		s.mutex.Unlock()
	}
	s.syncFiles(hasNewRuns)
}

// MayContain reports whether keyHash may have been added. On a complete Set of n hashes, it is
// true for any other hash with a probability of n / 2^48.
func (s *Set) MayContain(keyHash entry.KeyHash) bool {
	current, p := s.current.Load(), getPrefix(keyHash)
	if current == nil {
		return true
	}
	found, err := current.base.hasPrefix(p)
	return found || err != nil || slices.ContainsFunc(current.queue, func(queued batch) bool { return slices.Contains(queued.prefixes, p) })
}

// Status is the state of a Set.
type Status struct {
	IsComplete bool
	// Changed is closed when IsComplete changes.
	Changed <-chan struct{}
	// MinCheckpoint is that of the earliest part that completes the Set.
	MinCheckpoint uint64
	// KeyCount counts a hash once for each run that has it, and RunBytes is the size of the runs. Both are 0 unless IsComplete.
	KeyCount, RunBytes uint64
}

// GetStatus returns the Set's state.
func (s *Set) GetStatus() Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := Status{IsComplete: s.current.Load() != nil, Changed: s.changed, MinCheckpoint: s.basePosition}
	if status.IsComplete {
		status.KeyCount = uint64(len(s.base.tail))
		for _, r := range s.base.runs {
			status.KeyCount, status.RunBytes = status.KeyCount+r.keyCount, status.RunBytes+r.size
		}
		for index := range s.queue {
			status.KeyCount += uint64(len(s.queue[index].prefixes))
		}
	}
	return status
}
