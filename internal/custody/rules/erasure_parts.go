package rules

import (
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// maxCombinedParts limits the parts of one shipment whose subsets are compared.
const maxCombinedParts = 8

// erasurePart has targets in history that are saved together or not at all.
type erasurePart struct {
	history *History
	targets []entry.Target
}

// ErasureParts has the parts of the erasures of one shipment, of which any subset can be saved.
type ErasureParts struct {
	key string
	// planned divides the planned targets. concurrent has what other erasures can save without a failure of the planned tombstones' conditions.
	planned, concurrent []erasurePart
}

// IsAtomic reports that the planned erasure of the shipment is saved whole or not at all.
func (p ErasureParts) IsAtomic() bool { return len(p.planned) < 2 }

// HasCombinations reports whether the shipment can reach another state than those before and after the planned erasure.
func (p ErasureParts) HasCombinations() bool {
	return len(p.planned) != 0 && len(p.planned)+len(p.concurrent) > 1
}

// changesLink reports whether event packs or unpacks its key, empties it, or declares such an event an error.
func changesLink(event *Event) bool {
	facts, _ := epcis.ParseFacts(event.Key, event.Payload)
	return facts.Packing != 0 || facts.UnpacksAll
}

// listLinkTargets returns a target for each event that changesLink, and whose result of isCovered is the given one.
func (h *History) listLinkTargets(isCovered bool) (targets []entry.Target) {
	for _, event := range h.events {
		if h.isCovered(&event) == isCovered && changesLink(&event) {
			targets = append(targets, entry.Target{KeyHash: h.KeyHash, Position: event.Position, Index: event.Index})
		}
	}
	return targets
}

func (h *History) listSingleParts(targets []entry.Target) (parts []erasurePart) {
	for _, target := range targets {
		parts = append(parts, erasurePart{h, []entry.Target{target}})
	}
	return parts
}

// ListParts returns the ErasureParts of key. ordersTombstones reports whether a condition in a shard can watch entry.AnyTombstone.
//
// Of two erasures that change a hold only together, it is enough that one is refused. So that of whole keys,
// which is the common one, is combined with no erasure of single events.
func (c *ErasureComparison) ListParts(key string, ordersTombstones func(entry.ShardName) bool) ErasureParts {
	parts, hasSingleEvent := ErasureParts{key: key}, false
	for _, history := range c.Histories[key] {
		if wholeKey := (entry.Target{KeyHash: history.KeyHash}); history.IsPlanned(wholeKey) {
			if history.MayChangeHolds(wholeKey) {
				parts.planned = append(parts.planned, erasurePart{history, []entry.Target{wholeKey}})
			}
		} else if targets := history.listLinkTargets(true); len(targets) > entry.MaxTargets {
			parts.planned, hasSingleEvent = append(parts.planned, history.listSingleParts(targets)...), true
		} else if len(targets) != 0 {
			parts.planned, hasSingleEvent = append(parts.planned, erasurePart{history, targets}), true
		}
	}
	for _, history := range c.Histories[key] {
		wholeKey := entry.Target{KeyHash: history.KeyHash}
		isOrdered := len(parts.planned) == 1 && parts.planned[0].history.Shard == history.Shard && ordersTombstones(history.Shard)
		if isOrdered || history.IsPlanned(wholeKey) {
			continue
		}
		if remaining := history.listLinkTargets(false); len(remaining) != 0 {
			if parts.concurrent = append(parts.concurrent, erasurePart{history, []entry.Target{wholeKey}}); hasSingleEvent {
				parts.concurrent = append(parts.concurrent, history.listSingleParts(remaining)...)
			}
		}
	}
	return parts
}

// ListPossibleOwners returns the keys whose holds any erasure of the events of key can give to or take from it or its contents.
// The result is complete once Histories has all of them.
func (c *ErasureComparison) ListPossibleOwners(key string) []string {
	keys := []string{key}
	for _, history := range c.Histories[key] {
		for _, event := range history.events {
			if facts, _ := epcis.ParseFacts(event.Key, event.Payload); facts.Packing == epcis.Packed {
				keys = append(keys, facts.Container)
			}
		}
	}
	slices.Sort(keys)
	return c.addAncestors(slices.Compact(keys))
}

// CombinationCause says why ListCombinedChanges has returned a hold.
type CombinationCause int

const (
	// SavedInPart means that some of the planned parts change the hold without the others.
	SavedInPart CombinationCause = iota + 1
	// ConcurrentErasure means that planned parts change the hold together with concurrent ones that alone change none.
	ConcurrentErasure
	// TooManyParts means that the hold is one of ListPossibleOwners, and that the subsets were not compared.
	TooManyParts
)

// ListCombinedChanges returns the holds that the first harmful subset of parts changes. isOpen is that of ListChangedHolds.
func (c *ErasureComparison) ListCombinedChanges(parts ErasureParts, isOpen func(change ChangedHold, queriedShard entry.ShardName) bool) ([]ChangedHold, CombinationCause) {
	histories := map[string][]*History{}
	var holds []ChangedHold
	for _, owner := range c.ListPossibleOwners(parts.key) {
		histories[owner] = c.Histories[owner]
		for _, history := range c.Histories[owner] {
			for _, hold := range history.ListOpenHolds() {
				if hold.Shard = history.Shard; isOpen(ChangedHold{Hold: hold, Owner: history}, history.Shard) {
					holds = append(holds, ChangedHold{Hold: hold, Owner: history})
				}
			}
		}
	}
	if len(holds) == 0 {
		return nil, 0
	} else if len(parts.planned)+len(parts.concurrent) > maxCombinedParts {
		return holds, TooManyParts
	}
	listChanges := func(saved []erasurePart) []ChangedHold {
		comparison := ErasureComparison{Histories: maps.Clone(histories), Predecessors: c.Predecessors}
		comparison.Histories[parts.key] = copyWithParts(histories[parts.key], saved)
		return comparison.ListChangedHolds(parts.key, isOpen)
	}
	for index, concurrent := range listSubsets(parts.concurrent) {
		cause := SavedInPart
		// The checks of the other erasures refuse what changes a hold without this one.
		if index != 0 {
			if cause = ConcurrentErasure; len(listChanges(concurrent)) != 0 {
				continue
			}
		}
		for _, planned := range listSubsets(parts.planned)[1:] {
			if changes := listChanges(slices.Concat(planned, concurrent)); len(changes) != 0 {
				return changes, cause
			}
		}
	}
	return nil, 0
}

// copyWithParts returns copies of histories whose planned targets are those of parts.
func copyWithParts(histories []*History, parts []erasurePart) (copies []*History) {
	for _, history := range histories {
		copied := *history
		copied.targets, copied.states = nil, nil
		for _, part := range parts {
			for index := 0; part.history == history && index < len(part.targets); index++ {
				copied.PlanTarget(part.targets[index], 0)
			}
		}
		copies = append(copies, &copied)
	}
	return copies
}

// listSubsets returns the subsets of parts. The first is the empty one.
func listSubsets(parts []erasurePart) [][]erasurePart {
	subsets := [][]erasurePart{nil}
	for _, part := range parts {
		for _, subset := range subsets {
			subsets = append(subsets, append(slices.Clip(subset), part))
		}
	}
	return subsets
}
