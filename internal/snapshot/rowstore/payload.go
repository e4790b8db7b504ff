package rowstore

import (
	"bytes"
	"math/bits"
	"unsafe"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/prefetch"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/storedpayload"
)

// A state's stored payload is most of its row, and nearly every event replaces it unread. So a payload that
// findSeparablePayload accepts lies in a slot of a payloadSlab, and the record has a reference in its place. An
// event then neither loads, authenticates nor saves for undo the payload that it replaces.
//
// Invariants:
//  1. No reference leaves the Store. A caller gets the whole state, or on request one with omittedPayload,
//     which is the same in every process. Staged rows and captured records are whole.
//  2. A slot that the last commit refers to is not written, so slots need no undo records. A replaced
//     slot is retired, and becomes a hole after the commit.
//  3. In a shared file, a reference has the commitment to the slot's salt, the row's key and the payload.
//     The record's checksum therefore authenticates the slot.
//  4. A hole may keep a replaced payload, but only of a row that still exists and is not pending. A commit that deletes
//     a row or stores one with NeedsRebuild clears all holes, as does AttachRows. A pending row keeps its payload within its encrypted record.

const (
	// minPayloadBytes is the size from which a slot saves more work than its overhead costs.
	minPayloadBytes = 128
	maxPayloadBytes = coarseLimit - slotHeaderSize

	// A reference follows the state's other bytes. It has the commitment, the slot's index, the payload's size and its offset.
	commitmentSize      = 16
	slotIndexOffset     = commitmentSize
	payloadSizeOffset   = slotIndexOffset + 4
	payloadOffsetOffset = payloadSizeOffset + 2
	referenceSize       = payloadOffsetOffset + 4
)

// omittedPayload stands for the payload in the slot of a state's row. No payload has its hash.
var omittedPayload = storedpayload.NewMissing([]byte("the row store omits this payload"))

// payloadReference is zero for a row that has no slot.
type payloadReference struct {
	slotIndex uint32
	// size is that of the payload's data, and offset that of its field in the state.
	size, offset int
}

// commitment is a prefix of a result of entry.ComputeCommitment.
type commitment [commitmentSize]byte

func (p *stagedPayload) encodeReference(destination []byte) {
	*(*commitment)(destination) = p.commitment
	littleEndian.PutUint32(destination[slotIndexOffset:], p.slotIndex)
	littleEndian.PutUint16(destination[payloadSizeOffset:], uint16(p.size))
	littleEndian.PutUint32(destination[payloadOffsetOffset:], uint32(p.offset))
}

func (r record) getCommitment() commitment { return commitment(r.getReferenceBytes()) }

func (r record) hasReference() bool { return r[flagsOffset]&hasReferenceFlag != 0 }

func (r record) getReferenceBytes() []byte { return r[r.getSize()-referenceSize:][:referenceSize] }

func (r record) getReference() payloadReference {
	if !r.hasReference() {
		return payloadReference{}
	}
	encoded := r.getReferenceBytes()
	return payloadReference{
		slotIndex: littleEndian.Uint32(encoded[slotIndexOffset:]),
		size:      int(littleEndian.Uint16(encoded[payloadSizeOffset:])), offset: int(littleEndian.Uint32(encoded[payloadOffsetOffset:])),
	}
}

// getFieldSize returns the size of the payload's encoded field.
func (p payloadReference) getFieldSize() int {
	const bitsPerVarintByte = 7
	return (bits.Len(uint(p.size+1))+bitsPerVarintByte-1)/bitsPerVarintByte + p.size
}

// splitState returns the parts of a whole state, whose payload p describes.
func (p payloadReference) splitState(state []byte) (prefix, data, suffix []byte) {
	end := p.offset + p.getFieldSize()
	return state[:p.offset], state[end-p.size : end], state[end:]
}

// stagedPayload describes the payload of a whole row that is about to be stored.
type stagedPayload struct {
	payloadReference
	salt          [16]byte
	commitment    commitment
	hasCommitment bool
	// slot is where the payload must be written. It is nil if the row keeps its slot, or has none.
	slot payloadSlot
}

