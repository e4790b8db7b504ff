package custody

import (
	"context"
	"math"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// ResolveHold applies to a row's open hold the releases within bounds that went to other rows: those of the identifier's
// other spellings, and of a port that got its shard after the hold. It reads the log, because such a row expires.
// If the hold was opened again after such a release, the result describes that entry.
func ResolveHold(ctx context.Context, logClient *client.Client, bounds map[entry.ShardName]client.Query, hold Hold) (resolved Hold, isOpen bool, err error) {
	deadlines, err := getReleaseDeadlines(ctx, logClient, bounds, hold)
	if err != nil {
		return hold, true, err
	}
	holdQuery := bounds[hold.Shard]
	holdQuery.From = hold.Position
	if len(deadlines) == 1 {
		if found, err := hasEntriesOfOtherSpellings(ctx, logClient, holdQuery, hold); err != nil || !found {
			return hold, true, err
		}
	}
	shardID, err := logClient.GetShardID(ctx, hold.Shard)
	if err != nil {
		return hold, true, err
	}
	queries := map[entry.ShardName]client.Query{}
	for shard := range deadlines {
		queries[shard] = bounds[shard]
	}
	queries[hold.Shard] = holdQuery
	keyHash, lastOpeningTime := entry.HashKey(shardID, []byte(hold.Key)), hold.Time.UnixMicro()
	resolved, isOpen = hold, true
	for event, err := range ReadHistory(ctx, logClient, queries, hold.Key) {
		if err != nil {
			return hold, true, err
		}
		content := &event.Entry.Events[event.Index]
		name, change := ParseHoldType(content.Type)
		switch {
		case name != hold.Name, event.Shard == hold.Shard && event.Position < hold.Position:
		case change == HoldReleased && lastOpeningTime <= deadlines[event.Shard]:
			isOpen = false
		case change == HoldOpened && event.Shard == hold.Shard && content.KeyHash == keyHash:
			if !isOpen {
				resolved.Position, resolved.Time = event.Position, time.UnixMicro(event.Timestamp).UTC()
				resolved.Grant, resolved.Subject, resolved.Issuers = event.Entry.Grant, event.Subject, event.Issuers
			}
			isOpen, lastOpeningTime = true, event.Timestamp
		}
	}
	return resolved, isOpen, nil
}

// hasEntriesOfOtherSpellings searches hold.Shard within the bounds of query. It reads no record, since those may be evicted.
func hasEntriesOfOtherSpellings(ctx context.Context, logClient *client.Client, query client.Query, hold Hold) (bool, error) {
	for _, spelling := range epcis.ListSpellings(hold.Key)[1:] {
		query.Keys = append(query.Keys, []byte(spelling))
	}
	if len(query.Keys) == 0 {
		return false, nil
	}
	for list, err := range logClient.FindPositions(ctx, hold.Shard, query) {
		if err != nil || len(list.Positions) != 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// getReleaseDeadlines returns each shard of bounds whose releases can lift hold, with the log time of the latest opening that they lift.
func getReleaseDeadlines(ctx context.Context, logClient *client.Client, bounds map[entry.ShardName]client.Query, hold Hold) (map[entry.ShardName]int64, error) {
	registry, err := logClient.GetCachedRegistry(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	log, err := logClient.GetRegistryLog(ctx, hold.Shard.GetCountry())
	if err != nil {
		return nil, err
	}
	deadlines := map[entry.ShardName]int64{hold.Shard: math.MaxInt64}
	for shard := range bounds {
		if predecessor, found := registry.FindPredecessor(shard); found && predecessor == hold.Shard {
			port, _ := registry.GetShard(shard)
			if creationTime := log.Records[port.CreatedAt-1].Timestamp; creationTime >= hold.Time.UnixMicro() {
				deadlines[shard] = creationTime
			}
		}
	}
	return deadlines, nil
}
