package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

const spaceRetryInterval = 50 * time.Millisecond

// zeroPadding completes the last block of a batch.
var zeroPadding [blockSize]byte

// logFile is one file of the log, or a spare one.
type logFile struct {
	name         fileName
	handle       diskFile // open only while the file is active or spare
	size         int64    // at which the file is full; a new file may be shorter
	endOffset    int64    // of the last batch
	nextSequence uint64   // follows the file's last record
	isRecycled   bool     // dropped records may follow endOffset
}

// writer is the state of the goroutine that writes batches.
type writer struct {
	log           *Log
	files         []*logFile // oldest first; the last one is active
	fileStartTime time.Time
	last          batchHeader
	nextSequence  uint64
	marker        *marker
	directWriter  fileutil.DirectWriter
}

func (w *writer) run() {
	defer close(w.log.stopped)
	var err error // once set, no later batch is written
	for {
		b, callbacks, stopErr := w.takeWork()
		if b == nil && callbacks == nil {
			break
		}
		if err == nil && !errors.Is(stopErr, ErrClosed) {
			err = stopErr
		}
		if b != nil {
			if err == nil {
				err = w.writeBatch(b)
			}
			w.finishBatch(b, err)
		}
		for _, callback := range callbacks {
			callback(err)
		}
	}
	w.log.pool.close()
	w.closeFiles()
}

// takeWork waits for a batch to write, or for callbacks that need no sync. It returns neither once
// the log has stopped and the queue is empty. The error is the reason for stopping.
func (w *writer) takeWork() (*batch, []func(error), error) {
	l := w.log
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.err == nil && !l.isWorkQueued() {
		l.hasWork.Wait()
	}
	if len(l.queue) == 0 {
		return nil, nil, l.err
	}
	b := l.queue[0]
	callbacks := b.callbacks
	b.callbacks = nil
	if l.err == nil && !b.needsSync {
		return nil, callbacks, nil
	}
	l.queue[0], l.queue = nil, l.queue[1:]
	return b, callbacks, l.err
}

// writeBatch makes b durable and updates the marker.
func (w *writer) writeBatch(b *batch) error {
	startTime := time.Now()
	size := roundUpToBlock(batchHeaderSize + b.payloadSize)
	if err := w.selectFile(size, b.startsFile); err != nil {
		return err
	}
	file := w.getActiveFile()
	if b.drop != nil {
		w.detachFiles(b.drop)
	}
	header := batchHeader{
		version: formatVersion, fileNumber: file.name.number, offset: file.endOffset,
		batchNumber: w.last.batchNumber + 1, firstSequence: w.nextSequence,
		firstFile: w.files[0].name.number, token: generateToken(),
		payloadSize: b.payloadSize, recordCount: b.recordCount, payloadCRC: computePayloadCRC(b.parts[1:]),
	}
	b.parts[0] = make([]byte, batchHeaderSize)
	header.encode(b.parts[0], file.name.logID)
	if err := w.writeBlocks(file, append(b.parts, zeroPadding[:size-batchHeaderSize-b.payloadSize])); err != nil {
		return err
	}
	if err := file.handle.syncData(); err != nil {
		return err
	}
	SimulateWrite(size)
	w.last = header
	w.nextSequence += uint64(b.recordCount)
	file.endOffset, file.nextSequence = header.getEndOffset(), w.nextSequence
	file.size = max(file.size, file.endOffset)
	if err := w.updateMarker(b.markerDone != nil); err != nil {
		return err
	}
	w.log.mutex.Lock()
	w.log.status.Bytes += size
	w.log.status.PaddingBytes += size - b.payloadSize
	w.log.status.SyncCount++
	w.log.status.SyncDuration += time.Since(startTime)
	w.log.mutex.Unlock()
	if b.drop != nil && b.drop.isErasure {
		return w.eraseRecycledSpace(b.drop)
	}
	return nil
}

