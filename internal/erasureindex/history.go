package erasureindex

import "github.com/ridgeway-exchange/chainlog/entry"

// History is what the tombstones in the histories of some keys say about their events. A tombstone follows the events
// that it covers, so a reader fills a History in one pass and reduces the events in the next. The zero value is empty.
type History struct {
	Index
	erasures map[uint64]entry.Erasure
	// keyBounds has the last position up to which a key is erased as a whole.
	keyBounds map[entry.KeyHash]uint64
	hasLinks  bool
}

// AddTombstone adds targets, which belong to the accepted tombstone at position.
func (h *History) AddTombstone(position uint64, tombstone *entry.Entry, targets ...entry.Target) {
	if h.erasures == nil {
		h.erasures, h.keyBounds = map[uint64]entry.Erasure{}, map[entry.KeyHash]uint64{}
	}
	h.erasures[position] = entry.Erasure{Position: position, Grant: tombstone.Grant, HasLinks: tombstone.Tombstone.HasLinks}
	h.hasLinks = h.hasLinks || tombstone.Tombstone.HasLinks
	h.AddTargets(position, targets...)
	for _, target := range targets {
		if tombstone.Tombstone.ErasesKey(target) {
			h.keyBounds[target.KeyHash] = max(h.keyBounds[target.KeyHash], target.GetLastPosition(position))
		}
	}
}

// HasTombstone reports whether AddTombstone was called with position.
func (h *History) HasTombstone(position uint64) bool { return h.erasures[position].Position != 0 }

// HasLinks reports whether any of the tombstones has its links.
func (h *History) HasLinks() bool { return h.hasLinks }

// GetKeyBound returns the last position up to which a key is erased as a whole, or 0.
func (h *History) GetKeyBound(keyHash entry.KeyHash) uint64 { return h.keyBounds[keyHash] }

// FindErasure returns the first tombstone that covers an event. The result is zero if there is none, or if the
// event is erased with its whole key, since no link stands for such an event.
func (h *History) FindErasure(position uint64, index int, keyHash entry.KeyHash) entry.Erasure {
	if position <= h.keyBounds[keyHash] {
		return entry.Erasure{}
	}
	return h.erasures[h.FindTombstone(position, index, keyHash)]
}
