package rules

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
	// Shipments is indexed by normalized key.
	Shipments  map[string]*MergedRow
	loadedKeys map[string]bool
	// FollowsQuantities also loads the parents on which only holds depend: those of a class, and those of withdrawn packings.
	// Without it, an answer has only the holds of the shipment and of the containers that it is still linked to.
	FollowsQuantities bool
	// ListsHoldsOfContents ignores the inherited releases of a key that may be a parent, since those do not cover its contents.
	ListsHoldsOfContents bool
	// relatedKeys are the parents and children of the rows added since the last read.
	relatedKeys []string
	// IncompleteKeys collects resolver.IncompleteKeys for CompleteAnswers.
	IncompleteKeys []string
	// linkedRows collects resolver.linkedRows, and checkedRows the results of TakeUncheckedKeys.
	linkedRows, checkedRows map[RowAddress]bool
	keyErasures             map[string][]shardErasure
	// resolvedHolds has the results of ResolveHolds, with nil for a hold that has ended. unresolvedHolds is its next input.
	resolvedHolds   map[holdAddress]*Hold
	unresolvedHolds []Hold
	// resolver caches the facts of parents between answers, until the rows change.
	resolver Resolver
}

// MergedRow is the state of one shipment, from its rows in several shards or under several spellings.
type MergedRow struct {
	State
	openHolds []Hold
	// isAdded has the addresses, once there was a second call of AddState.
	isAdded map[RowAddress]bool
	// unmergedFacts are those that AddState has received since the last FinishMerge, which needsMerge reports.
	unmergedFacts FactList
	needsMerge    bool
	// Addresses starts with the row of the last event.
	Addresses []RowAddress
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
	for range 2*MaxParentCount + 1 {
		keys, m.relatedKeys = slices.DeleteFunc(m.relatedKeys, m.markLoaded), nil
		if len(keys) == 0 {
			break
		}
		results, err := read(keys)
		// Facts of two shards can have equal orders. The shards' names then decide, not the query's order of them.
		for _, result := range slices.SortedStableFunc(slices.Values(results), func(a, b StoredRows) int { return cmp.Compare(a.Shard, b.Shard) }) {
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
		m.IncompleteKeys = nil
		answer()
		isRequested := map[string]bool{}
		for _, key := range m.IncompleteKeys {
			if !isComplete[key] {
				isRequested[key], isComplete[key], m.loadedKeys[key] = true, true, true
				delete(m.Shipments, key)
			}
		}
		if len(isRequested) == 0 {
			return nil
		}
		m.resolver = Resolver{}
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
			for f := range m.GetState(key).Facts.VisitFacts {
				if f.StartsLink() {
					parents[string(f.GetValue())] = true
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
	m.resolver = Resolver{}
	changedRows := map[*MergedRow]bool{}
	defer func() {
		for merged := range changedRows {
			merged.FinishMerge()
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
		for f := range added.Facts.VisitFacts {
			if f.StartsLink() || m.FollowsQuantities && f.unwrapWithdrawn().GetKind().isPacking() {
				m.relatedKeys = append(m.relatedKeys, string(f.unwrapWithdrawn().GetValue()))
			}
		}
		if len(row.State) > 0 {
			merged := m.getOrCreateRow(epcis.NormalizeIdentifier(row.Key))
			merged.AddState(RowAddress{rows.Shard, row.Key}, added)
			changedRows[merged] = true
			merged.isInMemory = merged.isInMemory || !row.IsExpired
		}
	}
	return nil
}

func decodeStoredRow(shard entry.ShardName, row StoredRow) (State, error) {
	decoded, err := DecodeState(row.State)
	if err != nil || !decoded.Facts.isWellFormed() {
		return State{}, fmt.Errorf("a custody row of %d bytes from shard %s does not decode", len(row.State), shard)
	}
	return decoded, nil
}

// ListParents returns the past and present parents in row. It returns none if the state does not decode, which AddRows reports.
func ListParents(row StoredRow) (parents []string) {
	decoded, _ := decodeStoredRow("", row)
	for f := range decoded.Facts.VisitFacts {
		if f.StartsLink() {
			parents = append(parents, string(f.GetValue()))
		}
	}
	return parents
}

func (m *Merger) getOrCreateRow(key string) *MergedRow {
	if m.Shipments == nil {
		m.Shipments = map[string]*MergedRow{}
	}
	if m.Shipments[key] == nil {
		m.Shipments[key] = &MergedRow{}
	}
	return m.Shipments[key]
}

// AddState adds a row. Call FinishMerge after the last.
func (r *MergedRow) AddState(address RowAddress, added State) {
	if len(r.Addresses) != 0 {
		if r.isAdded == nil {
			r.isAdded = map[RowAddress]bool{r.Addresses[0]: true}
		}
		if r.isAdded[address] {
			return
		}
		r.isAdded[address] = true
	}
	// No index lists an alias whose events are all erased, so only some queries would see its erasedEvent.
	if !added.HasEvents() && address.Key != epcis.NormalizeIdentifier(address.Key) {
		added.Facts = added.Facts.omitKind(erasedEvent)
	}
	r.shardFacts = append(r.shardFacts, shardFacts{address.Shard, added.Facts, added.LastPosition})
	added.shardFacts = r.shardFacts
	for _, hold := range DecodeHolds(added.Holds, address.Key) {
		hold.Shard = address.Shard
		r.openHolds = append(r.openHolds, hold)
	}
	slices.SortStableFunc(r.openHolds, func(a, b Hold) int { return a.Time.Compare(b.Time) })
	if r.Addresses = append(r.Addresses, address); len(r.Addresses) == 1 {
		r.State = added
		return
	}
	if added.lastTime > r.lastTime || added.lastTime == r.lastTime && added.LastPosition > r.LastPosition {
		r.State, added = added, r.State
		r.Addresses[0], r.Addresses[len(r.Addresses)-1] = address, r.Addresses[0]
	}
	r.LastLinkPosition = max(r.LastLinkPosition, added.LastLinkPosition)
	r.EventCount, r.unmergedFacts, r.needsMerge = r.EventCount+added.EventCount, append(r.unmergedFacts, added.Facts...), true
}

// FinishMerge merges the facts of the added rows.
func (r *MergedRow) FinishMerge() {
	if r.needsMerge {
		r.Facts, r.unmergedFacts, r.needsMerge = mergeFacts(r.Facts, r.unmergedFacts), nil, false
	}
}

func (l FactList) isWellFormed() bool {
	for len(l) >= factHeaderSize && len(l) >= fact(l).getSize() {
		f := fact(l[:fact(l).getSize()])
		if value := f.GetValue(); f.GetKind() == withdrawnLinkChange && (len(value) < factHeaderSize || len(value) != fact(value).getSize()) {
			return false
		}
		l = l[len(f):]
	}
	return len(l) == 0
}

// eventFact identifies one of the facts that an event states.
type eventFact struct {
	digest epcis.Digest
	kind   factKind
}

// mergeFacts returns the facts of both lists, without the exact matches of earlier events. A packing's
// repetition becomes a repeatedLink, and the exact match of a declaration a withdrawnEvent.
func mergeFacts(a, b FactList) (merged FactList) {
	all := appendAmbiguousRepeats(slices.Collect(slices.Concat(a, b).VisitFacts))
	slices.SortStableFunc(all, func(x, y fact) int {
		if result := compareOrders(y.GetOrder(), x.GetOrder()); result != 0 {
			return result
		}
		// Of two links of one event, the one whose planner has read more is kept.
		return cmp.Compare(x.getIdentity().comparedThrough, y.getIdentity().comparedThrough)
	})
	firstIndexes := map[eventFact]int{}
	for index, f := range all {
		firstIndexes[eventFact{f.getDigest(), f.GetKind()}] = index
	}
	for index, f := range all {
		kind := f.GetKind()
		_, hasWithdrawal := firstIndexes[eventFact{f.getDigest(), Withdrawal}]
		isRepeated, isWithdrawn := firstIndexes[eventFact{f.getDigest(), kind}] != index, hasWithdrawal && kind != Withdrawal
		if f.hasIdentity() && isWithdrawn && kind.changesLink() {
			merged = appendWithdrawnLinkChange(merged, f)
		}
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

// GetShipment returns the custody of a loaded key, or nil if it has neither an event in memory nor a hold.
func (m *Merger) GetShipment(key string) *Shipment {
	row := m.findRow(key)
	isLive := row.isInMemory && row.HasEvents()
	if m.unresolvedHolds = nil; !isLive && len(row.openHolds) == 0 && (!m.FollowsQuantities || len(row.Addresses) == 0) {
		return nil
	}
	r, key := &m.resolver, epcis.NormalizeIdentifier(key)
	r.Rows, r.IncompleteKeys, r.keyErasures, r.followsQuantities = m, nil, m.keyErasures, m.FollowsQuantities
	defer func() { m.IncompleteKeys = append(m.IncompleteKeys, r.IncompleteKeys...) }()
	holds := m.listHolds(key)
	if !isLive && len(row.openHolds) == 0 && len(holds) == 0 {
		return nil
	}
	shipment := r.buildShipment(key, &row.State)
	m.addLinkedRows(r.linkedRows)
	if shipment.Holds = holds; !isLive {
		// The key has left memory, so no list of holdings can have it.
		shipment.Holder, shipment.HolderTime = "", time.Time{}
	}
	shipment.Key, shipment.Shard, shipment.Rows, shipment.IsOnCustomsHold = row.Addresses[0].Key, row.Addresses[0].Shard, row.Addresses, len(shipment.Holds) > 0
	return shipment
}

// FindHeldKeys maps the Shipment.Key of each loaded shipment that party holds to its HolderTime.
func (m *Merger) FindHeldKeys(party string) map[string]time.Time {
	party, holderTimes := epcis.NormalizeIdentifier(party), map[string]time.Time{}
	r := &Resolver{Rows: m, keyErasures: m.keyErasures}
	for key, row := range m.Shipments {
		if !row.isInMemory {
			continue
		}
		if latest := r.FindPossession(key, &row.State); string(latest.Holder) == party {
			holderTimes[row.Addresses[0].Key] = ConvertTime(latest.Order.Time)
			m.addLinkedRows(r.linkedRows)
		}
	}
	m.IncompleteKeys = append(m.IncompleteKeys, r.IncompleteKeys...)
	return holderTimes
}

// HasAllReleases reports whether the loaded rows show that no other spelling has an event in the shard of hold.
func (m *Merger) HasAllReleases(hold Hold) bool {
	isOtherSpelling := func(address RowAddress) bool { return address.Shard == hold.Shard && address.Key != hold.Key }
	return hold.Key == epcis.NormalizeIdentifier(hold.Key) && !epcis.HasUnlistedSpellings(hold.Key) && !slices.ContainsFunc(m.findRow(hold.Key).Addresses, isOtherSpelling)
}

func (m *Merger) findRow(key string) *MergedRow {
	if row := m.Shipments[epcis.NormalizeIdentifier(key)]; row != nil {
		return row
	}
	return &MergedRow{}
}

// GetState returns the merged state of key, or the zero state.
func (m *Merger) GetState(key string) *State { return &m.findRow(key).State }
