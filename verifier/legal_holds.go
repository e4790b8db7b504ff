package verifier

import (
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// A legal hold lists the key hashes that a shard must not erase, under the name of a case. An incomplete hold may lack
// some, so it covers every key. LegalHolds.CheckTarget decides this. Its invariants:
//
//  1. No accepted tombstone has a target that an open hold covers at its position.
//  2. Only an entry under entry.PermissionLegalHold narrows what the holds cover: a release, or a hold that states its completeness.
//  3. Whatever can lose key hashes makes the open holds incomplete. A port's import does, since key hashes differ by shard,
//     and so does an epoch, since a recovery may have abandoned a later entry.
//  4. A shard without open holds has no section for them, so its state hash does not depend on this file.

// Limits of a shard's open legal holds. A key hash counts once for each hold that lists it.
const (
	MaxLegalHolds    = 1 << 14
	MaxHeldKeyHashes = 1 << 18
)

// LegalHolds is the set of a shard's open legal holds. The zero value is empty.
type LegalHolds struct {
	// holds is indexed by case. A hold's KeyHashes are replaced, never changed.
	holds map[string]entry.LegalHold
	// holdCounts has the number of holds that list each key hash, and keyHashCount is their sum.
	holdCounts                    map[entry.KeyHash]int
	keyHashCount, incompleteCount int
}

// GetLegalHolds returns the shard's open holds, which the next Apply may change.
func (v *Verifier) GetLegalHolds() *LegalHolds { return &v.legalHolds }

// ListHolds returns the holds in ascending order of case. The caller must not modify their KeyHashes.
func (h *LegalHolds) ListHolds() (holds []entry.LegalHold) {
	for _, caseName := range slices.Sorted(maps.Keys(h.holds)) {
		holds = append(holds, h.holds[caseName])
	}
	return holds
}

// CountHolds returns the number of open holds, and of the incomplete ones among them.
func (h *LegalHolds) CountHolds() (count, incompleteCount int) {
	return len(h.holds), h.incompleteCount
}

// CheckTarget fails with entry.CodeLegalHold, and names a case, if a hold covers the events with keyHash.
func (h *LegalHolds) CheckTarget(keyHash entry.KeyHash) *entry.Error {
	isListed := h.holdCounts[keyHash] > 0
	if !isListed && h.incompleteCount == 0 {
		return nil
	}
	holds := h.ListHolds()
	if isListed {
		index := slices.IndexFunc(holds, func(hold entry.LegalHold) bool {
			_, found := slices.BinarySearchFunc(hold.KeyHashes, keyHash, entry.KeyHash.Compare)
			return found
		})
		return entry.Errorf(entry.CodeLegalHold, "the legal hold of case %q covers the key with hash %s; 'chainlog legal-hold list --case' names its keys", holds[index].Case, keyHash)
	}
	index := slices.IndexFunc(holds, func(hold entry.LegalHold) bool { return !hold.IsComplete })
	return entry.Errorf(entry.CodeLegalHold, "the legal hold of case %q may lack keys, as after a recovery or in a new port, so it covers all; run 'chainlog legal-hold confirm'", holds[index].Case)
}

// checkEntry returns the reason for which the holds make e invalid, or nil.
func (h *LegalHolds) checkEntry(e *entry.Entry) *entry.Error {
	switch e.Kind {
	case entry.KindTombstone:
		for _, target := range e.Tombstone.Targets {
			if err := h.CheckTarget(target.KeyHash); err != nil {
				return err
			}
		}
	case entry.KindLegalHold:
		earlier, isOpen := h.holds[e.LegalHold.Case]
		keyHashCount := h.keyHashCount - len(earlier.KeyHashes) + len(mergeKeyHashes(earlier.KeyHashes, e.LegalHold.KeyHashes))
		if !isOpen && len(h.holds) >= MaxLegalHolds || keyHashCount > MaxHeldKeyHashes {
			return entry.Errorf(entry.CodeLimitExceeded, "the shard has %d legal holds and would have %d held key hashes; the limits are %d and %d",
				len(h.holds), keyHashCount, MaxLegalHolds, MaxHeldKeyHashes)
		}
	case entry.KindLegalRelease:
		if _, isOpen := h.holds[e.LegalRelease.Case]; !isOpen {
			return entry.Errorf(entry.CodeInvalidTarget, "the shard has no open legal hold of case %q", e.LegalRelease.Case)
		}
	}
	return nil
}

func mergeKeyHashes(first, second []entry.KeyHash) []entry.KeyHash {
	merged := slices.Concat(first, second)
	slices.SortFunc(merged, entry.KeyHash.Compare)
	return slices.Compact(merged)
}

// applyEntry follows an accepted entry of any kind.
func (h *LegalHolds) applyEntry(e *entry.Entry) {
	switch e.Kind {
	case entry.KindLegalHold:
		h.addHold(*e.LegalHold)
	case entry.KindLegalRelease:
		h.removeHold(e.LegalRelease.Case)
	case entry.KindEpoch:
		for caseName, hold := range h.holds {
			hold.IsComplete = false
			h.holds[caseName] = hold
		}
		h.incompleteCount = len(h.holds)
	}
}

func (h *LegalHolds) addHold(hold entry.LegalHold) {
	if h.holds == nil {
		h.holds, h.holdCounts = map[string]entry.LegalHold{}, map[entry.KeyHash]int{}
	}
	hold.KeyHashes = mergeKeyHashes(h.holds[hold.Case].KeyHashes, hold.KeyHashes)
	h.removeHold(hold.Case)
	h.holds[hold.Case] = hold
	h.updateCounts(hold, 1)
}

func (h *LegalHolds) removeHold(caseName string) {
	if hold, isOpen := h.holds[caseName]; isOpen {
		delete(h.holds, caseName)
		h.updateCounts(hold, -1)
	}
}

func (h *LegalHolds) updateCounts(hold entry.LegalHold, delta int) {
	if h.keyHashCount += delta * len(hold.KeyHashes); !hold.IsComplete {
		h.incompleteCount += delta
	}
	for _, keyHash := range hold.KeyHashes {
		if h.holdCounts[keyHash] += delta; h.holdCounts[keyHash] == 0 {
			delete(h.holdCounts, keyHash)
		}
	}
}

func (h *LegalHolds) encodeSection() (content []byte) {
	for _, hold := range h.ListHolds() {
		content = hold.AppendEncoding(content)
	}
	return content
}

// readLegalHolds returns the holds that encodeSection has encoded.
func readLegalHolds(reader *codec.Reader) (holds []entry.LegalHold) {
	for reader.GetError() == nil && reader.HasMore() {
		hold := entry.ReadLegalHold(reader, MaxHeldKeyHashes)
		if len(holds) > 0 && hold.Case <= holds[len(holds)-1].Case {
			reader.Fail("the legal hold of case %q is repeated or out of order", hold.Case)
		}
		holds = append(holds, *hold)
	}
	return holds
}

func encodeLegalHolds(v *Verifier) []byte { return v.legalHolds.encodeSection() }

func decodeLegalHolds(v *Verifier, reader *codec.Reader) {
	for _, hold := range readLegalHolds(reader) {
		v.legalHolds.addHold(hold)
	}
}

// inheritLegalHolds returns the holds with which a port opens. state is its predecessor's, which checkFacts has accepted, or empty.
func inheritLegalHolds(state []byte) (inherited LegalHolds, _ *entry.Error) {
	sections, _, _ := readInheritedState(state) // Only an empty state fails here, and it has no section.
	reader := codec.NewReader(sections[legalHoldsTag])
	for _, hold := range readLegalHolds(&reader) {
		inherited.addHold(entry.LegalHold{Case: hold.Case})
	}
	if err := reader.Finish(); err != nil {
		return LegalHolds{}, newInheritanceError("the inherited legal holds do not decode: %v", err)
	}
	return inherited, nil
}
