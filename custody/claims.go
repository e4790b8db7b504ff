package custody

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"
)

// maxReplayedFactCount bounds the facts that the replay for one shipment visits. Past it, the holder is unknown.
const maxReplayedFactCount = 1 << 22

// Claim is a hand-over that does not count, because the party of its grant was not the holder.
type Claim struct {
	// Holder is the party that the event names, and Party that of its grant.
	Holder string `json:"holder"`
	Party  string `json:"party"`
	// Position and Time are the log's.
	Position uint64    `json:"position"`
	Time     time.Time `json:"timestamp"`
}

func compareLogOrders(a, b eventOrder) int {
	return cmp.Or(cmp.Compare(a.logTime, b.logTime), cmp.Compare(a.address, b.address))
}

// changesHolder reports whether facts of the kind can change a holder, and so record their grant's party.
func (k factKind) changesHolder() bool {
	k &^= uncertainEndFlag
	return k == handOver || aggregated <= k && k <= associationEmptied
}

// getParty returns the party of the event's grant, which is empty if it has none.
func (f fact) getParty() []byte {
	if !f.getKind().changesHolder() {
		return nil
	}
	return f[f.getQuantityOffset():f.getValueOffset()]
}

func (l factList) hasParty() bool {
	for f := range l.visitFacts {
		if len(f.getParty()) != 0 {
			return true
		}
	}
	return false
}

// keyedFact is a fact of the row of key.
type keyedFact struct {
	key string
	fact
}

// replayedRow has the facts of one key that count so far.
type replayedRow struct {
	original *state
	facts    []fact
	// current is nil after a change of facts.
	current *state
}

// claimReplay decides which facts of parties count. It judges each by the facts that precede it in the log, not by event
// time, since a signer chooses that and could predate every holder. It is the rowSource of the facts that count so far.
type claimReplay struct {
	parent *resolver
	rows   map[string]*replayedRow
	// pending has the facts with changesHolder of all rows.
	pending []keyedFact
	// possessions caches findPossession.
	possessions  map[string]possession
	visitCount   int
	linkedRows   map[RowAddress]bool
	isIncomplete map[string]bool
}

// replayClaims is findPossession for a shipment whose holder depends on the facts of a party.
func (r *resolver) replayClaims(key string, shipment *state) possession {
	replay := &claimReplay{parent: r, rows: map[string]*replayedRow{}, possessions: map[string]possession{}, linkedRows: map[RowAddress]bool{}, isIncomplete: map[string]bool{}}
	latest := possession{order: minOrder}
	if replay.loadRows(key, shipment) {
		latest = replay.applyPending(key)
	}
	r.linkedRows, r.incompleteKeys = slices.Collect(maps.Keys(replay.linkedRows)), slices.AppendSeq(r.incompleteKeys, maps.Keys(replay.isIncomplete))
	return latest
}

// loadRows adds the shipment and its past and present ancestors, and reports whether they are within maxParentCount.
func (c *claimReplay) loadRows(key string, shipment *state) bool {
	c.rows[key] = &replayedRow{original: shipment}
	for queue := []string{key}; len(queue) != 0 && len(c.rows) <= maxParentCount+1; queue = queue[1:] {
		row := c.rows[queue[0]]
		for f := range row.original.facts.visitFacts {
			if !f.getKind().changesHolder() {
				row.facts = append(row.facts, f)
				continue
			}
			if c.pending = append(c.pending, keyedFact{queue[0], f}); f.startsLink() && c.rows[string(f.getValue())] == nil {
				parentKey := string(f.getValue())
				c.rows[parentKey], queue = &replayedRow{original: c.parent.getState(parentKey)}, append(queue, parentKey)
			}
		}
		// Whether a fact counts can depend on any earlier one.
		if row.original.facts.getEvictedKinds() != 0 {
			c.isIncomplete[queue[0]] = true
		}
	}
	slices.SortStableFunc(c.pending, func(a, b keyedFact) int { return compareLogOrders(a.getOrder(), b.getOrder()) })
	return len(c.rows) <= maxParentCount+1
}

// applyPending returns the possession of key after all events, and sets the resolver's claims.
func (c *claimReplay) applyPending(key string) possession {
	var claims []fact
	previous, isSelfAssigned := possession{order: minOrder}, false
	for len(c.pending) != 0 {
		if c.visitCount > maxReplayedFactCount {
			return possession{order: minOrder}
		}
		event := c.takeEvent()
		if claim := c.applyEvent(event); claim != nil && event[0].key == key {
			claims = append(claims, claim)
		}
		if !c.parent.omitsSelfAssigned {
			continue
		}
		if current, party := c.findPossession(key), event[0].getParty(); current.order != previous.order {
			isSelfAssigned = bytes.Equal(current.holder, party) && (isSelfAssigned || !bytes.Equal(previous.holder, party))
			previous = current
		}
	}
	clear(c.possessions)
	latest := c.findPossession(key)
	c.parent.claims = slices.DeleteFunc(claims, func(f fact) bool { return compareLogOrders(f.getOrder(), latest.order) < 0 })
	if isSelfAssigned {
		latest.holder = nil
	}
	return latest
}

