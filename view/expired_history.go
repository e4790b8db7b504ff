package view

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// expirySpan has the timestamps of a shard's genesis and of the latest checkpoint that a table has
// applied, or 0. A reset of the table keeps them, since a reader may still have rows from before it.
type expirySpan struct{ genesisTime, checkpointTime atomic.Int64 }

// addCheckpoint is called by the table's writer, before it removes rows.
func (s *expirySpan) addCheckpoint(timestamp int64) {
	s.checkpointTime.Store(max(s.checkpointTime.Load(), timestamp))
}

// MayHaveExpiredRows reports whether a row that is kept for at least minRetention can have expired
// before an earlier read of the shard.
func (v *View) MayHaveExpiredRows(ctx context.Context, shardName entry.ShardName, minRetention time.Duration) (bool, error) {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return false, err
	}
	span := &shard.table.expirySpan
	if span.checkpointTime.Load() == 0 {
		return false, nil
	}
	if span.genesisTime.Load() == 0 {
		ctx, cancel := v.withReadTimeout(ctx)
		defer cancel()
		records, err := shard.source.GetRecords(ctx, []uint64{entry.GenesisPosition})
		if err != nil {
			return false, fmt.Errorf("fetch the genesis of shard %s: %w", shardName, err)
		}
		span.genesisTime.Store(records[0].Timestamp)
	}
	return span.checkpointTime.Load()-span.genesisTime.Load() >= minRetention.Microseconds(), nil
}

// CompleteRows sets the State of each of rows to the one that its key would have if no row had ever
// expired, and leaves Found as it is. rows maps keys to the results of reads at one position.
// minRetention is the shortest time for which the Definition keeps a row.
//
// It reads the keys' proved histories, so it needs a majority of the shard's replicas. A state may
// omit an event that was erased after that position. If ctx has no deadline, the client's timeout
// bounds each request to the replicas.
func (v *View) CompleteRows(ctx context.Context, shardName entry.ShardName, rows map[string]Row, minRetention time.Duration) error {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return err
	}
	keys, err := shard.findExpiredKeys(ctx, rows, minRetention)
	if err == nil && len(keys) != 0 {
		err = shard.reduceHistories(ctx, keys, rows)
	}
	if err != nil {
		return fmt.Errorf("read the events of expired rows of shard %s: %w", shardName, err)
	}
	return nil
}

// FindUnlistedSpellings is [client.Client.FindUnlistedSpellings] up to position. It finds the keys
// of expired rows for CompleteRows, and needs a majority like it.
func (v *View) FindUnlistedSpellings(ctx context.Context, shardName entry.ShardName, keys []string, position uint64) ([]string, error) {
	shard, err := v.getShard(ctx, shardName)
	if err != nil {
		return nil, err
	}
	spellings, err := shard.source.FindUnlistedSpellings(ctx, keys, position)
	if err != nil {
		return nil, fmt.Errorf("find the spellings of expired rows of shard %s: %w", shardName, err)
	}
	return spellings, nil
}

// keysByHash maps key hashes to their keys.
type keysByHash map[entry.KeyHash]string

// visitKeyRecords visits the records of keys up to position to, those of each key in order. It
// passes the part of keys that the visit is for; a record can be visited again for another part.
func (s *shardView) visitKeyRecords(ctx context.Context, keys keysByHash, to uint64, visit func(*client.Record, keysByHash)) error {
	for keyHashes := range slices.Chunk(slices.Collect(maps.Keys(keys)), proof.MaxSelectorKeys) {
		part, query := keysByHash{}, [][]byte{}
		for _, keyHash := range keyHashes {
			part[keyHash], query = keys[keyHash], append(query, []byte(keys[keyHash]))
		}
		for record, err := range s.source.FindKeyRecords(ctx, query, to) {
			if err != nil {
				return err
			}
			visit(record, part)
		}
	}
	return nil
}

