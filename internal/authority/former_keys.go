package authority

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// keyHistory has the keys that rotations have taken from one grant, oldest first.
type keyHistory struct {
	keys []entry.PublicKey
	// replacedCount counts those before the last rotation that an ancestor signed. None of them chose the present key.
	replacedCount int
}

// IsTrackingKeys reports whether the state has applied a track_keys or backfill entry.
func (s *State) IsTrackingKeys() bool { return s.keyHistories != nil }

// StartTrackingKeys applies a track_keys entry.
func (s *State) StartTrackingKeys() {
	s.keyHistories, s.byFormerKey = map[uint64]*keyHistory{}, map[entry.PublicKey][]*Grant{}
	s.issuerKeys, s.byIssuerKey = map[uint64][]entry.PublicKey{}, map[entry.PublicKey][]*Grant{}
}

// recordRotation precedes a rotation of grant under signer.
func (s *State) recordRotation(grant, signer *Grant) {
	if !s.IsTrackingKeys() || grant.Position == entry.RootGrant {
		return
	}
	if history := s.addFormerKey(grant, grant.PublicKey); signer != grant {
		history.replacedCount = len(history.keys)
	}
}

func (s *State) addFormerKey(grant *Grant, key entry.PublicKey) *keyHistory {
	history := s.keyHistories[grant.Position]
	if history == nil {
		history = new(keyHistory)
		s.keyHistories[grant.Position] = history
	}
	if !slices.Contains(history.keys, key) {
		s.byFormerKey[key] = append(s.byFormerKey[key], grant)
	}
	history.keys = append(history.keys, key)
	s.untrackedRotationCount--
	return history
}

// prependFormerKeys adds keys before the recorded former keys of grant. An ancestor has replaced the first replacedCount.
func (s *State) prependFormerKeys(grant *Grant, keys []entry.PublicKey, replacedCount int) {
	if len(keys) == 0 {
		return
	}
	laterKeys := s.listFormerKeys(grant)
	for _, key := range keys {
		s.addFormerKey(grant, key)
	}
	history := s.keyHistories[grant.Position]
	if history.replacedCount > 0 {
		replacedCount = len(keys) + history.replacedCount
	}
	history.keys, history.replacedCount = slices.Concat(keys, laterKeys), replacedCount
}

func (s *State) listFormerKeys(grant *Grant) []entry.PublicKey {
	if history := s.keyHistories[grant.Position]; history != nil {
		return history.keys
	}
	return nil
}

// listControlledGrants returns the unpruned grants that key holds, or whose present key its holder may have chosen.
func (s *State) listControlledGrants(key entry.PublicKey) []*Grant {
	grants := slices.Clone(s.byKey[key])
	for _, grant := range s.byFormerKey[key] {
		if history := s.keyHistories[grant.Position]; grant.PublicKey != key && slices.Contains(history.keys[history.replacedCount:], key) {
			grants = append(grants, grant)
		}
	}
	return grants
}

func (s *State) hasFormerKey(grant *Grant, key entry.PublicKey) bool {
	return slices.Contains(s.listFormerKeys(grant), key)
}

// FindHeldGrant returns an unpruned grant that key held and that was live before the entry at position with
// timestamp, if possible one that can delegate. It returns entry.RootGrant if there is none.
func (s *State) FindHeldGrant(key entry.PublicKey, position uint64, timestamp int64) uint64 {
	grants := slices.DeleteFunc(sortByPosition(slices.Concat(s.byKey[key], s.byFormerKey[key])), func(grant *Grant) bool {
		earlierCount, _ := slices.BinarySearch(grant.Rotations, position)
		keys, index := append(slices.Clone(s.listFormerKeys(grant)), grant.PublicKey), earlierCount-s.CountUntrackedRotations(grant)
		return grant.Position >= position || grant.RevokedAt != 0 && grant.RevokedAt < position || grant.IsExpired(timestamp) || index < 0 || keys[index] != key
	})
	if len(grants) == 0 {
		return entry.RootGrant
	}
	return grants[max(slices.IndexFunc(grants, (*Grant).CanDelegate), 0)].Position
}

// CheckKeyReuse refuses a rotation that would return a grant to a key that it has lost, which would validate that
// key's delayed entries after later ones. It likewise refuses the delayed activation of a pending copy.
// The rotation has passed CheckAction. This is no part of a verdict.
func (s *State) CheckKeyReuse(rotation *entry.Rotate) *entry.Error {
	if grant := s.grants[rotation.Grant]; grant.PublicKey != rotation.PublicKey && s.hasFormerKey(grant, rotation.PublicKey) {
		return entry.Errorf(entry.CodeInvalidKey, "grant %d has held key %s before; rotate it to a new key", rotation.Grant, rotation.PublicKey)
	}
	if history := s.keyHistories[rotation.Grant]; history != nil && history.keys[0].IsPending() && history.keys[0] == rotation.PublicKey.DerivePendingKey() &&
		s.grants[rotation.Grant].PublicKey != rotation.PublicKey {
		return entry.Errorf(entry.CodeInvalidKey, "grant %d was a pending copy for key %s, and has been rotated to another key", rotation.Grant, rotation.PublicKey)
	}
	return nil
}

// pruneKeyHistories removes the histories of pruned grants.
func (s *State) pruneKeyHistories() {
	keys := map[entry.PublicKey]bool{}
	for position, history := range s.keyHistories {
		if s.grants[position] == nil {
			delete(s.keyHistories, position)
			for _, key := range history.keys {
				keys[key] = true
			}
		}
	}
	for key := range keys {
		deleteFromIndex(s.byFormerKey, key, func(grant *Grant) bool { return s.grants[grant.Position] == nil })
	}
}
