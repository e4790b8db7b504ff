package ingest

import (
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	minWindowBytes = 16 << 10
	// An entry may spend 1/windowTimeoutShare of its timeout behind earlier ones.
	windowTimeoutShare = 8
)

// SendWindow makes append read its input at the link's rate. An entry's timeout starts when the Writer
// gets it, so the rest of a file must wait outside the Writer.
type SendWindow struct {
	maxDelay time.Duration

	mutex                   sync.Mutex
	hasSpace                sync.Cond
	sizeBytes, pendingBytes int
	minLatency              time.Duration
	// peakPendingBytes bounds the growth, because prompt results say nothing about a size that was never used.
	peakPendingBytes int
}

// NewSendWindow returns the window for a Writer whose entries have timeout.
func NewSendWindow(timeout time.Duration) *SendWindow {
	window := &SendWindow{maxDelay: timeout / windowTimeoutShare, sizeBytes: minWindowBytes, minLatency: timeout}
	window.hasSpace.L = &window.mutex
	return window
}

// AdmitEntry waits for space, and returns the entry's callback. It wraps callback, and must be called once.
func (w *SendWindow) AdmitEntry(events []entry.Event, callback func(client.Result)) func(client.Result) {
	entryBytes := 0
	for _, event := range events {
		entryBytes += len(event.Key) + len(event.Payload) + eventOverheadBytes
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.pendingBytes >= w.sizeBytes {
		w.hasSpace.Wait()
	}
	w.pendingBytes += entryBytes
	w.peakPendingBytes = max(w.peakPendingBytes, min(w.pendingBytes, w.sizeBytes))
	startTime := time.Now()
	return func(result client.Result) {
		w.releaseEntry(entryBytes, time.Since(startTime), result)
		callback(result)
	}
}

// releaseEntry doubles the size in a round trip of prompt receipts, and halves it in one of late ones.
func (w *SendWindow) releaseEntry(entryBytes int, latency time.Duration, result client.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingBytes -= entryBytes
	w.hasSpace.Signal()
	if !IsProgress(result) {
		return
	}
	if w.minLatency = min(w.minLatency, latency); latency-w.minLatency > w.maxDelay {
		w.sizeBytes = max(w.sizeBytes-entryBytes/2, minWindowBytes)
	} else {
		if result.Outcome != client.Saved {
			// A condition can fail before its payload is sent, so entryBytes says nothing about the link.
			entryBytes = eventOverheadBytes
		}
		w.sizeBytes = min(w.sizeBytes+entryBytes, max(2*w.peakPendingBytes, minWindowBytes), client.DefaultMaxPendingBytes)
	}
}

// IsProgress reports whether the shard has decided the entry. For a failed condition, it saves the fallback.
func IsProgress(result client.Result) bool {
	return result.Outcome == client.Saved || entry.GetCode(result.Err) == entry.CodeConditionFailed
}