// findSeparablePayload decides whether the payload of row gets a slot, and returns the zero value if not.
// isOmitted reports that the state has omittedPayload.
func (s *Store) findSeparablePayload(row *snapshot.Row) (_ payloadReference, isOmitted bool) {
	field, prefix, suffix, _ := storedpayload.Locate(row.State, s.LocatePayload)
	found := payloadReference{size: len(field.Data), offset: len(prefix)}
	if field.IsMissing() {
		return found, bytes.Equal(storedpayload.GetHash(field), storedpayload.GetHash(omittedPayload))
	}
	// A field with a padded varint would not be restored exactly.
	isCanonical := len(prefix)+found.getFieldSize()+len(suffix) == len(row.State)
	if found.size < minPayloadBytes || found.size > maxPayloadBytes || !isCanonical || row.NeedsRebuild || row.IsStub() {
		return payloadReference{}, false
	}
	return found, false
}

// stagePayload sets change.payload for row, and returns its whole state. event may be nil.
func (s *Store) stagePayload(change *stagedChange, row *snapshot.Row, event *entry.Event) (state []byte) {
	found, isOmitted := s.findSeparablePayload(row)
	if change.payload = (stagedPayload{payloadReference: found}); isOmitted {
		if s.completeLookup(&change.committed, row.KeyHash); change.committed.location != 0 && s.getRecord(change.committed.location).hasReference() {
			kept, whole, offset := s.getRecord(change.committed.location).getReference(), *row, change.payload.offset
			whole.State = appendState(s.staging.resolved[1][:0], row.State[:offset], storedpayload.Field{Data: s.getPayload(kept)}, row.State[offset+1+storedpayload.HashSize:])
			s.staging.resolved[1] = whole.State
			change.payload.payloadReference, _ = s.findSeparablePayload(&whole)
			return whole.State
		}
	}
	if payload := &change.payload; payload.size != 0 && event != nil {
		if _, data, _ := payload.splitState(row.State); bytes.Equal(data, event.Payload) && bytes.Equal(row.Key, event.Key) {
			payload.salt, payload.commitment, payload.hasCommitment = event.Salt, commitment(event.Commitment[:]), true
		}
	}
	return row.State
}

func appendState(buffer, prefix []byte, field storedpayload.Field, suffix []byte) []byte {
	return append(field.AppendEncoding(append(buffer, prefix...)), suffix...)
}

func (s *Store) getPayloadSlab(payloadSize int) *payloadSlab {
	return &s.payloadSlabs[getPayloadClass(payloadSize)]
}

func (s *Store) getSlot(p payloadReference) payloadSlot {
	return s.getPayloadSlab(p.size).getSlot(p.slotIndex)
}

func (s *Store) getPayload(p payloadReference) []byte { return s.getSlot(p).getData(p.size) }

// resolveState follows r.decodeRow. If r has a reference, row gets a copy of its state, which replaces the content of *buffer.
func (s *Store) resolveState(r record, row *snapshot.Row, omitsPayload bool, buffer *[]byte) {
	if r.hasReference() {
		*buffer = s.appendResolvedState((*buffer)[:0], r, omitsPayload)
		row.State = *buffer
	}
}

// appendResolvedState appends the state of r, which has a reference.
func (s *Store) appendResolvedState(buffer []byte, r record, omitsPayload bool) []byte {
	reference, field, end := r.getReference(), omittedPayload, r.getSize()
	if !omitsPayload {
		field = storedpayload.Field{Data: s.getPayload(reference)}
	}
	rest := r[end-r.getStateSize() : end-referenceSize]
	return appendState(buffer, rest[:reference.offset], field, rest[reference.offset:])
}

// getWholeSize returns the number of bytes that appendWholeRecord appends.
func (r record) getWholeSize() int {
	if reference := r.getReference(); reference.size != 0 {
		return r.getSize() - referenceSize + reference.getFieldSize()
	}
	return r.getSize()
}

