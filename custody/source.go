package custody

import (
	"context"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Query is a Reader's position in one shard.
type Query struct {
	Shard       entry.ShardName
	MinPosition uint64
	// IsPinned reports that an answer reflects MinPosition, so further rows must be of exactly that position.
	IsPinned bool
	// LatestPosition is the highest position that a view had reached when it answered the pinned query.
	LatestPosition uint64
}

// PinPosition records the position of a response. The first one pins the query.
func (q *Query) PinPosition(position uint64) {
	if !q.IsPinned {
		q.MinPosition, q.LatestPosition, q.IsPinned = position, position, true
	}
	q.LatestPosition = max(q.LatestPosition, position)
}

// PageRequest selects up to MaxCount of a party's keys after AfterKey.
type PageRequest struct {
	Party, AfterKey string
	MaxCount        int
	// ListsCandidates selects the keys of [ListCandidatesAfter].
	ListsCandidates bool
	// BeforeListing, if set, is called in the view's process after the last wait for a page of holdings, for example to reserve its memory.
	BeforeListing func() error
}

// Source gives a Reader the rows of single shards, from a view in this process or in another.
type Source interface {
	// ReadRows is [ReadStoredRows] for all of keys. The rows are of one position, to which it pins query.
	ReadRows(ctx context.Context, query *Query, keys []string, listsChildren, hasAllFacts bool) (StoredRows, error)
	// ListKeys returns a page of candidates, or of the holdings in a shard without a predecessor.
	ListKeys(ctx context.Context, query Query, request PageRequest) (Holdings, error)
	// ListIndexedKeys is [ListIndexedKeys] on a view that has reached query.LatestPosition, which it raises to the view's.
	ListIndexedKeys(ctx context.Context, query *Query, afterPosition uint64) (IndexedKeys, error)
	// ListExpiredCandidates is [ListExpiredCandidates] on a view that has all of the shards. Without one, the result is empty.
	ListExpiredCandidates(ctx context.Context, minPositions view.Positions, party string) (ExpiredCandidates, error)
}

// viewSource is the Source of a view in this process.
type viewSource struct{ view *view.View }

func (s viewSource) ReadRows(ctx context.Context, query *Query, keys []string, listsChildren, hasAllFacts bool) (StoredRows, error) {
	result := StoredRows{Shard: query.Shard, HasLastEvents: true}
	for part := range slices.Chunk(keys, rowsPerStep) {
		options := ReadOptions{MinPosition: query.MinPosition, IsExactPosition: query.IsPinned, HasAllFacts: hasAllFacts, ListsChildren: listsChildren}
		stored, _, position, err := ReadStoredRows(ctx, s.view, query.Shard, part, options, math.MaxInt)
		if err != nil {
			return result, err
		}
		latest, err := s.view.Get(ctx, query.Shard, nil, position)
		if err != nil {
			return result, err
		}
		result.Rows, result.HasLastEvents = append(result.Rows, stored.Rows...), result.HasLastEvents && stored.HasLastEvents
		query.PinPosition(position)
		query.PinPosition(latest.Position)
	}
	return result, nil
}

func (s viewSource) ListKeys(ctx context.Context, query Query, request PageRequest) (Holdings, error) {
	if request.ListsCandidates {
		return ListCandidatesAfter(ctx, s.view, query.Shard, request.Party, request.AfterKey, query.MinPosition, request.MaxCount)
	}
	return listShardHoldings(ctx, s.view, query.Shard, view.Positions{query.Shard: query.MinPosition}, request)
}

func (s viewSource) ListExpiredCandidates(ctx context.Context, minPositions view.Positions, party string) (ExpiredCandidates, error) {
	return ListExpiredCandidates(ctx, s.view, minPositions, party)
}

func (s viewSource) ListIndexedKeys(ctx context.Context, query *Query, afterPosition uint64) (IndexedKeys, error) {
	if _, err := s.view.Get(ctx, query.Shard, nil, query.LatestPosition); err != nil {
		return IndexedKeys{}, err
	}
	page, err := ListIndexedKeys(ctx, s.view, query.Shard, afterPosition, query.MinPosition, math.MaxInt)
	query.PinPosition(page.Position)
	return page, err
}
