package admission

import "time"

// Jitter is not a queue. Behind a queue, the node commits at its full rate while a batch waits. In a stall, as of a
// machine that loses its CPU, it commits nothing. So a batch's stall is the part of its delay above the base that the
// bytes committed meanwhile do not explain. No smaller window shortens a stall, and a window that does not cover it
// leaves the log idle afterwards, so all windows of a node allow for its recurring stalls.
//
// A longer queue or a larger batch is no stall, but the packet loss of a full link is. The allowance then grows with the
// windows that it sizes, so it needs Node.ToleratesStalls (journal/decisions/overload.md).
const (
	// The estimate is the second longest stall of the current and jitterIntervalCount earlier intervals, so that a single
	// stall or an election does not count. An interval is a nodeInterval with at least minJitterSampleCount delays.
	jitterIntervalCount  = 4
	minJitterSampleCount = 8
	// Windows allow for jitterGain times the part of that estimate which TargetDelay does not cover.
	jitterGain = 1.5
	// maxJitter keeps the windows' delay below the time after which writers resend their entries.
	maxJitter = 250 * time.Millisecond
	// The commits within maxGroupTime after a batch count as its group commit.
	maxGroupTime = 2 * time.Millisecond
	// A rate that the windows limit would explain every delay, so the capacity counts as at least capacityMargin times the rate.
	capacityMargin = 1.05
	// capacityDecay multiplies jitterMeter.minCapacity in each interval.
	capacityDecay = 0.9
)

// groupSample is the slowest batch of a group commit. committedBytes is that of its Ticket.
type groupSample struct {
	appliedAt        time.Time
	delay, baseDelay time.Duration
	committedBytes   int64
}

// jitterMeter measures the stalls of one node. The zero value is ready.
type jitterMeter struct {
	// minCapacity is the highest rate that recent batches have shown, in bytes per second.
	minCapacity float64
	slowest     groupSample
	// sampleCount and longestStall belong to the current interval.
	sampleCount  int
	longestStall time.Duration
	// stalls has the longestStall of the earlier intervals, the newest last.
	stalls [jitterIntervalCount]time.Duration
}

// recordSample takes the batch with ticket, which was applied at now.
func (m *jitterMeter) recordSample(now time.Time, ticket Ticket, baseDelay time.Duration) {
	delay := ticket.getDelay(now)
	m.minCapacity = max(m.minCapacity, float64(ticket.batchBytes)/delay.Seconds())
	if m.sampleCount++; delay > m.slowest.delay {
		m.slowest = groupSample{appliedAt: now, delay: delay, baseDelay: baseDelay, committedBytes: ticket.committedBytes}
	}
}

// endGroup measures the stall of the last group commit, if that has ended by now. The node has committed committedBytes so far, at commitRate.
func (m *jitterMeter) endGroup(now time.Time, committedBytes int64, commitRate float64) {
	if sample := m.slowest; sample.delay > 0 && now.Sub(sample.appliedAt) >= maxGroupTime {
		serviceTime := time.Duration(float64(committedBytes-sample.committedBytes) / max(capacityMargin*commitRate, m.minCapacity, 1) * float64(time.Second))
		m.longestStall, m.slowest = max(m.longestStall, min(sample.delay-max(sample.baseDelay, serviceTime), maxJitter)), groupSample{}
	}
}

func (m *jitterMeter) endInterval() {
	if m.sampleCount >= minJitterSampleCount {
		copy(m.stalls[:], m.stalls[1:])
		m.stalls[len(m.stalls)-1], m.sampleCount, m.longestStall, m.minCapacity = m.longestStall, 0, 0, m.minCapacity*capacityDecay
	}
}

// computeAllowance returns the delay that windows add for jitter.
func (m *jitterMeter) computeAllowance() time.Duration {
	longest, secondLongest := m.longestStall, time.Duration(0)
	for _, stall := range m.stalls {
		longest, secondLongest = max(longest, stall), max(secondLongest, min(longest, stall))
	}
	return time.Duration(jitterGain * float64(max(secondLongest-TargetDelay/2, 0)))
}
