package view

import (
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxTrackedStubs bounds the event addresses that a stubTracker keeps.
const maxTrackedStubs = 1 << 19

// stubTracker holds the claims of the stubs that a table has applied, until the
// table reaches the tombstones that they cite.
type stubTracker struct {
	// cited maps the position of each such tombstone to its members of omitted.
	cited map[uint64][]eventAddress
	// omitted holds events that no row's state includes. Their tombstones need no
	// rebuild, which makes the replay of a compacted log local. It may be incomplete.
	omitted map[eventAddress]struct{}
	// forgotten holds the keys for which omitted no longer holds.
	forgotten map[entry.KeyHash]bool
	// lastCitedPosition is the highest key of cited.
	lastCitedPosition uint64
	// unlistedThrough is the position up to which the stubs of attached rows may cite tombstones that cited lacks.
	unlistedThrough uint64
}

// errUnlistedStub ends a start whose attached rows may omit content that is not erased.
var errUnlistedStub = errors.New("a stub in the attached rows may cite a rejected entry")

func (s *stubTracker) addUnlistedTombstones(lastPosition uint64) {
	s.addTombstone(lastPosition)
	s.unlistedThrough = lastPosition
}

func (s *stubTracker) isEmpty() bool { return len(s.cited) == 0 }

func (s *stubTracker) isCited(position uint64) bool {
	_, found := s.cited[position]
	return found
}

func (s *stubTracker) isOmitted(address eventAddress) bool {
	_, found := s.omitted[address]
	return found && !s.forgotten[address.keyHash]
}

// forgetKey is called before a rebuild in the background, whose history may have the bodies of omitted events.
func (s *stubTracker) forgetKey(keyHash entry.KeyHash) {
	if !s.isEmpty() {
		s.forgotten[keyHash] = true
	}
}

func (s *stubTracker) addTombstone(position uint64) {
	if s.cited == nil {
		s.cited, s.omitted, s.forgotten = map[uint64][]eventAddress{}, map[eventAddress]struct{}{}, map[entry.KeyHash]bool{}
	}
	if !s.isCited(position) {
		s.cited[position], s.lastCitedPosition = nil, max(s.lastCitedPosition, position)
	}
}

func (s *stubTracker) addEvent(address eventAddress, tombstonePosition uint64) {
	s.addTombstone(tombstonePosition)
	if len(s.omitted) < maxTrackedStubs && !s.isOmitted(address) && !s.forgotten[address.keyHash] {
		s.omitted[address] = struct{}{}
		s.cited[tombstonePosition] = append(s.cited[tombstonePosition], address)
	}
}

// resolveTombstone drops the claims on an accepted tombstone that the table has applied.
func (s *stubTracker) resolveTombstone(position uint64) {
	for _, address := range s.cited[position] {
		delete(s.omitted, address)
	}
	if delete(s.cited, position); len(s.cited) == 0 {
		*s = stubTracker{}
	}
}

// invalidTombstoneError reports that a stub cited an entry that the verifier then rejected.
type invalidTombstoneError struct{ position uint64 }

func (e *invalidTombstoneError) Error() string {
	return fmt.Sprintf("a source withheld content and cited position %d, which is not an accepted tombstone", e.position)
}
