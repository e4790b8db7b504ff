package storage

import (
	"cmp"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// QuarantinedLog erases events in the local files of one log in QuarantineDirectory. It needs no index, and a failed
// write does not fail the Store, since an operator may delete the files at any time. Calls for one directory must not overlap.
type QuarantinedLog struct {
	// Positions has the records in the files, synced or not.
	Positions Range
	shard     *ShardStore
	log       *recordLog
	// compactedPosition is that of logState, or 0.
	compactedPosition uint64
}

// OpenQuarantinedLogs returns the logs in a directory of ListQuarantinedShards, or none if it holds another shard than shardID.
// They are valid until ctx ends.
func (s *Store) OpenQuarantinedLogs(ctx context.Context, directory string, shardID entry.Hash) (logs []*QuarantinedLog, _ error) {
	shard := s.newQuarantinedShard(directory, shardID)
	state, err := readShardState(shard.store.files, shard.directory)
	if err != nil || state.ShardID != shardID {
		return nil, err
	}
	shard.state.Store(&state)
	for _, id := range state.listKeptIDs() {
		log, err := shard.findQuarantinedLog(ctx, id)
		if err != nil {
			return nil, err
		}
		if log == nil {
			continue
		}
		if err := cmp.Or(log.replayJournal(), log.removeRewriteFiles()); err != nil {
			return nil, err
		}
		logs = append(logs, &QuarantinedLog{Range{log.base + 1, log.position}, shard, log, cmp.Or(state.findLog(id), &logState{}).CompactedPosition})
	}
	return logs, nil
}

// newQuarantinedShard returns a shard without a state, whose failures do not reach s.
func (s *Store) newQuarantinedShard(directory string, shardID entry.Hash) *ShardStore {
	isolated := &Store{options: s.options, files: &failingFileStore{FileStore: s.options.Files}, maintenanceLimiter: s.maintenanceLimiter}
	// A concurrent copy of a segment that is being rewritten could get the rows of the other version.
	isolated.options.EraseMethod = EraseInPlace
	return &ShardStore{store: isolated, id: shardID, directory: QuarantineDirectory + "/" + directory}
}

// findQuarantinedLog returns the log with id as far as its files reach, or nil if they have no record.
func (s *ShardStore) findQuarantinedLog(ctx context.Context, id uint64) (*recordLog, error) {
	positions, _, err := s.findLocalRange(id)
	if err != nil || positions.From == 0 || positions.From > positions.To {
		return nil, err
	}
	return &recordLog{
		logFiles: newLogFiles(s.store.files, s.directory, s.id, &logState{ID: id, SegmentHeight: s.store.options.SegmentHeight, Base: positions.From - 1}),
		store:    s.store, lifetime: ctx, position: positions.To, writtenPosition: positions.To,
	}, nil
}

// GetChainHash returns the stored chain hash of one of Positions.
func (q *QuarantinedLog) GetChainHash(position uint64) (entry.Hash, error) {
	hashes, err := q.log.readChainHashes(position, position)
	if err != nil {
		return entry.Hash{}, err
	}
	return hashes[0], nil
}

// ReadFirstTimestamp returns that of the first intact record, or 0.
func (q *QuarantinedLog) ReadFirstTimestamp(ctx context.Context) (first int64, _ error) {
	err := q.scanIntactRecords(ctx, q.Positions, func(stored *storedRecord) { first = cmp.Or(first, stored.Timestamp) })
	return first, err
}

// Compact applies the log's own intact tombstones.
func (q *QuarantinedLog) Compact(ctx context.Context) error {
	var erasures erasureSet
	err := q.scanIntactRecords(ctx, Range{max(q.Positions.From, q.compactedPosition+1), q.Positions.To}, func(stored *storedRecord) {
		if header, err := entry.DecodeHeader(stored.Data); err == nil && header.Kind == entry.KindTombstone {
			tombstone, _ := q.log.decodeTombstone(stored) // It fails only for a damaged record.
			erasures.add(stored.Position, tombstone)
		}
	})
	if err != nil {
		return err
	}
	return q.eraseBodies(ctx, &erasures)
}

// EraseAbandoned is like ShardStore.EraseAbandoned. It skips damaged records.
func (q *QuarantinedLog) EraseAbandoned(ctx context.Context, targets []entry.Target) error {
	if state := q.shard.copyState(); len(targets) > 0 && !state.HasForeignStubs {
		state.HasForeignStubs = true
		if err := q.shard.writeState(state); err != nil {
			return err
		}
	}
	var erasures erasureSet
	erasures.insert(pendingTombstone{foreignTombstone, targets})
	return q.eraseBodies(ctx, &erasures)
}

func (q *QuarantinedLog) eraseBodies(ctx context.Context, erasures *erasureSet) error {
	c, firstDamage := compaction{q.log, erasures, foreignTombstone, new(CompactionStats)}, error(nil)
	for first := q.Positions.From; first <= q.Positions.To && erasures.targetCount > 0; first = q.log.getSegment(first).last + 1 {
		var positions []uint64
		err := q.scanIntactRecords(ctx, Range{first, min(q.log.getSegment(first).last, q.Positions.To)}, func(stored *storedRecord) {
			if _, isErased := erasures.eraseEvents(q.shard.id, &stored.Record, foreignTombstone); isErased {
				positions = append(positions, stored.Position)
			}
		})
		if err == nil && len(positions) > 0 {
			err = c.compactSegment(ctx, positions, 0)
		}
		if err != nil && !isDamage(err) {
			return err
		}
		firstDamage = cmp.Or(firstDamage, err)
	}
	return firstDamage
}

func (q *QuarantinedLog) scanIntactRecords(ctx context.Context, positions Range, visit func(*storedRecord)) error {
	return q.log.scanBatches(positions.From, positions.To, func(batch *readBatch) error {
		for i := range batch.records {
			if batch.records[i].isIntact() {
				visit(&batch.records[i])
			}
		}
		return q.log.throttle(ctx, len(batch.slots))
	})
}
