package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// subjectTenure is a tenure with the assigners that the key trusts if its holder asked for that grant.
type subjectTenure struct {
	tenure
	trusted *trustedAssigners
}

// groupTenures returns the key's present and past tenures with each of subjects, in the order of their
// assignment. It omits those that allow only read.
func (q *Query) groupTenures(history History, subjects map[string]bool) (map[string][]subjectTenure, error) {
	tenures, err := history.listTenures(q.key, q.position)
	if err != nil {
		return nil, err
	}
	tenuresBySubject := map[string][]subjectTenure{}
	for _, held := range tenures {
		trusted := q.newTrustedAssigners()
		issued, err := q.addTenure(history, trusted, held)
		if err != nil {
			return nil, err
		}
		if subjects[issued.subject] && issued.permissions != entry.PermissionRead {
			tenuresBySubject[issued.subject] = append(tenuresBySubject[issued.subject], subjectTenure{held, trusted})
		}
	}
	return tenuresBySubject, nil
}

// allowsNewSubject reports whether the signer of assigned may give the key another subject than the used ones
// in tenuresBySubject. A key signs under some grants only because they have its subject, which is no consent to
// another. So every grant that it had received with a subject before its first entry with it must trust the signer.
func (h History) allowsNewSubject(tenuresBySubject map[string][]subjectTenure, assigned assignment) (bool, error) {
	for _, tenures := range tenuresBySubject {
		unrelatedIndex := slices.IndexFunc(tenures, func(held subjectTenure) bool { return !held.trusted.containsSigner(assigned) })
		if unrelatedIndex < 0 {
			return true, nil
		}
		for _, held := range tenures[:min(unrelatedIndex, maxSearchedTenures)] {
			endPosition := min(held.getEnd(), tenures[unrelatedIndex].assignedAt)
			if wasUsed, err := h.wasUsed(tenure{held.grant, held.assignedAt, []uint64{endPosition}}); err != nil || wasUsed {
				return wasUsed, err
			}
		}
	}
	return false, nil
}
