package subscriber

import (
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// A source is judged over minLagWindow, and longer by lagWindowPerRecord for each missing record,
// because a relay that is catching up itself sends in bursts.
const (
	minLagWindow       = 500 * time.Millisecond
	maxLagWindow       = 5 * time.Second
	lagWindowPerRecord = 50 * time.Microsecond
)

// maxWindowShift bounds the doubling of that window, which follows each stream that it cut off inside a handshake or a page.
// The slow link may be the Subscriber's own, and the next source sends the same page.
const maxWindowShift = 9

// lagDetector holds the largest head that the caller has verified.
type lagDetector struct {
	mutex    sync.Mutex
	headSize uint64
	// changed fires for a larger head, and for a new stream.
	changed wait.Event
}

// ObserveHead reports the size of a verified head, from a page or from any replica.
func (s *Subscriber) ObserveHead(size uint64) {
	s.lag.mutex.Lock()
	isLarger := size > s.lag.headSize
	s.lag.headSize = max(s.lag.headSize, size)
	s.lag.mutex.Unlock()
	if isLarger {
		s.lag.changed.Fire()
	}
}

// LimitObservedHead withdraws the reports of ObserveHead above maxSize.
func (s *Subscriber) LimitObservedHead(maxSize uint64) {
	s.lag.mutex.Lock()
	defer s.lag.mutex.Unlock()
	s.lag.headSize = min(s.lag.headSize, maxSize)
}

// getBacklog returns the number of records under the largest head that have not arrived.
func (s *Subscriber) getBacklog() (uint64, queueState) {
	s.lag.mutex.Lock()
	defer s.lag.mutex.Unlock()
	state := s.queue.getState()
	return s.lag.headSize - min(s.lag.headSize, state.position), state
}

// hasObservedNewHead reports whether a verified head exceeds the position at which the Subscriber started.
func (s *Subscriber) hasObservedNewHead() bool {
	s.lag.mutex.Lock()
	defer s.lag.mutex.Unlock()
	return s.lag.headSize > s.options.Position
}

// replaceLaggingSources ends a stream that neither reaches a known head nor gains on the shard,
// unless the caller is too slow for it. It also returns a redirected Subscriber that has caught up to a replica.
func (s *Subscriber) replaceLaggingSources() {
	for windowShift := 0; s.ctx.Err() == nil; {
		changed, stream := s.lag.changed.GetChannel(), s.stream.Load()
		backlog, start := s.getBacklog()
		window := min(minLagWindow+time.Duration(min(backlog, 1<<32))*lagWindowPerRecord, maxLagWindow)
		window = max(window, minLagWindow<<windowShift)
		if !wait.Sleep(s.ctx, window) {
			return
		}
		laterBacklog, end := s.getBacklog()
		hasReachedHead, isCallerSlow := end.position >= start.position+backlog, start.isFull || end.fullCount != start.fullCount
		// A window that starts without a backlog has no head to reach, so only its end shows whether the source keeps up.
		isCaughtUp := backlog > 0 && hasReachedHead || laterBacklog == 0 && s.hasObservedNewHead()
		if isCaughtUp {
			windowShift = 0
		}
		switch {
		case stream == nil || s.options.IsPinned:
		case isCaughtUp && stream.kind == redirectedRelay:
			stream.fail(errRestart)
		case !hasReachedHead && laterBacklog >= backlog && !isCallerSlow:
			if end.position == start.position && !stream.isBetweenFrames.Load() && windowShift < maxWindowShift {
				windowShift++
				s.progress.restartPage()
			}
			s.stripes.startRepair()
			stream.fail(entry.Errorf(entry.CodeUnavailable, "source %s is at position %d, %s after a head had size %d", stream.name, end.position, window, start.position+backlog))
		}
		if backlog == 0 && laterBacklog == 0 {
			select {
			case <-changed:
			case <-s.ctx.Done():
			}
		}
	}
}
