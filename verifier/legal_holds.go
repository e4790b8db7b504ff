package verifier

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// Limits of a shard's open legal holds. A key hash counts once for each hold that lists it.
const (
	MaxLegalHolds    = 1 << 14
	MaxHeldKeyHashes = 1 << 18
)

// factLegalHold is the type of the fact by which a port inherits a hold. The lower types are those of package authority.
const factLegalHold = 8

// LegalHolds is the set of a shard's open legal holds. The zero value is empty.
type LegalHolds struct {
	// holds has its key hashes in ascending order. A hold is replaced, never changed.
	holds map[entry.HoldID]entry.LegalHold
	// holdCounts has the number of holds that list each key hash, and keyHashCount is their sum.
	holdCounts   map[entry.KeyHash]int
	keyHashCount int
	// inheritedCount is the number of holds without key hashes.
	inheritedCount int
}

// GetLegalHolds returns the shard's open holds. The caller must not modify them, and they are valid until the next Apply.
func (v *Verifier) GetLegalHolds() *LegalHolds { return &v.legalHolds }

// Clone returns a copy that later changes of h do not affect.
func (h *LegalHolds) Clone() *LegalHolds {
	return &LegalHolds{maps.Clone(h.holds), maps.Clone(h.holdCounts), h.keyHashCount, h.inheritedCount}
}

// ListHolds returns the holds in ascending order of ID.
func (h *LegalHolds) ListHolds() []entry.LegalHold {
	return slices.SortedFunc(maps.Values(h.holds), func(a, b entry.LegalHold) int { return bytes.Compare(a.ID[:], b.ID[:]) })
}

// IsOpen reports whether the set has the hold with id.
func (h *LegalHolds) IsOpen(id entry.HoldID) bool {
	_, isOpen := h.holds[id]
	return isOpen
}

// CoversAllKeys reports whether the set has an inherited hold, whose key hashes the shard does not know.
func (h *LegalHolds) CoversAllKeys() bool { return h.inheritedCount > 0 }

// CoversKey reports whether a hold prevents the erasure of the events with keyHash.
func (h *LegalHolds) CoversKey(keyHash entry.KeyHash) bool {
	return h.CoversAllKeys() || h.holdCounts[keyHash] > 0
}

// CheckTargets fails with entry.CodeLegalHold if a hold covers one of targets.
func (h *LegalHolds) CheckTargets(targets ...entry.Target) *entry.Error {
	index := slices.IndexFunc(targets, func(target entry.Target) bool { return h.CoversKey(target.KeyHash) })
	if index < 0 {
		return nil
	}
	holds, keyHash := h.ListHolds(), targets[index].KeyHash
	if index := slices.IndexFunc(holds, func(hold entry.LegalHold) bool { return slices.Contains(hold.KeyHashes, keyHash) }); index >= 0 {
		return entry.Errorf(entry.CodeLegalHold, "key hash %s is under the legal hold of case %q", keyHash, holds[index].Case)
	}
	inherited := holds[slices.IndexFunc(holds, func(hold entry.LegalHold) bool { return len(hold.KeyHashes) == 0 })]
	return entry.Errorf(entry.CodeLegalHold, "the port inherited a legal hold of case %q, which covers every key until 'chainlog legal-hold add' names its key in this port", inherited.Case)
}

// checkEntry returns the reason for which the holds make e invalid, or nil.
func (h *LegalHolds) checkEntry(e *entry.Entry) *entry.Error {
	switch e.Kind {
	case entry.KindTombstone:
		return h.CheckTargets(e.Tombstone.Targets...)
	case entry.KindLegalHold:
		return h.checkAddition(e.LegalHold)
	case entry.KindReleaseHold:
		if !h.IsOpen(e.ReleaseHold.ID) {
			return entry.Errorf(entry.CodeInvalidTarget, "the shard has no open legal hold with ID %s", e.ReleaseHold.ID)
		}
	}
	return nil
}

