package client

import (
	"context"
	"iter"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// ChangeBatch is the effect of consecutive entries on the set of a shard's events that are not erased.
// Apply Inserts, then Deletions, and store Cursor in the same transaction. Both lists may be empty.
type ChangeBatch struct {
	Inserts   []Insert
	Deletions []Deletion
	// Cursor is that of the batch's last entry.
	Cursor Cursor
}

// Insert is an accepted event. Position and Index identify it in its shard.
type Insert struct {
	Position uint64
	Index    int
	// Timestamp is the log's time of the entry, in UTC.
	Timestamp    time.Time
	Type         string
	Key, Payload []byte
	KeyHash      entry.KeyHash
	// Subject and Party are those of the grant that authorized the entry.
	Subject, Party string
}

// Deletion erases the events with KeyHash at positions from FirstPosition through LastPosition. It may match none.
type Deletion struct {
	KeyHash                     entry.KeyHash
	FirstPosition, LastPosition uint64
	// Index selects one event of the entry, or is AnyIndex.
	Index int
}

// AnyIndex is the Deletion.Index of the erasure of a whole key.
const AnyIndex = -1

// ReadChanges yields a shard's changes after a cursor, verified like the records of a Consumer, and then waits for more.
// The zero Cursor precedes all. It omits rejected entries, and events whose content a replica has already removed.
//
// It ends with an error of Consumer.Next. entry.CodeChainMismatch means that the shard lacks after, as after a restore
// with loss: discard everything from this shard, and read from the zero Cursor.
func (c *Client) ReadChanges(ctx context.Context, shard entry.ShardName, after Cursor) iter.Seq2[ChangeBatch, error] {
	return func(yield func(ChangeBatch, error) bool) {
		consumer, err := c.NewConsumer(ctx, shard, ConsumerOptions{After: after})
		if err != nil {
			yield(ChangeBatch{}, err)
			return
		}
		defer consumer.Close()
		for {
			batch, err := consumer.Next(ctx)
			if ctx.Err() != nil && entry.GetCode(err) == entry.CodeChainMismatch {
				// At a deadline, Next reports the last source's failure, which says nothing about after.
				err = entry.Errorf(entry.CodeTimeout, "the deadline has passed; a source of shard %s had failed with %v", shard, err)
			}
			if err != nil {
				yield(ChangeBatch{}, err)
				return
			}
			if !yield(newChangeBatch(batch.Records), nil) {
				return
			}
		}
	}
}

func newChangeBatch(records []Record) (changes ChangeBatch) {
	for index := range records {
		record := &records[index]
		changes.Cursor = Cursor{Position: record.Position, ChainHash: record.ChainHash}
		switch {
		case record.Rejected != nil:
		case record.Entry.Kind == entry.KindEvents:
			changes.addEvents(record)
		case record.Entry.Kind == entry.KindTombstone:
			changes.addTombstone(record)
		}
	}
	return changes
}

func (b *ChangeBatch) addEvents(record *Record) {
	for index := range record.Entry.Events {
		if event := &record.Entry.Events[index]; !event.IsStub() {
			b.Inserts = append(b.Inserts, Insert{
				Position: record.Position, Index: index, Timestamp: time.UnixMicro(record.Timestamp).UTC(),
				Type: event.Type, Key: event.Key, Payload: event.Payload, KeyHash: event.KeyHash, Subject: record.Subject, Party: record.Party,
			})
		}
	}
}

func (b *ChangeBatch) addTombstone(record *Record) {
	for _, target := range record.Entry.Tombstone.Targets {
		if target.Position == 0 {
			b.Deletions = append(b.Deletions, Deletion{target.KeyHash, entry.GenesisPosition, record.Position - 1, AnyIndex})
		} else if target.Position < record.Position {
			b.Deletions = append(b.Deletions, Deletion{target.KeyHash, target.Position, target.Position, target.Index})
		}
	}
}
