package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// logState is the durable description of a recordLog.
type logState struct {
	// ID names the log's directory and its index.
	ID            uint64 `json:"id"`
	SegmentHeight uint8  `json:"segment_height"`
	// Base is the position before the first record, and the next two fields are the chain there.
	Base          uint64     `json:"base"`
	BaseChainHash entry.Hash `json:"base_chain_hash"`
	BaseFrontier  []byte     `json:"base_frontier,omitempty"`
	// Position is the last durable record.
	Position  uint64     `json:"position"`
	ChainHash entry.Hash `json:"chain_hash"`
	// HasDamagedEnd marks a salvaged log whose record at Position is damaged, or follows damage and has no
	// row. Its files are not truncated, nothing is appended to it, and ChainHash is zero if it is unknown.
	HasDamagedEnd bool `json:"has_damaged_end,omitempty"`
	// CompactedPosition is a position up to which every tombstone is applied to the files.
	CompactedPosition uint64 `json:"compacted_position"`
	// HasCheckedErasures is false if the files may nevertheless hold bodies that those tombstones cover:
	// after compactions with an index of version 1, or a repair without an index.
	HasCheckedErasures bool `json:"has_checked_erasures"`
	// EvictedPosition ends the segments that are only in the object store. Unless it is 0, those up to Base are among them.
	EvictedPosition uint64 `json:"evicted_position,omitempty"`
	// AdoptedPosition ends the records that a backfill skipped, whose tombstones no compaction here has seen.
	AdoptedPosition uint64 `json:"adopted_position,omitempty"`
}

func newLogState(segmentHeight uint8, start Start) logState {
	return logState{
		ID: rand.Uint64(), SegmentHeight: segmentHeight,
		Base: start.Position, BaseChainHash: start.ChainHash, BaseFrontier: start.Frontier.AppendEncoding(nil),
		Position: start.Position, ChainHash: start.ChainHash, CompactedPosition: start.Position, HasCheckedErasures: true,
	}
}

func (s *logState) getDirectory(shardDirectory string) string {
	return fmt.Sprintf("%s/%s%016x", shardDirectory, logDirectoryPrefix, s.ID)
}

const logDirectoryPrefix = "log-"

// logFiles reads the segment files of one log.
type logFiles struct {
	files         FileStore
	codec         segmentCodec
	directory     string
	base          uint64
	segmentHeight uint8
	// evictedPosition follows logState.EvictedPosition. It changes only under recordLog.fileMutex.
	evictedPosition *atomic.Uint64
}

func newLogFiles(files FileStore, shardDirectory string, shardID entry.Hash, state *logState) logFiles {
	evictedPosition := new(atomic.Uint64)
	evictedPosition.Store(state.EvictedPosition)
	return logFiles{files, segmentCodec{shardID}, state.getDirectory(shardDirectory), state.Base, state.SegmentHeight, evictedPosition}
}

// getSegment returns the segment that holds position.
func (f *logFiles) getSegment(position uint64) segment {
	number := (position - 1) >> f.segmentHeight
	first := max(number<<f.segmentHeight, f.base) + 1
	return segment{name: fmt.Sprintf("%s/%016d", f.directory, first), first: first, last: (number + 1) << f.segmentHeight}
}

// recordLog is a contiguous range of one shard's records with their index. A
// record is in a buffered chunk, then in a file, then durable.
//
// Locks are taken in the order in which they are declared.
type recordLog struct {
	logFiles
	store         *Store
	id            uint64
	baseChainHash entry.Hash
	baseFrontier  proof.Frontier
	index         *index.Index
	erasures      erasureSet
	backlogLoad   atomic.Pointer[backlogLoad]
	subtrees      subtreeCache
	objects       *objectCatalog
	failedReads   sync.Map // *objectRead, by the first position of its segment

	lifetime    context.Context // canceled by close
	endLifetime context.CancelFunc
	background  sync.WaitGroup

	maintenanceMutex  sync.Mutex  // held by compaction and repair
	isIndexRebuilding atomic.Bool // set while the goroutine of startIndexRebuild runs
	indexingMutex     sync.Mutex  // held while the index catches up with the files
	treeMutex         sync.Mutex  // held while Merkle nodes are added to the index

	writeMutex sync.Mutex
	tail       *segmentWriter // open from a write until the next fsync
	tailSize   int64          // the end of the slot at writtenPosition

	// fileMutex is held for writing while bytes at or below writtenPosition change,
	// or erasures shrinks. A reader holds it until it has applied erasures.
	fileMutex sync.RWMutex

	mutex                sync.Mutex
	bufferDrained        sync.Cond
	position             uint64
	chainHash            entry.Hash
	writtenPosition      uint64
	chunks               []*chunk   // the records above writtenPosition
	writtenChunks        []*chunk   // copies of some of the newest written records
	signers              signerList // of the segment of the next record
	releaseTimer         *time.Timer
	frozenCount          int // the number of leading chunks that take no more records
	bufferedBytes        int
	isTreeBuilderRunning bool
	isStopping           bool // set by ShardStore.StopWaitingForSpace
	isWriterRunning      bool
	spaceErr             error // ErrNoSpace until a write succeeds
}

