package revocations

import "github.com/ridgeway-exchange/chainlog/verifier"

// NeedsBackfill reports whether a revocation could miss a grant of state, if its country was upgraded from feature level 1.
func NeedsBackfill(state *verifier.Verifier) bool {
	if state.GetPosition() == 0 || state.GetInheritance().IsPending {
		return false
	}
	recorded := state.GetRevocations()
	return recorded.HasUntrackedRotations() || !recorded.HasFinalBackfill() && !state.GetShardName().IsRegistry()
}
