package storage

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/erasureindex"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

const (
	// maxCachedTargetCount bounds the memory of a scrub's tombstone cache.
	maxCachedTargetCount = 1 << 21
	// recordsPerHashTask is the share of a batch that one goroutine of a scrub hashes.
	recordsPerHashTask = 256
)

// Damage lists what a scrub found wrong.
type Damage struct {
	// Ranges are ascending positions whose records are missing or unreadable, fail their checksum,
	// do not continue the chain, or have a stub that its tombstone does not cover.
	Ranges []Range `json:"ranges,omitempty"`
	// Checkpoints are the positions whose verifier state is missing or wrong.
	Checkpoints []uint64 `json:"checkpoints,omitempty"`
}

// IsEmpty reports whether nothing is damaged.
func (d Damage) IsEmpty() bool { return len(d.Ranges) == 0 && len(d.Checkpoints) == 0 }

func (d *Damage) addPosition(position uint64) {
	if last := len(d.Ranges) - 1; last >= 0 && d.Ranges[last].To+1 >= position {
		d.Ranges[last].To = position
	} else {
		d.Ranges = append(d.Ranges, Range{position, position})
	}
}

// chainHasher recomputes chain hashes from records.
type chainHasher struct {
	shardID entry.Hash
	decoded entry.Entry
}

// hashRecord returns record's chain hash, and its entry, which is nil if it does
// not decode and is valid until the next call.
func (h *chainHasher) hashRecord(previous entry.Hash, record *entry.Record) (entry.Hash, *entry.Entry) {
	if entry.DecodeInto(&h.decoded, record.Data) != nil {
		return entry.ComputeChainHash(previous, record.Position, record.Timestamp, entry.ComputeMalformedDigest(record.Data), nil), nil
	}
	return entry.ComputeChainHash(previous, record.Position, record.Timestamp, h.decoded.ComputeDigest(h.shardID), h.decoded.Signatures), &h.decoded
}

// ComputeChainHashes returns previous, followed by the chain hash of each of the consecutive records. It verifies no signature.
func ComputeChainHashes(shardID, previous entry.Hash, records []entry.Record) []entry.Hash {
	hasher, chainHashes := chainHasher{shardID: shardID}, make([]entry.Hash, len(records)+1)
	chainHashes[0] = previous
	for i := range records {
		chainHashes[i+1], _ = hasher.hashRecord(chainHashes[i], &records[i])
	}
	return chainHashes
}

// scrubber checks the files of one log without changing them.
type scrubber struct {
	*logFiles
	readLock    sync.Locker // held while it reads the log's files
	checkpoints *checkpointStore
	// readTombstone returns nil if the record at position is unknown, so the stubs that cite it are not checked.
	readTombstone func(position uint64) (*entry.Tombstone, error)
	onBatch       func(*readBatch) error
	// onUncheckedStub, if set, receives those stubs.
	onUncheckedStub func(Stub)
	// hasForeignStubs returns shardState.HasForeignStubs.
	hasForeignStubs func() bool

	targets     map[uint64]*erasureindex.Index
	targetCount int
	damage      Damage
	// hashed has an element for each record of the current batch.
	hashed []hashedRecord
}

// hashedRecord is a stored record after the checks that need no other record's content.
type hashedRecord struct {
	hasher chainHasher
	// isValid reports that the record is intact and continues the chain. decoded may still be nil.
	isValid bool
	decoded *entry.Entry
}

// scrubRange checks the written positions from to to. previous is the chain hash before them, or zero if it is unknown.
func (s *scrubber) scrubRange(from, to uint64, previous entry.Hash) (Damage, error) {
	batch := readBatchPool.Get().(*readBatch)
	defer readBatchPool.Put(batch)
	for ; from <= to; from += uint64(len(batch.records)) {
		if err := s.readBatch(batch, from, to); err != nil {
			return Damage{}, err
		}
		if len(batch.records) == 0 {
			from, previous = s.evictedPosition.Load()+1, entry.Hash{}
			continue
		}
		s.hashRecords(previous, batch.records)
		for i := range batch.records {
			stored := &batch.records[i]
			if isValid, err := s.checkRecord(stored, &s.hashed[i]); err != nil {
				return Damage{}, err
			} else if !isValid {
				s.damage.addPosition(stored.Position)
			}
			previous = stored.chainHash
		}
		if source := s.getSegment(from); from+uint64(len(batch.records)) > source.last && source.last < to {
			s.dropSegmentCache(source)
		}
		if err := s.onBatch(batch); err != nil {
			return Damage{}, err
		}
	}
	return s.damage, nil
}

