package client

import "time"

const (
	// maxBacklogWindowShift bounds the doubling of the period over which a source's speed is judged.
	maxBacklogWindowShift = 4
	// A Consumer with more than catchUpBacklog records left is judged over catchUpWindow. Its relay
	// is usually catching up too, in bursts, and leaving it would put the load on the replicas.
	catchUpBacklog = 1 << 16
	catchUpWindow  = 5 * time.Second
)

// backlogMeter detects a source, or a link to it, that is slower than the shard grows. A source
// notices a slow link sooner and drops the stream, but the Consumer does not rely on that.
type backlogMeter struct {
	// windowShift counts the sources that were too slow in a row. Each doubles the window, because
	// changing source does not help if the Consumer's own link is the slow one.
	windowShift int

	// The window began at startTime, with startBacklog records left after startPosition.
	startTime                   time.Time
	startPosition, startBacklog uint64
	waitDuration                time.Duration
}

// restart begins the measurement of a new source.
func (m *backlogMeter) restart() { m.startTime = time.Time{} }

// isFallingBehind records that the Consumer waited from waitStart to waitEnd for the records up to
// position, after which the source had backlog more. It reports whether, in the window that this
// completes, the backlog was large and grew although the Consumer mostly waited.
func (m *backlogMeter) isFallingBehind(minWindow time.Duration, waitStart, waitEnd time.Time, position, backlog uint64) bool {
	isSlow := false
	if !m.startTime.IsZero() {
		m.waitDuration += waitEnd.Sub(waitStart)
		elapsed := waitEnd.Sub(m.startTime)
		if elapsed < minWindow<<m.windowShift || (m.startBacklog > catchUpBacklog && elapsed < catchUpWindow) {
			return false
		}
		// A backlog is large if it takes half a window to receive at the window's rate.
		isLarge := backlog > (position-m.startPosition)/2
		isSlow = isLarge && m.startBacklog > 0 && backlog > m.startBacklog && m.waitDuration > elapsed/2
		if isSlow {
			m.windowShift = min(m.windowShift+1, maxBacklogWindowShift)
		} else if !isLarge {
			m.windowShift = 0
		}
	}
	m.startTime, m.startPosition, m.startBacklog, m.waitDuration = waitEnd, position, backlog, 0
	return isSlow
}
