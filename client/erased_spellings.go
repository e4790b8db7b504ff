package client

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// IsErasedHoldOf reports whether the erased hold at index of record is known to have had an unlisted spelling
// of canonicalKey. record must be among that key's FindUnlistedPositions, and like those the result is not proved.
func (c *Client) IsErasedHoldOf(ctx context.Context, shard entry.ShardName, canonicalKey string, record *Record, index int) (bool, error) {
	keyHash := record.Entry.Events[index].KeyHash
	if !slices.ContainsFunc(record.Entry.Events, func(other entry.Event) bool {
		link, isUnlisted := epcis.NormalizeUnlisted(other.Key)
		return other.KeyHash != keyHash && (other.IsStub() || isUnlisted && link == canonicalKey)
	}) {
		return true, nil
	}
	scope, err := c.resolveQuery(ctx, shard, Query{From: record.Position, To: record.Position})
	if err != nil {
		return false, err
	}
	scope.Selector = proof.Selector{KeyHash: epcis.HashUnlistedHold(canonicalKey, keyHash)}
	list, err := c.fetchPositionUnion(ctx, shard, scope, false)
	return len(list.Positions) != 0, err
}
