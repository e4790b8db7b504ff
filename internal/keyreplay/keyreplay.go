// Package keyreplay replays the whole histories of keys as the tombstones in them define: each event with or without its
// body, and each erasure of a whole key at the position that it read. Views and the planner of erasures share it.
package keyreplay

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Keys maps key hashes to their keys.
type Keys map[entry.KeyHash]string

// HasHash reports whether k has keyHash. Its key may be unknown, and so empty.
func (k Keys) HasHash(keyHash entry.KeyHash) bool {
	_, isFound := k[keyHash]
	return isFound
}

// Source reads the proved records of one shard.
type Source struct {
	// FindKeyRecords yields the events and tombstones of up to proof.MaxSelectorKeys keys, up to position to, in order.
	FindKeyRecords func(ctx context.Context, keys Keys, to uint64) iter.Seq2[*verifier.Record, error]
	// GetTombstone returns the tombstone at a position that a stub cites.
	GetTombstone func(ctx context.Context, position uint64) (*entry.Tombstone, error)
}

// Event is the event at Index of Record.
type Event struct {
	KeyHash entry.KeyHash
	Record  *verifier.Record
	Index   int
	HasBody bool
	// FindErasure is that of a view.Event.
	FindErasure func(position uint64, index int) entry.Erasure
}

// Visitor receives the events and erasures of keys, those of each key in order. Only the last pass is valid.
type Visitor struct {
	StartPass func()
	AddEvent  func(Event)
	// EraseKey reports that the key is erased as a whole before position.
	EraseKey func(keyHash entry.KeyHash, position uint64)
}

// VisitRecords visits the records of keys up to position to, those of each key in order. It
// passes the part of keys that the visit is for; a record can be visited again for another part.
func (s Source) VisitRecords(ctx context.Context, keys Keys, to uint64, visit func(*verifier.Record, Keys)) error {
	for keyHashes := range slices.Chunk(slices.Collect(maps.Keys(keys)), proof.MaxSelectorKeys) {
		part := make(Keys, len(keyHashes))
		for _, keyHash := range keyHashes {
			part[keyHash] = keys[keyHash]
		}
		for record, err := range s.FindKeyRecords(ctx, part, to) {
			if err != nil {
				return err
			}
			visit(record, part)
		}
	}
	return nil
}

// VisitHistories replays keys up to position. A tombstone follows its targets, so a pass that finds one which changes
// what the visitor has received is repeated. A later tombstone that has already removed a body applies early, with its links.
func (s Source) VisitHistories(ctx context.Context, keys Keys, position uint64, visitor Visitor) error {
	r := replay{visitor: visitor, position: position, lastPosition: position, isKnown: map[positionedTarget]bool{}, isCited: map[uint64]bool{}}
	for r.needsPass = true; r.needsPass; {
		r.needsPass, r.progress = false, map[entry.KeyHash]keyProgress{}
		visitor.StartPass()
		if err := s.VisitRecords(ctx, keys, r.lastPosition, r.addRecord); err != nil {
			return err
		}
		for ; len(r.laterPositions) != 0; r.laterPositions = r.laterPositions[1:] {
			tombstone, err := s.GetTombstone(ctx, r.laterPositions[0])
			if err != nil {
				return err
			}
			r.addLaterTombstone(r.laterPositions[0], tombstone, keys)
		}
	}
	for keyHash := range r.progress {
		r.applyKeyErasure(keyHash)
	}
	return nil
}

type replay struct {
	visitor Visitor
	// After position, only links and tombstones count, up to lastPosition.
	position, lastPosition uint64
	erased                 erasureindex.History
	isKnown                map[positionedTarget]bool
	// isCited has the positions after position that stubs cite, and laterPositions those that are still to be read.
	isCited        map[uint64]bool
	laterPositions []uint64
	needsPass      bool
	progress       map[entry.KeyHash]keyProgress
}

type positionedTarget struct {
	entry.Target
	tombstonePosition uint64
}

// keyProgress is what the visitor has received of a key in this pass.
type keyProgress struct{ lastEventPosition, erasedThrough uint64 }

func (r *replay) addRecord(record *verifier.Record, keys Keys) {
	if record.Entry.Kind == entry.KindTombstone {
		for _, target := range record.Entry.Tombstone.Targets {
			if keys.HasHash(target.KeyHash) {
				r.addTarget(record.Position, record.Entry, target)
			}
		}
	}
	for index := range record.Entry.Events {
		if event := &record.Entry.Events[index]; keys.HasHash(event.KeyHash) && (record.Position <= r.position || event.Type == entry.LinkType) {
			r.addEvent(record, index)
		}
	}
}

func (r *replay) addTarget(position uint64, tombstone *entry.Entry, target entry.Target) {
	if !r.isKnown[positionedTarget{target, position}] {
		r.isKnown[positionedTarget{target, position}] = true
		r.erased.AddTombstone(position, tombstone, target)
		r.needsPass = r.needsPass || !tombstone.Tombstone.ErasesKey(target) || r.progress[target.KeyHash].lastEventPosition > target.GetLastPosition(position)
	}
}

func (r *replay) addLaterTombstone(position uint64, tombstone *entry.Tombstone, keys Keys) {
	if tombstone.HasLinks && position > r.lastPosition {
		r.lastPosition, r.needsPass = position, true
	}
	for _, target := range tombstone.Targets {
		// The erasure of a whole key applies as such, since erasing its events one by one gives another state.
		if keys.HasHash(target.KeyHash) && !tombstone.HasLinks && tombstone.ErasesKey(target) {
			r.addTarget(position, &entry.Entry{Tombstone: tombstone}, target)
		}
	}
}

func (r *replay) addEvent(record *verifier.Record, index int) {
	keyHash, erasedBy := record.Entry.Events[index].KeyHash, record.Entry.Events[index].ErasedBy
	if record.Position > r.erased.GetKeyBound(keyHash) {
		r.applyKeyErasure(keyHash)
	}
	r.progress[keyHash] = keyProgress{record.Position, r.progress[keyHash].erasedThrough}
	event := Event{KeyHash: keyHash, Record: record, Index: index, HasBody: erasedBy == 0 && r.erased.FindTombstone(record.Position, index, keyHash) == 0}
	if r.erased.HasLinks() {
		event.FindErasure = func(position uint64, index int) entry.Erasure { return r.erased.FindErasure(position, index, keyHash) }
	}
	if r.visitor.AddEvent(event); erasedBy > r.position && !r.isCited[erasedBy] {
		r.isCited[erasedBy], r.laterPositions = true, append(r.laterPositions, erasedBy)
	}
}

func (r *replay) applyKeyErasure(keyHash entry.KeyHash) {
	if progress, bound := r.progress[keyHash], r.erased.GetKeyBound(keyHash); progress.erasedThrough < bound {
		r.progress[keyHash] = keyProgress{progress.lastEventPosition, bound}
		r.visitor.EraseKey(keyHash, bound+1)
	}
}
