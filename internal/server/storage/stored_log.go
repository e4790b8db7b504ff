package storage

import (
	"context"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// StoredLog gives a recovery the files of one log, whatever their damage. Only ReplaceRecords, ResumeAt and
// AdoptObjects change them. As a batch.Copy, it holds the local frames that are intact, even if their rows are
// not. They may have erased bodies, so only a repair may read them.
type StoredLog struct {
	shard *ShardStore
	log   *recordLog
}

// GetCurrentLog returns the log that the shard serves and appends to.
func (s *ShardStore) GetCurrentLog() *StoredLog {
	log, _ := s.getLogs()
	return &StoredLog{s, log}
}

// GetSalvagedLog returns the log from position 1 on that SalvageShard has set aside, or nil.
func (s *ShardStore) GetSalvagedLog() *StoredLog {
	if log, prefix := s.getLogs(); prefix != nil && log.base == 0 {
		return &StoredLog{s, prefix}
	}
	return nil
}

// GetLocalRange returns the log's positions that are not evicted.
func (l *StoredLog) GetLocalRange() Range {
	return Range{max(l.log.base, l.log.evictedPosition.Load()) + 1, l.log.getPosition()}
}

// GetChainHash returns the stored chain hash at position.
func (l *StoredLog) GetChainHash(position uint64) (entry.Hash, error) {
	return l.log.getChainHash(position)
}

// FindDamage returns the first local position from position from on that a peer could not copy, or 0. It computes no hash.
func (l *StoredLog) FindDamage(ctx context.Context, from uint64) (position uint64, _ error) {
	local := l.GetLocalRange()
	err := l.log.scanBatchesAsOf(0, max(from, local.From), local.To, func(batch *readBatch) error {
		for i := range batch.records {
			if stored := &batch.records[i]; !stored.isIntact() || hasForeignStub(stored.Data) {
				position = stored.Position
				return io.EOF
			}
		}
		return ctx.Err()
	})
	if position != 0 {
		return position, nil
	}
	return 0, err
}

func hasForeignStub(data []byte) bool { return FindCitedPosition(data) == foreignTombstone }

// Frame is what a log holds of one position.
type Frame struct {
	// Record has no Data if the frame is damaged or HasForeignStub.
	entry.Record
	// RowHash is the chain hash in the position's row or in the state file, or zero if neither has it.
	RowHash entry.Hash
	// IsServed means that ordinary reads return the record, because intact rows locate its frame.
	IsServed bool
	// HasForeignStub means that the frame is intact, but has a stub whose tombstone is on another history.
	HasForeignStub bool
}

// FrameReader reads the frames of a log. It is fastest in ascending order, and not safe for concurrent use.
type FrameReader struct {
	log    *recordLog
	batch  readBatch
	finder frameFinder
	hasher chainHasher
}

// NewFrameReader returns a reader of the log's frames.
func (l *StoredLog) NewFrameReader() *FrameReader {
	return &FrameReader{log: l.log, finder: frameFinder{log: &l.log.logFiles}, hasher: chainHasher{shardID: l.shard.id}}
}

// ComputeChainHash returns the chain hash of any record of the shard that follows previous.
func (r *FrameReader) ComputeChainHash(previous entry.Hash, record *entry.Record) entry.Hash {
	chainHash, _ := r.hasher.hashRecord(previous, record)
	return chainHash
}

// ReadFrame returns the frame of position, which may be evicted. Its Data is valid until the next call.
func (r *FrameReader) ReadFrame(position uint64) (frame Frame, err error) {
	if len(r.batch.records) == 0 || position-r.batch.records[0].Position >= uint64(len(r.batch.records)) {
		if r.log.lifetime.Err() != nil {
			return frame, ErrClosed
		}
		r.batch.ignoresBodies = true
		if err := r.log.readVisible(&r.batch, 0, position, max(position, r.log.getPosition()), maxBatchBytes); err != nil {
			r.batch.records = nil
			return frame, err
		}
	}
	stored := &r.batch.records[position-r.batch.records[0].Position]
	frame = Frame{Record: stored.Record, RowHash: stored.chainHash, IsServed: stored.isIntact()}
	if frame.RowHash == (entry.Hash{}) && position == r.log.getPosition() {
		frame.RowHash, _ = r.log.getChainHash(position)
	}
	if !stored.isIntact() && stored.slot == nil && stored.readErr == nil {
		r.log.fileMutex.RLock()
		defer r.log.fileMutex.RUnlock()
		if stored, err = r.finder.findFrame(position); stored != nil {
			frame.Record = stored.Record
		}
	}
	if frame.HasForeignStub = hasForeignStub(frame.Data); frame.HasForeignStub {
		frame.Data, frame.IsServed = nil, false
	}
	return frame, err
}

// String implements batch.Copy.
func (l *StoredLog) String() string { return "the local frames" }

// ReadPage implements batch.Copy for a treeSize of 0.
func (l *StoredLog) ReadPage(ctx context.Context, from, to, _ uint64) (page []byte, _ []entry.Hash, _ error) {
	local, reader := l.GetLocalRange(), l.NewFrameReader()
	for position := from; position >= local.From && position <= min(to, local.To) && len(page) < maxBatchBytes; position++ {
		frame, err := reader.ReadFrame(position)
		if err != nil {
			return nil, nil, err
		}
		if frame.Data == nil {
			break
		}
		page = entry.AppendRecord(page, frame.Record)
	}
	if len(page) == 0 {
		return nil, nil, entry.Errorf(entry.CodeUnavailable, "no intact frame has position %d", from)
	}
	return page, nil, ctx.Err()
}

// ProveRecords implements batch.Copy. A repair does not call it.
func (l *StoredLog) ProveRecords(context.Context, []uint64, uint64) ([]verifier.ProvedRecord, error) {
	return nil, errors.ErrUnsupported
}

// AddSignerFallback returns source with the records that it lacks, if only their public key is damaged in the log.
func (l *StoredLog) AddSignerFallback(source batch.PageSource) batch.PageSource {
	return l.log.addSignerFallback(source, false)
}

// ListGenesisTimestamps returns the unchecked values at each offset that the first frame's timestamp can have.
func (l *StoredLog) ListGenesisTimestamps() (timestamps []int64, _ error) {
	const minOffset, maxOffset = checksumBytes + 2, checksumBytes + 2*binary.MaxVarintLen16
	data := make([]byte, maxOffset+timestampBytes)
	err := readOrZero(l.log.files, l.log.getSegment(entry.GenesisPosition).name+recordsSuffix, data, headerBytes)
	for offset := minOffset; offset <= maxOffset && err == nil; offset++ {
		timestamps = append(timestamps, int64(binary.BigEndian.Uint64(data[offset:])))
	}
	return timestamps, err
}
