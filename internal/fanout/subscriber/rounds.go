package subscriber

// A wake-up and a head cost about as much as 20 events, because the caches are cold (journal/decisions/receive-path.md). So a
// Subscriber with a Pacer takes frequent pages in rounds. These invariants hold:
//
//  1. TakePages pauses only while pages arrive more often than each minPageInterval, or records than each minRecordInterval, by
//     over maxBurst. The pause ends roundInterval after the previous round began, when the queue is full, or when someone awaits a position.
//  2. From a pause until a round finds no page, the connections are deferred: their input wakes no goroutine, and the
//     caller of TakePages reads all of them. A stripe that has children is never deferred.
//  3. A deferred connection is read at least once in each maxReadDelay, so reports and timeouts mean what they do without rounds.

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	roundInterval = 10 * time.Millisecond
	// A quiet shard stays below these rates, even with two pages in each of its nodes' rounds.
	minPageInterval   = 3 * time.Millisecond
	minRecordInterval = time.Millisecond
	maxBurst          = 50 * time.Millisecond
	maxReadDelay      = 25 * time.Millisecond
)

// Pacer lets the Subscribers that have it pause between rounds, unless someone waits for their records. The zero value is ready.
type Pacer struct {
	waiterCount atomic.Int64
	// interrupted ends a pause.
	interrupted wait.Event
}

// AddWaiter prevents pauses until remove is called.
func (p *Pacer) AddWaiter() (remove func()) {
	p.waiterCount.Add(1)
	p.interrupted.Fire()
	return func() { p.waiterCount.Add(-1) }
}

// roundSchedule is a token bucket that holds maxBurst of time. The zero value is full.
type roundSchedule struct {
	// emptyUntil is when the bucket has time again, and roundTime when the latest round began.
	emptyUntil, roundTime time.Time
}

// getPause returns the time from now until the next round may begin.
func (s *roundSchedule) getPause(now time.Time) time.Duration {
	if !s.emptyUntil.After(now) {
		return 0
	}
	return s.roundTime.Add(roundInterval).Sub(now)
}

func (s *roundSchedule) recordRound(pages []Page, now time.Time) {
	debt := max(s.emptyUntil.Sub(now), -maxBurst)
	for _, page := range pages {
		debt += max(minPageInterval, time.Duration(page.RecordCount)*minRecordInterval)
	}
	s.emptyUntil, s.roundTime = now.Add(min(debt, roundInterval)), now
}

// roundConnection is a connection that rounds can read.
type roundConnection struct {
	reader *transport.SharedReader
	// canDefer is false while the connection's own goroutine must read it.
	canDefer   func() bool
	isDeferred bool
}

// roundReader holds the connections that carry pages or fragments.
type roundReader struct {
	// schedule belongs to the caller of TakePages.
	schedule roundSchedule

	mutex       sync.Mutex
	connections []*roundConnection
	isDeferring bool
	// lateTimer reads the connections while TakePages does not.
	lateTimer *time.Timer
}

// runReadLoop returns the error of readLoop, which reads the frames of conn. readLoop may wait for the caller of TakePages only if mayWait returns true.
func (s *Subscriber) runReadLoop(conn *transport.Conn, canDefer func() bool, readLoop func(mayWait func() bool) error) error {
	if s.options.Pacer == nil {
		return readLoop(func() bool { return true })
	}
	r, added := &s.rounds, &roundConnection{reader: conn.NewSharedReader(), canDefer: canDefer}
	r.mutex.Lock()
	r.connections = append(r.connections, added)
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.connections = slices.DeleteFunc(r.connections, func(other *roundConnection) bool { return other == added })
	}()
	return added.reader.Run(func() error { return readLoop(added.reader.IsOnOwnGoroutine) })
}

// setDeferring defers the connections that allow it, or none.
func (r *roundReader) setDeferring(isDeferring bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isDeferring = isDeferring
	r.updateConnectionsLocked()
}

func (r *roundReader) updateConnectionsLocked() {
	for _, connection := range r.connections {
		if isDeferred := r.isDeferring && connection.canDefer(); isDeferred != connection.isDeferred {
			connection.isDeferred = isDeferred
			connection.reader.SetDeferred(isDeferred)
		}
	}
	switch needsTimer := r.isDeferring && len(r.connections) > 0; {
	case needsTimer && r.lateTimer == nil:
		r.lateTimer = time.AfterFunc(maxReadDelay, r.readDeferred)
	case needsTimer:
		r.lateTimer.Reset(maxReadDelay)
	case r.lateTimer != nil:
		r.lateTimer.Stop()
	}
}

// readDeferred handles the frames that have arrived on the deferred connections.
func (r *roundReader) readDeferred() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updateConnectionsLocked()
	for _, connection := range r.connections {
		if connection.isDeferred {
			connection.reader.ReadAvailable()
		}
	}
}

// waitForRound returns when the queue has a page and a round may start, or false if the Subscriber has stopped.
func (s *Subscriber) waitForRound() bool {
	if pacer := s.options.Pacer; pacer != nil {
		interrupted := pacer.interrupted.GetChannel()
		if pause := s.rounds.schedule.getPause(time.Now()); pause > 0 && pacer.waiterCount.Load() == 0 && !s.queue.getState().isFull {
			s.rounds.setDeferring(true)
			sleepUnlessInterrupted(s.ctx, pause, interrupted)
		}
		if s.rounds.readDeferred(); !s.queue.hasReadyPages() {
			s.rounds.setDeferring(false)
		}
	}
	return s.queue.hasPages.WaitUntil(s.ctx, s.queue.hasReadyPages)
}

func sleepUnlessInterrupted(ctx context.Context, duration time.Duration, interrupted <-chan struct{}) {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-interrupted:
	case <-ctx.Done():
	}
}
