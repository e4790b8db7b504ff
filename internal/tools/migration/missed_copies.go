package migration

import (
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyhistory"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// findMissedCopies returns the positions of the live flattened copies in state, which has history, that revocations were meant to end
// by the rotations in the shard with sourceState. It judges each revocation by the grants and keys at its own position,
// so later entries do not change the result. It calls getTimestamp only for a revocation whose time matters.
func findMissedCopies(state, sourceState *verifier.Verifier, history, sourceHistory keyhistory.History, revocations []*verifier.Revocation,
	getTimestamp func(*verifier.Revocation) (int64, error),
) (missed []uint64, _ error) {
	byKey := map[entry.PublicKey][]*verifier.Revocation{}
	for _, revocation := range revocations {
		key := revocation.PublicKey
		byKey[key] = append(byKey[key], revocation)
	}
	source := timeline{sourceState, sourceHistory}
	// The creator's keys are no issuer keys.
	hasRevokedKey := func(ancestor *keyhistory.Grant) bool {
		return ancestor != sourceHistory[entry.GenesisPosition] && slices.ContainsFunc(ancestor.Keys, func(key entry.PublicKey) bool { return byKey[key] != nil })
	}
	var originals []keyhistory.Original
	bySubject := map[string][]*keyhistory.Grant{}
	for _, grant := range sourceHistory {
		if bySubject[grant.Subject] = append(bySubject[grant.Subject], grant); slices.ContainsFunc(source.listAncestors(grant), hasRevokedKey) {
			originals = append(originals, keyhistory.Original{Grant: grant, Shard: sourceState.GetShardName()})
		}
	}
	recorded := state.GetRevocations()
	for grant, matches := range history.MatchCopies(state, originals) {
		copied := history[grant.Position]
		isIssuerKey := func(key entry.PublicKey) bool { return recorded.HasIssuerKey(grant.Position, key) }
		for _, original := range matches {
			for _, ancestor := range source.listAncestors(original.Grant) {
				if !slices.ContainsFunc(ancestor.Keys, isIssuerKey) {
					continue
				}
				for index, key := range ancestor.Keys {
					for _, revocation := range byKey[key] {
						position := source.findEffectivePosition(revocation)
						if !recorded.WasBelowKey(grant, revocation.Signer) || !ancestor.IsControlledBy(key, position) {
							continue
						}
						holder := original.Keys[max(original.CountAssignments(position), 1)-1]
						survivors := slices.DeleteFunc(slices.Clone(bySubject[grant.Subject]), func(other *keyhistory.Grant) bool {
							return !other.IsHeldBy(holder, position) || !source.outlivesRevocation(other, revocation)
						})
						if len(survivors) > 0 {
							timestamp, err := getTimestamp(revocation)
							if err != nil {
								return nil, err
							}
							timestamp = max(timestamp, copied.IssuedAt, ancestor.Assignments[index].Timestamp)
							survivors = slices.DeleteFunc(survivors, func(other *keyhistory.Grant) bool { return other.IsExpired(timestamp) })
						}
						if len(survivors) == 0 {
							missed = append(missed, grant.Position)
						}
					}
				}
			}
		}
	}
	return slices.Compact(missed), nil
}

// newRevocationClock returns a getTimestamp for findMissedCopies. A revocation's time is the earliest at which it took
// effect in one of the shards with states, so an outage of one does not delay it. If none has it, it is their latest log time.
func newRevocationClock(readTimestamp func(entry.ShardName, uint64) (int64, error), states ...*verifier.Verifier) func(*verifier.Revocation) (int64, error) {
	timestamps := map[entry.Hash]int64{}
	return func(revocation *verifier.Revocation) (int64, error) {
		timestamp, isKnown := timestamps[revocation.Digest]
		if isKnown {
			return timestamp, nil
		}
		for _, state := range states {
			timestamp = max(timestamp, state.GetTimestamp())
		}
		for _, state := range states {
			if position := (timeline{state: state}).findEffectivePosition(revocation); position != math.MaxUint64 {
				recorded, err := readTimestamp(state.GetShardName(), position)
				if err != nil {
					return 0, err
				}
				timestamp = min(timestamp, recorded)
			}
		}
		timestamps[revocation.Digest] = timestamp
		return timestamp, nil
	}
}

// timeline answers questions about the earlier states of one shard.
type timeline struct {
	state   *verifier.Verifier
	history keyhistory.History
}

// listAncestors omits the root keys.
func (t timeline) listAncestors(grant *keyhistory.Grant) (ancestors []*keyhistory.Grant) {
	for ancestor := t.history[grant.Parent]; ancestor != nil; ancestor = t.history[ancestor.Parent] {
		ancestors = append(ancestors, ancestor)
	}
	return ancestors
}

// findEffectivePosition returns the position at which revocation applies to the shard's grants: its own, or that of an earlier
// substitute that was reinstated. It is math.MaxUint64 if the shard has neither.
func (t timeline) findEffectivePosition(revocation *verifier.Revocation) uint64 {
	recorded, position := t.state.GetRevocations(), uint64(math.MaxUint64)
	if saved := recorded.GetRevocation(revocation.Digest); saved != nil {
		position = saved.Position
	}
	for _, substitute := range recorded.ListRevocationsOf(entry.GetSubstituteKey(revocation.Digest)) {
		if substitute.HasReinstaters() {
			position = min(position, substitute.Position)
		}
	}
	// An inherited revocation has position 0.
	return max(position, t.state.GetInheritance().OpenedAt)
}

// isSignedAbove reports whether the shard has accepted revocation, or would, from the holder of an ancestor of grant.
func (t timeline) isSignedAbove(grant *keyhistory.Grant, revocation *verifier.Revocation) bool {
	recorded := t.state.GetRevocations()
	saved := recorded.GetRevocation(revocation.Digest)
	if saved == nil {
		if decoded, err := entry.Decode(revocation.Data); err != nil || !recorded.HasCurrentSigner(decoded, t.state.GetTimestamp()) {
			return false
		}
	}
	position := t.findEffectivePosition(revocation)
	return grant.CountAssignments(position) > 0 && (revocation.Signer == entry.PublicKey{} ||
		slices.ContainsFunc(t.listAncestors(grant), func(ancestor *keyhistory.Grant) bool {
			// A port lacks the order of an inherited revocation and the signer's rotations, but has the subject paths that it held then.
			return ancestor.IsHeldBy(revocation.Signer, position) || saved != nil && saved.Position == 0 &&
				slices.Contains(ancestor.Keys, revocation.Signer) && recorded.HasSignerPath(saved, ancestor.Assignments[0].Position)
		}))
}

// outlivesRevocation reports that no entry before revocation has ended grant, and that its key controls neither grant nor an ancestor.
func (t timeline) outlivesRevocation(grant *keyhistory.Grant, revocation *verifier.Revocation) bool {
	position := t.findEffectivePosition(revocation)
	return !slices.ContainsFunc(append(t.listAncestors(grant), grant), func(member *keyhistory.Grant) bool {
		endsMember := func(earlier *verifier.Revocation) bool {
			isSelfRevocation := earlier.Signer == earlier.PublicKey && member.IsHeldBy(earlier.PublicKey, earlier.Position)
			return earlier.Position < position && member.IsControlledBy(earlier.PublicKey, earlier.Position) && (isSelfRevocation || t.isSignedAbove(member, earlier))
		}
		return member.IsControlledBy(revocation.PublicKey, position) || member.RevokedAt != 0 && member.RevokedAt < position ||
			slices.ContainsFunc(member.Keys, func(key entry.PublicKey) bool {
				return slices.ContainsFunc(t.state.GetRevocations().ListRevocationsOf(key), endsMember)
			})
	})
}
