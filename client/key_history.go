package client

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// HistoryEvent is the event at Index of a proved record, which has its Subject and Issuers.
type HistoryEvent struct {
	Record
	Shard entry.ShardName
	Index int
}

// historyCursor is the next event of up to proof.MaxSelectorKeys spellings in one shard.
type historyCursor struct {
	HistoryEvent
	getNext func() (HistoryEvent, error, bool)
}

// ReadMergedHistory yields the events of every spelling of keys by log time, within the bounds of each
// shard's query. An error ends the sequence.
func (c *Client) ReadMergedHistory(ctx context.Context, queries map[entry.ShardName]Query, keys ...string) iter.Seq2[HistoryEvent, error] {
	return mergeHistories(ctx, c, queries, func(shard entry.ShardName) ([]string, error) {
		return findAllSpellings(ctx, c, shard, keys, queries[shard])
	})
}

// readDerivedHistory is ReadMergedHistory of one shard that follows no alias, since a release under an unlisted spelling lifts only that spelling's holds.
func readDerivedHistory(ctx context.Context, c *Client, shard entry.ShardName, query Query, key string) iter.Seq2[HistoryEvent, error] {
	return mergeHistories(ctx, c, map[entry.ShardName]Query{shard: query}, func(entry.ShardName) ([]string, error) {
		return listDerivedSpellings(ctx, c, shard, []string{key})
	})
}

func mergeHistories(ctx context.Context, c *Client, queries map[entry.ShardName]Query, findSpellings func(entry.ShardName) ([]string, error)) iter.Seq2[HistoryEvent, error] {
	return func(yield func(HistoryEvent, error) bool) {
		// cursors is sorted, with the earliest last.
		var cursors []historyCursor
		advance := func(getNext func() (HistoryEvent, error, bool)) (isSuccess bool) {
			event, err, hasNext := getNext()
			if err != nil {
				yield(HistoryEvent{}, err)
			} else if hasNext {
				index, _ := slices.BinarySearchFunc(cursors, event, func(a historyCursor, b HistoryEvent) int {
					return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), cmp.Compare(b.Shard, a.Shard), cmp.Compare(b.Position, a.Position), cmp.Compare(b.Index, a.Index))
				})
				cursors = slices.Insert(cursors, index, historyCursor{event, getNext})
			}
			return err == nil
		}
		for shard, query := range queries {
			spellings, err := findSpellings(shard)
			if err != nil {
				yield(HistoryEvent{}, err)
				return
			}
			for part := range slices.Chunk(spellings, proof.MaxSelectorKeys) {
				getNext, stop := iter.Pull2(c.readKeyEvents(ctx, shard, query, part))
				defer stop()
				if !advance(getNext) {
					return
				}
			}
		}
		for len(cursors) > 0 {
			earliest := cursors[len(cursors)-1]
			if cursors = cursors[:len(cursors)-1]; !yield(earliest.HistoryEvent, nil) || !advance(earliest.getNext) {
				return
			}
		}
	}
}

func (c *Client) readKeyEvents(ctx context.Context, shard entry.ShardName, query Query, spellings []string) iter.Seq2[HistoryEvent, error] {
	return func(yield func(HistoryEvent, error) bool) {
		shardID, err := c.GetShardID(ctx, shard)
		if err != nil {
			yield(HistoryEvent{}, err)
			return
		}
		grants := GrantCache{holdRule: holdRuleCache{allowsIncomplete: query.AllowIncomplete}}
		isSelected := map[entry.KeyHash]bool{}
		for _, spelling := range spellings {
			isSelected[entry.HashKey(shardID, []byte(spelling))] = true
		}
		records := grants.DescribeRecords(ctx, c, shard, c.FindRecords(ctx, shard, selectSpellings(query, spellings)))
		if query.isOwn {
			records = NewOwnReader(c, shard).findRecords(ctx, selectSpellings(query, spellings))
		}
		for record, err := range records {
			if err != nil {
				yield(HistoryEvent{}, err)
				return
			}
			for index := range record.Entry.Events {
				if isSelected[record.Entry.Events[index].KeyHash] && !yield(HistoryEvent{record, shard, index}, nil) {
					return
				}
			}
		}
	}
}

// selectSpellings returns query for exactly the given spellings. A replica searches a single key ahead of sets of keys.
func selectSpellings(query Query, spellings []string) Query {
	query.Key, query.Keys, query.ExactSpelling = nil, nil, true
	for _, spelling := range spellings {
		query.Keys = append(query.Keys, []byte(spelling))
	}
	if len(spellings) == 1 {
		query.Key, query.Keys = query.Keys[0], nil
	}
	return query
}
