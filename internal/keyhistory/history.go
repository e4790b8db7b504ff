// Package keyhistory derives from a shard's records what its state lacks about grants from feature level 1: their
// former keys, and the originals of flattened copies. It performs no I/O.
package keyhistory

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Grant is a live or ended grant as it was issued.
type Grant struct {
	*entry.Grant
	Parent   uint64
	IssuedAt int64
	// Keys has the first key and that of each rotation. replacedCount counts those before the last rotation by an ancestor.
	Keys          []entry.PublicKey
	replacedCount int
	// Assignments has the entry that set each of Keys.
	Assignments []Assignment
	// RevokedAt is the position of a revoke entry that names this grant, or 0. RevokedTimestamp is that entry's.
	RevokedAt        uint64
	RevokedTimestamp int64
}

// Assignment is the entry that gave a grant one of its keys.
type Assignment struct {
	Position  uint64
	Timestamp int64
	// replacedCount is that of the Grant after the entry.
	replacedCount int
}

// CountAssignments returns the number of keys that g got before the entry at position.
func (g *Grant) CountAssignments(position uint64) int {
	count, _ := slices.BinarySearchFunc(g.Assignments, position, func(assigned Assignment, position uint64) int { return cmp.Compare(assigned.Position, position) })
	return count
}

// IsHeldBy reports whether g had key before the entry at position.
func (g *Grant) IsHeldBy(key entry.PublicKey, position uint64) bool {
	count := g.CountAssignments(position)
	return count > 0 && g.Keys[count-1] == key
}

// IsControlledBy reports whether key controlled g before the entry at position.
func (g *Grant) IsControlledBy(key entry.PublicKey, position uint64) bool {
	count := g.CountAssignments(position)
	return count > 0 && slices.Contains(g.Keys[g.Assignments[count-1].replacedCount:count], key)
}

// History has a shard's grants by position.
type History map[uint64]*Grant

// AddRecord takes an accepted entry. A grant's rotations must follow it in their order.
func (h History) AddRecord(position uint64, timestamp int64, e *entry.Entry) {
	if e.Inherit != nil && e.Inherit.Record != nil {
		timestamp, e = e.Inherit.Record.Timestamp, e.GetAuthorityEntry()
	}
	if created := e.GetCreatedGrant(); created != nil {
		h[position] = &Grant{Grant: created, Parent: e.Grant, IssuedAt: timestamp, Keys: []entry.PublicKey{created.PublicKey}, Assignments: []Assignment{{position, timestamp, 0}}}
	} else if e.Rotate != nil && h[e.Rotate.Grant] != nil {
		grant := h[e.Rotate.Grant]
		if e.Grant != e.Rotate.Grant {
			grant.replacedCount = len(grant.Keys)
		}
		grant.Keys, grant.Assignments = append(grant.Keys, e.Rotate.PublicKey), append(grant.Assignments, Assignment{position, timestamp, grant.replacedCount})
	} else if e.Revoke != nil && h[e.Revoke.Grant] != nil {
		h[e.Revoke.Grant].RevokedAt, h[e.Revoke.Grant].RevokedTimestamp = position, timestamp
	}
}

// Original is a grant that an operator may have copied to another shard as its own child.
type Original struct {
	*Grant
	Shard entry.ShardName
	// IssuerKeys are the keys whose revocation ends its copies. The last key of each ancestor precedes all earlier ones.
	IssuerKeys []entry.PublicKey
}

// ListOriginals returns the delegated grants of the shard with state, in ascending order of position. A key is no
// issuer key if the holder has a live grant with that subject which is not below it. The former keys of an
// ancestor count only if they control it.
func (h History) ListOriginals(state *verifier.Verifier) (originals []Original) {
	positions, keysBelow := slices.Sorted(maps.Keys(h)), map[uint64][]entry.PublicKey{}
	for _, position := range positions {
		if parent := h[position].Parent; parent != entry.GenesisPosition && h[parent] != nil && keysBelow[parent] == nil {
			keys := slices.Clone(h[parent].Keys[h[parent].replacedCount:])
			slices.Reverse(keys)
			keysBelow[parent] = slices.Concat(keys[:1], keysBelow[h[parent].Parent], keys[1:])
		}
	}
	for _, position := range positions {
		original := Original{h[position], state.GetShardName(), keysBelow[h[position].Parent]}
		for _, other := range state.ListGrantsOf(original.Keys[len(original.Keys)-1]) {
			if other.Subject == original.Subject && other.Parent != original.Parent && other.IsLive(state.GetTimestamp()) {
				original.IssuerKeys = slices.DeleteFunc(slices.Clone(original.IssuerKeys), func(key entry.PublicKey) bool { return !slices.Contains(keysBelow[other.Parent], key) })
			}
		}
		if len(original.IssuerKeys) > 0 {
			originals = append(originals, original)
		}
	}
	return originals
}

// MatchesCopy reports whether copied, which an operator issued in shard at issuedAt, is a flattened copy of o. No entry
// links the two, so it compares their holders and expiries.
func (o Original) MatchesCopy(shard entry.ShardName, copied *entry.Grant, issuedAt int64) bool {
	return o.Shard != shard && o.matchesCopy(copied, issuedAt)
}

func (g *Grant) matchesCopy(copied *entry.Grant, issuedAt int64) bool {
	return g.IssuedAt <= issuedAt && g.Subject == copied.Subject && slices.Contains(g.Keys, copied.PublicKey) &&
		g.ExpiresAt == copied.ExpiresAt && g.Permissions.Contains(copied.Permissions)
}

// GetIssuingShard returns the shard in which an operator can have issued the flattened copies of state.
func GetIssuingShard(state *verifier.Verifier) entry.ShardName {
	if state.GetInheritance().Predecessor != (entry.Hash{}) {
		return entry.ShardName(state.GetShardName().GetCountry())
	}
	return state.GetShardName()
}

// ListSourceShards returns the shards that can have the original of a flattened copy.
func ListSourceShards(registry *verifier.Registry) (shards []entry.ShardName) {
	if registry.GetFeatureLevel() > entry.FeatureLevelInitial && !registry.IsUpgraded() {
		return nil
	}
	for _, shard := range registry.ListShards() {
		if !shard.Inherits && !shard.Name.IsRegistry() {
			shards = append(shards, shard.Name)
		}
	}
	return shards
}

// MatchCopies yields each live grant of state, whose history is h, that is a copy of some of originals, with those.
func (h History) MatchCopies(state *verifier.Verifier, originals []Original) iter.Seq2[*verifier.Grant, []Original] {
	bySubject := map[string][]Original{}
	for _, original := range originals {
		bySubject[original.Subject] = append(bySubject[original.Subject], original)
	}
	issuingShard := GetIssuingShard(state)
	return func(yield func(*verifier.Grant, []Original) bool) {
		for _, grant := range state.ListGrants() {
			copied := h[grant.Position]
			if copied == nil || !grant.IsLive(state.GetTimestamp()) {
				continue
			}
			matches := slices.DeleteFunc(slices.Clone(bySubject[grant.Subject]), func(original Original) bool {
				return !original.MatchesCopy(issuingShard, copied.Grant, copied.IssuedAt)
			})
			if len(matches) > 0 && !yield(&grant, matches) {
				return
			}
		}
	}
}
