package relay

import "time"

const (
	// congestionWindow is the period over which a stream's least delay is taken. A burst drains
	// within a window or two, so what remains is a standing queue.
	congestionWindow = 250 * time.Millisecond
	// maxQueueDelay is the standing queue that a stream may have.
	maxQueueDelay = 25 * time.Millisecond
	// minDrainShare is the part of a standing queue that must drain in each window.
	minDrainShare = 0.1
	// dropInterval lets the other streams show whether dropping one has relieved the link.
	dropInterval = 3 * congestionWindow
	// reductionTime is how long a feed keeps the fan-out that its link has been found to carry.
	reductionTime = 5 * time.Minute
)

// congestionMeter detects, from a subscriber's reports, a link that is too slow for its stream. It
// needs no common clock: a delay is a number of records, divided by the feed's rate.
type congestionMeter struct {
	// The window began at startTime, with the feed at startPosition.
	startTime     time.Time
	startPosition uint64
	minLag        uint64
	isExcused     bool

	// baseDelay is the least delay of any window since the subscriber caught up: about a round trip.
	baseDelay   time.Duration
	hasCaughtUp bool
	// queueDelay is the previous window's delay above baseDelay.
	queueDelay time.Duration
}

// isCongested records that the subscriber trailed the feed's position by lag records. isExcused
// tells that the link was not the cause. It reports whether the window that this completes is the
// second in a row with a standing queue, and the queue does not drain.
func (m *congestionMeter) isCongested(now time.Time, position, lag uint64, isExcused bool) bool {
	if m.startTime.IsZero() {
		m.startWindow(now, position, lag)
	}
	m.minLag, m.isExcused = min(m.minLag, lag), m.isExcused || isExcused
	elapsed := now.Sub(m.startTime)
	if elapsed < congestionWindow || position <= m.startPosition {
		return false
	}
	defer m.startWindow(now, position, lag)
	delay := time.Duration(float64(elapsed) * float64(m.minLag) / float64(position-m.startPosition))
	if (m.hasCaughtUp && delay < m.baseDelay) || (!m.hasCaughtUp && m.minLag <= catchUpLag) {
		m.baseDelay, m.hasCaughtUp = delay, true
	}
	previous := m.queueDelay
	if m.queueDelay = delay - m.baseDelay; m.isExcused || !m.hasCaughtUp {
		m.queueDelay = 0
	}
	return min(previous, m.queueDelay) > maxQueueDelay && float64(m.queueDelay) > float64(previous)*(1-minDrainShare)
}

func (m *congestionMeter) startWindow(now time.Time, position, lag uint64) {
	m.startTime, m.startPosition, m.minLag, m.isExcused = now, position, lag, false
}

// dropCongestedSubscriber ends a stream that has a standing queue, so that its subscriber finds
// another source, and keeps the feed from taking another stream in its stead.
func (s *Server) dropCongestedSubscriber(feed *Feed, congested *subscriber, now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if congested.element == nil || congested.refuseRedirect || !congested.crossesNetwork() ||
		now.Sub(congested.subscribedAt) < congested.minDuration || now.Sub(s.congestedAt) < dropInterval {
		return
	}
	s.removeSubscriberLocked(feed, congested)
	close(congested.congested)
	streamCount := 0
	for _, relay := range feed.subscribers.relays {
		if relay.crossesNetwork() {
			streamCount++
		}
	}
	s.congestedAt = now
	feed.subscribers.reducedFanOut, feed.subscribers.reducedUntil = max(1, streamCount), now.Add(reductionTime)
}
