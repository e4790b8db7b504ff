package custody

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
)

// GetCondition returns the sum of the key's last positions in the shards of shipment, which must be the latest result
// of GetShipment. For a port and its predecessor, that is the condition that the answer is still current.
func (r *Reader) GetCondition(ctx context.Context, key string, shipment *Shipment) (sum uint64, _ error) {
	positions, err := r.findRowPositions(key, shipment)
	if err != nil {
		return 0, err
	}
	for _, query := range r.Queries {
		position := positions[query.Shard]
		if slices.Contains(r.Predecessors, query.Shard) && r.hasMajority(ctx, query.Shard) {
			// Rows lack erased and expired events. If the lookup fails, the answer is still valid, and a sum
			// that is too low is refused with the actual one.
			last, err := lastevent.FindLastEvent(ctx, r.Log, query.Shard, client.Query{Key: []byte(key), From: position})
			if err == nil && last <= query.MinPosition {
				position = max(position, last)
			}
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