// openLog recovers the files of a log to state, or creates them.
func openLog(store *Store, shardDirectory string, shardID entry.Hash, state logState) (*recordLog, error) {
	l := &recordLog{
		logFiles: newLogFiles(store.files, shardDirectory, shardID, &state),
		store:    store, id: state.ID, baseChainHash: state.BaseChainHash, objects: newObjectCatalog(&state, &store.options),
		position: state.Position, writtenPosition: state.Position, chainHash: state.ChainHash,
	}
	l.bufferDrained.L = &l.mutex
	var err error
	if l.baseFrontier, err = proof.DecodeFrontier(state.BaseFrontier); err != nil {
		return nil, err
	}
	if err := l.recoverFiles(&state); err != nil {
		return nil, err
	}
	if l.index, err = store.indexes.OpenIndex(state.ID, state.Base, state.Position); err != nil {
		return nil, err
	}
	l.lifetime, l.endLifetime = context.WithCancel(context.Background())
	l.index.SetStore(l.lifetime, store.getDerivedStore(shardDirectory, shardID))
	l.objects.unpinnedPosition = l.index.GetStoredPosition()
	installBacklog, err := l.readBacklog(&state, state.Position)
	if err != nil {
		return nil, errors.Join(err, l.close())
	}
	installBacklog()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startTreeBuilder()
	return l, nil
}

// recoverFiles finishes an interrupted compaction, and unless state.HasDamagedEnd removes everything above the durable position.
func (l *recordLog) recoverFiles(state *logState) error {
	if err := createDirectory(l.files, l.directory); err != nil {
		return err
	}
	if err := l.replayJournal(); err != nil {
		return err
	}
	if err := l.removeRewriteFiles(); err != nil || state.HasDamagedEnd {
		return err
	}
	next := l.position + 1
	if last := l.getSegment(next); last.first <= l.position {
		if err := errors.Join(l.truncateSegment(last, state), l.resumeSigners(last), l.files.RemoveAll(last.name+referenceSuffix), l.files.RemoveAll(last.name+pinnedSuffix)); err != nil {
			return err
		}
		next = last.last + 1
	}
	return l.removeSegmentsFrom(next)
}

func (l *recordLog) truncateSegment(last segment, state *logState) error {
	rows, err := l.readRows(nil, last, l.position, l.position)
	if err == nil && rows[0].isDamaged() {
		// A salvage would drop the apply point, which alone links the records to the write-ahead log.
		l.store.options.Logger.Warn("the last durable row is damaged; rebuilding the final rows from their frames", "file", last.name+tableSuffix, "position", l.position)
		if err = l.rebuildFinalRows(state); err == nil {
			rows, err = l.readRows(nil, last, l.position, l.position)
		}
	}
	if err != nil {
		return err
	}
	if rows[0].isDamaged() || rows[0].chainHash != l.chainHash {
		return &CorruptionError{File: last.name + tableSuffix, Position: l.position, Reason: "the last durable row is missing or damaged"}
	}
	l.tailSize = rows[0].slotEnd
	if err := l.truncateFile(last.name+recordsSuffix, l.tailSize); err != nil {
		return err
	}
	return l.truncateFile(last.name+tableSuffix, last.getRowOffset(l.position+1))
}

func (l *recordLog) truncateFile(name string, size int64) error {
	file, err := l.files.OpenForWrite(name)
	if err != nil {
		return err
	}
	defer file.Close()
	if currentSize, err := file.GetSize(); err != nil || currentSize <= size {
		return err
	}
	if err := l.files.Truncate(name, size); err != nil {
		return err
	}
	return file.Sync()
}

// removeSegmentsFrom removes the segment that starts at first and all later
// ones. It removes the newest first, so that a crash leaves no gap before a file.
func (l *recordLog) removeSegmentsFrom(first uint64) error {
	var names []string
	for position, isFound := first, true; isFound; {
		current := l.getSegment(position)
		position, isFound = current.last+1, false
		for _, name := range []string{current.name + recordsSuffix, current.name + tableSuffix, current.name + signersSuffix, current.name + referenceSuffix, current.name + pinnedSuffix} {
			exists, err := hasFile(l.files, name)
			if err != nil {
				return err
			}
			if exists {
				names, isFound = append(names, name), true
			}
		}
	}
	for i := range names {
		if err := removeDurably(l.files, names[len(names)-1-i]); err != nil {
			return err
		}
	}
	return nil
}

func (l *recordLog) getPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.position
}

func (l *recordLog) getWrittenPosition() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.writtenPosition
}

// throttle waits until maintenance may transfer byteCount more bytes.
func (l *recordLog) throttle(ctx context.Context, byteCount int) error {
	if l.lifetime.Err() != nil {
		return ErrClosed
	}
	l.store.options.Admission.Yield(ctx, byteCount)
	limiter := l.store.maintenanceLimiter
	return limiter.WaitN(ctx, min(byteCount, limiter.Burst()))
}

// interrupt makes blocked appends and running maintenance return ErrClosed.
func (l *recordLog) interrupt() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.endLifetime()
	l.bufferDrained.Broadcast()
}

// close waits for background work and maintenance, and discards unsynced records.
func (l *recordLog) close() error {
	l.interrupt()
	l.background.Wait()
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.tail != nil {
		l.tail.close()
		l.tail = nil
	}
	l.objects.writeMutex.Lock()
	defer l.objects.writeMutex.Unlock()
	if l.evictedPosition.Load() > 0 {
		l.store.objectCache.blocks.removeIf(func(blockKey) bool { return true })
	}
	return l.index.Close()
}

// listLogIDs returns the IDs of the logs in a shard's directory.
func listLogIDs(files FileStore, shardDirectory string) ([]uint64, error) {
	names, err := files.List(shardDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var ids []uint64
	for _, name := range names {
		var id uint64
		if digits, isLog := strings.CutPrefix(path.Base(name), logDirectoryPrefix); isLog {
			if _, err := fmt.Sscanf(digits, "%016x", &id); err == nil {
				ids = append(ids, id)
			}
		}
	}
	return ids, nil
}
