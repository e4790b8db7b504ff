package client

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/internal/holdtype"
	"github.com/ridgeway-exchange/chainlog/internal/keyreplay"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxConcurrentSearches bounds the searches of one shard that a plan runs at a time.
const maxConcurrentSearches = 8

// historyReducer is a view.HistoryReducer for the events of the custody rules.
type historyReducer interface {
	AddEvent(event *rules.Event)
	EraseKey(position uint64)
}

// holdReader reads the proved histories of one shard up to position. An erasure needs no view.
type holdReader struct {
	logClient *Client
	shard     entry.ShardName
	position  uint64
	grants    GrantCache
	// onTombstone, if set, receives each tombstone of the histories, perhaps repeatedly. Its calls do not overlap.
	onTombstone func(record *Record)
	mutex       sync.Mutex
}

// readHistories returns, for each of keyHashes that has an event, a result of newReducer that has received its history.
func readHistories[Reducer historyReducer](ctx context.Context, r *holdReader, keyHashes []entry.KeyHash, newReducer func() Reducer) (map[entry.KeyHash]Reducer, error) {
	source, all := keyreplay.Source{FindKeyRecords: r.findKeyRecords, GetTombstone: r.getTombstone}, map[entry.KeyHash]Reducer{}
	err := searchInParts(ctx, keyHashes, func(ctx context.Context, part []entry.KeyHash) error {
		keys, reducers := make(keyreplay.Keys, len(part)), map[entry.KeyHash]Reducer{}
		for _, keyHash := range part {
			keys[keyHash] = ""
		}
		getReducer := func(keyHash entry.KeyHash) Reducer {
			if _, isFound := reducers[keyHash]; !isFound {
				reducers[keyHash] = newReducer()
			}
			return reducers[keyHash]
		}
		err := source.VisitHistories(ctx, keys, r.position, keyreplay.Visitor{
			StartPass: func() { clear(reducers) },
			EraseKey:  func(keyHash entry.KeyHash, position uint64) { getReducer(keyHash).EraseKey(position) },
			AddEvent:  func(event keyreplay.Event) { getReducer(event.KeyHash).AddEvent(convertEvent(event)) },
		})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		maps.Copy(all, reducers)
		return err
	})
	return all, err
}

// searchInParts calls search, concurrently, with parts of keyHashes that fit in one query.
func searchInParts(ctx context.Context, keyHashes []entry.KeyHash, search func(context.Context, []entry.KeyHash) error) error {
	searches, ctx := errgroup.WithContext(ctx)
	searches.SetLimit(maxConcurrentSearches)
	// Adjacent key hashes share the pages of a replica's index.
	sorted := slices.SortedFunc(slices.Values(keyHashes), func(a, b entry.KeyHash) int { return slices.Compare(a[:], b[:]) })
	for part := range slices.Chunk(slices.Compact(sorted), proof.MaxSelectorKeys) {
		searches.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return search(ctx, part)
		})
	}
	return searches.Wait()
}

// findPositions returns, in ascending order, the positions from from up to r.position with an event or a target of keyHashes.
func (r *holdReader) findPositions(ctx context.Context, keyHashes []entry.KeyHash, from uint64) (positions []uint64, _ error) {
	err := searchInParts(ctx, keyHashes, func(ctx context.Context, part []entry.KeyHash) error {
		for list, err := range r.logClient.FindPositions(ctx, r.shard, Query{KeyHashes: part, From: from, To: r.position}) {
			if err != nil {
				return err
			}
			r.mutex.Lock()
			positions = append(positions, list.Positions...)
			r.mutex.Unlock()
		}
		return nil
	})
	slices.Sort(positions)
	return slices.Compact(positions), err
}

func (r *holdReader) findKeyRecords(ctx context.Context, keys keyreplay.Keys, to uint64) iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		records := r.logClient.FindRecords(ctx, r.shard, Query{KeyHashes: slices.Collect(maps.Keys(keys)), To: to})
		for record, err := range r.grants.DescribeRecords(ctx, r.logClient, r.shard, records) {
			if err == nil && record.Entry.Tombstone != nil && r.onTombstone != nil {
				r.mutex.Lock()
				r.onTombstone(&record)
				r.mutex.Unlock()
			}
			if !yield(&record, err) {
				return
			}
		}
	}
}

func (r *holdReader) getTombstone(ctx context.Context, position uint64) (*entry.Tombstone, error) {
	tombstones, err := r.logClient.GetTombstones(ctx, r.shard, []uint64{position}, r.position)
	if err != nil {
		return nil, err
	} else if tombstones[0] == nil {
		return nil, entry.Errorf(entry.CodeInvalidStub, "a stub cites position %d of %s, which holds no tombstone", position, r.shard)
	}
	return tombstones[0], nil
}

func convertEvent(event keyreplay.Event) *rules.Event {
	record, source := event.Record, &event.Record.Entry.Events[event.Index]
	converted := &rules.Event{
		Type: source.Type, Position: record.Position, Index: event.Index, Timestamp: time.UnixMicro(record.Timestamp).UTC(),
		Grant: record.Entry.Grant, Subject: record.Subject, Issuers: record.Issuers, IsErased: !event.HasBody,
		LacksHoldPermission: record.LacksHoldPermission && holdtype.IsPlainRelease(source.Type), FindErasure: event.FindErasure,
	}
	if event.HasBody {
		converted.Key, converted.Payload = source.Key, source.Payload
	}
	return converted
}
