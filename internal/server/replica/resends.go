package replica

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// resendFilter indexes the pending entries while the oldest has waited for forwardTimeout, after which writers resend them.
type resendFilter struct {
	// bundleNumbers maps an entry's digest to its latest bundle, up to the one with lastNumber.
	bundleNumbers map[entry.Hash]uint64
	lastNumber    uint64
	// The index is built again once the bundles up to rebuildNumber have left, which bounds its size.
	rebuildNumber uint64
}

// failResends answers the entries of events that are pending already, and returns the others. A further copy
// could commit only after the first, and would lengthen the queue that delays it.
func (r *Replica) failResends(submissions []Submission) []Submission {
	s, f := &r.submitter, &r.submitter.resends
	if len(s.pending) == 0 || r.now.Monotonic-s.pending[0].submittedAt < forwardTimeout {
		*f = resendFilter{}
		return submissions
	}
	if f.bundleNumbers == nil || f.rebuildNumber < s.pending[0].number {
		*f = resendFilter{bundleNumbers: map[entry.Hash]uint64{}, rebuildNumber: s.lastNumber}
	}
	firstIndex, _ := findBundle(s.pending, f.lastNumber+1)
	for _, added := range s.pending[firstIndex:] {
		for _, prepared := range added.prepared {
			f.bundleNumbers[prepared.Digest] = added.number
		}
	}
	f.lastNumber = s.lastNumber
	return slices.DeleteFunc(submissions, func(submission Submission) bool {
		// A revocation must stay before the entries that follow it, even if its pending copy is refused.
		if submission.Prepared.Entry.Kind != entry.KindEvents || submission.Tag == nil {
			return false
		}
		_, isPending := findBundle(s.pending, f.bundleNumbers[submission.Prepared.Digest])
		if isPending {
			r.failSubmission(submission.Tag, r.newUnknownOutcomeError(), true)
		}
		return isPending
	})
}
