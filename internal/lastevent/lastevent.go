// Package lastevent finds the last position of a key as a condition counts it, including erased and expired events.
package lastevent

import (
	"context"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// FindLastEvent returns the position of the last entry with an event of one of spelling.ListConditionKeys of query.Key, or 0. It reads
// only position lists, which need no object store.
func FindLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (uint64, error) {
	shardID, err := logClient.GetShardID(ctx, shard)
	if err != nil {
		return 0, err
	}
	hadLevel1, err := logClient.MayHaveUnlistedSpellings(ctx, shard)
	if err != nil {
		return 0, err
	}
	if keys := spelling.ListConditionKeys(shardID, string(query.Key), hadLevel1); len(keys) == 1 {
		query.Key = []byte(keys[0])
	} else {
		query.Key = nil
		for _, key := range keys {
			query.Keys = append(query.Keys, []byte(key))
		}
	}
	positions, err := listPositions(ctx, logClient, shard, query, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return selectLastEvent(ctx, logClient, shard, positions)
}

// listPositions returns the matches of query up to at least lastPosition. An old query.To would need the object store for its tree's root.
func listPositions(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query, lastPosition uint64) (positions []uint64, _ error) {
	for list, err := range logClient.FindPositions(ctx, shard, query) {
		if err != nil {
			return nil, err
		}
		if positions = append(positions, list.Positions...); list.LastPosition >= lastPosition {
			break
		}
	}
	return positions, nil
}

// selectLastEvent returns the last of positions, which ascend, that is not a tombstone, or 0. It searches ranges
// of growing length, because the whole range can have very many tombstones of other keys.
func selectLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, positions []uint64) (uint64, error) {
	const growthFactor = 16
	for count := 1; len(positions) > 0; count *= growthFactor {
		startIndex := max(len(positions)-count, 0)
		tombstones, err := listPositions(ctx, logClient, shard, client.Query{Kind: entry.KindTombstone, From: positions[startIndex]}, positions[len(positions)-1])
		if err != nil {
			return 0, err
		}
		for _, position := range slices.Backward(positions[startIndex:]) {
			if _, isTombstone := slices.BinarySearch(tombstones, position); !isTombstone {
				return position, nil
			}
		}
		positions = positions[:startIndex]
	}
	return 0, nil
}
