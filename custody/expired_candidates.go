package custody

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// ExpiredCandidates complete the results of [ListCandidatesAfter] in several shards.
type ExpiredCandidates struct {
	// Positions is empty if the view cannot join the shards. The caller must then use [ListIndexedKeys].
	Positions view.Positions
	// Keys are normalized and in no order.
	Keys []string
}

// ListExpiredCandidates returns the keys whose expired rows in the shards of minPositions may give party a shipment
// with a row in any of those shards, at minPositions or earlier. It waits and fails like [ListHoldingsAfter].
func ListExpiredCandidates(ctx context.Context, v *view.View, minPositions view.Positions, party string) (ExpiredCandidates, error) {
	if len(minPositions) < 2 {
		return ExpiredCandidates{}, entry.Errorf(entry.CodeInvalidArgument, "the query has %d distinct shards; expected at least 2", len(minPositions))
	}
	positions, hasRemoved := view.Positions{}, false
	for shard, minPosition := range minPositions {
		// The position is read first, so that no removal up to it is missed.
		row, err := v.Get(ctx, shard, nil, minPosition)
		if positions[shard] = row.Position; err == nil && !hasRemoved {
			hasRemoved, err = hasRemovedKeys(ctx, v, shard, row.Position)
		}
		if err != nil {
			return ExpiredCandidates{}, err
		}
	}
	if !hasRemoved {
		return ExpiredCandidates{Positions: positions}, nil
	}
	terms := listPossibleHolderTerms(epcis.NormalizeIdentifier(party))
	index, err := readKeyIndex(ctx, v, candidateIndex, positions, terms...)
	if err != nil {
		return ExpiredCandidates{}, err
	}
	defer index.Release()
	for shard := range positions {
		positions[shard] = index.Version.GetPosition(shard)
	}
	return ExpiredCandidates{positions, index.State.listExpiredDescendants(append(terms, withdrawalTerm))}, nil
}

// listExpiredDescendants returns the keys that have an expired row, among those under terms and their past and present descendants.
func (x *keyIndex) listExpiredDescendants(terms []string) (keys []string) {
	isVisited := map[string]bool{}
	for ; len(terms) != 0; terms = terms[1:] {
		for posting := range x.tree.ListPostings(terms[0], "") {
			if isVisited[posting.Key] {
				continue
			}
			isVisited[posting.Key], terms = true, append(terms, parentPrefix+posting.Key)
			if _, data, _ := x.tree.GetOwner(posting.Key); data.hasExpiredRow {
				keys = append(keys, posting.Key)
			}
		}
	}
	return keys
}
