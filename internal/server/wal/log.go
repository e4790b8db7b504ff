package wal

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

var (
	// ErrClosed is the result of a request that was made after Close, or that Close interrupted
	// while it waited for disk space.
	ErrClosed = errors.New("write-ahead log is closed")
	// ErrDiskFull is wrapped by the errors of CheckSpace.
	ErrDiskFull = errors.New("disk is full")
)

const (
	// maxUnsyncedBytes is how much may wait in memory for a record that needs a sync.
	maxUnsyncedBytes = 1 << 20
	// fullBatchBytes closes a batch, so that a log with a backlog still completes syncs often.
	fullBatchBytes = 8 << 20
)

// Record is an opaque value of one group, shorter than 4 GiB.
type Record struct {
	Group uint64
	Data  []byte
	// Parts continue Data in Append, which saves the caller a copy. A replayed record has none.
	Parts [][]byte
}

func (r Record) countBytes() int64 {
	byteCount := int64(len(r.Data))
	for _, part := range r.Parts {
		byteCount += int64(len(part))
	}
	return byteCount
}

// Status is a snapshot of a log's progress.
type Status struct {
	// LastSequence is the newest appended record.
	LastSequence uint64
	// PendingBytes counts what is appended but not yet durable. Append never refuses, so the caller
	// must bound what it appends ahead of its callbacks.
	PendingBytes int64
	// StallDuration is how long a request has waited for a sync while none completed, or 0. A backlog
	// alone is no stall.
	StallDuration time.Duration
	// Bytes is the size of all the batches that have not been dropped.
	Bytes int64
	// SyncCount and SyncDuration total the batches written since Open.
	SyncCount    uint64
	SyncDuration time.Duration
	// PaddingBytes totals the headers of those batches, and what rounds them up to whole blocks.
	PaddingBytes int64
}

// Log is an open write-ahead log. Its methods are safe for concurrent use, and only Close,
// EnableMarker and CheckSpace wait for the disk.
//
// Every done callback may be nil, and is otherwise called exactly once. It runs on one of the
// log's goroutines, or on the caller's if the log has already stopped. It may make further
// requests, but must not block. After an I/O error every request fails, since the state of the
// file is unknown: the process must exit and reopen the log.
type Log struct {
	options Options
	disk    disk
	pool    *filePool
	stopped chan struct{} // closed when the writer has returned
	// isOutOfSpace is set while the writer retries a write that found the disk full.
	isOutOfSpace atomic.Bool

	mutex   sync.Mutex
	hasWork sync.Cond
	queue   []*batch // the last one is open for more records
	// waitingFrom is when a sync was last completed or, after an idle period, requested. It is zero while none is due.
	waitingFrom time.Time
	status      Status
	err         error // ErrClosed, or the first I/O error
}

// batch is the unit of writing and syncing.
type batch struct {
	parts       [][]byte // one for the header, then the records
	payloadSize int64
	recordCount uint32
	callbacks   []func(error)
	needsSync   bool
	startsFile  bool
	drop        *dropRequest // carried out after the sync
	markerDone  func(error)  // if set, the marker is created after the sync
}

// Append adds records to the end of the log and returns the sequence number of the last one. It
// retains their bytes, which must not change. Sequence numbers are consecutive from 1. After a crash
// the log holds a prefix of the Append calls, each with all its records or none.
//
// The callbacks of all Append calls run in order. With needsSync, done(nil) means that these and
// all earlier records are durable. Without, it means only that all earlier callbacks have run: the
// records cost no I/O of their own and become durable with the next sync.
func (l *Log) Append(records []Record, needsSync bool, done func(error)) uint64 {
	defer l.Flush()
	return l.AppendDeferred(records, needsSync, done)
}

// Flush starts the work of earlier AppendDeferred calls, without waiting for it.
func (l *Log) Flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isWorkQueued() {
		l.hasWork.Signal()
	}
}

// AppendDeferred is Append, except that its sync and its callback may wait for Flush.
func (l *Log) AppendDeferred(records []Record, needsSync bool, done func(error)) uint64 {
	var size int64
	for _, record := range records {
		byteCount := record.countBytes()
		if byteCount > math.MaxUint32 {
			panic(fmt.Sprintf("wal: record of %d bytes exceeds the limit of 4 GiB", byteCount))
		}
		size += recordHeaderSize + byteCount
	}
	return l.enqueueDeferred(done, func() {
		b := l.getOpenBatch()
		for _, record := range records {
			b.parts = appendRecordParts(b.parts, record)
		}
		b.payloadSize += size
		b.recordCount += uint32(len(records))
		l.status.LastSequence += uint64(len(records))
		l.status.PendingBytes += size
		if done != nil {
			b.callbacks = append(b.callbacks, done)
		}
		if needsSync || b.payloadSize > maxUnsyncedBytes {
			l.requestSync(b)
		}
	})
}

// Rotate starts a new file and returns the sequence number of its first record. Passing that
// number to Drop or Erase removes exactly the records that were appended before Rotate.
func (l *Log) Rotate() uint64 {
	return 1 + l.enqueueRequest(nil, func() {
		b := l.startBatch()
		b.startsFile = true
		l.requestSync(b)
	})
}

