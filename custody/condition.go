package custody

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
)

// ErrConditionUnknown means that the replicas did not confirm a key's last position. The answer itself is still valid.
var ErrConditionUnknown = errors.New("no majority has listed the key's last position")

// GetCondition returns the sum of the key's last positions as of shipment, which must be the latest result of GetShipment and may
// be nil. For one shard, or a port and its predecessor, that is the condition that the answer is still current.
// Where the rows may lack an erased or expired last event, it needs that shard's majority, and otherwise fails with ErrConditionUnknown.
func (r *Reader) GetCondition(ctx context.Context, key string, shipment *Shipment) (sum uint64, _ error) {
	positions, err := r.findRowPositions(key, shipment)
	if err != nil {
		return 0, err
	}
	for _, query := range r.Queries {
		position := positions[query.Shard]
		if slices.ContainsFunc(r.answerRows, func(rows StoredRows) bool { return rows.Shard == query.Shard && rows.HasLastEvents }) {
			sum += position
			continue
		}
		if !r.hasMajority(ctx, query.Shard) {
			return 0, fmt.Errorf("%w in shard %s", ErrConditionUnknown, query.Shard)
		}
		last, err := lastevent.FindLastEvent(ctx, r.Log, query.Shard, client.Query{Key: []byte(key), From: position})
		if err != nil {
			return 0, fmt.Errorf("%w in shard %s: %w", ErrConditionUnknown, query.Shard, err)
		}
		// An event after the answer must fail the condition.
		if last <= query.MinPosition {
			position = max(position, last)
		}
		sum += position
	}
	return sum, nil
}

// hasMajority reports whether a majority confirms the head of shard. Without one, a lookup waits until its timeout.
func (r *Reader) hasMajority(ctx context.Context, shard entry.ShardName) bool {
	_, isConfirmed, err := r.Log.GetHead(ctx, shard, 0)
	return err == nil && isConfirmed
}

// findRowPositions returns, by shard, the last position in the rows of key that GetShipment has read.
func (r *Reader) findRowPositions(key string, shipment *Shipment) (_ map[entry.ShardName]uint64, err error) {
	if shipment == nil {
		return map[entry.ShardName]uint64{}, nil
	}
	if !slices.ContainsFunc(shipment.Rows, func(row RowAddress) bool { return row.Shard != shipment.Shard }) {
		return map[entry.ShardName]uint64{shipment.Shard: shipment.LastPosition}, nil
	}
	positions := map[entry.ShardName]uint64{}
	for _, rows := range r.answerRows {
		if positions[rows.Shard], err = rows.FindLastPosition(key); err != nil {
			return nil, err
		}
	}
	return positions, nil
}
