package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// usedTenures decides which assigners may give which subjects to a key that has signed.
type usedTenures struct {
	tenures []*assignedTenure
	// latest has the key's latest entry. Without isLatestKnown, a tenure that was not searched began after that entry.
	latest        *assignedTenure
	isLatestKnown bool
	// initial has, by subject, the tenures that began before the key's first entry with it. The holder asked for one of them.
	initial map[string][]*assignedTenure
	// chosen has, by subject, the used tenures for which hasChosenSigner holds.
	chosen map[string][]*assignedTenure
}

func newUsedTenures(tenures []*assignedTenure) *usedTenures {
	u := &usedTenures{initial: map[string][]*assignedTenure{}, chosen: map[string][]*assignedTenure{}}
	firstPositions := map[string]uint64{}
	for _, t := range tenures {
		subject := t.issued.subject
		firstPosition, isSubjectUsed := firstPositions[subject]
		if t.issued.permissions != entry.PermissionRead && (!isSubjectUsed || t.assignedAt < firstPosition) {
			u.initial[subject] = append(u.initial[subject], t)
		}
		if t.firstPosition == 0 {
			continue
		}
		if !isSubjectUsed || t.firstPosition < firstPosition {
			firstPositions[subject] = t.firstPosition
		}
		if u.tenures = append(u.tenures, t); u.latest == nil || t.lastPosition > u.latest.lastPosition {
			u.latest = t
		}
	}
	for _, t := range u.tenures {
		// A key that delegates to itself does not choose the issuers of the parent grant.
		if subject := t.issued.subject; t.assigned.signerKey != t.assigned.key && u.hasChosenSigner(t, subject) {
			u.chosen[subject] = append(u.chosen[subject], t)
		}
	}
	return u
}

func (t *assignedTenure) isTrustedBy(other *assignedTenure) bool {
	return other.trusted.containsSigner(t.assigned)
}

// hasChosenSigner reports whether the holder chose the signer of candidate for subject, whichever initial tenure it asked for.
// A key signs under some grants only because they have its subject, which is no consent to another.
func (u *usedTenures) hasChosenSigner(candidate *assignedTenure, subject string) bool {
	return slices.ContainsFunc(u.chosen[subject], candidate.isTrustedBy) ||
		!slices.ContainsFunc(u.initial[subject], func(initial *assignedTenure) bool { return !candidate.isTrustedBy(initial) })
}

// acceptsTenure reports whether candidate renews or renames a current tenure: one that is used and has
// the key's latest entry, or had not ended when candidate began. For a renewal, any entry since the first under u.latest suffices.
func (u *usedTenures) acceptsTenure(candidate *assignedTenure) bool {
	isSubjectCurrent := false
	for _, used := range u.tenures {
		isConcurrent := !used.hasEndedBefore(candidate)
		if used.issued.subject == candidate.issued.subject {
			isSubjectCurrent = isSubjectCurrent || isConcurrent || used.lastPosition >= u.latest.firstPosition
		} else if (isConcurrent || (used == u.latest && u.isLatestKnown)) && candidate.isTrustedBy(used) && u.hasChosenSigner(candidate, used.issued.subject) {
			return true
		}
	}
	return isSubjectCurrent && u.hasSubjectAssigner(candidate)
}

// hasSubjectAssigner reports whether a used tenure with the subject of candidate trusts its signer.
func (u *usedTenures) hasSubjectAssigner(candidate *assignedTenure) bool {
	return slices.ContainsFunc(u.tenures, func(used *assignedTenure) bool {
		return used.issued.subject == candidate.issued.subject && candidate.isTrustedBy(used)
	})
}
