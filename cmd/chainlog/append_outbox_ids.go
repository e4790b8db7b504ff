package main

import (
	"bytes"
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
	// refused holds each refused entry by the offset before it.
	refused map[inputOffset][]client.OutboxEntry
	// candidates are the states from which an earlier run may have named the next entry. The first names a new one.
	candidates []outboxIDs
}

// outboxMatch is the name of an entry of the input.
type outboxMatch struct {
	id     []byte
	digest entry.Hash
	// isKnown reports that an earlier run has queued the entry, and that it is not refused.
	isKnown bool
	// hasRecord is also set for a refused entry.
	hasRecord bool
	// err is the failure to read its record.
	err error
	// candidates are those for the following entry.
	candidates []outboxIDs
}

// parseOffset returns the offset after the entry with id, or zero if another program chose that ID.
func parseOffset(id []byte) (offset inputOffset) {
	if _, err := binary.Decode(id[copy(offset.firstHash[:], id):], binary.BigEndian, &offset.count); err != nil {
		return inputOffset{}
	}
	return offset
}

func (m *outboxIDMatcher) loadRefused() error {
	entries, err := m.outbox.ListRefused()
	m.refused = map[inputOffset][]client.OutboxEntry{}
	for _, refused := range entries {
		before := parseOffset(refused.ID)
		if before.count--; before.count == 0 {
			before = inputOffset{}
		}
		m.refused[before] = append(m.refused[before], refused)
	}
	return err
}

// findMatch names the input's next entry. The caller advances by setting m.candidates.
func (m *outboxIDMatcher) findMatch(input inputEntry) (match outboxMatch, _ error) {
	skipped, err := m.listSkippedStates()
	for index, state := range slices.Concat(m.candidates, skipped) {
		next := state
		id := next.computeNextID(input)
		stored, readErr := m.outbox.GetResult(id)
		hasRecord := entry.GetCode(readErr) != entry.CodeNotFound
		isKnown := hasRecord && stored.Outcome != client.Refused
		if index == 0 || isKnown {
			// The entry may stand for refused ones after state.
			isPassed := func(other outboxIDs) bool { return other.count <= state.count }
			match = outboxMatch{id: id, digest: next.runningHash, candidates: append([]outboxIDs{next}, slices.DeleteFunc(slices.Clone(skipped), isPassed)...)}
		}
		if match.hasRecord = match.hasRecord || hasRecord; isKnown {
			match.isKnown, match.err = true, readErr
			break
		}
	}
	return match, err
}

// listSkippedStates returns the states that follow a candidate after one or more refused entries.
func (m *outboxIDMatcher) listSkippedStates() (skipped []outboxIDs, _ error) {
	if len(m.refused) == 0 {
		return nil, nil
	}
	isListed := map[outboxIDs]bool{}
	for queue := slices.Clone(m.candidates); len(queue) > 0; queue = queue[1:] {
		successors := m.refused[queue[0].inputOffset]
		for index := range successors {
			refused := &successors[index]
			if err := m.completeDigest(refused, queue[0]); err != nil {
				return nil, err
			}
			if after := (outboxIDs{parseOffset(refused.ID), refused.Digest}); refused.Digest != (entry.Hash{}) && !isListed[after] {
				queue, skipped, isListed[after] = append(queue, after), append(skipped, after), true
			}
		}
	}
	return skipped, nil
}

// completeDigest stores the digest of an entry that was queued without one, if it follows state.
func (m *outboxIDMatcher) completeDigest(refused *client.OutboxEntry, state outboxIDs) error {
	if refused.Digest != (entry.Hash{}) || !bytes.Equal(state.computeNextID(inputEntry{events: refused.Events}), refused.ID) {
		return nil
	}
	refused.Digest = state.runningHash
	return m.outbox.SetRefusedDigest(refused.ID, refused.Digest)
}
