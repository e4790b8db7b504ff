// Package keyhistory derives from a shard's records what its state lacks about grants from feature level 1: their
// former keys, and the originals of flattened copies. It performs no I/O.
package keyhistory

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Grant is a live or ended grant as it was issued.
type Grant struct {
	*entry.Grant
	parent   uint64
	issuedAt int64
	// keys has the first key and that of each rotation. replacedCount counts those before the last rotation by an ancestor.
	keys          []entry.PublicKey
	replacedCount int
	// assignments has the entry that set each of keys.
	assignments []assignment
	// revokedAt is the position of a revoke entry that names this grant, or 0.
	revokedAt uint64
}

type assignment struct {
	position  uint64
	timestamp int64
	// replacedCount is that of the Grant after the entry.
	replacedCount int
}

// countAssignments returns the number of keys that g got before the entry at position.
func (g *Grant) countAssignments(position uint64) int {
	count, _ := slices.BinarySearchFunc(g.assignments, position, func(assigned assignment, position uint64) int { return cmp.Compare(assigned.position, position) })
	return count
}

// isHeldBy reports whether g had key before the entry at position.
func (g *Grant) isHeldBy(key entry.PublicKey, position uint64) bool {
	count := g.countAssignments(position)
	return count > 0 && g.keys[count-1] == key
}

// isControlledBy reports whether key controlled g before the entry at position.
func (g *Grant) isControlledBy(key entry.PublicKey, position uint64) bool {
	count := g.countAssignments(position)
	return count > 0 && slices.Contains(g.keys[g.assignments[count-1].replacedCount:count], key)
}

// History has a shard's grants by position.
type History map[uint64]*Grant

// AddRecord takes an accepted entry. A grant's rotations must follow it in their order.
func (h History) AddRecord(position uint64, timestamp int64, e *entry.Entry) {
	if e.Inherit != nil && e.Inherit.Record != nil {
		timestamp, e = e.Inherit.Record.Timestamp, e.GetAuthorityEntry()
	}
	if created := e.GetCreatedGrant(); created != nil {
		h[position] = &Grant{Grant: created, parent: e.Grant, issuedAt: timestamp, keys: []entry.PublicKey{created.PublicKey}, assignments: []assignment{{position, timestamp, 0}}}
	} else if e.Rotate != nil && h[e.Rotate.Grant] != nil {
		grant := h[e.Rotate.Grant]
		if e.Grant != e.Rotate.Grant {
			grant.replacedCount = len(grant.keys)
		}
		grant.keys, grant.assignments = append(grant.keys, e.Rotate.PublicKey), append(grant.assignments, assignment{position, timestamp, grant.replacedCount})
	} else if e.Revoke != nil && h[e.Revoke.Grant] != nil {
		h[e.Revoke.Grant].revokedAt = position
	}
}

// Original is a grant that an operator may have copied to another shard as its own child.
type Original struct {
	*Grant
	shard entry.ShardName
	// IssuerKeys are the keys whose revocation ends its copies. The last key of each ancestor precedes all earlier ones.
	IssuerKeys []entry.PublicKey
}

// ListOriginals returns the delegated grants of the shard with state, in ascending order of position. A key is no
// issuer key if the holder has a live grant with that subject which is not below it. The former keys of an
// ancestor count only if they control it, and those of a live one only with includesFormerKeys.
func (h History) ListOriginals(state *verifier.Verifier, includesFormerKeys bool) (originals []Original) {
	positions, keysBelow := slices.Sorted(maps.Keys(h)), map[uint64][]entry.PublicKey{}
	for _, position := range positions {
		if parent := h[position].parent; parent != entry.GenesisPosition && h[parent] != nil && keysBelow[parent] == nil {
			keys := slices.Clone(h[parent].keys[h[parent].replacedCount:])
			if _, isLive := state.FindLiveGrant(parent); isLive && !includesFormerKeys {
				keys = keys[len(keys)-1:]
			}
			slices.Reverse(keys)
			keysBelow[parent] = slices.Concat(keys[:1], keysBelow[h[parent].parent], keys[1:])
		}
	}
	for _, position := range positions {
		original := Original{h[position], state.GetShardName(), keysBelow[h[position].parent]}
		for _, other := range state.ListGrantsOf(original.keys[len(original.keys)-1]) {
			if other.Subject == original.Subject && other.Parent != original.parent && other.IsLive(state.GetTimestamp()) {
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
	return o.shard != shard && o.matchesCopy(copied, issuedAt)
}

func (g *Grant) matchesCopy(copied *entry.Grant, issuedAt int64) bool {
	return g.issuedAt <= issuedAt && g.Subject == copied.Subject && slices.Contains(g.keys, copied.PublicKey) &&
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
