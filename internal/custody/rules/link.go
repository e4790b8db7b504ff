package rules

import (
	"bytes"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// link is an interval in which a child had one parent.
type link struct {
	parentKey string
	parent    *State
	// end is maxOrder while the link lasts.
	start, end eventOrder
	// isUnknown reports that the parent's key was erased after every delivery of the link's event. Such a link ends at its start.
	isUnknown bool
	// isUnpacked reports that an unpacking names the child at end, which confirms that the link lasted until then.
	isUnpacked bool
	// isEndUncertain reports that an erased or possibly withdrawn event may have ended the link at any time between start and end.
	isEndUncertain bool
	// isUncertain reports that the link's event may be withdrawn, and so ends no earlier link.
	isUncertain bool
	// childShard and parentShard are where that key's erasure does not set isEndUncertain: the shard of the link's first delivery, or none.
	childShard, parentShard entry.ShardName
}

// factGap says that the row of key may lack facts that decide its links or holder up to end.
type factGap struct {
	key string
	end eventOrder
	// isLatest reports that they may decide a child's latest link of a relation.
	isLatest bool
}

// listLinks returns the links of child: aggregations first, and within a relation the latest first.
func (r *Resolver) listLinks(childKey string, child *State) (links []link, gaps []factGap) {
	repetitions := child.Facts.groupRepetitions()
	erasures := newFactSeries(child.Facts, erasedEvent)
	for _, kinds := range relations {
		// Every earlier link has ended by certainStart, whatever was evicted.
		nextStart, certainStart, eviction := maxOrder, maxOrder, child.Facts.findEvictionOrder(kinds.added)
		deletions := newFactSeries(child.Facts, kinds.deleted)
		uncertainDeletions, nextUncertainStart := newFactSeries(child.Facts, kinds.deleted|uncertainEndFlag), maxOrder
		for added := range child.Facts.ListFacts(kinds.added) {
			l := link{parentKey: string(added.GetValue()), parent: r.getState(string(added.GetValue())), start: added.GetOrder(), isUncertain: added.getIdentity().isUncertain}
			emptyings := r.getSeries(l.parent, kinds.emptied)
			findEnd := func(limit eventOrder, isCertain bool) eventOrder {
				return deletions.findNext(l.start, emptyings.findNext(l.start, limit, nil, isCertain), added.GetValue(), isCertain)
			}
			addGap := func(key string) {
				gaps = append(gaps, factGap{key, findEnd(certainStart, true), certainStart == maxOrder})
			}
			isCovered, isErased := r.checkDeliveries(child, l, repetitions[added.getDigest()])
			if l.end, l.isUnknown = findEnd(nextStart, false), isErased; isErased {
				l.end = l.start
			}
			l.isUnpacked = !isErased && l.end != emptyings.findNext(l.start, nextStart, nil, false)
			l.childShard = child.getFactShard(l.start)
			if isErased || !r.dependsOnOtherShard(child, l, repetitions[added.getDigest()]) {
				l.parentShard = l.childShard
			}
			l.isEndUncertain = !l.isUnpacked && (erasures.hasFactAfter(l.start) || r.getSeries(l.parent, erasedEvent).hasFactAfter(l.start) ||
				r.isErasedInOtherShard(childKey, l.childShard, l.start) || r.isErasedInOtherShard(l.parentKey, l.parentShard, l.start))
			uncertainEnd := r.getSeries(l.parent, kinds.emptied|uncertainEndFlag).findNext(l.start, nextUncertainStart, nil, false)
			l.isEndUncertain = l.isEndUncertain || uncertainDeletions.findNext(l.start, uncertainEnd, added.GetValue(), false).isBefore(l.end)
			// Only the child's history has a delivery that follows the erasure.
			if l.start.isBefore(deletions.eviction) || isErased && r.mayHaveDeliveryAfterErasure(child, l) {
				addGap(childKey)
			}
			if l.start.isBefore(emptyings.eviction) || !isCovered {
				addGap(l.parentKey)
			}
			if links = append(links, l); l.isUncertain {
				nextUncertainStart = l.start
				continue
			}
			if nextStart = l.start; eviction.isBefore(l.start) {
				certainStart = l.start
			}
		}
		if eviction != minOrder {
			gaps = append(gaps, factGap{childKey, certainStart, certainStart == maxOrder})
		}
	}
	return links, gaps
}

// groupRepetitions maps the digest of a packing's event to the orders of its later deliveries.
func (l FactList) groupRepetitions() (repetitions map[epcis.Digest][]eventOrder) {
	for f := range l.ListFacts(repeatedLink) {
		if repetitions == nil {
			repetitions = map[epcis.Digest][]eventOrder{}
		}
		repetitions[f.getDigest()] = append(repetitions[f.getDigest()], f.GetOrder())
	}
	return repetitions
}

// mayHaveDeliveryAfterErasure reports whether a repeated packing of the child may follow the erasure of the link's parent.
// In a state merged from several rows, its position may belong to another shard.
func (r *Resolver) mayHaveDeliveryAfterErasure(child *State, l link) bool {
	return child.Facts.hasEvictedKind(repeatedLink) || slices.ContainsFunc(newFactSeries(child.Facts, lastRepeatedPacking).facts, func(repetition fact) bool {
		l.start = repetition.GetOrder()
		_, isErased := r.checkParentHistory(child, &l)
		return !isErased || len(child.shardFacts) > 1
	})
}

// checkDeliveries applies checkParentHistory to the link's event and to its repetitions. It reports whether any is covered, and whether all are erased.
func (r *Resolver) checkDeliveries(child *State, l link, repetitions []eventOrder) (isCovered, isErased bool) {
	isCovered, isErased = r.checkParentHistory(child, &l)
	for index := 0; index < len(repetitions) && !isCovered; index++ {
		l.start = repetitions[index]
		isRepetitionCovered, isRepetitionErased := r.checkParentHistory(child, &l)
		isCovered, isErased = isRepetitionCovered, isErased && isRepetitionErased
	}
	return isCovered, isErased
}

// checkParentHistory reports whether the parent's events in the shard of the link's event reach back to
// that event, and if not, whether its key is known to have been erased there since.
func (r *Resolver) checkParentHistory(child *State, l *link) (isCovered, isErased bool) {
	isInLinkShard := func(f fact) bool {
		if len(child.shardFacts) == 0 || len(l.parent.shardFacts) == 0 {
			return true
		}
		for _, childRow := range child.shardFacts {
			for _, parentRow := range l.parent.shardFacts {
				if childRow.shard == parentRow.shard && child.hasFactIn(childRow, l.start) && l.parent.hasFactIn(parentRow, f.GetOrder()) {
					return true
				}
			}
		}
		return false
	}
	isCovered = slices.ContainsFunc(r.getSeries(l.parent, firstParentEvent).facts, func(f fact) bool {
		return f.GetOrder().GetPosition() <= l.start.GetPosition() && isInLinkShard(f)
	})
	return isCovered, !isCovered && slices.ContainsFunc(r.getSeries(l.parent, keyErasure).facts, func(f fact) bool {
		return f.GetOrder().GetPosition() > l.start.GetPosition() && isInLinkShard(f)
	})
}

// hasFactIn reports whether the state's fact at order comes from row, which is one of its shardFacts.
func (s *State) hasFactIn(row shardFacts, order eventOrder) bool {
	for f := range row.facts.VisitFacts {
		if len(s.shardFacts) == 1 || f.GetOrder() == order {
			return true
		}
	}
	return false
}

// factSeries has one row's facts of one kind for binary search, the latest first.
type factSeries struct {
	facts []fact
	// eviction is the result of findEvictionOrder.
	eviction eventOrder
}

func newFactSeries(facts FactList, kind factKind) factSeries {
	series := factSeries{eviction: facts.findEvictionOrder(kind)}
	for f := range facts.ListFacts(kind) {
		series.facts = append(series.facts, f)
	}
	return series
}

func (s factSeries) hasFactAfter(order eventOrder) bool {
	return len(s.facts) != 0 && order.isBefore(s.facts[0].GetOrder())
}

// findNext returns the order of the first fact after start that has value, or limit if that is earlier.
// With isCertain it ignores the facts up to s.eviction.
func (s factSeries) findNext(start, limit eventOrder, value []byte, isCertain bool) eventOrder {
	if isCertain && start.isBefore(s.eviction) {
		start = s.eviction
	}
	laterCount := sort.Search(len(s.facts), func(index int) bool { return !start.isBefore(s.facts[index].GetOrder()) })
	for _, f := range slices.Backward(s.facts[:laterCount]) {
		if !f.GetOrder().isBefore(limit) {
			break
		}
		if bytes.Equal(f.GetValue(), value) {
			return f.GetOrder()
		}
	}
	return limit
}
