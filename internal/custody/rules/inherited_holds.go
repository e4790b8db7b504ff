package rules

import (
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
)

// Only a release lifts a hold. A shipment has an open hold of another key if that key was its ancestor at any prefix of
// the log from the hold's opening on, unless an inheritedRelease of the shipment names the hold. Merger.listHolds is the rule.
//
// Invariants:
//  1. No row stores an inherited hold, so Reduce sees one row. A query derives it from the facts of the shipment and of its past ancestors.
//  2. Those facts determine every prefix: each has its event's log time and position, and a withdrawn one stays as a withdrawnLinkChange.
//  3. An erasure without links applies to every prefix, since a replay of the compacted log has no other information.
//  4. If an evicted fact may change the result, its key is in IncompleteKeys.
//
// A query first collects the keys that may have been ancestors, and evaluates prefixes only below those that have an open hold.

// pastAncestry has the keys that may have been ancestors of a shipment.
type pastAncestry struct {
	resolver *Resolver
	// keys starts with the shipment's. children has, for each of keys, those of keys that may have been in it.
	keys      []string
	children  map[string][]string
	histories map[[2]string]*linkHistory
}

func (r *Resolver) findPastAncestry(key string) *pastAncestry {
	a := &pastAncestry{resolver: r, keys: []string{key}, children: map[string][]string{}, histories: map[[2]string]*linkHistory{}}
	// firstPrefixes has a lower bound of the prefixes at which each key was an ancestor.
	firstPrefixes := map[string]logPrefix{key: emptyPrefix}
	for queue := []string{key}; len(queue) != 0; queue = queue[1:] {
		childKey, start := queue[0], firstPrefixes[queue[0]]
		for _, packing := range r.listPackingsSince(childKey, start) {
			parentKey, first := string(packing.GetValue()), packing.getFirstPrefix()
			if first.isBefore(start) {
				first = start
			}
			if _, isListed := a.histories[[2]string{childKey, parentKey}]; !isListed && parentKey != childKey {
				a.histories[[2]string{childKey, parentKey}], a.children[parentKey] = nil, append(a.children[parentKey], childKey)
			}
			previous, isKnown := firstPrefixes[parentKey]
			if !isKnown {
				a.keys = append(a.keys, parentKey)
			}
			if !isKnown || first.isBefore(previous) {
				firstPrefixes[parentKey], queue = first, append(queue, parentKey)
			}
		}
	}
	return a
}

// listPackingsSince returns the packings of key that may have given it a current parent at start or at a longer prefix,
// the earliest first. So a reused container's earlier voyages cost its present contents nothing.
func (r *Resolver) listPackingsSince(key string, start logPrefix) (packings []fact) {
	facts := r.Rows.GetState(key).Facts
	isDeclaredTime, isIncomplete := facts.listDeclaredTimes(), facts.hasEvictedKind(withdrawnLinkChange)
	// minOrders has, for each kind, the order of the latest packing that counts in all those prefixes.
	minOrders := map[factKind]eventOrder{}
	for _, kinds := range relations {
		eviction := facts.findEvictionOrder(kinds.added)
		for f := range r.getState(key).Facts.ListFacts(kinds.added) {
			if eviction.isBefore(f.GetOrder()) && !start.isBefore(f.getFirstPrefix()) && !isDeclaredTime[f.getStatedTime()] {
				minOrders[kinds.added] = f.GetOrder()
				break
			}
		}
		_, isBounded := minOrders[kinds.added]
		isIncomplete = isIncomplete || !isBounded && facts.hasEvictedKind(kinds.added) || facts.hasEvictedKind(kinds.quantityAdded)
	}
	if isIncomplete {
		r.IncompleteKeys = append(r.IncompleteKeys, key)
	}
	for f := range facts.VisitFacts {
		f = f.unwrapWithdrawn()
		if bound, isBounded := minOrders[f.GetKind()]; f.GetKind().isPacking() && (!isBounded || !f.GetOrder().isBefore(bound)) {
			packings = append(packings, f)
		}
	}
	slices.Reverse(packings)
	return packings
}

// wasAncestorSince reports whether ancestorKey was an ancestor of the shipment at start or at a longer prefix.
func (a *pastAncestry) wasAncestorSince(ancestorKey string, start logPrefix) bool {
	type descendant struct {
		key    string
		bounds prefixRange
	}
	searched := map[string][]prefixRange{}
	for queue := []descendant{{ancestorKey, prefixRange{start, unboundedPrefix}}}; len(queue) != 0; queue = queue[1:] {
		parent := queue[0]
		if slices.ContainsFunc(searched[parent.key], func(bounds prefixRange) bool { return bounds.containsRange(parent.bounds) }) {
			continue
		}
		searched[parent.key] = append(searched[parent.key], parent.bounds)
		for _, childKey := range a.children[parent.key] {
			history, isShipment := a.getLinkHistory(childKey, parent.key), childKey == a.keys[0]
			ranges := history.listLinkedRanges(parent.bounds, isShipment)
			if a.resolver.IncompleteKeys = append(a.resolver.IncompleteKeys, history.incompleteKeys...); isShipment && len(ranges) != 0 {
				return true
			}
			for _, bounds := range ranges {
				queue = append(queue, descendant{childKey, bounds})
			}
		}
	}
	return false
}

