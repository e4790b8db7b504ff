// Package erasureindex finds the first tombstone that covers an event, for every form of entry.Target.
// It is the indexed form of entry.Target.Covers, and does no I/O.
package erasureindex

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Index is a set of tombstones' targets. The zero value is empty.
type Index struct {
	// earliest maps an unbounded or single target to its first tombstone, and repeated to the later ones, ascending.
	earliest map[entry.Target]uint64
	repeated map[entry.Target][]uint64
	bounded  map[entry.KeyHash][]boundedTarget
}

type boundedTarget struct{ lastPosition, tombstonePosition uint64 }

// AddTargets adds targets of the tombstone at position. Tombstones may be added in any order.
func (x *Index) AddTargets(position uint64, targets ...entry.Target) {
	if x.earliest == nil {
		x.earliest, x.repeated, x.bounded = map[entry.Target]uint64{}, map[entry.Target][]uint64{}, map[entry.KeyHash][]boundedTarget{}
	}
	for _, target := range targets {
		switch earliest, isFound := x.earliest[target]; {
		case target.IsBounded():
			x.bounded[target.KeyHash] = append(x.bounded[target.KeyHash], boundedTarget{target.GetLastPosition(position), position})
		case !isFound:
			x.earliest[target] = position
		default:
			later := max(earliest, position)
			index, _ := slices.BinarySearch(x.repeated[target], later)
			x.earliest[target], x.repeated[target] = min(earliest, position), slices.Insert(x.repeated[target], index, later)
		}
	}
}

// FindTombstone returns the position of the first tombstone that covers an event, or 0.
func (x *Index) FindTombstone(position uint64, index int, keyHash entry.KeyHash) (first uint64) {
	addCandidate := func(candidate uint64) {
		if candidate != 0 && (first == 0 || candidate < first) {
			first = candidate
		}
	}
	addCandidate(x.findAfter(entry.Target{KeyHash: keyHash}, position))
	addCandidate(x.findAfter(entry.Target{KeyHash: keyHash, Position: position, Index: index}, position))
	for _, target := range x.bounded[keyHash] {
		if position <= target.lastPosition {
			addCandidate(target.tombstonePosition)
		}
	}
	return first
}

// findAfter returns the first tombstone after position that has target, or 0.
func (x *Index) findAfter(target entry.Target, position uint64) uint64 {
	if earliest := x.earliest[target]; earliest == 0 || earliest > position {
		return earliest
	}
	later := x.repeated[target]
	if index, _ := slices.BinarySearch(later, position+1); index < len(later) {
		return later[index]
	}
	return 0
}
