package custody

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// readShipments returns the result of Merger.GetShipment for each of keys, all at the position that options selects.
func readShipments(ctx context.Context, v *view.View, shard entry.ShardName, keys []string, options ReadOptions) ([]*Shipment, error) {
	merger, rows, err := loadShipments(ctx, v, shard, keys, options)
	if err != nil {
		return nil, err
	}
	shipments := make([]*Shipment, len(keys))
	reader := &Reader{Source: viewSource{v}, Queries: []Query{{Shard: shard, MinPosition: rows.position, IsPinned: true}}}
	err = reader.completeAnswers(ctx, merger, false, func() {
		for index, key := range keys {
			shipments[index] = merger.GetShipment(key)
		}
	})
	return shipments, err
}
