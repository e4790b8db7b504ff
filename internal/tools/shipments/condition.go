package shipments

import (
	"cmp"
	"context"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// ResolveCondition converts a condition on key in a port and its predecessor, which a Reader merges,
// into one on writeShard, an earlier result of ResolveWriteShard for port. It fails with
// entry.CodeConditionFailed if it finds that lastPosition is not that of the latest event in both, or is ambiguous.
func ResolveCondition(ctx context.Context, logClient *client.Client, port, writeShard entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	if writeShard != port {
		currentShard, err := logClient.ResolveWriteShard(ctx, port)
		if err == nil && currentShard != writeShard {
			err = entry.Errorf(entry.CodeUnavailable, "%s now has its own shard, which a condition in %s does not cover; run append again", port, writeShard)
		}
		return lastPosition, err
	}
	shards, err := logClient.AddPredecessors(ctx, []entry.ShardName{port})
	if err != nil || len(shards) == 1 {
		return lastPosition, err
	}
	inCountry, err := findLastEvent(ctx, logClient, shards[1], client.Query{Key: key}, lastPosition)
	if entry.GetCode(err) == entry.CodePermissionDenied {
		// Such a caller has read only the port.
		return lastPosition, nil
	} else if err != nil || inCountry.position == 0 {
		return lastPosition, err
	}
	inPort, err := findLastEvent(ctx, logClient, port, client.Query{Key: key, From: lastPosition}, lastPosition)
	if err == nil && inPort.position == 0 && lastPosition != 0 {
		inPort, err = findLastEvent(ctx, logClient, port, client.Query{Key: key}, lastPosition)
	}
	if err != nil {
		return 0, err
	}
	// This is the order in which custody.Merger selects a shipment's last event.
	latest, other := inPort, inCountry
	if cmp.Or(cmp.Compare(inCountry.timestamp, inPort.timestamp), cmp.Compare(inCountry.position, inPort.position)) > 0 {
		latest, other = inCountry, inPort
	}
	var failure *entry.Error
	switch {
	case latest.position != lastPosition:
		failure = entry.Errorf(entry.CodeConditionFailed, "the key's latest event is at position %d of %s; if_last_position is %d", latest.position, latest.shard, lastPosition)
	case other.hasEventAtCondition:
		failure = entry.Errorf(entry.CodeConditionFailed, "if_last_position %d is ambiguous, because both %s and %s have an event of the key there; append any event of the key without a condition, and read it again", lastPosition, port, shards[1])
	default:
		return inPort.position, nil
	}
	failure.LastPosition = latest.position
	return 0, failure
}

// lastEvent describes the last entry with events that a query selects. Without one, position is 0.
type lastEvent struct {
	shard     entry.ShardName
	position  uint64
	timestamp int64
	// hasEventAtCondition reports that this or an earlier selected entry is at the condition's position.
	hasEventAtCondition bool
}

func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query, conditionPosition uint64) (last lastEvent, _ error) {
	for record, err := range logClient.FindRecords(ctx, shard, query) {
		if err != nil {
			return lastEvent{}, err
		}
		if record.Entry.Kind == entry.KindEvents {
			last = lastEvent{shard, record.Position, record.Timestamp, last.hasEventAtCondition || record.Position == conditionPosition}
		}
	}
	return last, nil
}
