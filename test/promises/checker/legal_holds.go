package checker

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/test/promises/spec"
)

// legalHolds models which keys no tombstone may cover.
type legalHolds struct {
	// open holds the key hashes of each open hold, by ID. One without any covers every key.
	open map[spec.Hash][]spec.KeyHash
	// releasedAt holds the position of the last release that uncovered a key, and allReleasedAt that of a hold on every key.
	releasedAt    map[spec.KeyHash]uint64
	allReleasedAt uint64
}

func newLegalHolds() legalHolds {
	return legalHolds{open: map[spec.Hash][]spec.KeyHash{}, releasedAt: map[spec.KeyHash]uint64{}}
}

func (h *legalHolds) coversKey(keyHash spec.KeyHash) bool {
	for _, keyHashes := range h.open {
		if len(keyHashes) == 0 || slices.Contains(keyHashes, keyHash) {
			return true
		}
	}
	return false
}

// hasCoveredKeySince reports whether a hold covered the key at or after position.
func (h *legalHolds) hasCoveredKeySince(keyHash spec.KeyHash, position uint64) bool {
	return h.coversKey(keyHash) || max(h.releasedAt[keyHash], h.allReleasedAt) >= max(position, 1)
}

// applyLegalHold applies a hold, a release, or an entry of a port's import.
func (c *shardChecker) applyLegalHold(e *spec.Entry, position uint64) {
	h := &c.log.holds
	switch {
	case e.Kind == spec.KindLegalHold:
		h.open[e.HoldID] = append(h.open[e.HoldID], e.HeldKeys...)
		c.report.Counts["legal_holds"]++
	case e.Kind == spec.KindReleaseHold:
		keyHashes, isOpen := h.open[e.HoldID]
		if !isOpen {
			c.reportViolation(Authority, "position %d releases hold %x, which is not open", position, e.HoldID)
		} else if len(keyHashes) == 0 {
			h.allReleasedAt = position
		}
		for _, keyHash := range keyHashes {
			h.releasedAt[keyHash] = position
		}
		delete(h.open, e.HoldID)
	case e.Inherit.Part == spec.PartStart:
		clear(h.open)
	case e.Inherit.FactType == spec.FactLegalHold:
		h.open[e.Inherit.HoldID] = nil
		c.report.Counts["inherited_holds"]++
	}
}

// checkTombstone checks that a tombstone erases no held key and, if it has no signer, only what is due.
func (c *shardChecker) checkTombstone(e *spec.Entry, position uint64, timestamp int64) {
	for _, target := range e.Targets {
		if c.log.holds.coversKey(target.KeyHash) {
			c.reportViolation(Erasure, "the tombstone at position %d erases key hash %x, which has a legal hold", position, target.KeyHash)
		}
		if e.IsRetentionTombstone {
			c.checkEventAge(target, position, timestamp)
		}
	}
}
