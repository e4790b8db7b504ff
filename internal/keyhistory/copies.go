package keyhistory

import (
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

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
