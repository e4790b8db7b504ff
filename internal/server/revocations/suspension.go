package revocations

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// No unsigned entry may end a flattened copy that a revocation has missed, so a replica that has found one suspends
// it: the copy and its descendants stay live, and the replica lets no caller use them. This is no part of a verdict.

// CheckGrant returns entry.CodeGrantRevoked if the grant at position of state is suspended.
func (t *CopyTracker) CheckGrant(state *verifier.Verifier, position uint64) *entry.Error {
	if len(t.missed) == 0 || state != t.state {
		return nil
	}
	for position != entry.RootGrant {
		grant, isFound := state.GetGrant(position)
		if !isFound {
			break
		}
		if missed := t.missed[position]; missed.IsAuthorized && !t.isReissued(&grant) {
			return entry.Errorf(entry.CodeGrantRevoked, "grant %d of shard %s is suspended, because it is a flattened copy of a grant below the revoked key %s",
				position, state.GetShardName(), missed.RevokedKey)
		}
		position = grant.Parent
	}
	return nil
}

// isReissued reports whether the issuer of copied has given its holder another live grant that allows as much. Writers
// keep their oldest grant, so a suspension would then only stop an authorized key.
func (t *CopyTracker) isReissued(copied *verifier.Grant) bool {
	return slices.ContainsFunc(t.state.ListGrantsOf(copied.PublicKey), func(other verifier.Grant) bool {
		_, isMissed := t.missed[other.Position]
		return !isMissed && other.RevokedAt == 0 && other.Parent == copied.Parent && other.Subject == copied.Subject && copied.CheckWithin(&other.Grant) == nil
	})
}

// CheckAdmission refuses an entry under a suspended grant, unless it only ends grants. A replica that has not finished its
// comparison can still take the same bytes, so the code is one that clients never take for a final refusal.
func (t *CopyTracker) CheckAdmission(state *verifier.Verifier, e *entry.Entry) *entry.Error {
	if err := t.CheckGrant(state, e.Grant); err != nil && e.Kind != entry.KindRevoke {
		return entry.Errorf(entry.CodeNotReady, "%s; the entry has an outcome once the operator has ended that grant with 'chainlog revoke --grant'", err.Message)
	}
	return nil
}

// HasPermission is state.HasPermission without the suspended grants.
func (t *CopyTracker) HasPermission(state *verifier.Verifier, key entry.PublicKey, permission entry.Permissions, timestamp int64) bool {
	if len(t.missed) == 0 {
		return state.HasPermission(key, permission, timestamp)
	}
	return slices.ContainsFunc(state.ListGrantsOf(key), func(grant verifier.Grant) bool {
		return grant.IsLive(max(timestamp, state.GetTimestamp())) && grant.Permissions.Contains(permission) && t.CheckGrant(state, grant.Position) == nil
	})
}
