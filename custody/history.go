package custody

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
)

// Event is the event at Index of a proved record, which has its Subject and Issuers.
type Event struct {
	client.Record
	Shard entry.ShardName
	Index int
}

// cursor is the next event of one spelling in one shard.
type cursor struct {
	Event
	getNext func() (Event, error, bool)
}

// ReadHistory yields the events of every spelling of keys by log time, within the bounds of each
// shard's query. An error ends the sequence.
func ReadHistory(ctx context.Context, logClient *client.Client, queries map[entry.ShardName]client.Query, keys ...string) iter.Seq2[Event, error] {
	return mergeHistories(ctx, logClient, logClient.FindRecords, queries, keys)
}

// ReadOwnHistory is ReadHistory for the events of [client.Client.FindOwnRecords].
func ReadOwnHistory(ctx context.Context, logClient *client.Client, queries map[entry.ShardName]client.Query, keys ...string) iter.Seq2[Event, error] {
	return mergeHistories(ctx, logClient, logClient.FindOwnRecords, queries, keys)
}

// recordFinder searches one shard.
type recordFinder func(context.Context, entry.ShardName, client.Query) iter.Seq2[client.Record, error]

func mergeHistories(ctx context.Context, logClient *client.Client, findRecords recordFinder, queries map[entry.ShardName]client.Query, keys []string) iter.Seq2[Event, error] {
	var spellings []string
	for _, key := range keys {
		spellings = append(spellings, epcis.ListSpellings(key)...)
	}
	slices.Sort(spellings)
	spellings = slices.Compact(spellings)
	return func(yield func(Event, error) bool) {
		// cursors is sorted, with the earliest last.
		var cursors []cursor
		advance := func(getNext func() (Event, error, bool)) (isSuccess bool) {
			event, err, hasNext := getNext()
			if err != nil {
				yield(Event{}, err)
			} else if hasNext {
				index, _ := slices.BinarySearchFunc(cursors, event, func(a cursor, b Event) int {
					return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Position, a.Position), cmp.Compare(b.Index, a.Index))
				})
				cursors = slices.Insert(cursors, index, cursor{event, getNext})
			}
			return err == nil
		}
		for shard, query := range queries {
			for _, spelling := range spellings {
				query.Key, query.ExactSpelling = []byte(spelling), true
				getNext, stop := iter.Pull2(readEvents(ctx, logClient, findRecords, shard, query))
				defer stop()
				if !advance(getNext) {
					return
				}
			}
		}
		for len(cursors) > 0 {
			earliest := cursors[len(cursors)-1]
			if cursors = cursors[:len(cursors)-1]; !yield(earliest.Event, nil) || !advance(earliest.getNext) {
				return
			}
		}
	}
}

func readEvents(ctx context.Context, logClient *client.Client, findRecords recordFinder, shard entry.ShardName, query client.Query) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		shardID, err := logClient.GetShardID(ctx, shard)
		if err != nil {
			yield(Event{}, err)
			return
		}
		var grants client.GrantCache
		keyHash := entry.HashKey(shardID, query.Key)
		for record, err := range grants.DescribeRecords(ctx, logClient, shard, findRecords(ctx, shard, query)) {
			if err != nil {
				yield(Event{}, err)
				return
			}
			for index := range record.Entry.Events {
				if record.Entry.Events[index].KeyHash == keyHash && !yield(Event{record, shard, index}, nil) {
					return
				}
			}
		}
	}
}
