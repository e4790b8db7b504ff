package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

const (
	// maxBufferedBytes bounds one shard's unwritten records; past it, Append waits.
	maxBufferedBytes = 64 << 20
	// Up to maxWrittenChunkCount large chunks stay in memory, until the shard has
	// written none for writtenChunkLifetime.
	maxWrittenChunkCount = 8
	writtenChunkLifetime = time.Second
	writeRetryInterval   = 100 * time.Millisecond
)

var postingsPool = sync.Pool{New: func() any { return new(index.Postings) }}

// append buffers consecutive records and indexes them in memory.
func (l *recordLog) append(records []Record) error {
	if len(records) == 0 {
		return nil
	}
	postings := postingsPool.Get().(*index.Postings)
	defer postingsPool.Put(postings)
	postings.Reset()
	first, last := records[0].Position, records[0].Position+uint64(len(records))-1
	for i := range records {
		record := &records[i]
		if record.Position != first+uint64(i) || len(record.Data) > entry.MaxEncodedBytes || (record.Entry == nil && record.Rejected == nil) {
			return fmt.Errorf("record %d of a batch from position %d has position %d and %d bytes: expected consecutive, decoded records of at most %d bytes",
				i, first, record.Position, len(record.Data), entry.MaxEncodedBytes)
		}
		addPostings(postings, record)
	}

	l.mutex.Lock()
	defer l.mutex.Unlock()
	for {
		if l.lifetime.Err() != nil {
			return ErrClosed
		}
		if err := l.store.files.getFailure(); err != nil {
			return err
		}
		if l.bufferedBytes < maxBufferedBytes || l.spaceErr != nil && l.isStopping {
			break
		}
		l.bufferDrained.Wait()
	}
	if first != l.position+1 {
		return fmt.Errorf("append at position %d to %s: expected position %d", first, l.directory, l.position+1)
	}
	for i := range records {
		l.bufferRecord(&records[i])
	}
	l.position, l.chainHash = last, records[len(records)-1].ChainHash
	l.index.Add(first, last, postings)
	if l.frozenCount > 0 {
		l.startWriter()
	}
	return nil
}

// StopWaitingForSpace makes Append, and a call that waits, exceed the buffer while the disk is full. It must precede Close soon.
func (s *ShardStore) StopWaitingForSpace() {
	log, _ := s.getLogs()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.isStopping = true
	log.bufferDrained.Broadcast()
}

// HasBufferSpace reports whether the next Append returns without waiting for the disk.
func (s *ShardStore) HasBufferSpace() bool {
	log, _ := s.getLogs()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	return log.bufferedBytes < maxBufferedBytes
}

// bufferRecord adds record to the last chunk. The caller holds l.mutex.
func (l *recordLog) bufferRecord(record *Record) {
	if l.frozenCount == len(l.chunks) {
		l.chunks = append(l.chunks, &chunk{first: record.Position})
		if l.frozenCount > 0 || len(l.writtenChunks) > 0 {
			l.chunks[l.frozenCount] = newLargeChunk(record.Position)
		}
		l.chunks[l.frozenCount].oldSignerBytes = len(l.signers.keys)
	}
	current := l.chunks[len(l.chunks)-1]
	current.enlarge()
	start := len(current.slots)
	current.slots = l.codec.appendSlot(current.slots, record, l.signers.assignNumber(record))
	current.signers = l.signers.keys
	current.finishSlot(record.ChainHash)
	l.bufferedBytes += len(current.slots) - start
	endsSegment := record.Position&(1<<l.segmentHeight-1) == 0
	if len(current.slots) >= chunkBytes || endsSegment {
		l.frozenCount++
	}
	if endsSegment {
		l.signers = signerList{}
	}
	if record.Rejected == nil && record.Entry.Kind == entry.KindTombstone {
		l.objects.rewrites.AddTombstone(record.Position, time.UnixMicro(record.Timestamp))
		l.erasures.add(record.Position, record.Entry.Tombstone)
	}
}

// startWriter writes the frozen chunks in the background, so that an idle shard
// has no goroutine. The caller holds l.mutex.
func (l *recordLog) startWriter() {
	if l.isWriterRunning || l.lifetime.Err() != nil {
		return
	}
	l.isWriterRunning = true
	l.background.Go(func() {
		for l.shouldWriterContinue() {
			l.writeMutex.Lock()
			err := l.writeFrozenChunks()
			l.writeMutex.Unlock()
			if err != nil {
				time.Sleep(writeRetryInterval)
			}
		}
	})
}

func (l *recordLog) shouldWriterContinue() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWriterRunning = l.frozenCount > 0 && l.lifetime.Err() == nil && l.store.files.getFailure() == nil
	l.bufferDrained.Broadcast()
	return l.isWriterRunning
}

