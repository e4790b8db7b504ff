package replica

import (
	"encoding/binary"
	"maps"
	"math"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

const (
	// A link is late once, for minLateTickCount ticks, either end has received the other's pings minLateDelay after the
	// fastest one, or its head signatures minLateDelay and a round trip after a majority's. It remains so down to half of that.
	minLateDelay     = 100 * time.Millisecond
	minLateTickCount = 4
	// loadAllowance is the delay that a node's own load may cause, since admission fills a saturated link or CPU up to it.
	loadAllowance = minLateDelay / 2
	// deadLinkDelay stands for the delay of a link that is dead, or that no live node has reported.
	deadLinkDelay = time.Hour
	// Two clocks usually drift apart by less than one clockDriftRatio-th of the time that passes.
	clockDriftRatio = 10_000
	// lagRetention is how long the lag of a peer's signatures counts after the shard's last head.
	lagRetention = time.Second
)

// linkDelay is what a Monitor has measured of one peer.
type linkDelay struct {
	// lastPingTime is the peer's wall clock in its last ping, and maxClockOffset the Peer.clockOffset of the fastest one.
	lastPingTime, maxClockOffset int64
	// ping describes the slowest ping since the last tick, or else that of the last tick which had any.
	ping pingTimes
	// pingAge is the time since the last ping, as the ticks count it.
	pingAge time.Duration
	// lags has the shards, by origin, in which the peer's signatures trail by more than the round trip.
	lags map[string]signatureLag
	// sample is this node's measurement in the last tick.
	sample linkSample
	// exceedsLimit is this node's verdict on the peer's delay, and findsUsLate the peer's on this node's.
	exceedsLimit, findsUsLate bool
	lateTickCount             int
	// lateUntil ends the time in which Monitor.hadLateLink is true.
	lateUntil time.Duration
	// acceptsReport is false for a peer of an earlier release. report is the peer's last one, or zero.
	acceptsReport bool
	report        linkReport
}

type pingTimes struct {
	// transitTime is the one-way delay by the two wall clocks, whose offset cancels in the sum of both directions.
	transitTime time.Duration
	// queueTime is how much longer the ping took than the fastest one.
	queueTime time.Duration
}

type signatureLag struct{ duration, reportedAt time.Duration }

// linkSample is what one end of a link has measured of the other.
type linkSample struct {
	pingTimes
	lag time.Duration
}

// linkReport ends each ping to a peer that accepts it.
type linkReport struct {
	isPresent bool
	// sample is the sender's measurement of the recipient.
	sample linkSample
	// isSaturated is true while the sender's process uses nearly all of its cores.
	isSaturated bool
	// links describes the sender's other live links.
	links []reportedLink
}

// reportedLink has the delays that the reporting node and node find in each other.
type reportedLink struct {
	node                NodeID
	ownDelay, nodeDelay time.Duration
}

func (l *linkDelay) recordPing(now Time, wallTime int64) {
	clockOffset := wallTime - now.Monotonic.Microseconds()
	// A clock that was set back is no delay.
	if l.lastPingTime == 0 || wallTime < l.lastPingTime || clockOffset > l.maxClockOffset {
		l.maxClockOffset = clockOffset
	}
	if queueTime := time.Duration(l.maxClockOffset-clockOffset) * time.Microsecond; l.pingAge > 0 || queueTime >= l.ping.queueTime {
		l.ping = pingTimes{time.Duration(now.Wall-wallTime) * time.Microsecond, queueTime}
	}
	l.lastPingTime, l.pingAge = wallTime, 0
}

// advanceTime takes the sample of a tick. silence is the time since any traffic of the peer.
func (l *linkDelay) advanceTime(now, elapsed, silence time.Duration) {
	l.pingAge += elapsed
	l.maxClockOffset -= (elapsed / clockDriftRatio).Microseconds()
	maps.DeleteFunc(l.lags, func(_ string, lag signatureLag) bool { return now-lag.reportedAt > lagRetention })
	if clockError := l.ping.queueTime - max(l.ping.transitTime+l.report.sample.transitTime, 0); l.report.isPresent && clockError > 0 {
		// No queue is longer than the round trip, so a clock has been corrected.
		l.maxClockOffset, l.ping.queueTime = l.maxClockOffset-clockError.Microseconds(), l.ping.queueTime-clockError
	}
	// A ping that waits behind other traffic is late before it arrives.
	overdueTime := max(l.pingAge-silence-PingInterval, 0)
	l.sample = linkSample{pingTimes: pingTimes{l.ping.transitTime + overdueTime, l.ping.queueTime + overdueTime}}
	for _, lag := range l.lags {
		l.sample.lag = max(l.sample.lag, lag.duration)
	}
	limit := minLateDelay
	if l.exceedsLimit {
		limit /= 2
	}
	l.exceedsLimit = max(l.sample.queueTime, l.sample.lag) > limit
	l.lateTickCount++
}

// getRoundTrip returns that of the last samples. Without a report, only its part in this node's queue is known.
func (l *linkDelay) getRoundTrip() time.Duration {
	if !l.report.isPresent {
		return l.sample.queueTime
	}
	return min(max(l.report.sample.transitTime+l.sample.transitTime, 0), deadLinkDelay)
}

// computeDelay returns how late the node that sample describes answers the link's other end: the round trip, and the
// lag of its signatures. The queue of what that node sends is its own load, as on every leader with a backlog.
func (l *linkDelay) computeDelay(sample linkSample) time.Duration {
	return max(l.getRoundTrip()-min(sample.queueTime, loadAllowance), 0) + sample.lag
}

func (m *Monitor) reportLag(node NodeID, origin string, lag signatureLag) {
	m.updatePeer(node, func(peer *peerRecord) {
		// A commit travels to the peer, and its signature back. The pings measure that part.
		lag.duration -= peer.link.getRoundTrip()
		if delete(peer.link.lags, origin); lag.duration > 0 {
			peer.link.lags[origin] = lag
		}
	})
}

// findDelay returns the latest delay of node as observer measures it. The caller holds the mutex.
func (m *Monitor) findDelay(observer, node NodeID) time.Duration {
	observerPeer, nodePeer := m.peers[observer], m.peers[node]
	hasObserver, hasNode := observerPeer != nil && observerPeer.IsAlive, nodePeer != nil && nodePeer.IsAlive
	switch {
	case observer == m.self && hasNode:
		return nodePeer.link.computeDelay(nodePeer.link.sample)
	case node == m.self && hasObserver:
		return observerPeer.link.computeDelay(observerPeer.link.report.sample)
	case hasObserver && observerPeer.link.report.isPresent:
		return observerPeer.link.report.findLink(node).nodeDelay
	case hasNode:
		return nodePeer.link.report.findLink(observer).ownDelay
	}
	return deadLinkDelay
}

// hadLateLink reports whether the link to node has been late within minSlowHold.
func (m *Monitor) hadLateLink(node NodeID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.peers[node]
	return peer != nil && m.lastTick < peer.link.lateUntil
}

// buildLinkReport returns the report for recipient. The caller holds the mutex.
func (m *Monitor) buildLinkReport(recipient *peerRecord) linkReport {
	report := linkReport{isPresent: true, sample: recipient.link.sample, isSaturated: m.isSaturated(m.self)}
	for node, peer := range m.peers {
		if peer != recipient && peer.IsAlive {
			report.links = append(report.links, reportedLink{node, m.findDelay(node, m.self), m.findDelay(m.self, node)})
		}
	}
	return report
}

func (r *linkReport) findLink(node NodeID) reportedLink {
	for _, link := range r.links {
		if link.node == node {
			return link
		}
	}
	return reportedLink{node, deadLinkDelay, deadLinkDelay}
}

func appendDelays(buffer []byte, delays ...time.Duration) []byte {
	for _, delay := range delays {
		buffer = appendNumbers(buffer, uint64(delay.Microseconds()))
	}
	return buffer
}

func (r *linkReport) appendTo(buffer []byte) []byte {
	buffer = appendFlags(appendDelays(buffer, r.sample.transitTime, r.sample.queueTime, r.sample.lag), r.isSaturated)
	return codec.AppendList(buffer, r.links, func(buffer []byte, link reportedLink) []byte {
		return appendDelays(binary.BigEndian.AppendUint16(buffer, link.node), link.ownDelay, link.nodeDelay)
	})
}

func (d *decoder) readLinkReport() linkReport {
	readDelay := func() time.Duration {
		return time.Duration(min(d.ReadUvarint(), uint64(deadLinkDelay.Microseconds()))) * time.Microsecond
	}
	report := linkReport{isPresent: true, sample: linkSample{pingTimes{time.Duration(d.ReadUvarint()) * time.Microsecond, readDelay()}, readDelay()}}
	d.readFlags(&report.isSaturated)
	report.links = codec.ReadList(&d.Reader, math.MaxUint16, func(*codec.Reader) reportedLink {
		return reportedLink{d.ReadUint16(), readDelay(), readDelay()}
	})
	return report
}
