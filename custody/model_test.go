package custody

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"

	"github.com/ridgeway-exchange/chainlog/view/viewtest"
)

// occurrence is one real-world event, which may be delivered any number of times.
type occurrence struct {
	id int
	// eventTime is zero if the payload has none.
	eventTime time.Time
	holder    string
	// eventClass is the EPCIS type, or empty for a plain payload.
	eventClass, action, parent string
	objects                    []string
	hasEventID                 bool
	// variant distinguishes the occurrences with one id, which match loosely.
	variant int
	// isByQuantity packs or unpacks amount of each object. An amount of 0 is omitted.
	isByQuantity bool
	amount       int
}

func (o *occurrence) isLooseMatch(other *occurrence) bool {
	return o != nil && other != nil && o.eventClass != "" && other.eventClass != "" && o.id == other.id
}

// isSameEvent also holds for two plain payloads with one eventTime and holder. Either occurrence may be nil.
func (o *occurrence) isSameEvent(other *occurrence) bool {
	if o.isLooseMatch(other) {
		return o.variant == other.variant
	}
	if o == nil || other == nil || o.eventClass != "" || other.eventClass != "" || o.eventTime.IsZero() {
		return o == other
	}
	return o.eventTime.Equal(other.eventTime) && o.holder == other.holder
}

// delivery is one event in the log.
type delivery struct {
	// occurrence is nil for an event that has only a type.
	*occurrence
	key, eventType          string
	isDeclaration, isErased bool
	// isLinked reports an erasure with links, and hasLink that the event needed one. Such an event keeps its effect.
	isLinked, hasLink bool
	// isExpired reports that the row with this event has left memory.
	isExpired bool
	// isPastRetention reports that a checkpoint found the row past its retention while this was its last event.
	isPastRetention bool
	// lateTime is the eventTime of an event without an occurrence, or zero.
	lateTime time.Time
	// isParentErased reports that the key of the parent was erased after this delivery.
	isParentErased bool
	payload        []byte
	position       uint64
	index          int
	logTime        time.Time
	subject        string
	grant          uint64
	issuers        []entry.Issuer
}

func (d *delivery) getEffectiveTime() time.Time {
	if d.eventTime.IsZero() || d.eventTime.After(d.logTime) {
		return d.logTime
	}
	return d.eventTime
}

// model replays all deliveries forward in event time, and shares no logic with the view.
type model struct {
	deliveries []*delivery
	effective  []*delivery
	// handOvers maps a key to 1 plus the index, in effective, of the hand-over that decides its holder.
	handOvers map[string]int
	// parents maps a key and an EPCIS type to the key's parent.
	parents map[[2]string]string
	// packings has the delivery that set each of parents, and isUnpacked those that a DELETE of the child ended.
	packings   map[[2]string]*delivery
	isUnpacked map[*delivery]bool
	// amounts maps a key, an EPCIS type and a parent to the amount of the key in that parent.
	amounts map[[3]string]int
	// prefixModels caches the results of getPrefixModel.
	prefixModels map[uint64]*model
}

var relationClasses = []string{"AggregationEvent", "AssociationEvent"}

// buildLinkModel is buildModel without the holders that erasures and loose matches make unknown.
func buildLinkModel(deliveries []*delivery) *model {
	m := &model{deliveries: deliveries, prefixModels: map[uint64]*model{}}
	for _, d := range deliveries {
		isCopy := func(other *delivery) bool {
			return other.isSameEvent(d.occurrence) && other.key == d.key && !other.isErased
		}
		isWithdrawn := slices.ContainsFunc(deliveries, func(other *delivery) bool { return isCopy(other) && other.isDeclaration }) || m.countLooseMatches(d) == 1
		if d.occurrence != nil && !d.isErased && !isWithdrawn && !slices.ContainsFunc(m.effective, isCopy) {
			m.effective = append(m.effective, d)
		}
	}
	slices.SortStableFunc(m.effective, func(a, b *delivery) int { return a.getEffectiveTime().Compare(b.getEffectiveTime()) })
	m.replayDeliveries(func(*delivery) bool { return false })
	return m
}

func buildModel(deliveries []*delivery) *model {
	m := buildLinkModel(deliveries)
	alternative := &model{deliveries: deliveries, effective: m.effective}
	alternative.replayDeliveries(m.mayBeEndedByErasedEvent)
	maps.DeleteFunc(m.handOvers, func(key string, number int) bool {
		return alternative.handOvers[key] != number || number != 0 && m.countLooseMatches(m.effective[number-1]) > 1
	})
	return m
}

// countLooseMatches returns the number of delivered variants of d, if a variant was declared that was not delivered, and otherwise 0.
func (m *model) countLooseMatches(d *delivery) int {
	variants := map[bool]map[int]bool{false: {}, true: {}}
	for _, other := range m.deliveries {
		if other.isLooseMatch(d.occurrence) && other.key == d.key && !other.isErased {
			variants[other.isDeclaration][other.variant] = true
		}
	}
	for declared := range variants[true] {
		if !variants[false][declared] {
			return len(variants[false])
		}
	}
	return 0
}