// readBatch leaves batch empty if from is evicted.
func (s *scrubber) readBatch(batch *readBatch, from, to uint64) error {
	s.readLock.Lock()
	defer s.readLock.Unlock()
	if s.isEvicted(from) {
		batch.records = batch.records[:0]
		return nil
	}
	if source := s.getSegment(from); from == source.first {
		for suffix, magic := range map[string]string{recordsSuffix: magicRecords, tableSuffix: magicTable} {
			if _, err := s.codec.readHeader(s.files, source, suffix, magic); isDamage(err) {
				s.damage.addPosition(from)
			} else if err != nil {
				return err
			}
		}
	}
	return s.readFiles(batch, from, to, maxBatchBytes)
}

// hashRecords fills s.hashed. Each record is checked against the stored chain hash before it, or
// against firstPrevious, so the records are independent.
func (s *scrubber) hashRecords(firstPrevious entry.Hash, records []storedRecord) {
	for len(s.hashed) < len(records) {
		s.hashed = append(s.hashed, hashedRecord{hasher: chainHasher{shardID: s.codec.shardID}})
	}
	var tasks sync.WaitGroup
	for start := 0; start < len(records); start += recordsPerHashTask {
		previous := firstPrevious
		if start > 0 {
			previous = records[start-1].chainHash
		}
		tasks.Go(func() {
			for i := start; i < min(start+recordsPerHashTask, len(records)); i++ {
				stored, hashed := &records[i], &s.hashed[i]
				if hashed.isValid = stored.isIntact(); hashed.isValid {
					var chainHash entry.Hash
					chainHash, hashed.decoded = hashed.hasher.hashRecord(previous, &stored.Record)
					hashed.isValid = previous == (entry.Hash{}) || chainHash == stored.chainHash
				}
				previous = stored.chainHash
			}
		})
	}
	tasks.Wait()
}

func (s *scrubber) checkRecord(stored *storedRecord, hashed *hashedRecord) (bool, error) {
	decoded := hashed.decoded
	if !hashed.isValid || decoded == nil {
		return hashed.isValid, nil
	}
	if decoded.Checkpoint != nil && !stored.isRejected {
		state, err := s.checkpoints.read(stored.Position)
		if err != nil && !isDamage(err) && !errors.Is(err, ErrNotStored) {
			return false, err
		}
		if entry.ComputeStateHash(state) != decoded.Checkpoint.StateHash {
			s.damage.Checkpoints = append(s.damage.Checkpoints, stored.Position)
		}
	}
	for i := range decoded.Events {
		if event := &decoded.Events[i]; event.IsStub() {
			if isCovered, err := s.checkStub(stored.Position, i, event); !isCovered {
				return false, err
			}
		}
	}
	return true, nil
}

func (s *scrubber) checkStub(position uint64, eventIndex int, stub *entry.Event) (bool, error) {
	if stub.ErasedBy <= position {
		return false, nil
	}
	if stub.ErasedBy == foreignTombstone {
		return s.hasForeignStubs(), nil
	}
	targets, isCached := s.targets[stub.ErasedBy]
	if !isCached {
		tombstone, err := s.readTombstone(stub.ErasedBy)
		if err != nil && !isDamage(err) {
			return false, err
		}
		if s.targets == nil || s.targetCount > maxCachedTargetCount {
			s.targets, s.targetCount = map[uint64]*erasureindex.Index{}, 0
		}
		if err == nil && tombstone != nil {
			targets = new(erasureindex.Index)
			targets.AddTargets(stub.ErasedBy, tombstone.Targets...)
			s.targetCount += len(tombstone.Targets)
		}
		s.targets[stub.ErasedBy], s.targetCount = targets, s.targetCount+1
	}
	target := entry.Target{KeyHash: stub.KeyHash, Position: position, Index: eventIndex}
	if targets == nil && s.onUncheckedStub != nil {
		s.onUncheckedStub(Stub{target, stub.ErasedBy})
	}
	return targets == nil || targets.FindTombstone(position, eventIndex, stub.KeyHash) != 0, nil
}

