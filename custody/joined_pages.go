package custody

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxJoinedAttempts is the number of pages that a Reader discards as not of one instant before it merges the shards itself.
const maxJoinedAttempts = 3

// JoinedHoldings is a page of what a party holds according to several shards of one view.
type JoinedHoldings struct {
	// Holdings has no Position.
	Holdings
	// Positions are those that the page reflects. It is empty if no view has all of the shards.
	Positions view.Positions
	// CombinedPositions has, for each shard, a position after which no event there has changed a shipment whose holder depends on rows of several shards.
	CombinedPositions view.Positions
}

// JoiningSource is a Source whose views may hold several shards each.
type JoiningSource interface {
	// ListJoinedHoldings is [ListJoinedHoldings] on a view that has all of the shards.
	ListJoinedHoldings(ctx context.Context, minPositions view.Positions, request PageRequest) (JoinedHoldings, error)
}

// listJoinedPages is ListHoldings by one view that holds all shards. isListed is false if there is none, or if its answer is not of one instant.
func (r *Reader) listJoinedPages(ctx context.Context, request PageRequest) (_ Holdings, isListed bool, _ error) {
	source, isJoining := r.Source.(JoiningSource)
	for attempt := 0; isJoining && attempt < maxJoinedAttempts; attempt++ {
		var joined JoinedHoldings
		bounds, err := r.boundPositions(ctx, func() (err error) {
			if joined, err = readJoinedPages(ctx, source, r.listMinPositions(), request); err == nil && len(joined.Positions) != 0 {
				for index, query := range r.Queries {
					r.Queries[index].PinPosition(joined.Positions[query.Shard])
				}
			}
			return err
		})
		if err != nil || len(joined.Positions) == 0 {
			return Holdings{}, false, err
		}
		joined.Position = r.Queries[0].MinPosition
		if isCurrent, err := isOfOneInstant(ctx, source, request.Party, joined, bounds); err != nil || isCurrent {
			return joined.Holdings, true, err
		}
		r.raiseMinPositions(bounds.end)
	}
	return Holdings{}, false, nil
}

// readJoinedPages returns the keys of request, whose MaxCount of 0 selects all. The result has no Positions if a shard advances between two pages.
func readJoinedPages(ctx context.Context, source JoiningSource, minPositions view.Positions, request PageRequest) (result JoinedHoldings, _ error) {
	for request.MaxCount = cmp.Or(request.MaxCount, math.MaxInt); ; {
		page, err := source.ListJoinedHoldings(ctx, minPositions, request)
		if err != nil || len(page.Positions) == 0 || result.Positions != nil && !maps.Equal(page.Positions, result.Positions) {
			return JoinedHoldings{}, err
		}
		request.MaxCount -= len(page.Keys)
		page.Keys, page.HolderTimes = append(result.Keys, page.Keys...), append(result.HolderTimes, page.HolderTimes...)
		if result = page; !page.IsTruncated || request.MaxCount <= 0 || len(page.Keys) == 0 {
			return result, nil
		}
		request.AfterKey = page.Keys[len(page.Keys)-1]
	}
}

// isOfOneInstant reports whether each key is in page or not as of one instant. That holds if, within bounds,
// at most one shard has changed a shipment whose holder depends on several.
func isOfOneInstant(ctx context.Context, source JoiningSource, party string, page JoinedHoldings, bounds positionBounds) (bool, error) {
	shards := slices.Collect(maps.Keys(bounds.end))
	if !slices.ContainsFunc(shards, func(shard entry.ShardName) bool { return bounds.end[shard] > page.Positions[shard] }) {
		return true, nil
	}
	later, err := source.ListJoinedHoldings(ctx, bounds.end, PageRequest{Party: party, MaxCount: 1})
	changedShards := slices.DeleteFunc(shards, func(shard entry.ShardName) bool {
		return max(page.CombinedPositions[shard], later.CombinedPositions[shard]) <= bounds.start[shard]
	})
	return len(later.Positions) != 0 && len(changedShards) <= 1, err
}
