package custody

import (
	"cmp"
	"slices"
	"sort"
)

// maxParentCount bounds the parents that are searched for one shipment's holder, and their levels.
const maxParentCount = 1024

// rowSource gives a resolver the rows above a shipment.
type rowSource interface {
	// getState returns the zero state for a key without a row.
	getState(key string) *state
}

// resolver combines rows into answers.
type resolver struct {
	rows rowSource
	// incompleteKeys are the normalized keys whose histories may change the answers so far.
	incompleteKeys []string
	// keyErasures has the known erasures of normalized keys.
	keyErasures map[string][]shardErasure
	// linkedRows has both keys, with childShard and parentShard, of each link without isUnpacked that the last holder may depend on.
	linkedRows []RowAddress
	// series caches the facts of parents.
	series map[seriesKey]factSeries
	// parentLinks caches the results of listLinks for parents.
	parentLinks map[*state]linkList
	// effectiveStates caches the results of getEffectiveState.
	effectiveStates map[*state]*state
	// followsQuantities adds the parents that have some of a class to its ancestry.
	followsQuantities bool
	// omitsSelfAssigned makes a holder unknown whose own event gave it the shipment.
	omitsSelfAssigned bool
	// isReplay reports that rows is a claimReplay, whose states have only facts that count.
	isReplay bool
	// dependsOnParty and claims describe the last findPossession.
	dependsOnParty bool
	claims         []fact
}

// getEffectiveState returns stored with the result of applyLooseMatches.
func (r *resolver) getEffectiveState(stored *state) *state {
	if effective, found := r.effectiveStates[stored]; found {
		return effective
	}
	if r.isReplay || !stored.facts.mayHaveLooseMatch() {
		return stored
	}
	effective := new(*stored)
	effective.facts = applyLooseMatches(stored.facts)
	return r.cacheState(stored, effective)
}

// getState returns the effective state of a parent, whose facts are then not scanned again for each child.
func (r *resolver) getState(key string) *state {
	stored := r.rows.getState(key)
	return r.cacheState(stored, r.getEffectiveState(stored))
}

func (r *resolver) cacheState(stored, effective *state) *state {
	if r.effectiveStates == nil {
		r.effectiveStates = map[*state]*state{}
	}
	r.effectiveStates[stored] = effective
	return effective
}

type linkList struct {
	links []link
	gaps  []factGap
}

// getLinks returns the result of listLinks, which is cached if isParent is set.
func (r *resolver) getLinks(key string, row *state, isParent bool) ([]link, []factGap) {
	if !isParent {
		return r.listLinks(key, row)
	}
	list, found := r.parentLinks[row]
	if !found {
		if r.parentLinks == nil {
			r.parentLinks = map[*state]linkList{}
		}
		list.links, list.gaps = r.listLinks(key, row)
		r.parentLinks[row] = list
	}
	return list.links, slices.Clip(list.gaps)
}

// findHandOver returns the row's findOwnPossession and the findEvictionOrder of its hand-overs,
// by binary search if isParent is set.
func (r *resolver) findHandOver(row *state, limit eventOrder, isParent bool) (_ possession, eviction eventOrder) {
	if !isParent {
		return row.findOwnPossession(limit), row.facts.findEvictionOrder(handOver)
	}
	series := r.getSeries(row, handOver)
	index := sort.Search(len(series.facts), func(index int) bool { return !limit.isBefore(series.facts[index].getOrder()) })
	if index == len(series.facts) {
		return possession{order: minOrder}, series.eviction
	}
	return possession{series.facts[index].getValue(), series.facts[index].getOrder()}, series.eviction
}

type seriesKey struct {
	row  *state
	kind factKind
}

func (r *resolver) getSeries(row *state, kind factKind) factSeries {
	series, found := r.series[seriesKey{row, kind}]
	if !found {
		if r.series == nil {
			r.series = map[seriesKey]factSeries{}
		}
		series = newFactSeries(row.facts, kind)
		series.isInRowWithParty = kind == handOver && row.facts.hasParty()
		r.series[seriesKey{row, kind}] = series
	}
	return series
}

// possession is the result of a hand-over. An empty holder is unknown.
type possession struct {
	holder []byte
	order  eventOrder
}

func (p *possession) keepLater(other possession) {
	if p.order.isBefore(other.order) {
		*p = other
	}
}

// findOwnPossession returns the latest of the row's own hand-overs up to limit.
func (s *state) findOwnPossession(limit eventOrder) possession {
	for f := range s.facts.listFacts(handOver) {
		if !limit.isBefore(f.getOrder()) {
			return possession{f.getValue(), f.getOrder()}
		}
	}
	return possession{order: minOrder}
}

