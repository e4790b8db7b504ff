package main

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// inputOffset is a number of entries into the inputs that have the same first entry.
type inputOffset struct {
	firstHash [4]byte
	count     uint64
}

// outboxIDs names the entries of an input. An ID depends on the entry and on all before it, so a
// second run recognizes the input, also if it has grown, while equal lines stay distinct.
type outboxIDs struct {
	inputOffset
	runningHash entry.Hash
}

func (ids *outboxIDs) computeNextID(input inputEntry) []byte {
	hash := sha256.New()
	hash.Write(ids.runningHash[:])
	if input.sourceEvents != nil {
		input.events = input.sourceEvents
	}
	for _, event := range input.events {
		for _, field := range [][]byte{[]byte(event.Type), event.Key, event.Payload} {
			hash.Write(binary.AppendUvarint(nil, uint64(len(field))))
			hash.Write(field)
		}
	}
	if input.ifLastPosition != nil {
		hash.Write(binary.BigEndian.AppendUint64(nil, *input.ifLastPosition))
	}
	hash.Sum(ids.runningHash[:0])
	if ids.count++; ids.count == 1 {
		copy(ids.firstHash[:], ids.runningHash[:])
	}
	// The prefix keeps the IDs of one input adjacent and ascending, which is cheapest to store.
	return append(binary.BigEndian.AppendUint64(ids.firstHash[:], ids.count), ids.runningHash[:16]...)
}

// outboxIDMatcher gives the lines after a refused one their earlier IDs, also if that line has been
// corrected or deleted.
type outboxIDMatcher struct {
	outbox *client.Outbox
	// refused holds the state after each refused entry, by the offset before it.
	refused map[inputOffset][]outboxIDs
	// candidates are the states from which an earlier run may have named the next entry. The first names a new one.
	candidates []outboxIDs
}

func newOutboxIDMatcher(outbox *client.Outbox) (*outboxIDMatcher, error) {
	digests, err := outbox.ListRefusedDigests()
	matcher := &outboxIDMatcher{outbox: outbox, refused: map[inputOffset][]outboxIDs{}, candidates: []outboxIDs{{}}}
	for id, digest := range digests {
		after, before := outboxIDs{runningHash: digest}, inputOffset{}
		if _, err := binary.Decode([]byte(id[copy(after.firstHash[:], id):]), binary.BigEndian, &after.count); err != nil {
			continue // Another program chose this ID.
		}
		if after.count > 1 {
			before = inputOffset{after.firstHash, after.count - 1}
		}
		matcher.refused[before] = append(matcher.refused[before], after)
	}
	return matcher, err
}

// findNextID returns the ID and the digest of the input's next entry.
func (m *outboxIDMatcher) findNextID(input inputEntry) ([]byte, entry.Hash) {
	next := m.candidates[0]
	id := next.computeNextID(input)
	skipped := m.listSkippedStates()
	if states := slices.Concat(m.candidates, skipped); len(states) > 1 {
		for _, state := range states {
			matched := state
			if matchedID := matched.computeNextID(input); m.isSavedOrQueued(matchedID) {
				isPassed := func(other outboxIDs) bool { return other.count <= state.count }
				m.candidates = append([]outboxIDs{matched}, slices.DeleteFunc(skipped, isPassed)...)
				return matchedID, matched.runningHash
			}
		}
	}
	// This entry may stand for the skipped ones.
	m.candidates = append(append(m.candidates[:0], next), skipped...)
	return id, next.runningHash
}

// listSkippedStates returns the states that follow a candidate after one or more refused entries.
func (m *outboxIDMatcher) listSkippedStates() (skipped []outboxIDs) {
	if len(m.refused) == 0 {
		return nil
	}
	isVisited := map[inputOffset]bool{}
	for queue := slices.Clone(m.candidates); len(queue) > 0; queue = queue[1:] {
		if offset := queue[0].inputOffset; !isVisited[offset] {
			isVisited[offset] = true
			queue, skipped = append(queue, m.refused[offset]...), append(skipped, m.refused[offset]...)
		}
	}
	return skipped
}

// isSavedOrQueued is also true for a damaged record, which Enqueue then reports.
func (m *outboxIDMatcher) isSavedOrQueued(id []byte) bool {
	result, err := m.outbox.GetResult(id)
	return entry.GetCode(err) != entry.CodeNotFound && result.Outcome != client.Refused
}
