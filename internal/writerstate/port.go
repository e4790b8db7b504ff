package writerstate

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// isAssignedByOperator reports whether the root keys or the shard's creator, which every pin includes, gave current to the key.
func (c *consent) isAssignedByOperator(current *candidate) bool {
	return current.assigned.signerGrant == entry.RootGrant || current.assigned.signerGrant == c.creatorGrant
}

// applyCountryPins revises isAccepted, which follows from a port's own log, by the key's pins in the country's shard.
// If fetchPins fails, the result has only the candidates that it would have with any pins.
func (c *consent) applyCountryPins(isAccepted map[*candidate]bool, fetchPins func() ([]*api.Pin, error)) (_ map[*candidate]bool, isIncomplete bool) {
	undecided := slices.DeleteFunc(slices.Clone(c.candidates), func(current *candidate) bool {
		return !current.isLive || !current.allowsEntries() || isAccepted[current]
	})
	if len(undecided) == 0 {
		return isAccepted, false
	}
	countryPins, err := fetchPins()
	if err != nil || checkPins(countryPins) != nil {
		c.rejectUnorderedSubjects(isAccepted, undecided, nil)
		return isAccepted, true
	}
	c.pins = slices.Concat(c.pins, countryPins)
	isAccepted = c.findAccepted()
	c.rejectUnorderedSubjects(isAccepted, slices.DeleteFunc(undecided, func(current *candidate) bool { return !isAccepted[current] }), countryPins)
	return isAccepted, false
}

// rejectUnorderedSubjects handles a subject that the key has used in the port and countryPins lack, and one of imported,
// which only countryPins accept. If they allow a common entry, either may have replaced the other, because the two
// logs have no common order. It removes the unused candidates of both from isAccepted, except renewals of a live used one.
func (c *consent) rejectUnorderedSubjects(isAccepted map[*candidate]bool, imported []*candidate, countryPins []*api.Pin) {
	if c.isPinned || c.allowsNewIssuer {
		return
	}
	used, hasLiveGrant, isUnordered := c.listUsed(), map[string]bool{}, map[string]bool{}
	for _, local := range used {
		hasLiveGrant[local.issued.subject] = hasLiveGrant[local.issued.subject] || local.isLive
	}
	for _, local := range used {
		if slices.ContainsFunc(countryPins, func(pin *api.Pin) bool { return pin.GetSubject() == local.issued.subject }) {
			continue
		}
		for _, current := range imported {
			if _, isUsedSubject := hasLiveGrant[current.issued.subject]; !isUsedSubject && allowCommonEntry(local.issued.fields, current.issued.fields) {
				isAccepted[current], isUnordered[local.issued.subject] = false, true
			}
		}
	}
	for _, current := range c.candidates {
		if subject := current.issued.subject; isUnordered[subject] && !hasLiveGrant[subject] && current.firstUse == 0 && !c.isAssignedByOperator(current) {
			isAccepted[current] = false
		}
	}
}
