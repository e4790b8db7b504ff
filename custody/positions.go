package custody

import (
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
)

// positionBounds enclose the pinned positions of several shards. If those positions cover an event, but not one
// that another shard had acknowledged before it, then the former is after start, and the latter at or before end.
type positionBounds struct {
	// end is nil if the positions need no validation.
	start, end map[entry.ShardName]uint64
}

// boundPositions calls pinPositions, which must pin every query, and returns the bounds of the pinned positions.
func (r *Reader) boundPositions(ctx context.Context, pinPositions func() error) (bounds positionBounds, _ error) {
	if !r.RequiresCurrentRows || len(r.Queries) == 1 {
		return bounds, pinPositions()
	}
	// Each of heads covers all that was acknowledged before any shard reached its MinPosition.
	heads, err := r.fetchHeadPositions(ctx)
	if err != nil {
		return bounds, err
	}
	bounds.start = map[entry.ShardName]uint64{}
	for _, query := range r.Queries {
		bounds.start[query.Shard] = query.MinPosition
	}
	r.raiseMinPositions(heads)
	hasPassedStart := func(query Query) bool { return query.MinPosition > bounds.start[query.Shard] }
	if err := pinPositions(); err != nil || !slices.ContainsFunc(r.Queries, hasPassedStart) {
		return bounds, err
	}
	bounds.end, err = r.fetchHeadPositions(ctx)
	// loadCandidates then also loads the keys that only an event up to bounds.end makes candidates.
	for index, query := range r.Queries {
		r.Queries[index].PinPosition(bounds.end[query.Shard])
	}
	return bounds, err
}

func (r *Reader) fetchHeadPositions(ctx context.Context) (map[entry.ShardName]uint64, error) {
	sizes, err := queryShards(ctx, r, func(ctx context.Context, query *Query) (uint64, error) {
		head, _, err := r.Log.GetHead(ctx, query.Shard, 0)
		return head.Size, err
	})
	positions := map[entry.ShardName]uint64{}
	for index, size := range sizes {
		positions[r.Queries[index].Shard] = size
	}
	return positions, err
}

// raiseMinPositions unpins each query, and raises its MinPosition to its shard's element of positions.
func (r *Reader) raiseMinPositions(positions map[entry.ShardName]uint64) {
	r.unpinPositions()
	for index, query := range r.Queries {
		r.Queries[index].MinPosition = max(query.MinPosition, positions[query.Shard])
	}
}

// findStaleKeys returns keys whose rows in merger may lack a change that preceded one of another shard,
// with which an answer combines them. Without any, each answer of merger was true at one instant.
func (r *Reader) findStaleKeys(ctx context.Context, merger *Merger, bounds positionBounds) ([]string, error) {
	hasAdvanced := func(query Query) bool { return bounds.end[query.Shard] > query.MinPosition }
	if !slices.ContainsFunc(r.Queries, hasAdvanced) {
		return nil, nil
	}
	combinedKeys := merger.ListKeysCombinedWithChanges(bounds.start)
	lists, err := queryShards(ctx, r, func(ctx context.Context, query *Query) ([]string, error) {
		if !hasAdvanced(*query) {
			return nil, nil
		}
		dependencies := Dependencies{}
		for shard, combined := range combinedKeys {
			for key, limit := range combined {
				if previous, found := dependencies[key]; shard != query.Shard && (!found || previous < limit) {
					dependencies[key] = limit
				}
			}
		}
		// Each part has its own position, since a view needs the history of a busy row for an earlier one.
		for part := range slices.Chunk(slices.Collect(maps.Keys(dependencies)), maxHistoriesPerCall) {
			if staleKeys, err := r.findChangedKeys(ctx, *query, bounds.end[query.Shard], part, dependencies); err != nil || len(staleKeys) != 0 {
				return staleKeys, err
			}
		}
		return nil, nil
	})
	return slices.Concat(lists...), err
}

// findChangedKeys returns at least one of keys if a fact of their dependencies may have changed after query.MinPosition and up to endPosition.
func (r *Reader) findChangedKeys(ctx context.Context, query Query, endPosition uint64, keys []string, dependencies Dependencies) ([]string, error) {
	listChanges := func(keys []string, hasAllFacts bool) (changedKeys, uncertainKeys []string, _ error) {
		rows, err := r.Source.ReadRows(ctx, &Query{Shard: query.Shard, MinPosition: endPosition}, keys, false, hasAllFacts)
		if err != nil {
			return nil, nil, err
		}
		return rows.ListChangedKeys(dependencies, query.MinPosition, endPosition)
	}
	changedKeys, uncertainKeys, err := listChanges(keys, false)
	if err != nil || len(changedKeys) != 0 {
		return changedKeys, err
	}
	// An attempt at new positions may need none of these histories, which can be in an unreachable object store.
	if changedKeys, _, err = listChanges(uncertainKeys, true); retry.IsRetriable(entry.GetCode(err)) {
		return uncertainKeys, nil
	}
	return changedKeys, err
}
