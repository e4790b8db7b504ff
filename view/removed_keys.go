package view

// A view with Definition.TracksRemovedKeys keeps the set of the keys that may have an event outside their rows.
//
// Invariants:
//  1. listRemovedKeys is the only rule of insertion. It uses only fields that survive erasure, so views that
//     tail, replay a compacted log or start from a snapshot add the same keys at the same positions.
//  2. A key enters the set before the commit that removes its row. So a key that the set lacks has
//     all of its events in its row, at every position up to the table's.
//  3. Applying never reads the set, and a start does not wait for it. Until the set is complete, it has every key.
//  4. The set is complete after a replay from the genesis, after a start from own rows with their files, and once
//     removedKeysLoader has loaded a part that is attested like a snapshot. removedKeysPublisher uploads those.

import (
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
)

// removedKeys is the set of one start of a shard.
type removedKeys struct {
	*removedkeys.Set
	// position is one up to which the Set has all batches.
	position atomic.Uint64
	// loader is nil until the view serves, and with Options.IgnoreSnapshots.
	loader atomic.Pointer[removedKeysLoader]
}

// listRemovedKeys returns the keys that the accepted record, which the table is about to apply, adds to the set.
// Nothing may be staged.
func (t *table) listRemovedKeys(record *client.Record) (keyHashes []entry.KeyHash) {
	switch record.Entry.Kind {
	case entry.KindCheckpoint:
		// A pinned row counts too, since a replay may lack the payload that pins it.
		return t.store.ListDeadlines(convertToUnixSeconds(t.expiredThrough), convertToUnixSeconds(record.Timestamp))
	case entry.KindTombstone:
		// A key without a row counts too, since a pin may keep its row in another view.
		for _, target := range record.Entry.Tombstone.Targets {
			if record.Entry.Tombstone.ErasesKey(target) {
				keyHashes = append(keyHashes, convertToErasedHash(target.KeyHash))
			}
		}
	}
	return keyHashes
}

// convertToErasedHash returns the member of the set that stands for the erasure of a whole key. It differs
// from the key's own hash, since the erased events add nothing to the result of CompleteRows.
func convertToErasedHash(keyHash entry.KeyHash) entry.KeyHash {
	keyHash[0] = ^keyHash[0]
	return keyHash
}

// addRemovedKeys precedes the changes of record. The next commit must have the record's position.
func (t *table) addRemovedKeys(record *client.Record) {
	if removed := t.removed.Load(); removed != nil {
		if keyHashes := t.listRemovedKeys(record); len(keyHashes) != 0 {
			t.removalMark = removedkeys.NewMark(record.ChainHash)
			removed.AddBatch(t.removalMark, record.Position, keyHashes)
		}
	}
}

// getLastRemoval returns a position after which no entry up to p has added to the set.
func (p tablePosition) getLastRemoval() uint64 { return max(p.lastCheckpoint, p.lastErasure) }

// openRemovedKeys opens the set of the rows that the table has loaded, or else the empty one.
func (t *table) openRemovedKeys() {
	if !t.definition.TracksRemovedKeys {
		t.removalMark = removedkeys.Mark{}
		return
	}
	if t.position == 0 {
		t.removalMark = removedkeys.GenesisMark
	} else if t.removalMark == (removedkeys.Mark{}) {
		t.removalMark = removedkeys.NewMark(t.chainHash)
	}
	t.removed.Store(&removedKeys{Set: removedkeys.Open(t.removedOptions, t.removalMark, t.getLastRemoval())})
}

func (t *table) closeRemovedKeys() {
	if removed := t.removed.Swap(nil); removed != nil {
		removed.Close()
	}
}

// advanceRemovedKeys precedes each commit.
func (t *table) advanceRemovedKeys() {
	if removed := t.removed.Load(); removed != nil {
		removed.position.Store(t.position)
	}
}

func (s *shardView) newRemovedKeysOptions() removedkeys.Options {
	var pacer workPacer
	options := removedkeys.Options{
		SealCount: s.view.options.removedKeysSealCount,
		Yield:     func() { pacer.yieldProcessor(context.Background()) },
		OnWriteError: func(err error) {
			s.logger.Warn("removed keys not saved; the view keeps them in memory, and its next start loads them from the attesters", "error", err)
		},
	}
	if s.view.options.CacheDirectory != "" {
		options.Directory = filepath.Join(s.view.getChunkDirectory(), s.getRemovedKeysName())
	}
	return options
}

// getRemovedKeysName includes Definition.Version, since a Mark depends only on the chain and each version removes other keys.
func (s *shardView) getRemovedKeysName() string {
	return fmt.Sprintf("%s.v%d.removed", s.id, s.view.definition.Version)
}

// mayHaveMember reports whether an entry up to position may have added keyHash. It accepts a nil receiver.
func (r *removedKeys) mayHaveMember(keyHash entry.KeyHash, position uint64) bool {
	// The shard may have started afresh since the read that returned position.
	return r == nil || r.position.Load() < position || r.MayContain(keyHash)
}

// getStatus accepts a nil receiver, which is incomplete and stays so.
func (r *removedKeys) getStatus() removedkeys.Status {
	if r == nil {
		return removedkeys.Status{}
	}
	return r.GetStatus()
}

// RemovedKeys is a shard's set of removed keys. See Definition.TracksRemovedKeys.
type RemovedKeys struct {
	shard *shardView
}

// GetRemovedKeys returns the shard's set.
func (v *View) GetRemovedKeys(ctx context.Context, shardName entry.ShardName) (RemovedKeys, error) {
	shard, err := v.getShard(ctx, shardName)
	return RemovedKeys{shard}, err
}

// WaitUntilLoaded is for a caller that probes many keys, since an incomplete set has them all. While a start is loading the set, it
// waits and is refused like [View.Get]. It returns nil with an incomplete set if the attesters have not published one.
func (k RemovedKeys) WaitUntilLoaded(ctx context.Context) error {
	if k.shard.table.removed.Load().getStatus().IsComplete {
		return nil
	}
	ctx, cancel := k.shard.view.withReadTimeout(ctx)
	defer cancel()
	return k.shard.getRemovedKeysLoader().waitForFirstAttempt(ctx)
}

// IsEmpty reports whether MayContain is false for every key at position.
func (k RemovedKeys) IsEmpty(position uint64) bool {
	removed := k.shard.table.removed.Load()
	if removed == nil || removed.position.Load() < position {
		return false
	}
	status := removed.GetStatus()
	return status.IsComplete && status.KeyCount == 0
}

// MayHaveExpired is MayContain without the keys that have only been erased, whose rows have all events that count.
func (k RemovedKeys) MayHaveExpired(keyHash entry.KeyHash, position uint64) bool {
	return k.shard.table.removed.Load().mayHaveMember(keyHash, position)
}

// IsComplete is false while the view lacks the set, so that it has every key.
func (k RemovedKeys) IsComplete() bool { return k.shard.table.removed.Load().getStatus().IsComplete }

// MayContain reports whether key may have an event, erased or not, outside the row that an earlier read at
// position has returned. If not, [View.CompleteRows] leaves that row as it is. It asks no replica, but may read the disk.
func (k RemovedKeys) MayContain(key []byte, position uint64) bool {
	removed, keyHash := k.shard.table.removed.Load(), entry.HashKey(k.shard.id, key)
	return removed.mayHaveMember(keyHash, position) || removed.mayHaveMember(convertToErasedHash(keyHash), position)
}
