package rules

import (
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// A declaration's exact matches are withdrawn for good, so a row drops them. Whether a loose match is withdrawn depends on
// later events and on other shards, so a row keeps it, and applyLooseMatches decides for each answer.

// eventStatus is the effect of a key's declarations on an event that none matches exactly. The greatest applies.
type eventStatus uint8

const (
	eventValid eventStatus = iota
	eventUncertain
	eventWithdrawn
)

// looseGroup describes a key's events and declarations that share an Identity.Loose.
type looseGroup struct {
	// isDelivered has the Exact of each event, withdrawn or not, and eventCounts their number by Identity.Transactions.
	isDelivered map[epcis.Digest]bool
	eventCounts map[uint64]int
	// unmatched has the Identity.Transactions of each declaration without an exact match.
	unmatched map[uint64]bool
	// declaredRepeats has the Exact that deriveRepeat gives each declaration.
	declaredRepeats map[epcis.Digest]bool
	// isDeclared has the Identity.ListDetail of each declaration.
	isDeclared [listDetailMask + 1]bool
	// hasRespelledUnmatched reports that a declaration without an exact match has an Identity.Canonical.
	hasRespelledUnmatched bool
}

// groupDeclarations returns the group of each declaration in facts.
func groupDeclarations(facts FactList, spellings spellingIndex) map[epcis.Digest]*looseGroup {
	groups := map[epcis.Digest]*looseGroup{}
	for f := range facts.ListFacts(Withdrawal) {
		groups[spellings.getIdentity(f).Loose] = &looseGroup{isDelivered: map[epcis.Digest]bool{}, eventCounts: map[uint64]int{}, unmatched: map[uint64]bool{}, declaredRepeats: map[epcis.Digest]bool{}}
	}
	for f := range facts.VisitFacts {
		event := spellings.getIdentity(f)
		if group := groups[event.Loose]; group != nil && f.GetKind() != Withdrawal && !group.isDelivered[event.Exact] {
			group.isDelivered[event.Exact] = true
			group.eventCounts[event.Transactions]++
		}
	}
	for f := range facts.ListFacts(Withdrawal) {
		declaration := spellings.getIdentity(f)
		group := groups[declaration.Loose]
		group.declaredRepeats[declaration.deriveRepeat().Exact] = true
		if group.isDeclared[declaration.ListDetail] = true; !group.isDelivered[declaration.Exact] {
			group.unmatched[declaration.Transactions] = true
			group.hasRespelledUnmatched = group.hasRespelledUnmatched || declaration.hasCanonical()
		}
	}
	return groups
}

// judgeEvent returns the status of one of the group's events. g may be nil.
func (g *looseGroup) judgeEvent(event identity) (status eventStatus) {
	if g == nil {
		return eventValid
	}
	if g.declaredRepeats[event.Exact] {
		return eventUncertain
	}
	// A copy without its details may be of the same event as one with them.
	if event.ListDetail == epcis.ListDetailUnknown && g.isDeclared[epcis.ListDetailPresent] || event.ListDetail == epcis.ListDetailPresent && g.isDeclared[epcis.ListDetailUnknown] {
		status = eventUncertain
	}
	// Two known lists of transactions must be equal, and an unknown one matches any.
	matchingLists := slices.Values([]uint64{0, event.Transactions})
	if event.Transactions == 0 {
		matchingLists = maps.Keys(g.unmatched)
	}
	for transactions := range matchingLists {
		switch {
		case !g.unmatched[transactions]:
		case len(g.isDelivered) == 1, transactions != 0 && g.eventCounts[0]+g.eventCounts[transactions] == 1:
			return eventWithdrawn
		default:
			status = eventUncertain
		}
	}
	return status
}

// mayHaveLooseMatch reports whether applyLooseMatches can change the list.
func (l FactList) mayHaveLooseMatch() bool {
	handOverCount, hasPlain, hasCanonical := 0, false, false
	for f := range l.VisitFacts {
		if f.GetKind() == Withdrawal || f.hasIdentityFlag(repeatFlag) || f.GetKind().hasQuantity() && f.hasIdentityFlag(labelFlag) {
			return true
		} else if f.GetKind() == HandOver {
			handOverCount, hasPlain = handOverCount+1, hasPlain || f.hasIdentityFlag(plainFlag)
		}
		hasCanonical = hasCanonical || f.hasIdentityFlag(canonicalFlag)
	}
	return hasPlain && handOverCount > 1 || hasCanonical
}

// HasLooseMatch reports whether another event or a declaration in the list has the Identity.Loose of f, or is another spelling of f.
func (l FactList) HasLooseMatch(f fact) bool {
	if event := f.getIdentity(); !event.isZero() {
		for other := range l.VisitFacts {
			if other.getStatedTime() != f.getStatedTime() || other.getDigest() == event.Exact {
				continue
			}
			if match := other.getIdentity(); match.Loose == event.Loose || match.getCanonical() == event.getCanonical() {
				return true
			}
		}
	}
	return false
}

// applyLooseMatches returns the facts that count in an answer: without those that a loose match withdraws or repeats, and with the uncertain
// ones as appendUncertainFact gives them. It keeps a fact whose group may have evicted members, which findEvictionOrder then covers.
func applyLooseMatches(state *State) FactList {
	facts := state.Facts
	spellings := indexSpellings(facts)
	groups, maxEvictedTimes := groupDeclarations(facts, spellings), facts.findMaxEvictedTimes()
	labeled := newLabeledMatches(state, spellings, groups)
	hasErasedEvent := len(slices.Collect(facts.ListFacts(erasedEvent))) != 0
	// hasPlainDelivery has the Loose of each hand-over so far, and whether any with it was plain.
	hasPlainDelivery := map[epcis.Digest]bool{}
	parts, deliveries := slices.Collect(facts.VisitFacts), deliveryIndex{}
	for index, f := range slices.Backward(parts) {
		kind, event := f.GetKind(), spellings.getIdentity(f)
		if event.isZero() || kind == Withdrawal || kind == withdrawnEvent || kind >= factKindCount || f.getStatedTime() <= maxEvictedTimes[kind] {
			continue
		}
		status := groups[event.Loose].judgeEvent(event)
		if status == eventValid && !event.isAmbiguousRepeat && labeled.isUncertain(f) {
			status = eventUncertain
		}
		// The erased event may be the exact match, and this one the correction of its spelling. A packing
		// stays withdrawn, since the erasure of any event could otherwise put its key under a hold.
		if status == eventWithdrawn && kind == HandOver && hasErasedEvent && (event.hasCanonical() || groups[event.Loose].hasRespelledUnmatched) {
			status = eventUncertain
		}
		if event.isAmbiguousRepeat && status == eventValid {
			status = eventWithdrawn
		}
		if kind == HandOver && status != eventWithdrawn {
			isPlain, isRepeated := hasPlainDelivery[event.Loose]
			if hasPlainDelivery[event.Loose] = isPlain || event.isPlain; isRepeated && (isPlain || event.isPlain) && status == eventValid {
				status = eventWithdrawn
			}
		}
		switch status {
		case eventWithdrawn:
			parts[index] = nil
		case eventUncertain:
			parts[index] = appendUncertainFact(nil, f)
		case eventValid:
			parts[index] = deliveries.reduceRepeat(f)
		}
	}
	return FactList(slices.Concat(parts...))
}

// deliveryIndex has the identity of the first valid delivery of each event, by canonical digest.
type deliveryIndex map[eventFact]identity

// reduceRepeat returns f, or what mergeFacts keeps of a repeat if an earlier call had another spelling of its event.
func (d deliveryIndex) reduceRepeat(f fact) fact {
	delivery := f.getStatement()
	key := eventFact{delivery.identity.getCanonical(), f.GetKind()}
	if key.kind.isPacking() {
		key.kind = repeatedLink
	}
	first, isRepeated := d[key]
	switch {
	case !isRepeated:
		d[key] = delivery.identity
		return f
	case key.kind == repeatedLink:
		delivery.identity = first
		return delivery.appendFact(nil, repeatedLink, "")
	}
	return nil
}

// appendUncertainFact appends the fact that stands for f if its event may be withdrawn. It keeps
// every container's holds, and makes a holder unknown that depends on the event.
func appendUncertainFact(buffer []byte, f fact) []byte {
	kind, uncertain := f.GetKind(), f.getStatement()
	uncertain.identity.isUncertain, uncertain.quantity = true, f.getQuantity()
	switch {
	case kind == HandOver:
		return uncertain.appendFact(buffer, HandOver, "")
	case kind != repeatedLink && !kind.isPacking():
		kind |= uncertainEndFlag
	}
	return uncertain.appendFact(buffer, kind, string(f.GetValue()))
}
