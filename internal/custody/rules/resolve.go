package rules

import (
	"cmp"
	"slices"
	"sort"
)

// MaxParentCount bounds the parents that are searched for one shipment's holder, and their levels.
const MaxParentCount = 1024

// rowSource gives a resolver the rows above a shipment.
type rowSource interface {
	// GetState returns the zero state for a key without a row.
	GetState(key string) *State
}

// Resolver combines rows into answers.
type Resolver struct {
	Rows rowSource
	// IncompleteKeys are the normalized keys whose histories may change the answers so far.
	IncompleteKeys []string
	// keyErasures has the known erasures of normalized keys.
	keyErasures map[string][]shardErasure
	// linkedRows has both keys, with childShard and parentShard, of each link without isUnpacked that the last holder may depend on.
	linkedRows []RowAddress
	// series caches the facts of parents.
	series map[seriesKey]factSeries
	// parentLinks caches the results of listLinks for parents.
	parentLinks map[*State]linkList
	// effectiveStates caches the results of getEffectiveState.
	effectiveStates map[*State]*State
	// FollowsQuantities adds the parents that have some of a class to its ancestry.
	followsQuantities bool
}

// getEffectiveState returns stored with the result of applyLooseMatches.
func (r *Resolver) getEffectiveState(stored *State) *State {
	if effective, found := r.effectiveStates[stored]; found {
		return effective
	}
	if !stored.Facts.mayHaveLooseMatch() {
		return stored
	}
	effective := new(*stored)
	effective.Facts = applyLooseMatches(stored)
	return r.cacheState(stored, effective)
}

// GetState returns the effective state of a parent, whose facts are then not scanned again for each child.
func (r *Resolver) getState(key string) *State {
	stored := r.Rows.GetState(key)
	return r.cacheState(stored, r.getEffectiveState(stored))
}

func (r *Resolver) cacheState(stored, effective *State) *State {
	if r.effectiveStates == nil {
		r.effectiveStates = map[*State]*State{}
	}
	r.effectiveStates[stored] = effective
	return effective
}

type linkList struct {
	links []link
	gaps  []factGap
}

// getLinks returns the result of listLinks, which is cached if isParent is set.
func (r *Resolver) getLinks(key string, row *State, isParent bool) ([]link, []factGap) {
	list, found := r.parentLinks[row]
	if !found && !isParent {
		return r.listLinks(key, row)
	} else if !found {
		if r.parentLinks == nil {
			r.parentLinks = map[*State]linkList{}
		}
		list.links, list.gaps = r.listLinks(key, row)
		r.parentLinks[row] = list
	}
	return list.links, slices.Clip(list.gaps)
}

// findHandOver returns the row's findOwnPossession and the findEvictionOrder of its hand-overs,
// by binary search if isParent is set.
func (r *Resolver) findHandOver(row *State, limit eventOrder, isParent bool) (_ Possession, eviction eventOrder) {
	if !isParent {
		return row.findOwnPossession(limit), row.Facts.findEvictionOrder(HandOver)
	}
	series := r.getSeries(row, HandOver)
	index := sort.Search(len(series.facts), func(index int) bool { return !limit.isBefore(series.facts[index].GetOrder()) })
	if index == len(series.facts) {
		return Possession{Order: minOrder}, series.eviction
	}
	return Possession{series.facts[index].GetValue(), series.facts[index].GetOrder()}, series.eviction
}

type seriesKey struct {
	row  *State
	kind factKind
}

func (r *Resolver) getSeries(row *State, kind factKind) factSeries {
	series, found := r.series[seriesKey{row, kind}]
	if !found {
		if r.series == nil {
			r.series = map[seriesKey]factSeries{}
		}
		series = newFactSeries(row.Facts, kind)
		r.series[seriesKey{row, kind}] = series
	}
	return series
}

// Possession is the result of a hand-over. An empty holder is unknown.
type Possession struct {
	Holder []byte
	Order  eventOrder
}

func (p *Possession) keepLater(other Possession) {
	if p.Order.isBefore(other.Order) {
		*p = other
	}
}

// findOwnPossession returns the latest of the row's own hand-overs up to limit.
func (s *State) findOwnPossession(limit eventOrder) Possession {
	for f := range s.Facts.ListFacts(HandOver) {
		if !limit.isBefore(f.GetOrder()) {
			return Possession{f.GetValue(), f.GetOrder()}
		}
	}
	return Possession{Order: minOrder}
}

