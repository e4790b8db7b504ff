package writerstate

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

// anySubject is the subject of a pin from the country's shard that matches every subject. No grant has it.
const anySubject = ""

// creatorRefusalIssuer is the issuer of a pin with anySubject, by which the country's shard reports that the key takes
// no new subject from its creator. It is no valid key.
var creatorRefusalIssuer = bytes.Repeat([]byte{0xff}, len(entry.PublicKey{}))

// isAssignedByOperator reports whether the root keys or the shard's creator, which every pin includes, gave current to the key.
func (c *consent) isAssignedByOperator(current *candidate) bool {
	return current.assigned.signerGrant == entry.RootGrant || current.assigned.signerGrant == c.creatorGrant
}

// applyCountryPins revises isAccepted, which follows from a port's own log, by the key's pins in the country's shard.
// If fetchPins fails, the result has only the creator's candidates and those that it would have with any pins.
func (c *consent) applyCountryPins(isAccepted map[*candidate]bool, fetchPins func() ([]*api.Pin, error)) (_ map[*candidate]bool, isIncomplete bool) {
	undecided := slices.DeleteFunc(slices.Clone(c.candidates), func(current *candidate) bool {
		return !current.isLive || !current.allowsEntries() || isAccepted[current]
	})
	provisional := c.listProvisional(isAccepted, false)
	if len(undecided) == 0 && len(c.listProvisional(isAccepted, true)) == 0 {
		return isAccepted, false
	}
	countryPins, err := fetchPins()
	if err != nil || checkPins(countryPins) != nil {
		c.rejectUnorderedSubjects(isAccepted, undecided, nil)
		for _, current := range provisional {
			isAccepted[current] = false
		}
		return isAccepted, len(undecided) > 0 || len(provisional) > 0
	}
	c.pins = slices.Concat(c.pins, countryPins)
	isAccepted = c.findAccepted()
	c.rejectUnorderedSubjects(isAccepted, slices.DeleteFunc(undecided, func(current *candidate) bool { return !isAccepted[current] }), countryPins)
	c.applyCountryDecision(isAccepted, countryPins)
	return isAccepted, false
}

// listProvisional returns the live, unused candidates of isAccepted that the country's shard can overrule: all but those
// from the root keys, from the key itself, from an issuer of a live grant that the key has used in the port, and
// without includesCreator, from the creator.
func (c *consent) listProvisional(isAccepted map[*candidate]bool, includesCreator bool) []*candidate {
	if c.isPinned {
		return nil
	}
	used := c.listUsed()
	return slices.DeleteFunc(slices.Clone(c.candidates), func(current *candidate) bool {
		if !isAccepted[current] || !current.isLive || !current.allowsEntries() || current.firstUse != 0 {
			return true
		}
		isExempt := c.isAssignedByOperator(current) && (!includesCreator || current.assigned.signerGrant == entry.RootGrant)
		return isExempt || current.isSelfIssued() || slices.ContainsFunc(used, func(other *candidate) bool {
			return other.isLive && (other.issuers.containsSigner(current.issued) || other.issuers.containsSigner(current.assigned))
		})
	})
}

// applyCountryDecision accepts a provisional candidate, or any if the key has used none in the port, exactly if it matches
// one of countryPins. Those are empty only if the key has never had a grant that allows entries in the country's shard.
func (c *consent) applyCountryDecision(isAccepted map[*candidate]bool, countryPins []*api.Pin) {
	if c.isPinned || len(countryPins) == 0 {
		return
	}
	matchesWildcardPin := func(current *candidate) bool {
		return slices.ContainsFunc(countryPins, func(pin *api.Pin) bool {
			return pin.GetSubject() == anySubject && entry.PublicKey(pin.GetIssuer()) == current.assigned.signerKey
		})
	}
	if len(c.listUsed()) == 0 {
		for _, current := range c.candidates {
			isAccepted[current] = isAccepted[current] || matchesWildcardPin(current)
		}
	}
	country := consent{candidates: c.candidates, pins: countryPins, isPinned: true, creatorGrant: c.creatorGrant}
	matchesSubjectPin := country.findPinned()
	refusesCreator := slices.ContainsFunc(countryPins, func(pin *api.Pin) bool { return bytes.Equal(pin.GetIssuer(), creatorRefusalIssuer) })
	for _, current := range c.listProvisional(isAccepted, refusesCreator) {
		isAccepted[current] = matchesSubjectPin[current] || matchesWildcardPin(current)
	}
}

// listWildcardPins returns a pin with anySubject for each issuer from which the key would accept a new subject in this shard.
// The first has the zero key, for the root keys. The result is empty if the key would accept any issuer.
func (c *consent) listWildcardPins() []*api.Pin {
	used := c.listUsed()
	deciding := used
	if len(used) == 0 {
		deciding = slices.DeleteFunc(slices.Clone(c.candidates), func(other *candidate) bool { return !other.allowsEntries() })
	}
	if c.isPinned || len(deciding) == 0 {
		return nil
	}
	pins := []*api.Pin{{Issuer: make([]byte, len(entry.PublicKey{})), Subject: anySubject}}
	for _, key := range slices.SortedFunc(maps.Keys(deciding[len(deciding)-1].issuers.keys), entry.PublicKey.Compare) {
		issued := assignment{signerKey: key, signerGrant: math.MaxUint64, subject: anySubject, permissions: entry.AllPermissions, fields: &entry.Grant{Permissions: entry.AllPermissions}}
		hypothetical := &candidate{tenure: tenure{assignedAt: math.MaxUint64}, assigned: issued, issued: issued, issuers: newIssuerSet(), isLive: true}
		extended := consent{candidates: append(slices.Clip(c.candidates), hypothetical), creatorGrant: c.creatorGrant}
		if extended.findAccepted()[hypothetical] {
			pins = append(pins, &api.Pin{Issuer: key[:], Subject: anySubject})
		}
	}
	if len(used) > 0 && !isIssuerOfAll(assignment{signerGrant: c.creatorGrant}, used) {
		pins = append(pins, &api.Pin{Issuer: creatorRefusalIssuer, Subject: anySubject})
	}
	return pins
}

// rejectUnorderedSubjects handles a subject that the key has used in the port and countryPins lack, and one of imported,
// which only countryPins accept. If they allow a common entry, either may have replaced the other, because the two
// logs have no common order. It removes the unused candidates of both from isAccepted, except renewals of a live used one.
func (c *consent) rejectUnorderedSubjects(isAccepted map[*candidate]bool, imported []*candidate, countryPins []*api.Pin) {
	if c.isPinned {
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
