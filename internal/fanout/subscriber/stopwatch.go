package subscriber

import (
	"sync"
	"time"
)

// stopwatch sums intervals of time. The zero value is stopped.
type stopwatch struct {
	mutex sync.Mutex
	total time.Duration
	// startedAt is zero while it is stopped.
	startedAt time.Time
}

func (w *stopwatch) setRunning(isRunning bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.total, w.startedAt = w.getTotalLocked(), (time.Time{}); isRunning {
		w.startedAt = time.Now()
	}
}

func (w *stopwatch) addDuration(duration time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.total += duration
}

// getTotal includes the current interval, so that a long one does not look like idleness.
func (w *stopwatch) getTotal() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getTotalLocked()
}

func (w *stopwatch) getTotalLocked() time.Duration {
	if w.startedAt.IsZero() {
		return w.total
	}
	return w.total + time.Since(w.startedAt)
}