// findPossession returns the latest hand-over of the shipment, or of an ancestor up to the end of
// the links that lead to it. The holder is unknown if it depends on whether an erased event ended a link.
func (r *resolver) findPossession(key string, shipment *state) possession {
	r.linkedRows, shipment = nil, r.getEffectiveState(shipment)
	r.dependsOnParty, r.claims = shipment.facts.hasParty(), nil
	latest, hasUncertainLink := r.searchHandOvers(key, shipment, false)
	// The result is monotonic in each link's end, so the two extremes bound all other cases.
	if hasUncertainLink {
		if earliest, _ := r.searchHandOvers(key, shipment, true); earliest.order != latest.order {
			latest.holder = nil
		}
	}
	if r.dependsOnParty && !r.isReplay {
		return r.replayClaims(key, shipment)
	}
	if len(latest.holder) == 0 || latest.order == shipment.findOwnPossession(maxOrder).order {
		r.linkedRows = nil
	}
	return latest
}

// searchHandOvers is one search of findPossession. With endsUncertainLinks, a link with isEndUncertain ends at its start,
// and one with isUncertain does not count.
func (r *resolver) searchHandOvers(key string, shipment *state, endsUncertainLinks bool) (_ possession, hasUncertainLink bool) {
	type ancestor struct {
		key   string
		state *state
		limit eventOrder
	}
	var gaps []factGap
	latest, limits := possession{order: minOrder}, map[string]eventOrder{}
	for queue := []ancestor{{key, shipment, maxOrder}}; len(queue) != 0; queue = queue[1:] {
		current := queue[0]
		own, eviction := r.findHandOver(current.state, current.limit, current.state != shipment)
		latest.keepLater(own)
		links, currentGaps := r.getLinks(current.key, current.state, current.state != shipment)
		if eviction != minOrder {
			currentGaps = append(currentGaps, factGap{key: current.key, end: eviction})
		}
		for _, gap := range currentGaps {
			if current.limit.isBefore(gap.end) {
				gap.end = current.limit
			}
			gaps = append(gaps, gap)
		}
		for _, l := range links {
			r.dependsOnParty = r.dependsOnParty || r.getSeries(l.parent, handOver).isInRowWithParty
			hasUncertainLink = hasUncertainLink || l.isEndUncertain || l.isUncertain
			if l.isEndUncertain && endsUncertainLinks {
				l.end = l.start
			}
			if current.limit.isBefore(l.end) {
				l.end = current.limit
			}
			searchedLimit, isSearched := limits[l.parentKey]
			switch {
			case l.end.isBefore(l.start), !latest.order.isBefore(l.end), l.isUncertain && endsUncertainLinks:
			case l.isUnknown, len(limits) >= maxParentCount:
				latest = possession{order: l.end}
			case !isSearched || searchedLimit.isBefore(l.end):
				limits[l.parentKey] = l.end
				if l.childShard != "" && !l.isUnpacked {
					r.linkedRows = append(r.linkedRows, RowAddress{l.childShard, current.key}, RowAddress{l.parentShard, l.parentKey})
				}
				queue = append(queue, ancestor{l.parentKey, l.parent, l.end})
			}
		}
	}
	for _, gap := range gaps {
		if !gap.end.isBefore(latest.order) {
			r.incompleteKeys = append(r.incompleteKeys, gap.key)
		}
	}
	return latest, hasUncertainLink
}

// listAncestry returns key and the keys of the shipment's current ancestors, the innermost first.
func (r *resolver) listAncestry(key string) []string {
	keys, isListed := []string{key}, map[string]bool{key: true}
	for index := 0; index < len(keys); index++ {
		row := r.getState(keys[index])
		links, gaps := r.getLinks(keys[index], row, index != 0)
		var parentKeys []string
		for _, l := range links {
			if l.end == maxOrder {
				parentKeys = append(parentKeys, l.parentKey)
			}
		}
		if r.followsQuantities {
			parentKeys = append(parentKeys, r.listQuantityParents(keys[index], row)...)
		}
		for _, parentKey := range parentKeys {
			if !isListed[parentKey] {
				keys, isListed[parentKey] = append(keys, parentKey), true
			}
		}
		for _, gap := range gaps {
			if gap.isLatest {
				r.incompleteKeys = append(r.incompleteKeys, gap.key)
			}
		}
	}
	return keys
}

// buildShipment returns the holder, the container and the last event of a row.
func (r *resolver) buildShipment(key string, own *state) *Shipment {
	shipment := &Shipment{
		EventCount: own.eventCount, LastPosition: own.lastPosition, LastType: string(own.lastType), LastPayload: own.lastPayload.Data,
	}
	if own.eventCount != 0 {
		shipment.LastTime = convertTime(own.lastTime)
	}
	if latest := r.findPossession(key, own); len(latest.holder) != 0 {
		shipment.Holder, shipment.HolderTime = string(latest.holder), convertTime(latest.order.time)
	}
	shipment.Claims = r.listClaims()
	links, _ := r.listLinks(key, r.getEffectiveState(own))
	for _, l := range links {
		change := l.end
		if l.end == maxOrder {
			shipment.Container, change = cmp.Or(shipment.Container, l.parentKey), l.start
		}
		if changeTime := convertTime(change.time); changeTime.After(shipment.ContainerTime) {
			shipment.ContainerTime = changeTime
		}
	}
	return shipment
}
