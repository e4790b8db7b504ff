package verifier

import (
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// maxScannedGrantCount bounds one call of ListUnrenewedGrants, during which the caller applies no entry.
const maxScannedGrantCount = 1024

// ListUnrenewedGrants returns the grants that are live at timestamp, expire, and have no renewal. It examines
// one page of the grants, from position from. The next page starts at next, which is 0 after the last.
func (v *Verifier) ListUnrenewedGrants(from uint64, timestamp int64) (unrenewed []entry.GrantState, next uint64) {
	grants := v.authority.ListGrants()
	grants = grants[sort.Search(len(grants), func(index int) bool { return grants[index].Position >= from }):]
	if len(grants) > maxScannedGrantCount {
		grants, next = grants[:maxScannedGrantCount], grants[maxScannedGrantCount].Position
	}
	for _, grant := range grants {
		if grant.ExpiresAt != 0 && grant.IsLive(timestamp) && !v.authority.HasRenewal(grant) {
			state := grant.GrantState
			state.Rotations = slices.Clip(state.Rotations)
			unrenewed = append(unrenewed, state)
		}
	}
	return unrenewed, next
}