func (h *LegalHolds) checkAddition(added *entry.LegalHold) *entry.Error {
	existing, isOpen := h.holds[added.ID]
	if isOpen && existing.Case != added.Case {
		return entry.Errorf(entry.CodeInvalidTarget, "legal hold %s has case %q, not %q", added.ID, existing.Case, added.Case)
	}
	keyHashCount := h.keyHashCount - len(existing.KeyHashes) + len(mergeKeyHashes(existing.KeyHashes, added.KeyHashes))
	if !isOpen && len(h.holds) >= MaxLegalHolds || keyHashCount > MaxHeldKeyHashes {
		return entry.Errorf(entry.CodeLimitExceeded, "the shard has %d legal holds and would have %d held key hashes; the limits are %d and %d",
			len(h.holds), keyHashCount, MaxLegalHolds, MaxHeldKeyHashes)
	}
	return nil
}

func mergeKeyHashes(first, second []entry.KeyHash) []entry.KeyHash {
	merged := slices.Concat(first, second)
	slices.SortFunc(merged, func(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(merged)
}

// ApplyEntry applies an accepted legal_hold or release_hold entry, or a hold's fact from a port's final import. It ignores other entries.
func (h *LegalHolds) ApplyEntry(e *entry.Entry) {
	switch {
	case e.Kind == entry.KindLegalHold:
		h.addHold(*e.LegalHold)
	case e.Kind == entry.KindReleaseHold:
		h.removeHold(e.ReleaseHold.ID)
	case IsInheritedHold(e):
		if apply, err := h.prepareFact(e.Inherit.Fact); err == nil {
			apply()
		}
	}
}

func (h *LegalHolds) addHold(hold entry.LegalHold) {
	if h.holds == nil {
		h.holds, h.holdCounts = map[entry.HoldID]entry.LegalHold{}, map[entry.KeyHash]int{}
	}
	hold.KeyHashes = mergeKeyHashes(h.holds[hold.ID].KeyHashes, hold.KeyHashes)
	h.removeHold(hold.ID)
	h.holds[hold.ID] = hold
	h.updateCounts(hold, 1)
}

func (h *LegalHolds) removeHold(id entry.HoldID) {
	if hold, isOpen := h.holds[id]; isOpen {
		delete(h.holds, id)
		h.updateCounts(hold, -1)
	}
}

func (h *LegalHolds) updateCounts(hold entry.LegalHold, delta int) {
	if h.keyHashCount += delta * len(hold.KeyHashes); len(hold.KeyHashes) == 0 {
		h.inheritedCount += delta
	}
	for _, keyHash := range hold.KeyHashes {
		if h.holdCounts[keyHash] += delta; h.holdCounts[keyHash] == 0 {
			delete(h.holdCounts, keyHash)
		}
	}
}

// IsInheritedHold reports whether e imports a legal hold into a port. Such entries directly precede the end of an import.
func IsInheritedHold(e *entry.Entry) bool {
	return e.Kind == entry.KindInherit && len(e.Inherit.Fact) > 0 && e.Inherit.Fact[0] == factLegalHold
}

// listFacts returns the holds for a port's import. They have no key hashes, which depend on the shard ID.
func (h *LegalHolds) listFacts() (facts [][]byte) {
	for _, hold := range h.ListHolds() {
		hold.KeyHashes = nil
		facts = append(facts, hold.AppendEncoding([]byte{factLegalHold}))
	}
	return facts
}

// prepareFact checks an element of listFacts, and returns the function that adds it.
func (h *LegalHolds) prepareFact(fact []byte) (apply func(), err *entry.Error) {
	reader := codec.NewReader(fact[1:])
	hold := entry.ReadLegalHold(&reader, 0)
	if reader.Finish() != nil || h.IsOpen(hold.ID) || len(h.holds) >= MaxLegalHolds {
		return nil, newInheritanceError("the inherited legal hold is malformed, repeated or beyond the limit of %d", MaxLegalHolds)
	}
	return func() { h.addHold(*hold) }, nil
}

func (v *Verifier) encodeLegalHolds() (content []byte) {
	for _, hold := range v.legalHolds.ListHolds() {
		content = hold.AppendEncoding(content)
	}
	return content
}

func (v *Verifier) readLegalHolds(reader *codec.Reader) {
	for reader.GetError() == nil && reader.HasMore() {
		hold := entry.ReadLegalHold(reader, MaxHeldKeyHashes)
		if v.legalHolds.IsOpen(hold.ID) {
			reader.Fail("legal hold %s is repeated", hold.ID)
		}
		v.legalHolds.addHold(*hold)
	}
}