// FindPossession returns the latest hand-over of the shipment, or of an ancestor up to the end of
// the links that lead to it. The holder is unknown if it depends on whether an erased event ended a link.
func (r *Resolver) FindPossession(key string, shipment *State) Possession {
	r.linkedRows, shipment = nil, r.getEffectiveState(shipment)
	latest, hasUncertainLink := r.searchHandOvers(key, shipment, false)
	// The result is monotonic in each link's end, so the two extremes bound all other cases.
	if hasUncertainLink {
		if earliest, _ := r.searchHandOvers(key, shipment, true); earliest.Order != latest.Order {
			latest.Holder = nil
		}
	}
	if len(latest.Holder) == 0 || latest.Order == shipment.findOwnPossession(maxOrder).Order {
		r.linkedRows = nil
	}
	return latest
}

// searchHandOvers is one search of FindPossession. With endsUncertainLinks, a link with isEndUncertain ends at its start,
// and one with isUncertain does not count.
func (r *Resolver) searchHandOvers(key string, shipment *State, endsUncertainLinks bool) (_ Possession, hasUncertainLink bool) {
	type ancestor struct {
		key   string
		state *State
		limit eventOrder
	}
	var gaps []factGap
	latest, limits := Possession{Order: minOrder}, map[string]eventOrder{}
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
			hasUncertainLink = hasUncertainLink || l.isEndUncertain || l.isUncertain
			if l.isEndUncertain && endsUncertainLinks {
				l.end = l.start
			}
			if current.limit.isBefore(l.end) {
				l.end = current.limit
			}
			searchedLimit, isSearched := limits[l.parentKey]
			switch {
			case l.end.isBefore(l.start), !latest.Order.isBefore(l.end), l.isUncertain && endsUncertainLinks:
			case l.isUnknown, len(limits) >= MaxParentCount:
				latest = Possession{Order: l.end}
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
		if !gap.end.isBefore(latest.Order) {
			r.IncompleteKeys = append(r.IncompleteKeys, gap.key)
		}
	}
	return latest, hasUncertainLink
}

// listCurrentParents returns the keys that key is in. isParent is that of getLinks.
func (r *Resolver) listCurrentParents(key string, isParent bool) (parentKeys []string) {
	row := r.getState(key)
	links, gaps := r.getLinks(key, row, isParent)
	for _, l := range links {
		if l.end == maxOrder {
			parentKeys = append(parentKeys, l.parentKey)
		}
	}
	if r.followsQuantities {
		parentKeys = append(parentKeys, r.listQuantityParents(key, row)...)
	}
	for _, gap := range gaps {
		if gap.isLatest {
			r.IncompleteKeys = append(r.IncompleteKeys, gap.key)
		}
	}
	return parentKeys
}

// listAncestry returns key and the keys of the shipment's current ancestors, the innermost first.
func (r *Resolver) listAncestry(key string) []string {
	keys, isListed := []string{key}, map[string]bool{key: true}
	for index := 0; index < len(keys); index++ {
		for _, parentKey := range r.listCurrentParents(keys[index], index != 0) {
			if !isListed[parentKey] {
				keys, isListed[parentKey] = append(keys, parentKey), true
			}
		}
	}
	return keys
}

// buildShipment returns the holder, the container and the last event of a row.
func (r *Resolver) buildShipment(key string, own *State) *Shipment {
	shipment := &Shipment{
		EventCount: own.EventCount, LastPosition: own.LastPosition, LastType: string(own.lastType), LastPayload: own.LastPayload.Data,
	}
	if own.EventCount != 0 {
		shipment.LastTime = ConvertTime(own.lastTime)
	}
	if latest := r.FindPossession(key, own); len(latest.Holder) != 0 {
		shipment.Holder, shipment.HolderTime = string(latest.Holder), ConvertTime(latest.Order.Time)
	}
	links, _ := r.listLinks(key, r.getEffectiveState(own))
	for _, l := range links {
		change := l.end
		if l.end == maxOrder {
			shipment.Container, change = cmp.Or(shipment.Container, l.parentKey), l.start
		}
		if changeTime := ConvertTime(change.Time); changeTime.After(shipment.ContainerTime) {
			shipment.ContainerTime = changeTime
		}
	}
	return shipment
}
