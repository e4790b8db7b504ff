package custody

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Holdings is one page of what a party holds in one shard.
type Holdings struct {
	// Position is the position that the answer reflects.
	Position uint64
	// Keys are in ascending order, and include the contents of containers.
	Keys []string
	// HolderTimes has the Shipment.HolderTime of each key.
	HolderTimes []time.Time
	// IsTruncated reports that the party may hold keys after these.
	IsTruncated bool
}

// ListHoldings returns the first page of [ListHoldingsAfter].
func ListHoldings(ctx context.Context, v *view.View, shard entry.ShardName, party string, minPosition uint64, maxCount int) (Holdings, error) {
	return ListHoldingsAfter(ctx, v, shard, party, "", minPosition, maxCount)
}

// ListHoldingsAfter returns the first keys after afterKey whose Shipment.Holder is party, up to maxCount. It waits
// and is refused like [view.View.Get], and covers the same shards as [GetShipment]. A page costs its own size, and delays no entry.
//
// The first call for a shard builds an index, which the view then keeps current. A call also reads the histories that the party's keys
// may depend on and the view lacks, which needs a majority of the replicas. If ctx ends during either, the error is [ErrIndexIncomplete].
func ListHoldingsAfter(ctx context.Context, v *view.View, shard entry.ShardName, party, afterKey string, minPosition uint64, maxCount int) (Holdings, error) {
	return ListPage(ctx, v, shard, minPosition, PageRequest{Party: party, AfterKey: afterKey, MaxCount: maxCount})
}

// ListPage is [ListHoldingsAfter] for a request without ListsCandidates.
func ListPage(ctx context.Context, v *view.View, shard entry.ShardName, minPosition uint64, request PageRequest) (Holdings, error) {
	minPositions, err := findCoveredPositions(ctx, v, shard, minPosition)
	if err != nil {
		return Holdings{}, err
	}
	return listShardHoldings(ctx, v, shard, minPositions, request)
}

// findCoveredPositions returns the minimum position of each shard that shard covers.
func findCoveredPositions(ctx context.Context, v *view.View, shard entry.ShardName, minPosition uint64) (view.Positions, error) {
	reader, err := newViewReader(ctx, v, shard, "", minPosition)
	if err != nil {
		return nil, err
	}
	return reader.listMinPositions(), nil
}

// listShardHoldings is ListJoinedHoldings with the position of shard.
func listShardHoldings(ctx context.Context, v *view.View, shard entry.ShardName, minPositions view.Positions, request PageRequest) (Holdings, error) {
	page, err := ListJoinedHoldings(ctx, v, minPositions, request)
	page.Position = page.Positions[shard]
	return page.Holdings, err
}

// ListJoinedHoldings is [ListHoldingsAfter] for exactly the shards of minPositions. It ignores request.ListsCandidates.
func ListJoinedHoldings(ctx context.Context, v *view.View, minPositions view.Positions, request PageRequest) (JoinedHoldings, error) {
	if err := epcis.CheckQueryKey(request.Party); err != nil {
		return JoinedHoldings{}, err
	}
	party := epcis.NormalizeIdentifier(request.Party)
	index, err := readKeyIndex(ctx, v, holderIndex, minPositions, listPossibleHolderTerms(party)...)
	if err != nil {
		return JoinedHoldings{}, err
	}
	defer index.Release()
	if request.BeforeListing != nil {
		if err := request.BeforeListing(); err != nil {
			return JoinedHoldings{}, err
		}
	}
	page := JoinedHoldings{Positions: view.Positions{}, CombinedPositions: index.State.combinedPositions}
	for shard := range minPositions {
		page.Positions[shard] = index.Version.GetPosition(shard)
	}
	for posting := range index.State.tree.ListPostings(holderPrefix+party, request.AfterKey) {
		if page.IsTruncated = len(page.Keys) >= request.MaxCount; page.IsTruncated {
			break
		}
		page.Keys, page.HolderTimes = append(page.Keys, posting.Key), append(page.HolderTimes, rules.ConvertTime(posting.Value))
	}
	return page, nil
}

// ListContentsAfter is [ListHoldingsAfter] for the keys whose Shipment.Container is container.
func ListContentsAfter(ctx context.Context, v *view.View, shard entry.ShardName, container, afterKey string, minPosition uint64, maxCount int) (view.KeyPage, error) {
	if err := epcis.CheckQueryKey(container); err != nil {
		return view.KeyPage{}, err
	}
	return listTerm(ctx, v, shard, containerPrefix+epcis.NormalizeIdentifier(container), afterKey, minPosition, maxCount)
}

// ListHeldKeysAfter is [ListHoldingsAfter] for the keys that have a row with an open hold of its own, and an event that is not erased.
// Another shard or spelling may have released that hold, which [GetShipment] tells.
func ListHeldKeysAfter(ctx context.Context, v *view.View, shard entry.ShardName, afterKey string, minPosition uint64, maxCount int) (view.KeyPage, error) {
	return listTerm(ctx, v, shard, openHoldTerm, afterKey, minPosition, maxCount)
}

// listTerm returns a page of a term of the holderIndex that any unresolved key may have.
func listTerm(ctx context.Context, v *view.View, shard entry.ShardName, term, afterKey string, minPosition uint64, maxCount int) (view.KeyPage, error) {
	minPositions, err := findCoveredPositions(ctx, v, shard, minPosition)
	if err != nil {
		return view.KeyPage{}, err
	}
	index, err := readKeyIndex(ctx, v, holderIndex, minPositions, everyTerm)
	if err != nil {
		return view.KeyPage{}, err
	}
	defer index.Release()
	page := view.KeyPage{Position: index.Version.GetPosition(shard)}
	for posting := range index.State.tree.ListPostings(term, afterKey) {
		if page.IsTruncated = len(page.Keys) >= maxCount; page.IsTruncated {
			break
		}
		page.Keys = append(page.Keys, posting.Key)
	}
	return page, nil
}

// ListCandidatesAfter is [ListHoldingsAfter] for the normalized keys that may have a hand-over to party, or evicted links. What party
// holds according to a [Merger] of several shards is among their candidates and the contents of those,
// unless it depends on an expired row that is not among its shard's [ListIndexedKeys].
// With an afterKey, the page also covers the candidates at minPosition. It has no HolderTimes.
func ListCandidatesAfter(ctx context.Context, v *view.View, shard entry.ShardName, party, afterKey string, minPosition uint64, maxCount int) (Holdings, error) {
	terms := listPossibleHolderTerms(epcis.NormalizeIdentifier(party))
	index, err := readKeyIndex(ctx, v, candidateIndex, view.Positions{shard: minPosition}, terms...)
	if err != nil {
		return Holdings{}, err
	}
	// The caller goes on to read rows at the page's position.
	tree := index.State.tree
	index.State = nil
	time.AfterFunc(view.DefaultReadTimeout, index.Release)
	if afterKey != "" {
		terms = append(terms, withdrawalTerm)
	}
	keys := map[string]bool{}
	for _, term := range terms {
		count := 0
		for posting := range tree.ListPostings(term, afterKey) {
			if term == withdrawalTerm && uint64(posting.Value) <= minPosition {
				continue
			}
			if keys[posting.Key], count = true, count+1; count > maxCount {
				break
			}
		}
	}
	page := Holdings{Position: index.Version.GetPosition(shard), Keys: slices.Sorted(maps.Keys(keys)), IsTruncated: len(keys) > maxCount}
	page.Keys = page.Keys[:max(min(len(keys), maxCount), 0)]
	return page, nil
}
