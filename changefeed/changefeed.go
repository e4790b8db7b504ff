// Package changefeed yields a shard's events as inserts and its erasures as deletions, for a copy in another system.
//
// Invariant: a copy that has applied every Batch up to a Cursor has the events up to Cursor.Last, without
// those that a tombstone up to Cursor.Last erases, and perhaps without some that a later one up to Cursor.Erasure erases.
// A read resumes only in a history that has both entries, so the copy converges on the events that are not erased.
package changefeed

import (
	"context"
	"iter"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

// Cursor names the entries that a copy depends on. The zero value precedes all.
type Cursor struct {
	// Last is the last entry that the copy has applied.
	Last client.Cursor `json:"last"`
	// Erasure is the latest tombstone after Last whose erased events the feed has omitted, or zero.
	Erasure client.Cursor `json:"erasure,omitzero"`
}

// Batch is the effect of consecutive entries on the set of a shard's events that are not erased.
// Apply Inserts, then Deletions, and store Cursor in the same transaction. Both lists may be empty.
type Batch struct {
	Inserts   []Insert
	Deletions []Deletion
	Cursor    Cursor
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
	// Grant is the position of the grant that authorized the entry, and Subject is its subject.
	Grant   uint64
	Subject string
}

// Deletion erases the events with KeyHash at positions from FirstPosition through LastPosition. It may match none.
type Deletion struct {
	KeyHash                     entry.KeyHash
	FirstPosition, LastPosition uint64
	// Index selects one event of the entry, or is AnyIndex.
	Index int
}

// AnyIndex is the Deletion.Index of the erasure of all of a key's events in a range.
const AnyIndex = -1

// ReadBatches yields a shard's changes after a cursor, verified like the records of a client.Consumer, and then waits for more.
// It omits rejected entries, and events whose content a replica has already removed.
//
// It ends with an error. entry.CodeChainMismatch means that the shard lacks an entry of after, as after a restore
// with loss: discard everything from this shard, and read from the zero Cursor.
func ReadBatches(ctx context.Context, logClient *client.Client, shard entry.ShardName, after Cursor) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		if err := readBatches(ctx, logClient, shard, after, yield); err != nil {
			yield(Batch{}, err)
		}
	}
}

func readBatches(ctx context.Context, logClient *client.Client, shard entry.ShardName, cursor Cursor, yield func(Batch, error) bool) error {
	if cursor.Erasure.Position != 0 {
		if err := logClient.CheckCursor(ctx, shard, cursor.Erasure); err != nil {
			return err
		}
	}
	consumer, err := logClient.NewConsumer(ctx, shard, client.ConsumerOptions{After: cursor.Last})
	if err != nil {
		return err
	}
	defer consumer.Close()
	for {
		verified, err := consumer.Next(ctx)
		if ctx.Err() != nil && entry.GetCode(err) == entry.CodeChainMismatch {
			// At a deadline, Next reports the last source's failure, which says nothing about the cursor.
			return entry.Errorf(entry.CodeTimeout, "the deadline has passed; a source of shard %s had failed with %v", shard, err)
		} else if err != nil {
			return err
		}
		batch, citedPosition := convertRecords(verified.Records)
		if cursor.Last = batch.Cursor.Last; max(citedPosition, cursor.Erasure.Position) <= cursor.Last.Position {
			cursor.Erasure = client.Cursor{}
		} else if citedPosition > cursor.Erasure.Position {
			tombstone, err := logClient.GetRecord(ctx, shard, citedPosition)
			if err != nil {
				return err
			}
			cursor.Erasure = client.Cursor{Position: citedPosition, ChainHash: tombstone.ChainHash}
		}
		if batch.Cursor = cursor; !yield(batch, nil) {
			return nil
		}
	}
}

// convertRecords also returns the latest tombstone that an omitted event cites, or 0.
func convertRecords(records []client.Record) (batch Batch, citedPosition uint64) {
	for index := range records {
		record := &records[index]
		batch.Cursor.Last = client.Cursor{Position: record.Position, ChainHash: record.ChainHash}
		switch {
		case record.Rejected != nil:
		case record.Entry.Kind == entry.KindEvents:
			citedPosition = max(citedPosition, batch.addEvents(record))
		case record.Entry.Kind == entry.KindTombstone:
			batch.addTombstone(record)
		}
	}
	return batch, citedPosition
}

func (b *Batch) addEvents(record *client.Record) (citedPosition uint64) {
	for index := range record.Entry.Events {
		event := &record.Entry.Events[index]
		if citedPosition = max(citedPosition, event.ErasedBy); !event.IsStub() {
			b.Inserts = append(b.Inserts, Insert{
				Position: record.Position, Index: index, Timestamp: time.UnixMicro(record.Timestamp).UTC(),
				Type: event.Type, Key: event.Key, Payload: event.Payload, KeyHash: event.KeyHash, Grant: record.Entry.Grant, Subject: record.Subject,
			})
		}
	}
	return citedPosition
}

func (b *Batch) addTombstone(record *client.Record) {
	for _, target := range record.Entry.Tombstone.Targets {
		if target.Position == 0 || target.IsBounded() {
			b.Deletions = append(b.Deletions, Deletion{target.KeyHash, entry.GenesisPosition, target.GetLastPosition(record.Position), AnyIndex})
		} else if target.Position < record.Position {
			b.Deletions = append(b.Deletions, Deletion{target.KeyHash, target.Position, target.Position, target.Index})
		}
	}
}
