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
	isMissed := func(grant *verifier.Grant) bool {
		_, isFound := t.missed[grant.Position]
		return isFound
	}
	if copied := findSuspendedAncestor(state, position, func(grant *verifier.Grant) bool { return t.missed[grant.Position].IsAuthorized }, isMissed); copied != nil {
		return entry.Errorf(entry.CodeGrantRevoked, "grant %d of shard %s is suspended, because it is a flattened copy of a grant below the revoked key %s",
			copied.Position, state.GetShardName(), t.missed[copied.Position].RevokedKey)
	}
	return nil
}

// findSuspendedAncestor returns the grant at position or its nearest ancestor that satisfies needsSuspension and is not reissued, or nil.
func findSuspendedAncestor(state *verifier.Verifier, position uint64, needsSuspension, isMissed func(*verifier.Grant) bool) *verifier.Grant {
	for position != entry.RootGrant {
		grant, isFound := state.GetGrant(position)
		if !isFound {
			break
		}
		if needsSuspension(&grant) && !isReissued(state, &grant, isMissed) {
			return &grant
		}
		position = grant.Parent
	}
	return nil
}

// isReissued reports whether the issuer of copied has given its holder another live grant that allows as much. Writers
// keep their oldest grant, so a suspension would then only stop an authorized key.
func isReissued(state *verifier.Verifier, copied *verifier.Grant, isMissed func(*verifier.Grant) bool) bool {
	return slices.ContainsFunc(state.ListGrantsOf(copied.PublicKey), func(other verifier.Grant) bool {
		return !isMissed(&other) && other.RevokedAt == 0 && other.Parent == copied.Parent && other.Subject == copied.Subject && copied.CheckWithin(&other.Grant) == nil
	})
}

// CheckAdmission refuses an entry under a suspended grant, unless it only ends grants. A replica that has not finished its
// comparison can still take the same bytes, so the code is one that clients never take for a final refusal.
func (t *CopyTracker) CheckAdmission(state *verifier.Verifier, e *entry.Entry) *entry.Error {
	if e.Kind == entry.KindRevoke {
		return nil
	}
	if err := t.CheckGrant(state, e.Grant); err != nil {
		return entry.Errorf(entry.CodeNotReady, "%s; the entry has an outcome once the operator has ended that grant with 'chainlog revoke --grant'", err.Message)
	}
	return t.checkReportedCopies(state, e.Grant)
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
