package view

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/subscriber"
)

// watermark is the position that a shard serves, and the reads that wait for a later one.
type watermark struct {
	// pacer counts the waiting reads, which end the pauses between the stream's rounds.
	pacer subscriber.Pacer

	mutex sync.Mutex
	// position is 0 while the shard serves none.
	position uint64
	// stopReason is set while the shard is stopped.
	stopReason error
	// waiters maps a channel to the position at which it is closed.
	waiters map[chan struct{}]uint64
	// lowestAwaited is a lower bound of the positions in waiters.
	lowestAwaited uint64
}

func (w *watermark) getPosition() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.position
}

// setPosition reports whether position differs from the previous one.
func (w *watermark) setPosition(position uint64) (hasChanged bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasChanged, w.position = position != w.position, position
	if position >= w.lowestAwaited {
		w.wakeWaiters(position)
	}
	return hasChanged
}

func (w *watermark) stopServing(reason error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.position, w.stopReason = 0, reason
	w.wakeWaiters(math.MaxUint64)
}

func (w *watermark) clearStopReason() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stopReason = nil
}

func (w *watermark) wakeWaiters(position uint64) {
	w.lowestAwaited = math.MaxUint64
	for waiter, minPosition := range w.waiters {
		if isReached(position, minPosition) {
			close(waiter)
			delete(w.waiters, waiter)
		} else {
			w.lowestAwaited = min(w.lowestAwaited, minPosition)
		}
	}
}

// addWaiter returns a channel that is closed when minPosition is reached or the
// shard stops, or nil if either has happened.
func (w *watermark) addWaiter(minPosition uint64) (chan struct{}, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.stopReason != nil || isReached(w.position, minPosition) {
		return nil, w.stopReason
	}
	if w.waiters == nil {
		w.waiters = map[chan struct{}]uint64{}
	}
	waiter := make(chan struct{})
	w.waiters[waiter], w.lowestAwaited = minPosition, min(w.lowestAwaited, minPosition)
	return waiter, nil
}

func (w *watermark) removeWaiter(waiter chan struct{}) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.waiters, waiter)
}

// waitForPosition returns nil once the shard serves at least minPosition.
func (s *shardView) waitForPosition(ctx context.Context, minPosition uint64) error {
	for {
		waiter, err := s.watermark.addWaiter(minPosition)
		if err != nil {
			return err
		}
		if waiter == nil {
			return s.waitForConfirmation(ctx, minPosition, s.staleness.CheckLocalRead)
		}
		removeFromPacer := s.watermark.pacer.AddWaiter()
		select {
		case <-waiter:
			removeFromPacer()
		case <-ctx.Done():
			removeFromPacer()
			s.watermark.removeWaiter(waiter)
			if errors.Is(ctx.Err(), context.Canceled) {
				return entry.Errorf(entry.CodeCanceled, "the read of shard %s at position %d was canceled", s.name, minPosition)
			}
			return s.newRefusal(minPosition)
		}
	}
}

func (s *shardView) newRefusal(minPosition uint64) *RefusalError {
	s.refusedReadCount.Add(1)
	refusal := &RefusalError{Shard: s.name, MinPosition: minPosition, Position: s.watermark.getPosition()}
	if refusal.Position == 0 {
		refusal.cause = entry.Errorf(entry.CodeNotReady, "the view of shard %s is %s; retry, or ask another view", s.name, s.getProgress().Describe())
	} else {
		refusal.cause = entry.Errorf(entry.CodePositionNotReached, "the view of shard %s is at position %d and did not reach %d by the deadline%s; check the position, then retry or ask another view",
			s.name, refusal.Position, minPosition, formatCause(s.describeTailFailure()))
	}
	return refusal
}
