package batch

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// defaultMaxTargets bounds the cache of Tombstones at about 16 MB.
const defaultMaxTargets = 1 << 19

// maxCheckedTombstoneCount bounds the tombstones that one call of CheckStubs holds at a time.
const maxCheckedTombstoneCount = 256

// Tombstones fetches and caches the tombstones that one shard's stubs cite. It evicts at random, from
// memory to a temporary file, and is safe for concurrent use if Fetch is.
type Tombstones struct {
	// Fetch returns an element for each of the ascending positions: the tombstone that it has proved
	// to be there, or nil if it has proved that none is. If it can prove neither, it fails.
	Fetch func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error)
	// MaxTargets bounds the targets of all tombstones in memory but the latest. 0 selects a default.
	MaxTargets int

	mutex       sync.RWMutex
	byPosition  map[uint64]*entry.Tombstone
	targetCount int
	evicted     tombstoneFile
}

// CheckStubs checks that each stub in records cites a tombstone that covers it. If one does not, their
// source has withheld content, and the error has entry.CodeInvalidStub.
func (t *Tombstones) CheckStubs(ctx context.Context, records []Record) error {
	for positions := range slices.Chunk(ListCitedPositions(records), maxCheckedTombstoneCount) {
		if err := t.checkCitingStubs(ctx, records, positions); err != nil {
			return err
		}
	}
	return nil
}

// checkCitingStubs checks the stubs that cite a position from the first to the last of positions.
func (t *Tombstones) checkCitingStubs(ctx context.Context, records []Record, positions []uint64) error {
	cited, err := t.FindAll(ctx, positions)
	if err != nil {
		return err
	}
	for i := range records {
		for index := range records[i].Entry.Events {
			event := &records[i].Entry.Events[index]
			isInRange := event.ErasedBy >= positions[0] && event.ErasedBy <= positions[len(positions)-1]
			if isInRange && (cited[event.ErasedBy] == nil || !cited[event.ErasedBy].Covers(event.ErasedBy, records[i].Position, index, event.KeyHash)) {
				return entry.Errorf(entry.CodeInvalidStub, "event %d at position %d is a stub, but position %d has no tombstone that covers it",
					index, records[i].Position, event.ErasedBy)
			}
		}
	}
	return nil
}

// ListCitedPositions returns the distinct positions that the stubs in records cite, in ascending order.
func ListCitedPositions(records []Record) (positions []uint64) {
	for i := range records {
		for index := range records[i].Entry.Events {
			if event := &records[i].Entry.Events[index]; event.IsStub() {
				positions = append(positions, event.ErasedBy)
			}
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions)
}

// FindAll maps those of the ascending positions that have a tombstone to it.
func (t *Tombstones) FindAll(ctx context.Context, positions []uint64) (map[uint64]*entry.Tombstone, error) {
	found := make(map[uint64]*entry.Tombstone, len(positions))
	var missing []uint64
	t.mutex.RLock()
	for _, position := range positions {
		if cached := t.byPosition[position]; cached != nil {
			found[position] = cached
		} else if stored := t.evicted.readTombstone(position); stored != nil {
			found[position] = stored
		} else {
			missing = append(missing, position)
		}
	}
	t.mutex.RUnlock()
	if len(missing) == 0 {
		return found, nil
	}
	fetched, err := t.Fetch(ctx, missing)
	if err != nil {
		return nil, err
	}
	for i, tombstone := range fetched {
		if tombstone != nil {
			found[missing[i]] = tombstone
			t.cacheTombstone(missing[i], tombstone)
		}
	}
	return found, nil
}

func (t *Tombstones) cacheTombstone(position uint64, tombstone *entry.Tombstone) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.byPosition == nil {
		t.byPosition = map[uint64]*entry.Tombstone{}
	}
	if t.byPosition[position] != nil {
		return
	}
	for evictedPosition, evicted := range t.byPosition {
		if t.targetCount < cmp.Or(t.MaxTargets, defaultMaxTargets) {
			break
		}
		_ = t.evicted.writeTombstone(evictedPosition, evicted) // After a failure, it is fetched again.
		t.targetCount -= len(evicted.Targets)
		delete(t.byPosition, evictedPosition)
	}
	t.byPosition[position] = tombstone
	t.targetCount += len(tombstone.Targets)
}