// setWriteError records the result of writing chunks and returns it. Every error
// other than a full disk is a failure of the store.
func (l *recordLog) setWriteError(err error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bufferDrained.Broadcast()
	if !errors.Is(err, ErrNoSpace) {
		l.spaceErr = nil
		return l.store.files.setFailure(err)
	}
	l.spaceErr = err
	l.startWriter()
	return err
}

func (l *recordLog) getWriteError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.store.files.getFailure(), l.spaceErr)
}

// writeFrozenChunks writes the chunks that are frozen when it is called. The caller holds l.writeMutex.
func (l *recordLog) writeFrozenChunks() error {
	l.mutex.Lock()
	frozen := slices.Clone(l.chunks[:l.frozenCount])
	l.mutex.Unlock()
	for _, written := range frozen {
		if err := l.writeChunk(written); err != nil {
			return l.setWriteError(err)
		}
		l.markWritten()
	}
	return l.setWriteError(nil)
}

func (l *recordLog) writeChunk(source *chunk) (err error) {
	if l.tail == nil {
		if l.tail, err = l.openSegmentWriter(l.getSegment(source.first), source.first-1, l.tailSize); err != nil {
			return err
		}
		if source.first == l.tail.segment.first {
			if err := syncParent(l.files, l.tail.segment.name); err != nil {
				return err
			}
		}
	}
	if err := l.tail.writeSigners(l.files, source); err != nil {
		return err
	}
	if err := l.tail.writeChunk(source); err != nil {
		return err
	}
	l.tailSize = l.tail.size
	if l.tail.position < l.tail.segment.last {
		return nil
	}
	if first := l.tail.segment.first; first > l.base+1 {
		l.dropSegmentCache(l.getSegment(first - 1))
	}
	return l.syncTail()
}

// markWritten moves the first unwritten chunk to the written ones. Only large
// chunks bypass the page cache, so only they stay in memory for tailing readers.
func (l *recordLog) markWritten() {
	l.mutex.Lock()
	written := l.chunks[0]
	l.chunks, l.frozenCount = slices.Delete(l.chunks, 0, 1), l.frozenCount-1
	l.writtenPosition, l.bufferedBytes = written.getLast(), l.bufferedBytes-len(written.slots)
	l.bufferDrained.Broadcast()
	l.startTreeBuilder()
	if len(written.slots) < minDirectBytes {
		l.mutex.Unlock()
		written.release()
		return
	}
	l.writtenChunks = append(l.writtenChunks, written)
	if l.releaseTimer == nil {
		l.releaseTimer = time.AfterFunc(writtenChunkLifetime, func() { l.releaseWrittenChunks(0) })
	}
	l.releaseTimer.Reset(writtenChunkLifetime)
	l.mutex.Unlock()
	l.releaseWrittenChunks(maxWrittenChunkCount)
}

// releaseWrittenChunks drops all but the newest keptCount written chunks from memory.
func (l *recordLog) releaseWrittenChunks(keptCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := max(0, len(l.writtenChunks)-keptCount)
	for _, written := range l.writtenChunks[:count] {
		written.release()
	}
	l.writtenChunks = slices.Delete(l.writtenChunks, 0, count)
}

func (f *logFiles) dropSegmentCache(source segment) {
	if file, err := f.files.OpenForRead(source.name + recordsSuffix); err == nil {
		file.DropCache()
		_ = file.Close() // It was not written.
	}
}

// syncTail makes every written record durable. The caller holds l.writeMutex.
func (l *recordLog) syncTail() error {
	if l.tail == nil {
		return nil
	}
	err := l.tail.sync()
	l.tail.close()
	l.tail = nil
	return err
}

// writeBuffer moves every appended record into the files and, with shouldSync, makes it durable.
func (l *recordLog) writeBuffer(shouldSync bool) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.lifetime.Err() != nil {
		return ErrClosed
	}
	l.mutex.Lock()
	l.frozenCount = len(l.chunks)
	l.mutex.Unlock()
	if err := l.writeFrozenChunks(); err != nil || !shouldSync {
		return err
	}
	return l.syncTail()
}

// sync makes every appended record and its index durable, and sets state to end at position.
func (l *recordLog) sync(state *logState, position uint64) error {
	chainHash, err := l.getChainHash(position)
	if err != nil {
		return err
	}
	if err := l.writeBuffer(true); err != nil {
		return err
	}
	_ = l.extendTree() // As in startTreeBuilder.
	if err := l.index.Sync(); err != nil && !errors.Is(err, index.ErrIncomplete) {
		return err
	}
	state.Position, state.ChainHash = position, chainHash
	if !state.HasCheckedErasures {
		state.HasCheckedErasures = l.backlogLoad.Load().damage == nil && l.getCompactedPosition() >= state.CompactedPosition
	}
	return nil
}
