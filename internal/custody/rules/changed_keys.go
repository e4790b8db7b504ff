package rules

import (
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// Dependencies maps normalized keys to the event time, in Unix microseconds, up to which an answer depends on their facts.
type Dependencies map[string]int64

// linkEdge leads to the other key of a link. A fact of its parent after endTime does not reach its child.
type linkEdge struct {
	key     string
	endTime int64
}

// ListKeysCombinedWithChanges returns, for each shard of positions, what an answer may combine with a fact of
// that shard after its position: the changed keys, the descendants that such a fact reaches, and the ancestors of both.
func (m *Merger) ListKeysCombinedWithChanges(positions map[entry.ShardName]uint64) map[entry.ShardName]Dependencies {
	changeTimes, parents, children := map[entry.ShardName]map[string]int64{}, map[string][]linkEdge{}, map[string][]linkEdge{}
	r := &Resolver{Rows: m, keyErasures: m.keyErasures}
	for key, row := range m.Shipments {
		for _, part := range row.shardFacts {
			if changeTime, isChanged := part.findEarliestChange(positions[part.shard], part.lastPosition); isChanged {
				if changeTimes[part.shard] == nil {
					changeTimes[part.shard] = map[string]int64{}
				}
				lowerTime(changeTimes[part.shard], key, changeTime)
			}
		}
		links, gaps := r.listLinks(key, r.getEffectiveState(&row.State))
		for _, l := range links {
			if len(gaps) != 0 {
				l.end = maxOrder
			}
			parents[key], children[l.parentKey] = append(parents[key], linkEdge{l.parentKey, l.end.Time}), append(children[l.parentKey], linkEdge{key, l.end.Time})
		}
	}
	dependencies := map[entry.ShardName]Dependencies{}
	for shard, times := range changeTimes {
		dependencies[shard] = listDependencies(listAffectedKeys(times, children), parents)
	}
	return dependencies
}

// lowerTime stores eventTime for key unless it has that or an earlier one, and reports whether it did.
func lowerTime(times map[string]int64, key string, eventTime int64) bool {
	if previous, found := times[key]; found && previous <= eventTime {
		return false
	}
	times[key] = eventTime
	return true
}

// listAffectedKeys adds to changeTimes the descendants that its changes reach, and returns its keys.
func listAffectedKeys(changeTimes map[string]int64, children map[string][]linkEdge) []string {
	for queue := slices.Collect(maps.Keys(changeTimes)); len(queue) != 0; queue = queue[1:] {
		for _, child := range children[queue[0]] {
			if changeTime := changeTimes[queue[0]]; changeTime <= child.endTime && lowerTime(changeTimes, child.key, changeTime) {
				queue = append(queue, child.key)
			}
		}
	}
	return slices.Collect(maps.Keys(changeTimes))
}

// listDependencies returns what the holders of keys depend on.
func listDependencies(keys []string, parents map[string][]linkEdge) Dependencies {
	dependencies := Dependencies{}
	for _, key := range keys {
		dependencies[key] = math.MaxInt64
	}
	for queue := slices.Clone(keys); len(queue) != 0; queue = queue[1:] {
		for _, parent := range parents[queue[0]] {
			limit := min(dependencies[queue[0]], parent.endTime)
			if previous, found := dependencies[parent.key]; !found || previous < limit {
				queue, dependencies[parent.key] = append(queue, parent.key), limit
			}
		}
	}
	return dependencies
}

// ListChangedKeys returns the keys of the rows in which a fact of dependencies may have changed after startPosition and up to endPosition.
// For uncertainKeys, only a read with ReadOptions.HasAllFacts can tell.
func (r StoredRows) ListChangedKeys(dependencies Dependencies, startPosition, endPosition uint64) (keys, uncertainKeys []string, _ error) {
	for _, row := range r.Rows {
		decoded, err := decodeStoredRow(r.Shard, row)
		if err != nil {
			return nil, nil, err
		}
		changeTime, isChanged := shardFacts{r.Shard, decoded.Facts, decoded.LastPosition}.findEarliestChange(startPosition, endPosition)
		if isChanged && changeTime <= dependencies[epcis.NormalizeIdentifier(row.Key)] {
			keys = append(keys, row.Key)
		} else if decoded.LastPosition > startPosition && decoded.Facts.GetEvictedKinds() != 0 {
			uncertainKeys = append(uncertainKeys, row.Key)
		}
	}
	return keys, uncertainKeys, nil
}

// findEarliestChange reports whether an event after startPosition and up to endPosition may have added or
// removed a fact, and returns a lower bound for the event times of those facts. It ignores evicted facts, on which
// no result of CompleteAnswers depends.
func (s shardFacts) findEarliestChange(startPosition, endPosition uint64) (eventTime int64, isChanged bool) {
	if s.lastPosition <= startPosition {
		return 0, false
	}
	eventTime = math.MaxInt64
	for f := range s.facts.VisitFacts {
		switch position := f.GetOrder().GetPosition(); {
		case position <= startPosition:
		case f.GetKind() == Withdrawal:
			// Even after endPosition, it may have removed a fact from before it.
			return math.MinInt64, true
		case position <= endPosition && f.getStatedTime() > f.GetOrder().Time && s.facts.HasLooseMatch(f):
			// It may have changed the status of a match with an earlier order.
			return math.MinInt64, true
		case position <= endPosition:
			eventTime, isChanged = min(eventTime, f.GetOrder().Time), true
		}
	}
	return eventTime, isChanged
}
