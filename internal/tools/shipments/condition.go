package shipments

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/custody"
)

// GetCondition returns the sum of the key's last positions in the shards of shipment, which must be the latest result
// of GetShipment. For a port and its predecessor, that is the condition that the answer is still current.
func (r *Reader) GetCondition(ctx context.Context, key string, shipment *custody.Shipment) (sum uint64, _ error) {
	if !slices.ContainsFunc(shipment.Rows, func(row custody.RowAddress) bool { return row.Shard != shipment.Shard }) {
		return shipment.LastPosition, nil
	}
	results, err := r.readRows(ctx, []string{key}, false, false)
	if err != nil {
		return 0, err
	}
	for _, rows := range results {
		lastPosition, err := rows.FindLastPosition(key)
		if err != nil {
			return 0, err
		}
		sum += lastPosition
	}
	return sum, nil
}
