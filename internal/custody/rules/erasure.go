package rules

import (
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ErasureComparison compares the holds of shipments before and after the erasure that their histories plan.
// It caches results, so use a new one after a history has changed.
type ErasureComparison struct {
	// Histories maps a normalized key to the histories of its spellings in all shards. It may gain keys between calls of ListDependencies.
	Histories map[string][]*History
	// Predecessors maps a port to its country's shard, if a query of the port covers that.
	Predecessors map[entry.ShardName]entry.ShardName

	parentKeys map[string][]string
	resolvers  map[scenario]*Resolver
}

// allShards is a field of a scenario that selects every shard.
const allShards entry.ShardName = "*"

// scenario is one query, at one stage of the erasure.
type scenario struct {
	// queriedShard is queried with its predecessor.
	queriedShard entry.ShardName
	// erasedShard has saved its tombstones, and no other shard has. It is empty before the erasure.
	erasedShard entry.ShardName
}

// ChangedHold is an open hold that a shipment has only before an erasure, or only after it.
type ChangedHold struct {
	Hold Hold
	// Owner is the history that opened the hold.
	Owner *History
	// IsAdded reports that the shipment has the hold only after the erasure.
	IsAdded bool
	// IsOfContents reports that the shipment keeps the hold, but that the erasure can change which contents it has.
	IsOfContents bool
}

// GetDecidingOpening returns the opening of Hold that another row's release must follow. If all of Owner's events
// are erased, Hold.Key may be another spelling, whose history lacks the later openings, so the result is the last one.
func (c ChangedHold) GetDecidingOpening() Hold {
	hold := c.Hold
	if c.Owner.getState(false).EventCount != 0 {
		return hold
	}
	for _, event := range c.Owner.events {
		if name, change := ParseHoldType(event.Type); change == HoldOpened && event.Position > hold.Position && (name == hold.Name || hold.Name == OverflowHoldName) {
			hold.Position, hold.Time = event.Position, event.Timestamp
		}
	}
	return hold
}

// scenarioRows is the rowSource of a scenario.
type scenarioRows struct {
	comparison *ErasureComparison
	scenario   scenario
	// onlyKey, unless empty, is the only key with a row.
	onlyKey string
	states  map[string]*State
}

func (r *scenarioRows) GetState(key string) *State {
	if r.states[key] == nil {
		merged := &MergedRow{}
		for _, history := range r.comparison.listHistories(r.scenario, key) {
			if r.onlyKey == "" || r.onlyKey == key {
				// The hash also tells apart the rows whose keys are erased.
				merged.AddState(RowAddress{history.Shard, string(history.KeyHash[:])}, *history.getState(r.scenario.isErased(history)))
			}
		}
		merged.FinishMerge()
		r.states[key] = &merged.State
	}
	return r.states[key]
}

func (s scenario) isErased(history *History) bool {
	return s.erasedShard == allShards || s.erasedShard == history.Shard
}

func (c *ErasureComparison) listHistories(s scenario, key string) (histories []*History) {
	for _, history := range c.Histories[key] {
		if !history.IsEmpty() && (s.queriedShard == allShards || s.queriedShard == history.Shard || c.Predecessors[s.queriedShard] == history.Shard) {
			histories = append(histories, history)
		}
	}
	return histories
}

func (c *ErasureComparison) newResolver(s scenario, onlyKey string) *Resolver {
	return &Resolver{Rows: &scenarioRows{c, s, onlyKey, map[string]*State{}}, followsQuantities: true}
}

// listScenarios returns the scenarios after the erasure, or a part of it, that can give distinct answers from the rows of keys.
func (c *ErasureComparison) listScenarios(keys ...string) (scenarios []scenario) {
	hasTargets := map[entry.ShardName]bool{}
	for _, key := range keys {
		for _, history := range c.listHistories(scenario{queriedShard: allShards}, key) {
			hasTargets[history.Shard] = hasTargets[history.Shard] || len(history.targets) != 0
		}
	}
	if scenarios = []scenario{{allShards, allShards}}; len(hasTargets) < 2 {
		return scenarios
	}
	for _, shard := range slices.Sorted(maps.Keys(hasTargets)) {
		if scenarios = append(scenarios, scenario{shard, allShards}); hasTargets[shard] {
			scenarios = append(scenarios, scenario{allShards, shard}, scenario{shard, shard})
		}
		if predecessor := c.Predecessors[shard]; hasTargets[predecessor] {
			scenarios = append(scenarios, scenario{shard, predecessor})
		}
	}
	return scenarios
}

// listPossibleParents returns the parents that key has in any scenario, unless their own events end the links.
func (c *ErasureComparison) listPossibleParents(key string) []string {
	if parentKeys, isCached := c.parentKeys[key]; isCached || c.Histories[key] == nil {
		return parentKeys
	}
	var parentKeys []string
	for _, after := range c.listScenarios(key) {
		for _, s := range []scenario{{queriedShard: after.queriedShard}, after} {
			r := c.newResolver(s, key)
			parentKeys = slices.AppendSeq(append(parentKeys, r.listAncestry(key)[1:]...), maps.Keys(r.getState(key).Facts.groupQuantityFacts()))
		}
	}
	if slices.Sort(parentKeys); c.parentKeys == nil {
		c.parentKeys = map[string][]string{}
	}
	c.parentKeys[key] = slices.Compact(parentKeys)
	return c.parentKeys[key]
}

// ListDependencies returns key, followed by the keys whose events can change its holds before or after the erasure.
// The result is complete once Histories has all of them.
func (c *ErasureComparison) ListDependencies(key string) []string {
	return c.addAncestors([]string{key})
}

// DependsOnErasures reports whether a further erasure in shard, after the planned one, can change which containers key or its contents are in.
func (c *ErasureComparison) DependsOnErasures(key string, shard entry.ShardName) bool {
	return slices.ContainsFunc(c.Histories[key], (*History).keepsPackingOrEmptying) &&
		slices.ContainsFunc(c.Histories[key], func(history *History) bool { return history.Shard == shard && len(history.listLinkTargets(false)) != 0 })
}

// HasAnyOpenHold reports whether a history of any of keys has an open hold of its own before the erasure.
func (c *ErasureComparison) HasAnyOpenHold(keys []string) bool {
	return slices.ContainsFunc(keys, func(key string) bool { return slices.ContainsFunc(c.Histories[key], (*History).HasOpenHold) })
}

// ListAllContainers returns key, and recursively its ListPossibleOwners: the keys whose holds any erasures can give to it.
// The result is complete once Histories has all of them.
func (c *ErasureComparison) ListAllContainers(key string) []string {
	keys, isListed := []string{key}, map[string]bool{key: true}
	for index := 0; index < len(keys); index++ {
		for _, owner := range c.ListPossibleOwners(keys[index]) {
			if !isListed[owner] {
				keys, isListed[owner] = append(keys, owner), true
			}
		}
	}
	return keys
}

// addAncestors appends to the distinct keys their listPossibleParents, recursively.
func (c *ErasureComparison) addAncestors(keys []string) []string {
	isListed := map[string]bool{}
	for _, key := range keys {
		isListed[key] = true
	}
	for index := 0; index < len(keys); index++ {
		for _, parentKey := range c.listPossibleParents(keys[index]) {
			if !isListed[parentKey] {
				keys, isListed[parentKey] = append(keys, parentKey), true
			}
		}
	}
	return keys
}

// ListChangedHolds returns the changes to the holds of key and of its contents, in a query of any one shard or of all. It also returns
// the holds that are lost if only one shard saves its tombstones. isOpen applies the releases of other rows
// that a query of queriedShard covers, which is empty for a query of all shards.
func (c *ErasureComparison) ListChangedHolds(key string, isOpen func(change ChangedHold, queriedShard entry.ShardName) bool) (changes []ChangedHold) {
	dependencies := c.ListDependencies(key)
	if !c.HasAnyOpenHold(dependencies) {
		return nil
	}
	indexes := map[holdID]int{}
	addChange := func(change ChangedHold, queriedShard entry.ShardName) {
		if queriedShard == allShards {
			queriedShard = ""
		}
		if !isOpen(change, queriedShard) {
			return
		}
		if index, isListed := indexes[change.getID()]; !isListed {
			indexes[change.getID()], changes = len(changes), append(changes, change)
		} else if !change.IsAdded && !change.IsOfContents {
			changes[index] = change
		}
	}
	for _, after := range c.listScenarios(dependencies...) {
		before := scenario{queriedShard: after.queriedShard}
		earlierHolds, laterHolds := c.listHolds(before, key), c.listHolds(after, key)
		isEarlier, isLater, changesContents := mapHoldIDs(earlierHolds), mapHoldIDs(laterHolds), c.mayChangeContents(before, after, key)
		for _, change := range earlierHolds {
			if change.IsOfContents = isLater[change.getID()]; !change.IsOfContents || changesContents {
				addChange(change, after.queriedShard)
			}
		}
		for _, change := range laterHolds {
			if change.IsAdded = true; !isEarlier[change.getID()] && after.erasedShard == allShards {
				addChange(change, after.queriedShard)
			}
		}
	}
	return changes
}

type holdID struct {
	owner    *History
	name     string
	position uint64
}

func (c ChangedHold) getID() holdID { return holdID{c.Owner, c.Hold.Name, c.Hold.Position} }

func mapHoldIDs(holds []ChangedHold) map[holdID]bool {
	isListed := map[holdID]bool{}
	for _, hold := range holds {
		isListed[hold.getID()] = true
	}
	return isListed
}

func (c *ErasureComparison) getResolver(s scenario) *Resolver {
	if c.resolvers == nil {
		c.resolvers = map[scenario]*Resolver{}
	}
	if c.resolvers[s] == nil {
		c.resolvers[s] = c.newResolver(s, "")
	}
	return c.resolvers[s]
}

func (c *ErasureComparison) listHolds(s scenario, key string) (holds []ChangedHold) {
	for _, ancestor := range c.getResolver(s).listAncestry(key) {
		for _, history := range c.listHistories(s, ancestor) {
			for _, hold := range DecodeHolds(history.getState(s.isErased(history)).Holds, history.Key) {
				hold.Shard = history.Shard
				holds = append(holds, ChangedHold{Hold: hold, Owner: history})
			}
		}
	}
	return holds
}

// mayChangeContents reports whether a child's link to key can last in only one of two scenarios. No history lists the children,
// so it compares all that listAncestry reads of a parent: the erasure of its key, and its emptyings.
// Any key can be a parent, since a packing's copy for the parent can be in another shard or missing.
func (c *ErasureComparison) mayChangeContents(before, after scenario, key string) bool {
	if slices.ContainsFunc(c.listHistories(after, key), func(history *History) bool {
		return after.isErased(history) && history.getKeyErasure() != 0
	}) {
		return true
	}
	summarizeEmptyings := func(s scenario, kinds relation) (latest eventOrder, hasUncertain bool) {
		r := c.getResolver(s)
		if facts := r.getSeries(r.getState(key), kinds.emptied).facts; len(facts) != 0 {
			latest = facts[0].GetOrder()
		}
		return latest, r.getSeries(r.getState(key), kinds.emptied|uncertainEndFlag).hasFactAfter(minOrder)
	}
	return slices.ContainsFunc(relations[:], func(kinds relation) bool {
		earlier, wasUncertain := summarizeEmptyings(before, kinds)
		later, isUncertain := summarizeEmptyings(after, kinds)
		return earlier != later || wasUncertain != isUncertain
	})
}