func (a *pastAncestry) getLinkHistory(childKey, parentKey string) *linkHistory {
	r, keys := a.resolver, [2]string{childKey, parentKey}
	if a.histories[keys] != nil {
		return a.histories[keys]
	}
	// An evicted fact has no prefix of its own.
	const declarationKinds = 1<<Withdrawal | 1<<withdrawnEvent | 1<<withdrawnLinkChange
	const emptyingKinds = 1<<aggregationEmptied | 1<<associationEmptied
	if r.Rows.GetState(childKey).Facts.GetEvictedKinds()&^(1<<HandOver|1<<inheritedRelease|emptyingKinds) != 0 {
		r.IncompleteKeys = append(r.IncompleteKeys, childKey)
	}
	if r.Rows.GetState(parentKey).Facts.GetEvictedKinds()&(emptyingKinds|declarationKinds) != 0 {
		r.IncompleteKeys = append(r.IncompleteKeys, parentKey)
	}
	a.histories[keys] = newLinkHistory(r.Rows, childKey, parentKey)
	return a.histories[keys]
}

// holdAddress identifies a hold by the event that opened it in its row.
type holdAddress struct {
	row      RowAddress
	position uint64
	index    int
}

func (h Hold) getAddress() holdAddress {
	return holdAddress{RowAddress{h.Shard, h.Key}, h.Position, h.Index}
}

// FormatInheritedReleaseType returns the event type that lifts the hold for one shipment that has inherited it.
// The event belongs under that shipment's key, in h.Shard.
func (h Hold) FormatInheritedReleaseType() string {
	return holdtype.InheritedRelease{Name: h.Name, Position: h.Position, Index: h.Index}.FormatType()
}

// listHolds returns the open holds of the normalized key: its own, those of its current ancestors, and those that it has kept from former ones.
func (m *Merger) listHolds(key string) (holds []Hold) {
	r := &m.resolver
	ownerKeys := r.listAncestry(key)
	currentCount := len(ownerKeys)
	var ancestry *pastAncestry
	if m.FollowsQuantities {
		ancestry = r.findPastAncestry(key)
		for _, pastKey := range ancestry.keys {
			if len(m.findRow(pastKey).openHolds) != 0 && !slices.Contains(ownerKeys[:currentCount], pastKey) {
				ownerKeys = append(ownerKeys, pastKey)
			}
		}
	}
	ignoresReleases := m.ListsHoldsOfContents && len(r.getSeries(m.GetState(key), firstParentEvent).facts) != 0
	for index, ownerKey := range ownerKeys {
		for _, hold := range m.findRow(ownerKey).openHolds {
			resolved, isResolved := m.resolvedHolds[hold.getAddress()]
			if isResolved && resolved == nil {
				continue
			} else if isResolved {
				hold = *resolved
			}
			if index >= currentCount && !ancestry.wasAncestorSince(ownerKey, logPrefix{hold.Time.UnixMicro(), hold.Position}) {
				continue
			}
			if !isResolved {
				m.unresolvedHolds = append(m.unresolvedHolds, hold)
			}
			if index == 0 || ignoresReleases || !m.hasInheritedRelease(key, hold) {
				holds = append(holds, hold)
			}
		}
	}
	return holds
}

// hasInheritedRelease reports whether a later event of key in the shard of hold has released it for that key.
func (m *Merger) hasInheritedRelease(key string, hold Hold) bool {
	for _, row := range m.findRow(key).shardFacts {
		if row.shard != hold.Shard {
			continue
		}
		if row.facts.hasEvictedKind(inheritedRelease) {
			m.IncompleteKeys = append(m.IncompleteKeys, key)
		}
		for f := range row.facts.ListFacts(inheritedRelease) {
			if f.GetOrder().GetPosition() > hold.Position && string(f.GetValue()) == hold.FormatInheritedReleaseType() {
				return true
			}
		}
	}
	return false
}

// ResolveHolds applies the releases that went to other rows than a hold's own. It calls resolve for each hold that the last GetShipment
// has considered, and reports whether any has ended or has a later opening. Further answers use the results.
func (m *Merger) ResolveHolds(resolve func(hold Hold, hasAllReleases bool) (resolved Hold, isOpen bool, _ error)) (isChanged bool, _ error) {
	if m.resolvedHolds == nil {
		m.resolvedHolds = map[holdAddress]*Hold{}
	}
	for _, hold := range m.unresolvedHolds {
		resolved, isOpen, err := resolve(hold, m.HasAllReleases(hold))
		if err != nil {
			return false, err
		}
		if m.resolvedHolds[hold.getAddress()] = nil; isOpen {
			m.resolvedHolds[hold.getAddress()] = &resolved
		}
		isChanged = isChanged || !isOpen || resolved.getAddress() != hold.getAddress()
	}
	return isChanged, nil
}
