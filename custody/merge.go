package custody

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// RowAddress names a row.
type RowAddress struct {
	Shard entry.ShardName `json:"shard"`
	Key   string          `json:"key"`
}

// Merger answers for shipments whose rows are in several shards or under several spellings. Their
// hand-overs, packings and corrections count as those of one row. The zero value is empty.
type Merger struct {
	// shipments is indexed by normalized key.
	shipments  map[string]*mergedRow
	loadedKeys map[string]bool
	// followsQuantities also loads the parents that have some of a class. Only its holds depend on them.
	followsQuantities bool
	// omitsSelfAssigned is Reader.OmitsSelfAssigned.
	omitsSelfAssigned bool
	// relatedKeys are the parents and children of the rows added since the last read.
	relatedKeys []string
	// incompleteKeys collects resolver.incompleteKeys for CompleteAnswers.
	incompleteKeys []string
	// linkedRows collects resolver.linkedRows, and checkedRows the results of TakeUncheckedKeys.
	linkedRows, checkedRows map[RowAddress]bool
	keyErasures             map[string][]shardErasure
	// resolver caches the facts of parents between answers, until the rows change.
	resolver resolver
}

type mergedRow struct {
	state
	openHolds []Hold
	// isAdded has the addresses, once there was a second call of addState.
	isAdded map[RowAddress]bool
	// unmergedFacts are those that addState has received since the last finishMerge, which needsMerge reports.
	unmergedFacts factList
	needsMerge    bool
	// addresses starts with the row of the last event.
	addresses []RowAddress
	// isInMemory reports that a Merger has added a row whose IsExpired is false.
	isInMemory bool
}