// writeBlocks repeats the write while the disk is full. That is safe because no sync has failed.
func (w *writer) writeBlocks(file *logFile, parts [][]byte) error {
	for {
		err := w.directWriter.WriteAt(parts, file.endOffset, func(piece []byte, offset int64) error {
			_, err := file.handle.WriteAt(piece, offset)
			return err
		})
		w.log.isOutOfSpace.Store(fileutil.IsSpaceError(err))
		if !fileutil.IsSpaceError(err) {
			return err
		}
		if err := w.log.getError(); err != nil {
			return err
		}
		time.Sleep(spaceRetryInterval)
	}
}

func (w *writer) updateMarker(shouldCreate bool) error {
	if w.marker != nil {
		w.marker.storeBatch(w.last)
	} else if shouldCreate {
		return fileutil.RetryWithoutDescriptors(func() (err error) {
			w.marker, err = createMarker(w.log.options.MarkerPath, w.getActiveFile().name.logID, w.last)
			return err
		})
	}
	return nil
}

func (w *writer) finishBatch(b *batch, err error) {
	l := w.log
	if err != nil && !errors.Is(err, ErrClosed) {
		l.stop(fmt.Errorf("write-ahead log failed: %w", err))
	}
	l.mutex.Lock()
	if l.waitingFrom = (time.Time{}); len(l.queue) > 0 && l.queue[0].needsSync {
		l.waitingFrom = time.Now()
	}
	l.status.PendingBytes -= b.payloadSize
	l.mutex.Unlock()
	if b.markerDone != nil {
		b.markerDone(err)
	}
	if b.drop != nil && err != nil {
		b.drop.done(err)
	} else if b.drop != nil {
		l.pool.enqueueDrop(b.drop)
	}
}

func (w *writer) getActiveFile() *logFile { return w.files[len(w.files)-1] }

// selectFile moves to a spare file if the active one has no room for size bytes. If no spare is
// ready, it waits for one only when it must; otherwise the write extends the active file.
func (w *writer) selectFile(size int64, startsFile bool) error {
	if len(w.files) == 0 {
		return w.activateSpare(true)
	}
	if file := w.getActiveFile(); startsFile || file.endOffset+size > file.size {
		return w.activateSpare(startsFile)
	}
	return nil
}

func (w *writer) activateSpare(shouldWait bool) error {
	spare, err := w.log.pool.takeSpare(shouldWait)
	if spare == nil {
		return err
	}
	if len(w.files) > 0 {
		file := w.getActiveFile()
		w.log.pool.adjustFileSize(file.endOffset, time.Since(w.fileStartTime))
		err = file.handle.Close()
		file.handle = nil
	}
	w.files, w.fileStartTime = append(w.files, spare), time.Now()
	return err
}

// detachFiles moves the files that request covers from the log to request.
func (w *writer) detachFiles(request *dropRequest) {
	var droppedBytes int64
	for len(w.files) > 1 && w.files[0].nextSequence <= request.beforeSequence {
		droppedBytes += w.files[0].endOffset
		request.files, w.files = append(request.files, w.files[0]), w.files[1:]
	}
	w.log.mutex.Lock()
	w.log.status.Bytes -= droppedBytes
	w.log.mutex.Unlock()
}

// eraseRecycledSpace cuts the dropped records off the active file, and leaves the same job for the
// older files to the pool.
func (w *writer) eraseRecycledSpace(request *dropRequest) error {
	for _, file := range w.files {
		if !file.isRecycled {
			continue
		}
		if file != w.getActiveFile() {
			request.filesToTruncate = append(request.filesToTruncate, *file)
		} else if err := truncateFile(w.log.disk, *file); err != nil {
			return err
		}
		file.isRecycled, file.size = false, file.endOffset
	}
	return nil
}

// closeFiles ignores errors: everything that matters has been synced.
func (w *writer) closeFiles() {
	if len(w.files) > 0 && w.getActiveFile().handle != nil {
		_ = w.getActiveFile().handle.Close()
	}
	if w.marker != nil {
		_ = w.marker.close()
	}
}
