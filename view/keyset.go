package view

import (
	"hash/maphash"
	"math/bits"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// keySetSeed keeps writers from choosing keys that collide.
var keySetSeed = maphash.MakeSeed()

// keySet is a set of non-zero key hashes with linear probing. Unlike a Go map it
// shrinks, stays between half and four fifths full, and costs one cache miss a change.
type keySet struct {
	slots []entry.KeyHash
	count int
}

func (s *keySet) getInitialIndex(keyHash entry.KeyHash) int {
	index, _ := bits.Mul64(maphash.Comparable(keySetSeed, keyHash), uint64(len(s.slots)))
	return int(index)
}

// findSlot returns the index of keyHash, or of the empty slot where it belongs.
func (s *keySet) findSlot(keyHash entry.KeyHash) int {
	index := s.getInitialIndex(keyHash)
	for s.slots[index] != keyHash && s.slots[index] != (entry.KeyHash{}) {
		if index++; index == len(s.slots) {
			index = 0
		}
	}
	return index
}

func (s *keySet) addKey(keyHash entry.KeyHash) {
	if (s.count+1)*5 > len(s.slots)*4 {
		s.resizeSlots()
	}
	if index := s.findSlot(keyHash); s.slots[index] != keyHash {
		s.slots[index] = keyHash
		s.count++
	}
}

func (s *keySet) removeKey(keyHash entry.KeyHash) {
	index := s.findSlot(keyHash)
	if s.slots[index] == (entry.KeyHash{}) {
		return
	}
	s.slots[index] = entry.KeyHash{}
	// The rest of the run may have been displaced past the hole, so it is inserted again.
	for index = (index + 1) % len(s.slots); s.slots[index] != (entry.KeyHash{}); index = (index + 1) % len(s.slots) {
		displaced := s.slots[index]
		s.slots[index] = entry.KeyHash{}
		s.slots[s.findSlot(displaced)] = displaced
	}
	if s.count--; 2*s.count+4 < len(s.slots) {
		s.resizeSlots()
	}
}

func (s *keySet) resizeSlots() {
	old := s.slots
	s.slots = make([]entry.KeyHash, s.count*8/5+2)
	for _, keyHash := range old {
		if keyHash != (entry.KeyHash{}) {
			s.slots[s.findSlot(keyHash)] = keyHash
		}
	}
}
