package custody

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// GetShipment returns the custody of key, and the position that the answer reflects. The shipment
// is nil if the key has no event, or no hold and a row that has expired; the key's history tells which. It waits
// and is refused like [view.View.Get]. It covers every spelling of a GS1 identifier.
//
// The answer includes what expired rows of the key and of its containers had. If one of those has had a row
// removed, it needs a majority of the replicas, like [view.View.CompleteRows]. So does an answer that depends on
// facts past MaxFactCount, or on an erased container.
//
// The answer for a port covers its country's shard if that took the port's earlier events, so v must hold both.
func GetShipment(ctx context.Context, v *view.View, shard entry.ShardName, key string, minPosition uint64) (shipment *Shipment, position uint64, err error) {
	reader, err := newViewReader(ctx, v, shard, key, minPosition)
	if err != nil {
		return nil, 0, err
	}
	if len(reader.Queries) == 1 && len(epcis.ListSpellings(key)) == 1 {
		if shipment, position, err := readIndependentRow(ctx, v, shard, key, minPosition); position != 0 || err != nil {
			return shipment, position, err
		}
	}
	// The reader may come back to its first positions, for which a busy row would otherwise need its history.
	version, err := v.PinVersion(ctx, reader.listMinPositions())
	if err != nil {
		return nil, 0, err
	}
	defer version.Release()
	if shipment, err = reader.GetShipment(ctx, key); err != nil {
		return nil, 0, err
	}
	return shipment, reader.Queries[0].MinPosition, nil
}

// readIndependentRow answers without a pin, for a key with one spelling. position is 0 if the answer depends on more than that key's row.
func readIndependentRow(ctx context.Context, v *view.View, shard entry.ShardName, key string, minPosition uint64) (_ *Shipment, position uint64, _ error) {
	if err := view.RequireMigration(ctx, v, shard, minPosition); err != nil {
		return nil, 0, err
	}
	row, err := v.Get(ctx, shard, []byte(key), minPosition)
	if err != nil {
		return nil, 0, err
	}
	merger := &Merger{FollowsQuantities: true}
	if err := merger.AddRows(StoredRows{Shard: shard, Rows: []StoredRow{{Key: key, State: row.State}}}); err != nil || merger.GetState(key).Facts.HasParent() {
		return nil, 0, err
	}
	shipment := merger.GetShipment(key)
	if removed, err := v.GetRemovedKeys(ctx, shard); err != nil || removed.MayContain([]byte(key), row.Position) || len(merger.IncompleteKeys) != 0 {
		return nil, 0, err
	}
	return shipment, row.Position, nil
}

// ListCoveredShards returns shard, followed by its country's shard if that took its earlier events. It fails unless v holds the latter.
func ListCoveredShards(ctx context.Context, v *view.View, shard entry.ShardName) ([]entry.ShardName, error) {
	if v.GetClient() == nil {
		return []entry.ShardName{shard}, nil
	}
	shards, err := v.GetClient().AddPredecessors(ctx, []entry.ShardName{shard})
	if err != nil || len(shards) == 1 {
		return shards, err
	}
	if _, err = v.Get(ctx, shards[1], nil, 0); entry.GetCode(err) == entry.CodeUnknownShard {
		err = entry.Errorf(entry.CodeUnknownShard, "shard %s has the earlier events of %s, and the view does not hold it; start the view with both shards", shards[1], shard)
	}
	return shards, err
}

// newViewReader returns the Reader of the shards that shard covers. key is that of AssignMinPosition.
func newViewReader(ctx context.Context, v *view.View, shard entry.ShardName, key string, minPosition uint64) (*Reader, error) {
	shards, err := ListCoveredShards(ctx, v, shard)
	if err != nil {
		return nil, err
	}
	reader := &Reader{Source: viewSource{v}, Log: v.GetClient()}
	for _, covered := range shards {
		reader.Queries = append(reader.Queries, Query{Shard: covered, MinPosition: minPosition})
	}
	return reader, reader.PrepareQueries(ctx, 1, key)
}

// loadShipments returns the rows of keys and of their ancestors, with what expired ones had, all at one position.
func loadShipments(ctx context.Context, v *view.View, shard entry.ShardName, keys []string, options ReadOptions) (*Merger, *rowSet, error) {
	for readKeys := slices.Clone(keys); ; {
		rows, merger := &rowSet{shard: shard, options: options}, new(Merger)
		err := rows.readVersion(ctx, v, func(reader *view.Reader) error {
			*merger = Merger{FollowsQuantities: options.followsQuantities}
			return merger.LoadKeys(readKeys, func(keys []string) ([]StoredRows, error) {
				for _, key := range keys {
					rows.addKey(reader, key)
				}
				return []StoredRows{rows.listRows(keys)}, nil
			})
		})
		if err != nil || !rows.isFromHistory {
			return merger, rows, err
		}
		// An expired row can name a parent that no row in memory does. Then all are read again with it.
		readCount := len(readKeys)
		*merger = Merger{FollowsQuantities: options.followsQuantities}
		err = merger.LoadKeys(keys, func(keys []string) ([]StoredRows, error) {
			readKeys = append(readKeys, slices.DeleteFunc(slices.Clone(keys), rows.hasKey)...)
			return []StoredRows{rows.listRows(keys)}, nil
		})
		if err != nil || len(readKeys) == readCount {
			return merger, rows, err
		}
	}
}
