package main

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedLogBytes bounds the lines that wait for standard error.
	maxQueuedLogBytes = 4 << 20
	// logFlushTimeout is how long an exiting process waits for standard error to take the next line.
	logFlushTimeout = 2 * time.Second
)

// logQueue is the standard error or output of a command. After startQueuing, its Write neither blocks nor fails: a server logs
// while it holds locks and steps Raft, so a stalled reader would stop it. Lines beyond maxQueuedLogBytes are dropped.
type logQueue struct {
	output io.Writer
	// reportDrops is set by startQueuing. It writes one line to output.
	reportDrops atomic.Pointer[func(droppedCount int)]
	// writtenCount counts the queued lines that output has taken.
	writtenCount atomic.Int64

	mutex                   sync.Mutex
	lines                   [][]byte
	byteCount, droppedCount int
	// drained is nil unless writeLines runs, and is closed when that returns.
	drained chan struct{}
}

func (q *logQueue) startQueuing(reportDrops func(droppedCount int)) {
	q.reportDrops.Store(&reportDrops)
}

// Write implements io.Writer.
func (q *logQueue) Write(line []byte) (int, error) {
	if q.reportDrops.Load() == nil {
		return q.output.Write(line)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.byteCount > maxQueuedLogBytes {
		q.droppedCount++
		return len(line), nil
	}
	q.lines, q.byteCount = append(q.lines, bytes.Clone(line)), q.byteCount+len(line)
	if q.drained == nil {
		q.drained = make(chan struct{})
		go q.writeLines()
	}
	return len(line), nil
}

func (q *logQueue) writeLines() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.lines)+q.droppedCount > 0 {
		lines, byteCount, droppedCount := q.lines, q.byteCount, q.droppedCount
		q.lines, q.droppedCount = nil, 0
		q.mutex.Unlock()
		for _, line := range lines {
			_, _ = q.output.Write(line) // There is nowhere to report the error.
			q.writtenCount.Add(1)
		}
		if droppedCount > 0 {
			(*q.reportDrops.Load())(droppedCount)
		}
		q.mutex.Lock()
		q.byteCount -= byteCount
	}
	close(q.drained)
	q.drained = nil
}

// flushLines returns once the queued lines are written, or output has taken none for logFlushTimeout.
func (q *logQueue) flushLines() {
	q.mutex.Lock()
	drained := q.drained
	q.mutex.Unlock()
	for previousCount := int64(-1); drained != nil && previousCount != q.writtenCount.Load(); {
		previousCount = q.writtenCount.Load()
		select {
		case <-drained:
			return
		case <-time.After(logFlushTimeout):
		}
	}
}
