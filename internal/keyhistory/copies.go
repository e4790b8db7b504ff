package keyhistory

import (
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// matchCopies yields each live grant of state, whose history is h, that is a copy of some of originals, with those.
func (h History) matchCopies(state *verifier.Verifier, originals []Original) iter.Seq2[*verifier.Grant, []Original] {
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
				return !original.MatchesCopy(issuingShard, copied.Grant, copied.issuedAt)
			})
			if len(matches) > 0 && !yield(&grant, matches) {
				return
			}
		}
	}
}

// FindMissedCopies returns the live flattened copies in state, whose history is h, that revocations would have ended
// if they had listed every former key in the shard with sourceState. It maps each position to the revoked key.
func (h History) FindMissedCopies(state, sourceState *verifier.Verifier, sourceHistory History, revocations []*verifier.Revocation) map[uint64]entry.PublicKey {
	byKey := map[entry.PublicKey][]*verifier.Revocation{}
	for _, revocation := range revocations {
		key := revocation.PublicKey
		byKey[key] = append(byKey[key], revocation)
	}
	recorded, missed := state.GetRevocations(), map[uint64]entry.PublicKey{}
	for grant, matches := range h.matchCopies(state, sourceHistory.ListOriginals(sourceState, true)) {
		if !recorded.HasIssuerKeys(grant.Position) {
			continue
		}
		for _, original := range matches {
			_, isLive := sourceState.FindLiveGrant(original.position)
			endsCopy := func(revocation *verifier.Revocation) bool {
				// An original that outlives a revocation in its own shard, as after a reinstatement, keeps its copies.
				isUnaffected := isLive && sourceState.GetRevocations().GetRevocation(revocation.Digest) != nil
				return !isUnaffected && recorded.WasBelowKey(grant, revocation.Signer)
			}
			for _, key := range original.IssuerKeys {
				if slices.ContainsFunc(byKey[key], endsCopy) {
					missed[grant.Position] = key
				}
			}
		}
	}
	return missed
}
