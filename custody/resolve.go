package custody

import (
	"bytes"
	"cmp"
	"slices"
)

const (
	// maxNestingDepth bounds the levels of parents above one shipment.
	maxNestingDepth = 8
	// maxParentCount bounds the parents that are searched for one shipment's holder.
	maxParentCount = 1024
)

// rowSource gives a resolver the rows above a shipment.
type rowSource interface {
	// getState returns the zero state for a key without a row.
	getState(key string) *state
}

// resolver combines rows into answers.
type resolver struct{ rows rowSource }

// link is an interval in which a child had one parent.
type link struct {
	parentKey string
	parent    *state
	// end is maxOrder while the link lasts.
	start, end eventOrder
	// isUnknown reports that the parent's facts of that time may have been evicted.
	// Such a link ends at its start.
	isUnknown bool
}

// listLinks returns the links of child: aggregations first, and within a relation the latest first.
func (r resolver) listLinks(child *state) (links []link) {
	for _, kinds := range [...]relation{aggregation, association} {
		nextStart := maxOrder
		for added := range child.facts.listFacts(kinds.added) {
			links = append(links, r.buildLink(child, added, kinds, nextStart))
			nextStart = added.getOrder()
		}
	}
	return links
}

// buildLink returns the link that the fact added starts, and that ends at nextStart at the latest.
func (r resolver) buildLink(child *state, added fact, kinds relation, nextStart eventOrder) link {
	l := link{parentKey: string(added.getValue()), parent: r.rows.getState(string(added.getValue())), start: added.getOrder(), end: nextStart}
	endAt := func(order eventOrder) {
		if l.start.isBefore(order) && order.isBefore(l.end) {
			l.end = order
		}
	}
	for deleted := range child.facts.listFacts(kinds.deleted) {
		if bytes.Equal(deleted.getValue(), added.getValue()) {
			endAt(deleted.getOrder())
		}
	}
	for emptied := range l.parent.facts.listFacts(kinds.emptied) {
		endAt(emptied.getOrder())
	}
	l.isUnknown = l.start.isBefore(l.parent.facts.findEvictionOrder(kinds.emptied))
	if l.isUnknown {
		l.end = l.start
	}
	return l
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
	if limit.isBefore(s.facts.findEvictionOrder(handOver)) {
		return possession{order: limit}
	}
	return possession{order: minOrder}
}

// findPossession returns the latest hand-over of the shipment, or of an ancestor up to the end of
// the links that lead to it.
func (r resolver) findPossession(shipment *state) possession {
	type ancestor struct {
		state *state
		limit eventOrder
		depth int
	}
	latest, limits := possession{order: minOrder}, map[string]eventOrder{}
	for queue := []ancestor{{shipment, maxOrder, 0}}; len(queue) != 0; queue = queue[1:] {
		current := queue[0]
		if latest.keepLater(current.state.findOwnPossession(current.limit)); current.depth == maxNestingDepth {
			continue
		}
		for _, l := range r.listLinks(current.state) {
			if current.limit.isBefore(l.end) {
				l.end = current.limit
			}
			searchedLimit, isSearched := limits[l.parentKey]
			switch {
			case l.end.isBefore(l.start), !latest.order.isBefore(l.end):
			case l.isUnknown, len(limits) >= maxParentCount:
				latest = possession{order: l.end}
			case !isSearched || searchedLimit.isBefore(l.end):
				limits[l.parentKey] = l.end
				queue = append(queue, ancestor{l.parent, l.end, current.depth + 1})
			}
		}
	}
	return latest
}

// listAncestry returns key and the keys of the shipment's current ancestors, the innermost first.
func (r resolver) listAncestry(key string, shipment *state) []string {
	keys, level := []string{key}, []*state{shipment}
	for range maxNestingDepth {
		var parents []*state
		for _, child := range level {
			for _, l := range r.listLinks(child) {
				if l.end == maxOrder && !slices.Contains(keys, l.parentKey) {
					keys, parents = append(keys, l.parentKey), append(parents, l.parent)
				}
			}
		}
		level = parents
	}
	return keys
}

// buildShipment returns the holder, the container and the last event of a row.
func (r resolver) buildShipment(own *state) *Shipment {
	shipment := &Shipment{
		EventCount: own.eventCount, LastPosition: own.lastPosition, LastType: string(own.lastType), LastPayload: own.lastPayload,
	}
	if own.eventCount != 0 {
		shipment.LastTime = convertTime(own.lastTime)
	}
	if latest := r.findPossession(own); len(latest.holder) != 0 {
		shipment.Holder, shipment.HolderTime = string(latest.holder), convertTime(latest.order.time)
	}
	for _, l := range r.listLinks(own) {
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
