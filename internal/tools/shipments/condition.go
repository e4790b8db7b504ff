package shipments

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// ResolveCondition converts a condition on key in a port and its predecessor, which a Reader merges,
// into one on the port alone. It fails with entry.CodeConditionFailed if lastPosition is 0 and the
// predecessor has an event of key.
func ResolveCondition(ctx context.Context, logClient *client.Client, port entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	shards, err := logClient.AddPredecessors(ctx, []entry.ShardName{port})
	if err != nil || len(shards) == 1 {
		return lastPosition, err
	}
	earlierPosition, err := findLastEvent(ctx, logClient, shards[1], client.Query{Key: key, From: lastPosition})
	switch {
	case entry.GetCode(err) == entry.CodePermissionDenied:
		// Such a caller has read only the port.
		return lastPosition, nil
	case err != nil, earlierPosition == 0:
		return lastPosition, err
	case lastPosition == 0:
		failure := entry.Errorf(entry.CodeConditionFailed, "the key's latest event before %s had a shard is at position %d of %s; if_last_position is 0", port, earlierPosition, shards[1])
		failure.LastPosition = earlierPosition
		return 0, failure
	case lastPosition != earlierPosition:
		return lastPosition, nil
	}
	// Both shards can have an event of key at lastPosition.
	portPosition, err := findLastEvent(ctx, logClient, port, client.Query{Key: key, From: lastPosition})
	return min(portPosition, lastPosition), err
}

// findLastEvent returns the position of the last entry with events that query selects, or 0.
func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (position uint64, _ error) {
	for record, err := range logClient.FindRecords(ctx, shard, query) {
		if err != nil {
			return 0, err
		}
		if record.Entry.Kind == entry.KindEvents {
			position = record.Position
		}
	}
	return position, nil
}
