package client

import (
	"crypto/sha256"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
)

// An erasure with links covers the repeats and declarations of each named event, since they have the same personal data,
// and since a link cannot carry its event's digest. One tombstone has such a group: erased in part, a withdrawn event would
// count again, and a repeated erasure could not find the rest of the group from a stub.

// deliveryIdentity is equal for the deliveries and exact declarations of one event.
type deliveryIdentity struct {
	exact  epcis.Digest
	holder string
	// payloadHash is set if exact is not.
	payloadHash [sha256.Size]byte
}

func (h *linkHistory) addDelivery(address entry.EventAddress, event *rules.Event) {
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	identity := deliveryIdentity{exact: facts.Identity.Exact, holder: facts.HolderMember}
	if identity.exact == (epcis.Digest{}) {
		// Without an event time, equal payloads are distinct hand-overs.
		if !facts.HasTime || identity.holder == "" {
			return
		}
		identity.payloadHash = sha256.Sum256(event.Payload)
	}
	if h.deliveries == nil {
		h.deliveries, h.identities = map[deliveryIdentity][]entry.EventAddress{}, map[entry.EventAddress]deliveryIdentity{}
	}
	h.deliveries[identity], h.identities[address] = append(h.deliveries[identity], address), identity
}

// listRepeats returns, in the log's order, the other events that repeat, respell or declare the event at named.
func (h *linkHistory) listRepeats(named entry.EventAddress) []entry.EventAddress {
	group, isListed := []entry.EventAddress{named}, map[entry.EventAddress]bool{named: true}
	addEvents := func(addresses []entry.EventAddress) {
		for _, address := range addresses {
			if !isListed[address] {
				group, isListed[address] = append(group, address), true
			}
		}
	}
	// Each class of either relation is expanded once, so a group costs its size.
	hasMatches, hasDeliveries := map[entry.EventAddress]bool{}, map[deliveryIdentity]bool{}
	for index := 0; index < len(group); index++ {
		address := group[index]
		if identity, isFound := h.identities[address]; isFound && !hasDeliveries[identity] {
			hasDeliveries[identity] = true
			addEvents(h.deliveries[identity])
		}
		if !hasMatches[address] {
			matches := h.planner.ListMatches(address.Position, address.Index)
			for _, match := range matches {
				hasMatches[match] = true
			}
			addEvents(matches)
		}
	}
	slices.SortFunc(group[1:], compareAddresses)
	return group[1:]
}

func (p *ErasurePlan) addRepeatGroup(group []entry.Target) {
	if p.repeatGroups == nil {
		p.repeatGroups = map[entry.Target][]entry.Target{}
	}
	for _, target := range group {
		p.repeatGroups[target] = group
	}
}

// buildTombstones returns the tombstones of p.Targets. It divides only a group of more than entry.MaxTargets, whose named event then goes last.
func (p *ErasurePlan) buildTombstones() (tombstones []entry.Entry) {
	var part []entry.Target
	for index, target := range p.Targets {
		group, hasRepeats := p.repeatGroups[target]
		if !hasRepeats {
			group = p.Targets[index : index+1]
		} else if target != group[len(group)-1] {
			continue
		}
		if len(part)+len(group) > entry.MaxTargets {
			tombstones, part = append(tombstones, entry.NewTombstones(part)...), nil
		}
		part = append(part, group...)
	}
	return append(tombstones, entry.NewTombstones(part)...)
}

// splitMatches returns the matches of each of p.tombstones.
func (p *ErasurePlan) splitMatches() [][]ErasureMatch {
	if len(p.repeatGroups) == 0 {
		return slices.Collect(slices.Chunk(p.Matches, entry.MaxTargets))
	}
	parts, tombstoneIndexes := make([][]ErasureMatch, len(p.tombstones)), map[entry.Target]int{}
	for index, content := range p.tombstones {
		for _, target := range content.Tombstone.Targets {
			tombstoneIndexes[target] = index
		}
	}
	for index, match := range p.Matches {
		tombstoneIndex := tombstoneIndexes[p.Targets[index]]
		parts[tombstoneIndex] = append(parts[tombstoneIndex], match)
	}
	return parts
}