// findExpiredKeys returns the keys that have an event before their row, or an event and no row.
func (s *shardView) findExpiredKeys(ctx context.Context, rows map[string]Row, minRetention time.Duration) (keysByHash, error) {
	// Keys without a row are searched separately, so that their bound selects no event of a row.
	withRow, withoutRow := keysByHash{}, keysByHash{}
	for key, row := range rows {
		if keyHash := entry.HashKey(s.id, []byte(key)); row.FirstPosition != 0 {
			withRow[keyHash] = key
		} else {
			withoutRow[keyHash] = key
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, keys := range [...]keysByHash{withRow, withoutRow} {
		group.Go(func() error { return s.retainExpiredKeys(ctx, keys, rows, minRetention) })
	}
	err := group.Wait()
	maps.Copy(withRow, withoutRow)
	return withRow, err
}

// retainExpiredKeys deletes those of keys that have no event up to their row's getExpiredBound.
func (s *shardView) retainExpiredKeys(ctx context.Context, keys keysByHash, rows map[string]Row, minRetention time.Duration) error {
	minBound, maxBound := uint64(math.MaxUint64), uint64(0)
	for _, key := range keys {
		minBound, maxBound = min(minBound, rows[key].getExpiredBound()), max(maxBound, rows[key].getExpiredBound())
	}
	// Two records tell whether the search can end before the first of the rows, and so fetch none of their own events.
	if len(keys) > 2 && minBound != maxBound {
		records, err := s.source.GetRecords(ctx, []uint64{minBound + 1, maxBound + 1})
		if err != nil {
			return err
		}
		if records[1].Timestamp-records[0].Timestamp < minRetention.Microseconds() {
			maxBound = minBound
		}
	}
	isExpired := map[entry.KeyHash]bool{}
	err := s.visitKeyRecords(ctx, keys, maxBound, func(record *client.Record, part keysByHash) {
		for index := range record.Entry.Events {
			keyHash := record.Entry.Events[index].KeyHash
			if key, found := part[keyHash]; found && record.Position <= rows[key].getExpiredBound() {
				isExpired[keyHash] = true
			}
		}
	})
	maps.DeleteFunc(keys, func(keyHash entry.KeyHash, _ string) bool { return !isExpired[keyHash] })
	return err
}

// getExpiredBound returns the last position that can hold an event of an expired row of the key.
func (r Row) getExpiredBound() uint64 {
	if r.FirstPosition == 0 {
		return r.Position
	}
	return r.FirstPosition - 1
}

// reduceHistories replaces the states of keys in rows by the reduction of all their events.
func (s *shardView) reduceHistories(ctx context.Context, keys keysByHash, rows map[string]Row) error {
	var position uint64
	for _, key := range keys {
		position = rows[key].Position
	}
	builder := rowBuilder{definition: s.table.definition}
	reduced := map[entry.KeyHash]snapshot.Row{}
	err := s.visitHistories(ctx, keys, position, historyVisitor{
		startPass: func() { clear(reduced) },
		eraseKey:  func(keyHash entry.KeyHash, _ uint64) { delete(reduced, keyHash) },
		addEvent: func(keyHash entry.KeyHash, record *client.Record, index int, hasBody bool) {
			row := reduced[keyHash]
			builder.addEvent(&row, record, index, hasBody)
			row.State = bytes.Clone(row.State)
			reduced[keyHash] = row
		},
	})
	if err != nil {
		return err
	}
	for keyHash, key := range keys {
		row := rows[key]
		row.State, row.SkippedCount = reduced[keyHash].State, int(reduced[keyHash].SkippedCount)
		rows[key] = row
	}
	return nil
}

// historyVisitor receives the events and erasures of keys. Only the last pass is valid.
type historyVisitor struct {
	startPass func()
	eraseKey  func(keyHash entry.KeyHash, position uint64)
	addEvent  func(keyHash entry.KeyHash, record *client.Record, index int, hasBody bool)
}

func (s *shardView) visitHistories(ctx context.Context, keys keysByHash, position uint64, visitor historyVisitor) error {
	erased := map[eventAddress]bool{}
	// laterTombstones has the positions after position that stubs cite.
	laterTombstones := map[uint64]bool{}
	// A tombstone follows its targets, so a second pass omits those that the first has found.
	for erasedCount := -1; erasedCount != len(erased); {
		erasedCount = len(erased)
		visitor.startPass()
		err := s.visitKeyRecords(ctx, keys, position, func(record *client.Record, part keysByHash) {
			for target := range listTargets(record, part) {
				if target.Position == 0 {
					visitor.eraseKey(target.KeyHash, record.Position)
				} else if target.Position < record.Position {
					erased[eventAddress{target.KeyHash, target.Position, target.Index}] = true
				}
			}
			for index := range record.Entry.Events {
				if event := &record.Entry.Events[index]; part[event.KeyHash] != "" {
					visitor.addEvent(event.KeyHash, record, index, event.ErasedBy == 0 && !erased[eventAddress{event.KeyHash, record.Position, index}])
					if event.ErasedBy > position {
						laterTombstones[event.ErasedBy] = true
					}
				}
			}
		})
		if err != nil {
			return err
		}
	}
	// The erasure of a whole key applies as such, since erasing its events one by one gives another state.
	for _, tombstonePosition := range slices.Sorted(maps.Keys(laterTombstones)) {
		tombstone, err := s.table.getCitedTombstone(ctx, tombstonePosition, position)
		if err != nil {
			return err
		}
		for _, target := range tombstone.Targets {
			if keys[target.KeyHash] != "" && target.Position == 0 {
				visitor.eraseKey(target.KeyHash, tombstonePosition)
			}
		}
	}
	return nil
}

// listTargets yields the targets of record, if it is a tombstone, that name one of keys.
func listTargets(record *client.Record, keys keysByHash) iter.Seq[entry.Target] {
	return func(yield func(entry.Target) bool) {
		if record.Entry.Kind != entry.KindTombstone {
			return
		}
		for _, target := range record.Entry.Tombstone.Targets {
			if keys[target.KeyHash] != "" && !yield(target) {
				return
			}
		}
	}
}