// appendWholeRecord appends r without padding, and with its payload in place of a reference.
func (s *Store) appendWholeRecord(buffer []byte, r record) []byte {
	if !r.hasReference() {
		return append(buffer, r.trimPadding()...)
	}
	start, stateOffset := len(buffer), r.getSize()-r.getStateSize()
	buffer = s.appendResolvedState(append(buffer, r[:stateOffset]...), r, false)
	// This store also clears the flags. A record with a reference has no other.
	littleEndian.PutUint32(buffer[start+stateSizeOffset:], uint32(len(buffer)-start-stateOffset))
	return buffer
}

// prefetchPayloads prefetches the slots of at most MaxPrefetchCount records.
func (s *Store) prefetchPayloads(records []record) {
	slots := make([]payloadSlot, 0, MaxPrefetchCount)
	for _, r := range records {
		if reference := r.getReference(); reference.size != 0 {
			slots = append(slots, s.getSlot(reference))
		}
	}
	prefetchPayloadSlots(slots)
}

func prefetchPayloadSlots(slots []payloadSlot) {
	var starts [MaxPrefetchCount]*byte
	for index, slot := range slots {
		starts[index] = unsafe.SliceData(slot)
	}
	prefetch.RequestValues(starts[:len(slots)])
	for _, slot := range slots {
		prefetch.RequestBytes(slot)
	}
}

// assignSlots gives each separable payload of changes a slot, and prefetches the new ones.
func (s *Store) assignSlots(changes []stagedChange) {
	slots := make([]payloadSlot, 0, MaxPrefetchCount)
	for index := range changes {
		if change := &changes[index]; change.putsNew && change.payload.size != 0 && !s.keepCommittedSlot(change) {
			s.allocateSlot(&change.payload)
			s.completeCommitment(&change.payload, &change.row)
			slots = append(slots, change.payload.slot)
		}
	}
	prefetchPayloadSlots(slots)
}

// keepCommittedSlot reports whether change has the payload of the committed row, and if so refers to that slot.
func (s *Store) keepCommittedSlot(change *stagedChange) bool {
	if change.payload.hasCommitment || change.deletesOld {
		return false
	}
	if s.completeLookup(&change.committed, change.row.KeyHash); change.committed.location == 0 {
		return false
	}
	old := s.getRecord(change.committed.location)
	reference := old.getReference()
	_, data, _ := change.payload.splitState(change.row.State)
	if reference.size != len(data) || s.isExpired(old.getExpiry(), s.expiredThrough) || !bytes.Equal(old.getKey(), change.row.Key) || !bytes.Equal(s.getPayload(reference), data) {
		return false
	}
	change.payload.commitment, change.payload.slotIndex = old.getCommitment(), reference.slotIndex
	return true
}

func (s *Store) allocateSlot(payload *stagedPayload) {
	slots := s.getPayloadSlab(payload.size)
	payload.slotIndex = slots.allocateSlot()
	payload.slot = slots.getSlot(payload.slotIndex)
}

// completeCommitment computes the commitment, with a zero salt, unless an event has supplied one or no other process can check it.
func (s *Store) completeCommitment(payload *stagedPayload, row *snapshot.Row) {
	if !payload.hasCommitment && s.memory.file.IsShared() {
		_, data, _ := payload.splitState(row.State)
		payload.commitment = computeCommitment(payload.salt, row.Key, data)
	}
}

func computeCommitment(salt [16]byte, key, data []byte) commitment {
	hash := entry.ComputeCommitment(salt, key, data)
	return commitment(hash[:])
}

// writeSlot copies the payload of row, if it has a new slot.
func (p *stagedPayload) writeSlot(row *snapshot.Row) {
	if p.slot != nil {
		_, data, _ := p.splitState(row.State)
		p.slot.encodeSlot(row.KeyHash, p.salt, data)
	}
}