// LoadKeys adds the rows that read returns for keys, and then for their parents and listed children.
func (m *Merger) LoadKeys(keys []string, read func(keys []string) ([]StoredRows, error)) error {
	if m.loadedKeys == nil {
		m.loadedKeys = map[string]bool{}
	}
	m.relatedKeys = slices.Clone(keys)
	// An answer depends on the ancestors of a key's descendants.
	for range 2*maxParentCount + 1 {
		keys, m.relatedKeys = slices.DeleteFunc(m.relatedKeys, m.markLoaded), nil
		if len(keys) == 0 {
			break
		}
		results, err := read(keys)
		for _, result := range results {
			err = cmp.Or(err, m.AddRows(result))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// CompleteAnswers calls answer, which queries m, until no result depends on a fact that a row has
// evicted or on the erasure of a key. read must return rows at the positions of those that m has.
func (m *Merger) CompleteAnswers(answer func(), read func(keys []string, hasAllFacts bool) ([]StoredRows, error)) error {
	for isComplete := map[string]bool{}; ; {
		m.incompleteKeys = nil
		answer()
		isRequested := map[string]bool{}
		for _, key := range m.incompleteKeys {
			if !isComplete[key] {
				isRequested[key], isComplete[key], m.loadedKeys[key] = true, true, true
				delete(m.shipments, key)
			}
		}
		if len(isRequested) == 0 {
			return nil
		}
		m.resolver = resolver{}
		var keys []string
		for key := range m.loadedKeys {
			if isRequested[epcis.NormalizeIdentifier(key)] {
				keys = append(keys, key)
				delete(m.loadedKeys, key)
			}
		}
		readCount := 0
		err := m.LoadKeys(keys, func(keys []string) ([]StoredRows, error) {
			readCount++
			return read(keys, readCount == 1)
		})
		if err != nil {
			return err
		}
	}
}

// HasAncestorLevels reports whether one of keys may have a chain of levelCount distinct ancestors, past or present.
func (m *Merger) HasAncestorLevels(keys []string, levelCount int) bool {
	ancestors := map[string]bool{}
	for range levelCount {
		parents := map[string]bool{}
		for _, key := range keys {
			for f := range m.getState(key).facts.visitFacts {
				if f.startsLink() {
					parents[string(f.getValue())] = true
				}
			}
		}
		maps.Copy(ancestors, parents)
		keys = slices.Collect(maps.Keys(parents))
	}
	return len(keys) != 0 && len(ancestors) >= levelCount
}

func (m *Merger) markLoaded(key string) (wasLoaded bool) {
	wasLoaded, m.loadedKeys[key] = m.loadedKeys[key], true
	return wasLoaded
}

// AddRows adds those of rows that it does not have.
func (m *Merger) AddRows(rows StoredRows) error {
	m.resolver = resolver{}
	changedRows := map[*mergedRow]bool{}
	defer func() {
		for merged := range changedRows {
			if merged.finishMerge(); m.followsQuantities {
				m.relatedKeys = slices.AppendSeq(m.relatedKeys, maps.Keys(new(resolver).getEffectiveState(&merged.state).facts.groupQuantityFacts()))
			}
		}
	}()
	for _, row := range rows.Rows {
		added, err := decodeStoredRow(rows.Shard, row)
		if err != nil {
			return err
		}
		for _, child := range row.ChildKeys {
			m.relatedKeys = append(m.relatedKeys, string(child))
		}
		for f := range added.facts.visitFacts {
			if f.startsLink() {
				m.relatedKeys = append(m.relatedKeys, string(f.getValue()))
			}
		}
		if len(row.State) > 0 {
			merged := m.getOrCreateRow(epcis.NormalizeIdentifier(row.Key))
			merged.addState(RowAddress{rows.Shard, row.Key}, added)
			changedRows[merged] = true
			merged.isInMemory = merged.isInMemory || !row.IsExpired
		}
	}
	return nil
}

func decodeStoredRow(shard entry.ShardName, row StoredRow) (state, error) {
	decoded, err := decodeState(row.State)
	if err != nil || !decoded.facts.isWellFormed() {
		return state{}, fmt.Errorf("a custody row of %d bytes from shard %s does not decode", len(row.State), shard)
	}
	return decoded, nil
}

func (m *Merger) getOrCreateRow(key string) *mergedRow {
	if m.shipments == nil {
		m.shipments = map[string]*mergedRow{}
	}
	if m.shipments[key] == nil {
		m.shipments[key] = &mergedRow{}
	}
	return m.shipments[key]
}

// addState adds a row. Call finishMerge after the last.
func (r *mergedRow) addState(address RowAddress, added state) {
	if len(r.addresses) != 0 {
		if r.isAdded == nil {
			r.isAdded = map[RowAddress]bool{r.addresses[0]: true}
		}
		if r.isAdded[address] {
			return
		}
		r.isAdded[address] = true
	}
	// No index lists an alias whose events are all erased, so only some queries would see its erasedEvent.
	if added.eventCount == 0 && address.Key != epcis.NormalizeIdentifier(address.Key) {
		added.facts = added.facts.omitKind(erasedEvent)
	}
	r.shardFacts = append(r.shardFacts, shardFacts{address.Shard, added.facts, added.lastPosition})
	added.shardFacts = r.shardFacts
	for _, hold := range decodeHolds(added.holds, address.Key) {
		hold.Shard = address.Shard
		r.openHolds = append(r.openHolds, hold)
	}
	slices.SortStableFunc(r.openHolds, func(a, b Hold) int { return a.Time.Compare(b.Time) })
	if r.addresses = append(r.addresses, address); len(r.addresses) == 1 {
		r.state = added
		return
	}
	if added.lastTime > r.lastTime || added.lastTime == r.lastTime && added.lastPosition > r.lastPosition {
		r.state, added = added, r.state
		r.addresses[0], r.addresses[len(r.addresses)-1] = address, r.addresses[0]
	}
	r.eventCount, r.unmergedFacts, r.needsMerge = r.eventCount+added.eventCount, append(r.unmergedFacts, added.facts...), true
}

func (r *mergedRow) finishMerge() {
	if r.needsMerge {
		r.facts, r.unmergedFacts, r.needsMerge = mergeFacts(r.facts, r.unmergedFacts), nil, false
	}
}

func (l factList) isWellFormed() bool {
	for len(l) >= factHeaderSize && len(l) >= fact(l).getSize() {
		l = l[fact(l).getSize():]
	}
	return len(l) == 0
}

// mergeFacts returns the facts of both lists, without the exact matches of earlier events. A packing's
// repetition becomes a repeatedLink, and the exact match of a declaration a withdrawnEvent.
func mergeFacts(a, b factList) (merged factList) {
	all := appendAmbiguousRepeats(slices.Collect(slices.Concat(a, b).visitFacts))
	slices.SortStableFunc(all, func(x, y fact) int { return compareOrders(y.getOrder(), x.getOrder()) })
	type eventFact struct {
		digest epcis.Digest
		kind   factKind
	}
	firstIndexes := map[eventFact]int{}
	for index, f := range all {
		firstIndexes[eventFact{f.getDigest(), f.getKind()}] = index
	}
	for index, f := range all {
		kind := f.getKind()
		_, hasWithdrawal := firstIndexes[eventFact{f.getDigest(), withdrawal}]
		isRepeated, isWithdrawn := firstIndexes[eventFact{f.getDigest(), kind}] != index, hasWithdrawal && kind != withdrawal
		switch {
		case !f.hasIdentity(), !isRepeated && !isWithdrawn:
			merged = append(merged, f...)
		case !isRepeated:
			merged = f.getStatement().appendFact(merged, withdrawnEvent, "")
		case !isWithdrawn && (kind.isPacking() || kind == repeatedLink):
			merged = f.getStatement().appendFact(merged, repeatedLink, "")
		}
	}
	return merged
}

// GetShipment returns the custody of a loaded key, or nil if its rows in memory have neither an
// event nor a hold.
func (m *Merger) GetShipment(key string) *Shipment {
	row := m.findRow(key)
	isLive := row.isInMemory && row.eventCount != 0
	if !isLive && len(row.openHolds) == 0 {
		return nil
	}
	r, key := &m.resolver, epcis.NormalizeIdentifier(key)
	r.rows, r.incompleteKeys, r.keyErasures, r.followsQuantities = m, nil, m.keyErasures, m.followsQuantities
	r.omitsSelfAssigned = m.omitsSelfAssigned
	shipment := r.buildShipment(key, &row.state)
	m.addLinkedRows(r.linkedRows)
	if !isLive {
		// Erasure has removed the key from memory, so no list of holdings can have it.
		shipment.Holder, shipment.HolderTime = "", time.Time{}
	}
	ancestry := r.listAncestry(key)
	if m.omitsSelfAssigned {
		count := r.countDisclosedAncestors(ancestry, shipment.Holder)
		ancestry, shipment.OmitsContainerHolds = ancestry[:count], count < len(ancestry)
	}
	for _, ancestor := range ancestry {
		shipment.Holds = append(shipment.Holds, m.findRow(ancestor).openHolds...)
	}
	m.incompleteKeys = append(m.incompleteKeys, r.incompleteKeys...)
	shipment.Key, shipment.Shard, shipment.Rows, shipment.IsOnCustomsHold = row.addresses[0].Key, row.addresses[0].Shard, row.addresses, len(shipment.Holds) > 0
	return shipment
}

// FindHeldKeys maps the Shipment.Key of each loaded shipment that party holds to its HolderTime.
func (m *Merger) FindHeldKeys(party string) map[string]time.Time {
	party, holderTimes := epcis.NormalizeIdentifier(party), map[string]time.Time{}
	r := &resolver{rows: m, keyErasures: m.keyErasures, omitsSelfAssigned: m.omitsSelfAssigned}
	for key, row := range m.shipments {
		if !row.isInMemory {
			continue
		}
		if latest := r.findPossession(key, &row.state); string(latest.holder) == party {
			holderTimes[row.addresses[0].Key] = convertTime(latest.order.time)
			m.addLinkedRows(r.linkedRows)
		}
	}
	m.incompleteKeys = append(m.incompleteKeys, r.incompleteKeys...)
	return holderTimes
}

func (m *Merger) findRow(key string) *mergedRow {
	if row := m.shipments[epcis.NormalizeIdentifier(key)]; row != nil {
		return row
	}
	return &mergedRow{}
}

func (m *Merger) getState(key string) *state { return &m.findRow(key).state }
