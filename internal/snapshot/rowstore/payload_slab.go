package rowstore

import (
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// payloadSlot has the key hash of its row, the salt of its commitment, the payload and padding.
type payloadSlot []byte

const (
	slotSaltOffset = len(entry.KeyHash{})
	slotHeaderSize = slotSaltOffset + 16

	// Slot sizes step by fineSlotStep up to fineSlotLimit, and by coarseSlotStep up to coarseLimit.
	fineSlotStep      = 64
	fineSlotLimit     = 4 << 10
	coarseSlotStep    = 512
	payloadClassCount = fineSlotLimit/fineSlotStep + (coarseLimit-fineSlotLimit)/coarseSlotStep

	// A large payloadSlab keeps one hole in slotsPerSpareHole slots, so that the
	// variation of its row count neither moves payloads nor allocates memory.
	slotsPerSpareHole = 64
	minSpareHoleCount = 4
	// A compaction fills up to maxSpareMoveCount more holes than it must, so that a shrinking slab needs few of them.
	maxSpareMoveCount = 256
)

func (p payloadSlot) getKeyHash() entry.KeyHash { return entry.KeyHash(p) }
func (p payloadSlot) getSalt() [16]byte         { return [16]byte(p[slotSaltOffset:]) }
func (p payloadSlot) getData(size int) []byte   { return p[slotHeaderSize:][:size:size] }

// encodeSlot overwrites the whole slot.
func (p payloadSlot) encodeSlot(keyHash entry.KeyHash, salt [16]byte, data []byte) {
	copy(p, keyHash[:])
	copy(p[slotSaltOffset:], salt[:])
	clear(p[slotHeaderSize+copy(p[slotHeaderSize:], data):])
}

// getPayloadClass returns the index in Store.payloadSlabs for payloadSize bytes, which is at most maxPayloadBytes.
func getPayloadClass(payloadSize int) int {
	if lastOffset := slotHeaderSize + payloadSize - 1; lastOffset >= fineSlotLimit {
		return fineSlotLimit/fineSlotStep + (lastOffset-fineSlotLimit)/coarseSlotStep
	}
	return (slotHeaderSize + payloadSize - 1) / fineSlotStep
}

func getPayloadSlotSize(payloadClass int) int {
	if coarseCount := payloadClass + 1 - fineSlotLimit/fineSlotStep; coarseCount > 0 {
		return fineSlotLimit + coarseCount*coarseSlotStep
	}
	return (payloadClass + 1) * fineSlotStep
}

// payloadSlab is a slab of payloadSlots. Its class, which labels its blocks, follows those of the records.
type payloadSlab struct {
	slab
	// The first clearedCount holes are zero, as are the slots from recordCount on.
	clearedCount int
	// isLive is set during AttachRows. It has an element for each slot, which is true if a record refers to it.
	isLive []bool
}

func (p *payloadSlab) getSlot(index uint32) payloadSlot { return payloadSlot(p.getRecord(index)) }

func (p *payloadSlab) allocateSlot() uint32 {
	index := p.allocateRecord(int(p.slotSize))
	p.clearedCount = min(p.clearedCount, len(p.holes))
	return index
}

// retireSlot frees the slot of r, if there is one, at the end of the commit.
func (s *Store) retireSlot(r record) {
	if r.hasReference() {
		s.retiredSlots = append(s.retiredSlots, r.getReference())
	}
}

// freeRetiredSlots follows a commit of the file, and returns the slabs that it has left with too many holes.
func (s *Store) freeRetiredSlots() (sparseSlabs []*payloadSlab) {
	for _, reference := range s.retiredSlots {
		slots := s.getPayloadSlab(reference.size)
		slots.holes = append(slots.holes, reference.slotIndex)
		if len(slots.holes) > slots.getMaxHoleCount() && !slices.Contains(sparseSlabs, slots) {
			sparseSlabs = append(sparseSlabs, slots)
		}
	}
	s.retiredSlots = s.retiredSlots[:0]
	return sparseSlabs
}

func (p *payloadSlab) getMaxHoleCount() int {
	return int(max(minSpareHoleCount, min(p.recordCount/slotsPerHole, maxHoleCount), p.recordCount/slotsPerSpareHole))
}

// compactSlab moves the last payloads of slots, which has too many holes, into its first holes, and retires
// their slots. The file must be committed next, and then trimSlots called.
func (s *Store) compactSlab(slots *payloadSlab) {
	slots.clearHoles()
	// allocateSlot takes the last element.
	slices.SortFunc(slots.holes, func(a, b uint32) int { return cmp.Compare(b, a) })
	maxHoleCount := slots.getMaxHoleCount()
	end := slots.recordCount - uint32(len(slots.holes)-maxHoleCount+min(maxHoleCount/2, maxSpareMoveCount))
	for source, laterHoles := slots.recordCount-1, slots.holes; source+1 > end; source-- {
		if len(laterHoles) != 0 && laterHoles[0] == source {
			laterHoles = laterHoles[1:]
		} else {
			s.movePayload(slots, source, slots.allocateSlot())
		}
	}
}

// trimSlots ends the slab at its last payload, and clears its holes.
func (p *payloadSlab) trimSlots() {
	p.clearHoles()
	for slices.Sort(p.holes); len(p.holes) != 0 && p.holes[len(p.holes)-1] == p.recordCount-1; {
		p.recordCount = p.takeHole(len(p.holes) - 1)
	}
	p.clearedCount = len(p.holes)
}

// movePayload copies a live slot to an allocated one, and makes its record refer to the copy.
func (s *Store) movePayload(slots *payloadSlab, source, destination uint32) {
	copy(slots.getSlot(destination), slots.getSlot(source))
	keyHash := slots.getSlot(source).getKeyHash()
	f := s.getFingerprint(keyHash)
	found, _, _ := s.findKey(f, keyHash)
	r := s.getRecord(found)
	s.retireSlot(r)
	s.memory.subtractChecksum(r)
	s.memory.file.SaveUndo(r, r.getSize())
	s.changeTable(f, func(*table) { littleEndian.PutUint32(r.getReferenceBytes()[slotIndexOffset:], destination) })
	s.memory.addChecksum(r)
}

// clearHoles overwrites the payloads that the holes still have.
func (p *payloadSlab) clearHoles() {
	for _, index := range p.holes[p.clearedCount:] {
		clear(p.getSlot(index))
	}
	p.clearedCount = len(p.holes)
}

// commitSlots follows the commit of the records, and frees and compacts the slots.
func (s *Store) commitSlots() {
	if sparseSlabs := s.freeRetiredSlots(); len(sparseSlabs) != 0 {
		for _, slots := range sparseSlabs {
			s.compactSlab(slots)
		}
		s.commitMemory()
		s.freeRetiredSlots()
		for _, slots := range sparseSlabs {
			if slots.trimSlots(); slots.hasExcessMemory() {
				slots.releaseUnused()
			}
		}
	}
	if s.mustClearHoles {
		for class := range s.payloadSlabs {
			s.payloadSlabs[class].clearHoles()
		}
		s.mustClearHoles = false
	}
}

// verifyPayload checks the slot of r, which has a reference and is not yet authenticated, and marks it as live.
// Calls may be concurrent.
func (s *Store) verifyPayload(r record) bool {
	slot := s.findUnverifiedSlot(r)
	if slot == nil {
		return false
	}
	reference := r.getReference()
	if slot.getKeyHash() != r.getKeyHash() || computeCommitment(slot.getSalt(), r.getKey(), slot.getData(reference.size)) != r.getCommitment() {
		return false
	}
	s.getPayloadSlab(reference.size).isLive[reference.slotIndex] = true
	return true
}

// findUnverifiedSlot returns nil unless r, which may be damaged, refers to an accessible slot.
func (s *Store) findUnverifiedSlot(r record) payloadSlot {
	if r[flagsOffset] != hasReferenceFlag || r.getSize() > len(r) || r.getSize() < headerSize+referenceSize {
		return nil
	}
	if reference := r.getReference(); reference.size <= maxPayloadBytes && reference.slotIndex < s.getPayloadSlab(reference.size).recordCount {
		return s.getSlot(reference)
	}
	return nil
}

// restoreHoles follows the last verifyPayload. It frees and clears the other slots, which the previous process may have written.
func (p *payloadSlab) restoreHoles() {
	for index, isLive := range p.isLive {
		if !isLive {
			p.holes = append(p.holes, uint32(index))
		}
	}
	p.isLive = nil
	p.trimSlots()
	p.releaseUnused()
}