// unknownAmount exceeds the sum of all unpackings.
const unknownAmount = 1 << 30

func (m *model) applyQuantity(d *delivery) {
	content := [3]string{d.key, d.eventClass, d.parent}
	switch current := m.amounts[content]; {
	case d.action == "DELETE":
		m.amounts[content] = max(current-cmp.Or(d.amount, current), 0)
	case d.action == "OBSERVE" && current != 0:
		m.amounts[content] = max(current, d.amount)
	default:
		m.amounts[content] += cmp.Or(d.amount, unknownAmount)
	}
}

func (m *model) mayBeEndedByErasedEvent(packing *delivery) bool {
	packingIndex := slices.Index(m.deliveries, packing)
	for index, d := range m.deliveries {
		mayBeLater := index > packingIndex || d.logTime.After(packing.getEffectiveTime())
		if d.isErased && mayBeLater && (d.key == packing.key || d.key == packing.parent) && !strings.HasPrefix(d.eventType, "customs_") {
			return !m.isUnpacked[packing]
		}
	}
	return false
}

// replayDeliveries applies m.effective, and unpacks a child right after each packing for which endsAtOnce is true.
func (m *model) replayDeliveries(endsAtOnce func(packing *delivery) bool) {
	m.handOvers, m.parents, m.packings, m.isUnpacked = map[string]int{}, map[[2]string]string{}, map[[2]string]*delivery{}, map[*delivery]bool{}
	m.amounts = map[[3]string]int{}
	for index, d := range m.effective {
		if d.holder != "" {
			m.handOvers[d.key] = index + 1
		}
		m.propagateHandOvers()
		m.applyRelation(d)
		isDeliveredAfterErasure := slices.ContainsFunc(m.deliveries, func(other *delivery) bool {
			return other.occurrence == d.occurrence && other.key == d.key && !other.isErased && !other.isParentErased
		})
		if d.isByQuantity && d.key != d.parent {
			if isDeliveredAfterErasure || d.action == "DELETE" {
				m.applyQuantity(d)
			}
		} else if !isDeliveredAfterErasure && d.action != "DELETE" {
			delete(m.parents, [2]string{d.key, d.eventClass})
			m.handOvers[d.key] = index + 1
		}
		m.propagateHandOvers()
		if child := [2]string{d.key, d.eventClass}; m.packings[child] == d && endsAtOnce(d) {
			delete(m.parents, child)
		}
	}
}

func (m *model) applyRelation(d *delivery) {
	switch child := [2]string{d.key, d.eventClass}; {
	case d.parent == "":
	case d.key == d.parent:
		maps.DeleteFunc(m.amounts, func(content [3]string, _ int) bool {
			return d.action == "DELETE" && len(d.objects) == 0 && content[1] == d.eventClass && content[2] == d.key
		})
		for other, parent := range m.parents {
			if d.action == "DELETE" && len(d.objects) == 0 && other[1] == d.eventClass && parent == d.key {
				delete(m.parents, other)
			}
		}
	case d.isByQuantity:
	case d.action != "DELETE":
		m.parents[child], m.packings[child] = d.parent, d
	case m.parents[child] == d.parent:
		delete(m.parents, child)
		m.isUnpacked[m.packings[child]] = true
	}
}

func (m *model) propagateHandOvers() {
	for range len(m.parents) {
		for child, parent := range m.parents {
			m.handOvers[child[0]] = max(m.handOvers[child[0]], m.handOvers[parent])
		}
	}
}

func (m *model) listOwnHolds(key string) (holds []Hold) {
	for _, d := range m.deliveries {
		verb, name, _ := strings.Cut(d.eventType, ".")
		switch index := slices.IndexFunc(holds, func(hold Hold) bool { return hold.Name == name }); {
		case d.key != key:
		case verb == "customs_hold" && index < 0:
			holds = append(holds, Hold{Name: name, Key: key, Shard: viewtest.Shard, Position: d.position, Index: d.index, Time: d.logTime, Grant: d.grant, Subject: d.subject, Issuers: d.issuers})
		case verb == "customs_release" && index >= 0:
			holds = slices.Delete(holds, index, index+1)
		}
	}
	return holds
}