// Drop syncs all earlier appends, and then discards the files whose records all precede
// beforeSequence, except the newest file. Until done is called, a crash may leave some of them to
// be replayed. The files are recycled, so their bytes can stay on disk until Erase or Open.
func (l *Log) Drop(beforeSequence uint64, done func(error)) {
	l.enqueueDrop(&dropRequest{beforeSequence: beforeSequence, done: done})
}

// PrepareErase stops the recycling of files until the next Erase. If Rotate and Erase follow done,
// Erase need not truncate the newest file, which would delay appends by tens of milliseconds.
func (l *Log) PrepareErase(done func(error)) {
	l.enqueueDrop(&dropRequest{stopsRecycling: true, done: done})
}

// Erase is Drop, but done(nil) also means that no file holds any byte of a record that this or
// an earlier call dropped. New files must then be allocated, so Drop is the one to call often.
func (l *Log) Erase(beforeSequence uint64, done func(error)) {
	l.enqueueDrop(&dropRequest{beforeSequence: beforeSequence, isErasure: true, done: done})
}

func (l *Log) enqueueDrop(request *dropRequest) {
	if request.done == nil {
		request.done = func(error) {}
	}
	l.enqueueRequest(request.done, func() {
		b := l.getOpenBatch()
		if b.drop != nil {
			b = l.startBatch()
		}
		b.drop = request
		l.requestSync(b)
	})
}

// EnableMarker syncs all earlier appends, and then starts to maintain the restart marker. Unless
// Open reported MarkerCurrent, the marker is left as it was until this call, so that the caller can
// first append the records that say which groups are not current. The caller must not act on any
// sync before that.
func (l *Log) EnableMarker() error {
	result := make(chan error, 1)
	done := func(err error) { result <- err }
	l.enqueueRequest(done, func() {
		b := l.startBatch()
		b.markerDone = done
		l.requestSync(b)
	})
	return <-result
}

func (l *Log) enqueueRequest(done func(error), change func()) uint64 {
	defer l.Flush()
	return l.enqueueDeferred(done, change)
}

// enqueueDeferred runs change under the mutex and returns the last sequence number. If the log has
// stopped, it calls done with the reason instead.
func (l *Log) enqueueDeferred(done func(error), change func()) uint64 {
	l.mutex.Lock()
	err := l.err
	if err == nil {
		change()
	}
	sequence := l.status.LastSequence
	l.mutex.Unlock()
	if err != nil && done != nil {
		done(err)
	}
	return sequence
}

func (l *Log) isWorkQueued() bool {
	return len(l.queue) > 0 && (l.queue[0].needsSync || len(l.queue[0].callbacks) > 0)
}

func (l *Log) getOpenBatch() *batch {
	if len(l.queue) == 0 || l.queue[len(l.queue)-1].payloadSize >= fullBatchBytes {
		return l.startBatch()
	}
	return l.queue[len(l.queue)-1]
}

func (l *Log) startBatch() *batch {
	if len(l.queue) > 0 {
		l.requestSync(l.queue[len(l.queue)-1])
	}
	b := &batch{parts: make([][]byte, 1, 16)}
	l.queue = append(l.queue, b)
	return b
}

func (l *Log) requestSync(b *batch) {
	if b.needsSync = true; l.waitingFrom.IsZero() {
		l.waitingFrom = time.Now()
	}
}

// GetStatus returns the log's progress.
func (l *Log) GetStatus() Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status := l.status
	if !l.waitingFrom.IsZero() {
		status.StallDuration = time.Since(l.waitingFrom)
	}
	return status
}

// HasSpaceFor reports whether byteCount is at most half of the free space, the reserve included.
func (l *Log) HasSpaceFor(byteCount int64) bool {
	freeBytes, err := l.disk.getFreeBytes()
	return err == nil && byteCount <= freeBytes/2 && !l.isOutOfSpace.Load()
}

// CheckSpace returns an error that wraps ErrDiskFull while the file system has less than
// Options.ReserveBytes free. The caller polls it and refuses new work meanwhile; the log itself
// continues into the reserve. If that runs out too, writes wait for space and do not fail.
func (l *Log) CheckSpace() error {
	freeBytes, err := l.disk.getFreeBytes()
	if err != nil {
		return err
	}
	if freeBytes < l.options.ReserveBytes || l.isOutOfSpace.Load() {
		return fmt.Errorf("%w: %d bytes are free and the write-ahead log needs %d; free some space", ErrDiskFull, freeBytes, l.options.ReserveBytes)
	}
	return nil
}

// Close syncs all appended records, waits for all callbacks and releases the files. It leaves the
// marker for the next process, and returns the I/O error that stopped the log, if any.
func (l *Log) Close() error {
	l.stop(ErrClosed)
	<-l.stopped
	if err := l.getError(); !errors.Is(err, ErrClosed) {
		return err
	}
	return nil
}

// stop refuses all later requests with err. The first I/O error takes precedence over ErrClosed.
func (l *Log) stop(err error) {
	l.mutex.Lock()
	isFirstFailure := !errors.Is(err, ErrClosed) && (l.err == nil || errors.Is(l.err, ErrClosed))
	if l.err == nil || isFirstFailure {
		l.err = err
	}
	l.hasWork.Signal()
	l.mutex.Unlock()
	if isFirstFailure && l.options.OnFailure != nil {
		l.options.OnFailure(err)
	}
}

func (l *Log) getError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}
