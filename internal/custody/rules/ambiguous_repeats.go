package rules

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/epcis"
)

// A copy with epcis.ListDetailUnknown can have the Exact of its own correction. So if one of an event's deliveries is such a copy, a row keeps
// the second as another event. applyLooseMatches drops that one, unless a declaration matches it: then it is uncertain.

func (i identity) deriveRepeat() identity {
	i.Exact, i.isAmbiguousRepeat = i.Exact.Extend("repeat"), true
	return i
}

func (i identity) mayEqualItsCorrection() bool {
	return i.ListDetail == epcis.ListDetailUnknown && !i.isAmbiguousRepeat
}

func (f fact) hasIdentityFlag(flag byte) bool {
	return f.hasIdentity() && f[factHeaderSize+2*digestSize]&flag != 0
}

// hasIncompleteCopy reports whether the list has a delivery of the event exact, and whether that may equal its correction.
func (l FactList) hasIncompleteCopy(exact epcis.Digest) (isDelivered, isIncomplete bool) {
	for f := range l.VisitFacts {
		if f.getDigest() == exact && f.GetKind() != Withdrawal {
			return true, f.getIdentity().mayEqualItsCorrection()
		}
	}
	return false, false
}

// addAmbiguousRepeat returns facts with s, if that may be the correction of an equal delivery.
func (s *statement) addAmbiguousRepeat(facts FactList, maxFactCount int) FactList {
	isDelivered, isIncomplete := facts.hasIncompleteCopy(s.identity.Exact)
	if !isDelivered || s.isWithdrawal() || !isIncomplete && !s.identity.mayEqualItsCorrection() {
		return facts
	}
	repeat := *s
	repeat.identity = s.identity.deriveRepeat()
	return repeat.appendMergedFacts(nil, facts, maxFactCount)
}

// appendAmbiguousRepeats is addAmbiguousRepeat for the facts of a whole history or of several rows, in any order.
func appendAmbiguousRepeats(all []fact) []fact {
	// firstDeliveries prefers a withdrawnEvent, which has lost its claims and so cannot serve as the repeat.
	firstDeliveries := map[epcis.Digest]fact{}
	for _, f := range all {
		if f.GetKind() != Withdrawal && f.getIdentity().mayEqualItsCorrection() {
			firstDeliveries[f.getDigest()] = f
		}
	}
	if len(firstDeliveries) == 0 {
		return all
	}
	deliveries := slices.DeleteFunc(slices.Clone(all), func(f fact) bool { return f.GetKind() == Withdrawal || firstDeliveries[f.getDigest()] == nil })
	for _, f := range deliveries {
		if first := firstDeliveries[f.getDigest()]; f.GetKind() == withdrawnEvent || first.GetKind() != withdrawnEvent && f.GetOrder().isBefore(first.GetOrder()) {
			firstDeliveries[f.getDigest()] = f
		}
	}
	for _, f := range deliveries {
		if kind := f.GetKind(); kind != withdrawnEvent && kind != repeatedLink && f.GetOrder() != firstDeliveries[f.getDigest()].GetOrder() {
			repeat := f.getStatement()
			repeat.identity, repeat.quantity = repeat.identity.deriveRepeat(), f.getQuantity()
			all = append(all, repeat.appendFact(nil, kind, string(f.GetValue())))
		}
	}
	return all
}
