package client

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// streamCount is the number of a grant's streams.
const streamCount = 256

// streamPool lets more than streamCount Writers of one Client take turns on a grant's streams. Each turn is a
// new session, so the pool only avoids conflicts: no outcome depends on it. A Writer's mutex precedes the pool's.
type streamPool struct {
	// hasWaiters asks each holder to end its turn.
	hasWaiters atomic.Bool

	mutex   sync.Mutex
	holders map[uint8]*Writer
	// nextSequences has the sequence number that followed each stream's last turn, or 0 if that is unknown.
	nextSequences map[uint8]uint64
	waiters       []streamWaiter
}

type streamWaiter struct {
	writer *Writer
	stream chan uint8
}

func (s *sharedShard) getStreamPool(grant uint64) *streamPool {
	pool, _ := s.streamPools.LoadOrStore(grant, &streamPool{holders: map[uint8]*Writer{}, nextSequences: map[uint8]uint64{}})
	return pool.(*streamPool)
}

// startTurn returns a session on a stream that no other Writer holds, or nil if the Writer is closed first.
// The caller does not hold the Writer's mutex.
func (s *sender) startTurn(pool *streamPool, grant HeldGrant) *session {
	next := newSession(s.state.shardID, grant)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.holders) < streamCount {
		for pool.holders[next.stream] != nil {
			next.setStream(next.stream + 1)
		}
		if pool.holders[next.stream] = s.Writer; !s.hasYielded {
			return next
		}
	} else if stream, isGranted := pool.waitForStream(s.Writer); isGranted {
		next.setStream(stream)
	} else {
		return nil
	}
	// The grant's state is older than the stream's last turn.
	next.firstSequence = max(next.firstSequence, pool.nextSequences[next.stream])
	return next
}

// waitForStream releases the pool's mutex until w holds a stream or is closed.
func (p *streamPool) waitForStream(w *Writer) (stream uint8, isGranted bool) {
	waiter := streamWaiter{w, make(chan uint8, 1)}
	var idleHolders []*Writer
	if p.waiters = append(p.waiters, waiter); !p.hasWaiters.Swap(true) {
		idleHolders = slices.Collect(maps.Values(p.holders))
	}
	p.mutex.Unlock()
	for _, holder := range idleHolders {
		holder.mutex.Lock()
		holder.startSender()
		holder.mutex.Unlock()
	}
	w.mutex.Lock()
	w.pipeline.streamLossTime = time.Now()
	w.mutex.Unlock()
	select {
	case stream = <-waiter.stream:
		p.mutex.Lock()
		return stream, true
	case <-w.ctx.Done():
	}
	p.mutex.Lock()
	index := slices.Index(p.waiters, waiter)
	if index < 0 {
		return <-waiter.stream, true
	}
	p.waiters = slices.Delete(p.waiters, index, index+1)
	p.hasWaiters.Store(len(p.waiters) > 0)
	return 0, false
}

// endTurn passes the Writer's stream, if it holds one, to the first waiter. The caller holds the Writer's mutex.
func (s *sender) endTurn() {
	pool, stream := s.pipeline.pool, s.heldStream
	if pool == nil {
		return
	}
	s.pipeline.pool = nil
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	delete(pool.holders, stream)
	if delete(pool.nextSequences, stream); s.pipeline.session != nil {
		pool.nextSequences[stream] = s.pipeline.firstSequence
	}
	if len(pool.waiters) > 0 {
		first := pool.waiters[0]
		pool.waiters[0], pool.waiters = streamWaiter{}, pool.waiters[1:]
		pool.holders[stream] = first.writer
		pool.hasWaiters.Store(len(pool.waiters) > 0)
		first.stream <- stream
	}
}

// yieldStream ends the turn. A session with unsettled entries stays, so that they are settled before any later one.
func (s *sender) yieldStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endTurn(); len(s.pipeline.numbered) == 0 && s.pipeline.session != nil {
		s.pipeline.session, s.hasYielded = nil, true
	}
}

// isTurnOver reports whether other Writers wait for the stream, and this one has numbered entries on it or needs it no more.
func (p *pipeline) isTurnOver() bool {
	return p.pool != nil && p.pool.hasWaiters.Load() &&
		(p.session == nil || len(p.waiting) == 0 || len(p.numbered) > 0 || p.firstSequence != p.session.firstSequence)
}

// mustYield reports whether the turn is over, and no caller waits for its last entry.
func (p *pipeline) mustYield() bool {
	return p.isTurnOver() && (len(p.numbered) == 0 || p.numbered[len(p.numbered)-1].hasResult())
}
