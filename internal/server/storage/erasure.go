package storage

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// anyTombstone is above every position, and below the result of findTombstone for no tombstone.
const anyTombstone = proof.MaxSize

// ErasureBacklog describes the tombstones that readers already see applied, but the files do not.
type ErasureBacklog struct {
	// TargetCount is the number of targets. Each takes about 140 bytes of memory.
	TargetCount int
	// FirstPosition and LastPosition are the oldest and newest tombstone, or 0.
	FirstPosition, LastPosition uint64
}

type pendingTombstone struct {
	position uint64
	targets  []entry.Target
}

// erasureSet holds the tombstones that are not yet compacted.
type erasureSet struct {
	mutex       sync.RWMutex
	tombstones  []pendingTombstone // ascending; only appended to or replaced
	index       erasureindex.Index
	targetCount int
	// removedPosition is the highest that removeThrough was given.
	removedPosition atomic.Uint64
	// isComplete means that the set has the earliest tombstone of each event to which it is applied.
	isComplete bool
}

func (s *erasureSet) add(position uint64, tombstone *entry.Tombstone) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.insert(pendingTombstone{position, slices.Clone(tombstone.Targets)})
}

func (s *erasureSet) insert(tombstone pendingTombstone) {
	s.tombstones = append(s.tombstones, tombstone)
	s.targetCount += len(tombstone.targets)
	s.index.AddTargets(tombstone.position, tombstone.targets...)
}

// removeThrough forgets the tombstones at or below position.
func (s *erasureSet) removeThrough(position uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removedPosition.Store(max(position, s.removedPosition.Load()))
	s.replaceTombstones(s.tombstones, position)
}

// addAll adds those of tombstones that the set lacks, whatever their positions.
func (s *erasureSet) addAll(tombstones []pendingTombstone) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	merged := slices.Concat(s.tombstones, tombstones)
	slices.SortFunc(merged, func(a, b pendingTombstone) int { return cmp.Compare(a.position, b.position) })
	s.replaceTombstones(merged, 0)
}

// replaceTombstones makes the set hold the sorted tombstones above position, without duplicates.
func (s *erasureSet) replaceTombstones(tombstones []pendingTombstone, position uint64) {
	s.tombstones, s.index, s.targetCount = nil, erasureindex.Index{}, 0
	for _, tombstone := range tombstones {
		if tombstone.position > position {
			s.insert(tombstone)
			position = tombstone.position
		}
	}
}

// listThrough returns the tombstones at or below position.
func (s *erasureSet) listThrough(position uint64) []pendingTombstone {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	count := len(s.tombstones)
	for count > 0 && s.tombstones[count-1].position > position {
		count--
	}
	return s.tombstones[:count:count]
}

func (s *erasureSet) getBacklog() ErasureBacklog {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.tombstones) == 0 {
		return ErasureBacklog{}
	}
	return ErasureBacklog{s.targetCount, s.tombstones[0].position, s.tombstones[len(s.tombstones)-1].position}
}

func (s *erasureSet) getLastPosition() uint64 { return s.getBacklog().LastPosition }

// eraseEvents returns record's data with a stub for each event that a tombstone
// at or below maxTombstone covers, and whether that changed it. A stub that cites a
// later tombstone is changed too: during a backfill, later tombstones arrive first. A complete set
// corrects every citation, such as that of a tombstone which a recovery has lost.
func (s *erasureSet) eraseEvents(shardID entry.Hash, record *entry.Record, maxTombstone uint64) ([]byte, bool) {
	decoded, isChanged := entryPool.Get().(*entry.Entry), false
	defer entryPool.Put(decoded)
	if entry.DecodeInto(decoded, record.Data) != nil {
		return record.Data, false
	}
	for i := range decoded.Events {
		event := &decoded.Events[i]
		if !event.IsStub() {
			event.KeyHash = entry.HashKey(shardID, event.Key)
		}
		tombstone := s.findTombstone(record.Position, i, event.KeyHash)
		if tombstone <= maxTombstone && (!event.IsStub() || tombstone < event.ErasedBy || s.isComplete && tombstone != event.ErasedBy) {
			event.DeriveHashes(shardID)
			event.ErasedBy, isChanged = tombstone, true
		}
	}
	if !isChanged {
		return record.Data, false
	}
	return decoded.Encode(), true
}

var entryPool = sync.Pool{New: func() any { return new(entry.Entry) }}

// findTombstone returns the earliest tombstone that covers an event, or math.MaxUint64.
func (s *erasureSet) findTombstone(position uint64, eventIndex int, keyHash entry.KeyHash) uint64 {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cmp.Or(s.index.FindTombstone(position, eventIndex, keyHash), math.MaxUint64)
}

// loadTombstones adds the tombstones from position from to position to to erasures.
func (l *recordLog) loadTombstones(erasures *erasureSet, from, to uint64) error {
	positions, err := l.findPositions(index.TableKind, makeKindTerm(entry.KindTombstone), from, to, math.MaxInt)
	if err != nil {
		return err
	}
	for _, position := range positions {
		tombstone, err := l.readTombstone(position)
		if err != nil {
			return err
		}
		erasures.add(position, tombstone)
	}
	return nil
}

// decodeTombstone returns the accepted tombstone in stored, or one without targets if the record is something else.
func (f *logFiles) decodeTombstone(stored *storedRecord) (*entry.Tombstone, error) {
	if !stored.isIntact() {
		return nil, f.newDamageError(stored)
	}
	if decoded, err := entry.Decode(stored.Data); err == nil && decoded.Tombstone != nil && !stored.isRejected {
		return decoded.Tombstone, nil
	}
	return &entry.Tombstone{}, nil
}

func (l *recordLog) readTombstone(position uint64) (tombstone *entry.Tombstone, err error) {
	err = l.scanBatches(position, position, func(batch *readBatch) error {
		tombstone, err = l.decodeTombstone(&batch.records[0])
		return err
	})
	return tombstone, err
}