// readCitedTombstone is readTombstone for log and later, the log that follows it or log itself. It
// returns nil for a position between the two.
func readCitedTombstone(log, later *recordLog, position uint64) (*entry.Tombstone, error) {
	switch {
	case position <= log.getPosition():
		return log.readTombstone(position)
	case position <= later.base:
		return nil, nil
	case position <= later.getPosition():
		return later.readTombstone(position)
	}
	return &entry.Tombstone{}, nil
}

// scrubLog checks the written records of log in positions. later is the log that follows it, or log itself.
func (s *ShardStore) scrubLog(ctx context.Context, log, later *recordLog, positions Range) (Damage, error) {
	from, to := max(positions.From, log.base+1, log.evictedPosition.Load()+1), min(positions.To, log.getWrittenPosition())
	if from > to {
		return Damage{}, nil
	}
	previous, err := log.getChainHash(from - 1)
	if err != nil && !isDamage(err) && !errors.Is(err, ErrObjectStore) {
		return Damage{}, err
	}
	checker := scrubber{
		logFiles: &log.logFiles, readLock: log.fileMutex.RLocker(), checkpoints: s.checkpoints,
		onBatch:         func(read *readBatch) error { return log.throttle(ctx, len(read.slots)) },
		readTombstone:   func(position uint64) (*entry.Tombstone, error) { return readCitedTombstone(log, later, position) },
		hasForeignStubs: func() bool { return s.state.Load().HasForeignStubs },
	}
	damage, err := checker.scrubRange(from, to, previous)
	if log.lifetime.Err() != nil {
		return Damage{}, ErrClosed
	}
	return damage, err
}

// Scrub reads the stored records in positions and returns what Repair should
// replace. It is throttled and runs beside everything else. If positions includes
// GetFirstPosition, it also checks the state file and the index, and repairs those itself.
func (s *ShardStore) Scrub(ctx context.Context, positions Range) (Damage, error) {
	log, _ := s.getLogs()
	damage, err := s.scrubLog(ctx, log, log, positions)
	if err == nil {
		err = log.scrubObjects(ctx, positions)
	}
	if err == nil {
		err = s.visitMissingStates(log, positions, nil, func(position uint64, _ entry.Hash) error {
			damage.Checkpoints = append(damage.Checkpoints, position)
			return nil
		})
		if slices.Sort(damage.Checkpoints); errors.Is(err, ErrObjectStore) {
			err = nil // As in scrubObjects.
		}
	}
	if err != nil || positions.From > log.base+1 {
		return damage, err
	}
	// A registry is never compacted.
	if err := s.checkpoints.packStates(ctx, log, s.GetSyncedPosition()); err != nil {
		return damage, err
	}
	if err := log.index.Scrub(ctx, log.throttle); err != nil && !errors.Is(err, index.ErrIncomplete) {
		return damage, err
	}
	// As in scrubObjects, an outage only postpones this check.
	if err := log.index.ScrubStoredRuns(ctx, log.throttle); err != nil && !errors.Is(err, index.ErrIncomplete) && !errors.Is(err, ErrObjectStore) {
		return damage, err
	}
	if err := s.getDerivedStore().ScrubCopies(ctx, log.throttle); err != nil && !errors.Is(err, ErrObjectStore) {
		return damage, err
	}
	if damage.IsEmpty() {
		if _, err := useLog(s, func(log *recordLog) (struct{}, error) { return struct{}{}, log.catchUpIndex() }); err != nil {
			return damage, err
		}
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if log.lifetime.Err() != nil {
		return damage, ErrClosed
	}
	if _, err = checkStateFiles(s.store.files, s.directory); isDamage(err) || errors.Is(err, fs.ErrNotExist) {
		err = s.writeState(*s.state.Load())
	}
	return damage, err
}
