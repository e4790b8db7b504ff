package custody

import (
	"context"
	"iter"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// Event is the event at Index of a proved Record of Shard, which has its Subject and Issuers.
type Event = client.HistoryEvent

// ReadHistory yields the events of every spelling of keys by log time, within the bounds of each
// shard's query. An error ends the sequence.
func ReadHistory(ctx context.Context, logClient *client.Client, queries map[entry.ShardName]client.Query, keys ...string) iter.Seq2[Event, error] {
	return logClient.ReadMergedHistory(ctx, queries, keys...)
}

// ResolveHold is client.Client.ResolveHold for a hold whose other spellings may have events.
func ResolveHold(ctx context.Context, logClient *client.Client, bounds map[entry.ShardName]client.Query, hold Hold) (resolved Hold, isOpen bool, err error) {
	return logClient.ResolveHold(ctx, bounds, hold, false)
}
