package storage

import (
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// maxCheckedTargetCount bounds the compacted tombstones that loadUnappliedTombstones checks at once.
const maxCheckedTargetCount = 1 << 14

// backlogLoad is the result of reading a log's uncompacted tombstones from its files. It is replaced,
// under ShardStore.syncMutex, and never modified.
type backlogLoad struct {
	// damage, unless nil, may hide a tombstone up to position. Until it is repaired, the log serves those
	// records only to peers, and its compacted position does not advance.
	damage   error
	position uint64
}

// readWithBacklog calls read for records from position first on, unless a tombstone that is not loaded may cover them.
func readWithBacklog[Result any](l *recordLog, first uint64, read func() (Result, error)) (none Result, _ error) {
	for {
		load := l.backlogLoad.Load()
		if load.damage != nil && first > l.base && first < load.position {
			return none, load.damage
		}
		if result, err := read(); l.backlogLoad.Load() == load {
			return result, err
		}
	}
}

// readBacklog reads the tombstones up to position that the files described by state do not reflect. It
// returns the function that adds them to l.erasures, or that records the damage which prevents that.
func (l *recordLog) readBacklog(state *logState, position uint64) (install func(), err error) {
	var found erasureSet
	if !state.HasCheckedErasures {
		err = l.loadUnappliedTombstones(&found, state.CompactedPosition)
	}
	if err == nil {
		err = l.loadTombstones(&found, state.CompactedPosition+1, position)
	}
	if err != nil && !isDamage(err) {
		return nil, err
	}
	load := &backlogLoad{err, position}
	return func() {
		l.erasures.addAll(found.tombstones)
		l.backlogLoad.Store(load)
	}, nil
}

// loadUnappliedTombstones adds each tombstone up to position to erasures if a body that it covers is
// in a local segment. It may add applied ones too.
func (l *recordLog) loadUnappliedTombstones(erasures *erasureSet, position uint64) error {
	positions, err := l.findPositions(index.TableKind, makeKindTerm(entry.KindTombstone), max(l.base, l.evictedPosition.Load())+1, position, math.MaxInt)
	for len(positions) > 0 && err == nil {
		var checked erasureSet
		for ; len(positions) > 0 && checked.targetCount < maxCheckedTargetCount; positions = positions[1:] {
			tombstone, err := l.readTombstone(positions[0])
			if err != nil {
				return err
			}
			checked.add(positions[0], tombstone)
		}
		var hasBody bool
		if hasBody, err = l.hasCoveredBody(&checked); hasBody {
			erasures.addAll(checked.tombstones)
		}
	}
	return err
}

// hasCoveredBody reports whether a compaction with erasures would change a local segment.
func (l *recordLog) hasCoveredBody(erasures *erasureSet) (hasBody bool, _ error) {
	c := compaction{log: l, erasures: erasures, maxTombstone: erasures.getLastPosition()}
	candidates, err := c.findCandidates(erasures.tombstones, Range{max(l.base, l.evictedPosition.Load()) + 1, c.maxTombstone})
	for number := range candidates {
		positions := l.listCandidatePositions(number, candidates[number].offsets)
		for len(positions) > 0 && !l.isEvicted(positions[0]) && !hasBody && err == nil {
			last := findSpanEnd(positions)
			err = l.scanBatchesAsOf(0, positions[0], last, func(batch *readBatch) (err error) {
				for i := 0; i < len(batch.records) && !hasBody && err == nil; i++ {
					hasBody, err = c.eraseRecord(&batch.records[i])
				}
				return err
			})
			positions = positions[slices.Index(positions, last)+1:]
		}
	}
	return hasBody, err
}

// LoadBacklog reads the tombstones that damage hid when the shard was opened or repaired. While it
// returns damage, the shard serves its earlier records only as a Copy: Repair it, and call LoadBacklog again.
func (s *ShardStore) LoadBacklog() error {
	log, _ := s.getLogs()
	return s.reloadBacklog(log)
}

func (s *ShardStore) reloadBacklog(log *recordLog) error {
	previous := log.backlogLoad.Load()
	if previous.damage == nil {
		return nil
	}
	state := s.copyState()
	stored := state.findLog(log.id)
	if stored == nil {
		return ErrClosed
	}
	install, err := log.readBacklog(stored, previous.position)
	if err != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if log.backlogLoad.Load() == previous {
		install()
	}
	return log.backlogLoad.Load().damage
}

// invalidateBacklog durably records that the files of log may get bodies that compacted tombstones cover.
func (s *ShardStore) invalidateBacklog(log *recordLog, damage error) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if log.lifetime.Err() != nil {
		return ErrClosed
	}
	log.backlogLoad.Store(&backlogLoad{damage, log.getPosition()})
	state := s.copyState()
	state.findLog(log.id).HasCheckedErasures = false
	return s.writeState(state)
}
