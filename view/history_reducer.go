package view

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/keyreplay"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// HistoryReducer receives the history of one key, in the log's order.
type HistoryReducer interface {
	// AddEvent is called for each event, also an erased one. It must copy what it keeps.
	AddEvent(event *Event)
	// EraseKey reports that a tombstone erases the whole key before position. No event at or after position precedes the call.
	EraseKey(position uint64)
}

// ReadHistories returns, for each of keys, a result of newReducer that has received its proved history
// up to position. It needs a majority of the shard's replicas, and an event that was erased after
// position may arrive as erased. If ctx has no deadline, the client's timeout bounds each request.
func ReadHistories[Reducer HistoryReducer](ctx context.Context, v *View, shardName entry.ShardName, keys []string, position uint64, newReducer func() Reducer) (map[string]Reducer, error) {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return nil, err
	}
	hashedKeys, reducers := keysByHash{}, map[string]Reducer{}
	for _, key := range keys {
		hashedKeys[entry.HashKey(shard.id, []byte(key))] = key
	}
	var current Reducer
	builder := newForwardingBuilder(func(event *Event) { current.AddEvent(event) })
	var reducerErr error
	builder.onSkip = func(_ *Event, err error) { reducerErr = err }
	err = shard.newReplaySource(position).VisitHistories(ctx, hashedKeys, position, keyreplay.Visitor{
		StartPass: func() {
			for _, key := range keys {
				reducers[key] = newReducer()
			}
		},
		EraseKey: func(keyHash entry.KeyHash, position uint64) { reducers[hashedKeys[keyHash]].EraseKey(position) },
		AddEvent: func(event keyreplay.Event) {
			current = reducers[hashedKeys[event.KeyHash]]
			builder.addReplayedEvent(&snapshot.Row{}, event)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("read the histories of %d keys of shard %s: %w", len(keys), shardName, err)
	}
	return reducers, reducerErr
}

// newForwardingBuilder returns a rowBuilder that only passes each event to onEvent.
func newForwardingBuilder(onEvent func(*Event)) rowBuilder {
	return rowBuilder{definition: &Definition{ReduceErased: true, Reduce: func(_ []byte, event *Event) ([]byte, error) {
		onEvent(event)
		return nil, nil
	}}}
}
