package custody

import (
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ListKeysCombinedWithChanges returns, for each shard of positions, the normalized keys whose rows an answer
// may combine with a fact of that shard after its position: the changed keys, their descendants, and the ancestors of both.
func (m *Merger) ListKeysCombinedWithChanges(positions map[entry.ShardName]uint64) map[entry.ShardName][]string {
	keys, parents, children := map[entry.ShardName][]string{}, map[string][]string{}, map[string][]string{}
	for key, row := range m.shipments {
		for _, part := range row.shardFacts {
			if part.mayHaveChanged(positions[part.shard], part.lastPosition) {
				keys[part.shard] = append(keys[part.shard], key)
			}
		}
		for f := range row.facts.visitFacts {
			// A withdrawn packing was in force until its error declaration.
			if f.startsLink() || f.getKind() == withdrawal && len(f.getValue()) != 0 {
				parent := string(f.getValue())
				parents[key], children[parent] = append(parents[key], parent), append(children[parent], key)
			}
		}
	}
	for shard, changedKeys := range keys {
		keys[shard] = listReachableKeys(listReachableKeys(changedKeys, children), parents)
	}
	return keys
}

// listReachableKeys returns keys and all that edges lead to from them, without duplicates.
func listReachableKeys(keys []string, edges map[string][]string) []string {
	isVisited := map[string]bool{}
	for queue := slices.Clone(keys); len(queue) != 0; queue = queue[1:] {
		if key := queue[0]; !isVisited[key] {
			queue, isVisited[key] = append(queue, edges[key]...), true
		}
	}
	return slices.Collect(maps.Keys(isVisited))
}

// ListChangedKeys returns the keys of the rows whose facts may have changed after startPosition and up to endPosition.
func (r StoredRows) ListChangedKeys(startPosition, endPosition uint64) (keys []string, _ error) {
	for _, row := range r.Rows {
		decoded, err := decodeStoredRow(r.Shard, row)
		if err != nil {
			return nil, err
		}
		if (shardFacts{r.Shard, decoded.facts, decoded.lastPosition}).mayHaveChanged(startPosition, endPosition) {
			keys = append(keys, row.Key)
		}
	}
	return keys, nil
}

// mayHaveChanged reports whether an event after startPosition and up to endPosition may have added or removed a fact.
func (s shardFacts) mayHaveChanged(startPosition, endPosition uint64) bool {
	if s.lastPosition <= startPosition {
		return false
	}
	for f := range s.facts.visitFacts {
		// A withdrawal after endPosition may have removed a fact from before it.
		if position := f.getOrder().getPosition(); position > startPosition && (position <= endPosition || f.getKind() == withdrawal) {
			return true
		}
	}
	return s.facts.getEvictedKinds() != 0
}
