package wait

import (
	"context"
	"sync"
)

// Closed is a channel from which a receive never blocks.
var Closed = func() <-chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// Event wakes any number of goroutines each time it fires. The zero value is ready to use.
type Event struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Fire closes. Call it before reading the state that the event is about.
func (e *Event) GetChannel() <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.channel == nil {
		e.channel = make(chan struct{})
	}
	return e.channel
}

// Fire wakes the goroutines that have called GetChannel.
func (e *Event) Fire() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.channel != nil {
		close(e.channel)
		e.channel = nil
	}
}

// WaitUntil calls condition at once and after each Fire, until it returns true or ctx ends. It reports whether ctx is still live.
func (e *Event) WaitUntil(ctx context.Context, condition func() bool) bool {
	for ctx.Err() == nil {
		fired := e.GetChannel()
		if condition() {
			return true
		}
		select {
		case <-fired:
		case <-ctx.Done():
		}
	}
	return false
}