// takeEvent removes the facts of the first pending event.
func (c *claimReplay) takeEvent() (event []keyedFact) {
	count := 1
	for count < len(c.pending) && c.pending[count].key == c.pending[0].key && c.pending[count].getOrder() == c.pending[0].getOrder() {
		count++
	}
	event, c.pending = c.pending[:count], c.pending[count:]
	return event
}

// applyEvent adds what counts of one event's facts, and returns its hand-over if that is a claim.
func (c *claimReplay) applyEvent(event []keyedFact) (claim fact) {
	key, party, before := event[0].key, event[0].getParty(), possession{order: minOrder}
	if len(party) != 0 {
		before = c.findPossession(key)
	}
	for _, f := range event {
		switch kind := f.getKind(); {
		case before.order == minOrder, bytes.Equal(before.holder, party):
			c.addFact(key, f.fact)
		case kind == handOver && len(before.holder) == 0:
			// The party may be the unknown holder.
			c.addFact(key, appendUncertainFact(nil, f.fact))
			claim = f.fact
		case kind == handOver:
			if !bytes.Equal(before.holder, f.getValue()) {
				claim = f.fact
			}
		case !f.startsLink():
			// At its log time, an unpacking cannot return the child to an earlier holder.
			unpacking := f.getStatement()
			unpacking.statedTime = unpacking.order.logTime
			c.addFact(key, unpacking.appendFact(nil, kind, string(f.getValue())))
		}
	}
	return claim
}

func (c *claimReplay) addFact(key string, f fact) {
	row := c.rows[key]
	row.facts, row.current = append(row.facts, f), nil
	latest, isCached := c.possessions[key]
	if clear(c.possessions); isCached && f.getKind() == handOver {
		latest.keepLater(possession{f.getValue(), f.getOrder()})
		c.possessions[key] = latest
	}
}

func (c *claimReplay) findPossession(key string) possession {
	latest, isCached := c.possessions[key]
	if !isCached {
		r := resolver{rows: c, keyErasures: c.parent.keyErasures, isReplay: true}
		latest = r.findPossession(key, c.getState(key))
		c.possessions[key] = latest
		for _, incompleteKey := range r.incompleteKeys {
			c.isIncomplete[incompleteKey] = true
		}
		for _, address := range r.linkedRows {
			c.linkedRows[address] = true
		}
	}
	return latest
}

func (c *claimReplay) getState(key string) *state {
	row := c.rows[key]
	if c.visitCount += len(row.facts); row.current == nil {
		slices.SortFunc(row.facts, func(a, b fact) int { return compareOrders(a.getOrder(), b.getOrder()) })
		row.current = new(*row.original)
		row.current.facts = make(factList, 0, len(row.original.facts))
		for _, f := range slices.Backward(row.facts) {
			row.current.facts = append(row.current.facts, f...)
		}
	}
	return row.current
}

// countDisclosedAncestors returns how many leading keys of ancestry, a result of listAncestry, have holds that holder may read.
// A party can pack into any container, so its packing discloses only one that it, or holder, has received.
func (r *resolver) countDisclosedAncestors(ancestry []string, holder string) int {
	// packingParties is indexed by the parent's key. A packing of a quantity records no party, and so may be any party's.
	packingParties, hasQuantity := map[string][]string{}, map[string]bool{}
	for index, key := range ancestry {
		row := r.getState(key)
		if index > 0 {
			parentHolder := string(r.findPossession(key, row).holder)
			isOtherParty := func(party string) bool { return party != "" && party != parentHolder }
			if parentHolder != holder && (hasQuantity[key] || slices.ContainsFunc(packingParties[key], isOtherParty)) {
				return index
			}
		}
		for f := range row.facts.visitFacts {
			if parentKey := string(f.getValue()); f.startsLink() {
				packingParties[parentKey] = append(packingParties[parentKey], string(f.getParty()))
			} else if f.getKind().hasQuantity() {
				hasQuantity[parentKey] = true
			}
		}
	}
	return len(ancestry)
}

// listClaims returns the latest MaxFactCount claims of the last findPossession.
func (r *resolver) listClaims() (claims []Claim) {
	for _, f := range r.claims[max(len(r.claims)-MaxFactCount, 0):] {
		order := f.getOrder()
		claims = append(claims, Claim{Holder: string(f.getValue()), Party: string(f.getParty()), Position: order.getPosition(), Time: convertTime(order.logTime)})
	}
	return claims
}