// getShipment leaves ContainerTime and LastPayload zero, and sorts the holds by position.
func (m *model) getShipment(key string) *Shipment {
	shipment := &Shipment{Key: key, Shard: viewtest.Shard, Rows: []RowAddress{{Shard: viewtest.Shard, Key: key}}, Container: cmp.Or(m.parents[[2]string{key, relationClasses[0]}], m.parents[[2]string{key, relationClasses[1]}])}
	hasEventInMemory := false
	for _, d := range m.deliveries {
		hasEventInMemory = hasEventInMemory || d.key == key && !d.isExpired && !d.isErased && (!d.isLinked || d.hasLink)
		if d.key == key && !d.isErased && !d.isLinked {
			shipment.EventCount++
			shipment.LastPosition, shipment.LastTime, shipment.LastType = d.position, d.logTime, d.eventType
		}
	}
	if shipment.Holds = m.listHolds(key); !hasEventInMemory && len(shipment.Holds) == 0 {
		return nil
	}
	if number := m.handOvers[key]; number != 0 && hasEventInMemory && m.effective[number-1].holder != "" {
		shipment.Holder, shipment.HolderTime = m.effective[number-1].holder, m.effective[number-1].getEffectiveTime()
	}
	shipment.IsOnCustomsHold = len(shipment.Holds) != 0
	return shipment
}

// listAncestry returns key and its current ancestors.
func (m *model) listAncestry(key string) []string {
	ancestors := []string{key}
	for index := 0; index < len(ancestors); index++ {
		for _, class := range relationClasses {
			for _, parent := range modelKeys {
				isParent := m.parents[[2]string{ancestors[index], class}] == parent || m.amounts[[3]string{ancestors[index], class, parent}] != 0
				if isParent && !slices.Contains(ancestors, parent) {
					ancestors = append(ancestors, parent)
				}
			}
		}
	}
	return ancestors
}

// getPrefixModel returns the links after the deliveries up to position, given all erasures.
func (m *model) getPrefixModel(position uint64) *model {
	if m.prefixModels[position] == nil {
		m.prefixModels[position] = buildLinkModel(slices.DeleteFunc(slices.Clone(m.deliveries), func(d *delivery) bool { return d.position > position }))
	}
	return m.prefixModels[position]
}

// listHolds evaluates every prefix from each open hold's opening on. The result is sorted.
func (m *model) listHolds(key string) []Hold {
	holds := append([]Hold(nil), m.listOwnHolds(key)...)
	for _, owner := range modelKeys {
		for _, hold := range m.listOwnHolds(owner) {
			isInherited := owner != key && slices.ContainsFunc(m.deliveries, func(d *delivery) bool {
				return d.position >= hold.Position && slices.Contains(m.getPrefixModel(d.position).listAncestry(key), owner)
			})
			isReleased := slices.ContainsFunc(m.deliveries, func(d *delivery) bool {
				return d.key == key && d.eventType == fmt.Sprintf("%s@%d.%d", strings.TrimSuffix("customs_release."+hold.Name, "."), hold.Position, hold.Index)
			})
			if isInherited && !isReleased {
				holds = append(holds, hold)
			}
		}
	}
	sortHolds(holds)
	return holds
}

func sortHolds(holds []Hold) {
	slices.SortFunc(holds, func(a, b Hold) int { return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Index, b.Index)) })
}

// expireRow replays the checkpoints that found the row of key past its retention, without the events that are erased by now.
func expireRow(deliveries []*delivery, key string) {
	var row []*delivery
	for _, last := range deliveries {
		if last.key != key {
			continue
		}
		if row = append(row, last); last.isPastRetention && !hasLateUpload(row) {
			for _, d := range row {
				d.isExpired = true
			}
			row = nil
		}
	}
}

// hasLateUpload reports whether the last departure or end of row precedes another event.
func hasLateUpload(row []*delivery) bool {
	var finalTime time.Time
	hasLaterOtherType := false
	for _, d := range slices.Backward(row) {
		eventTime := d.logTime
		if d.occurrence != nil && !d.isErased {
			eventTime = d.getEffectiveTime()
		} else if !d.lateTime.IsZero() && !d.isErased {
			eventTime = d.lateTime
		}
		switch {
		case strings.HasPrefix(d.eventType, "customs_"):
		case d.eventType != "delivered" && d.eventType != "departing":
			if hasLaterOtherType = true; !d.isErased && eventTime.After(finalTime) {
				return true
			}
		case !hasLaterOtherType && eventTime.After(finalTime):
			finalTime = eventTime
		}
	}
	return false
}

// isPastRetention reports whether the retention of the row of key has ended at now.
func (m *model) isPastRetention(key string, now time.Time) bool {
	var lastTime time.Time
	retentions := map[string]time.Duration{"delivered": day, "departing": 14 * day}
	for _, d := range slices.Backward(m.deliveries) {
		if d.key == key && d.isPastRetention {
			return false
		}
		if d.key == key && lastTime.IsZero() {
			lastTime = d.logTime
		}
		if d.key == key && !d.isExpired && !strings.HasPrefix(d.eventType, "customs_") {
			return len(m.listOwnHolds(key)) == 0 && retentions[d.eventType] != 0 && now.Sub(lastTime) >= retentions[d.eventType]
		}
	}
	return false
}
