package keyhistory

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// HasFormerKeys reports whether the former keys of backfilled and their replaced count are those in h, which has
// the rotations of that grant up to the backfill entry.
func (h History) HasFormerKeys(backfilled entry.BackfilledGrant) bool {
	grant, count := h[backfilled.Position], len(backfilled.FormerKeys)
	// A later rotation by an ancestor has replaced all these keys, so the count has no effect.
	return grant != nil && count < len(grant.Keys) && slices.Equal(grant.Keys[:count], backfilled.FormerKeys) &&
		(grant.replacedCount > count || uint64(grant.replacedCount) == backfilled.ReplacedCount)
}

// ListPossibleIssuerKeys returns, for each grant of copies, every key that has held an ancestor of a grant in h of which
// it can be a flattened copy. copies is of another shard than h.
func (h History) ListPossibleIssuerKeys(copies History) map[uint64][]entry.PublicKey {
	bySubject, keys := map[string][]*Grant{}, map[uint64][]entry.PublicKey{}
	for _, original := range h {
		bySubject[original.Subject] = append(bySubject[original.Subject], original)
	}
	for position, copied := range copies {
		for _, original := range bySubject[copied.Subject] {
			if !original.matchesCopy(copied.Grant, copied.IssuedAt) {
				continue
			}
			for ancestor := h[original.Parent]; ancestor != nil; ancestor = h[ancestor.Parent] {
				keys[position] = append(keys[position], ancestor.Keys...)
			}
		}
	}
	return keys
}
