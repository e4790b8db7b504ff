package admission

import "time"

const (
	// TargetDelay is the queueing delay that backlogs may cause, unless the delay without a queue is longer.
	TargetDelay = 20 * time.Millisecond
	// reservedDelay is the part of TargetDelay for which each backlogged replica may use the node's whole commit rate.
	reservedDelay = TargetDelay / 6
	// minReservedBytes applies to the backlogged shards of a node together.
	minReservedBytes = 4 << 10
	// Below a commit rate of minBytesPerSecond, a node tolerates up to maxExcessDelay beyond the target.
	// Stalls of a CPU or a disk cause such delays, and no smaller window would shorten them.
	minBytesPerSecond = 1 << 20
	maxExcessDelay    = 250 * time.Millisecond
	// A shard without a backlog for restartTime starts the next with initialWindowBytes, and multiplies
	// the backlogs' part of that by slowStartGain in each round trip until a queue forms.
	restartTime        = time.Second
	initialWindowBytes = 64 << 10
	slowStartGain      = 3
	// The rate follows lower samples with a time constant of rateDecayTime, plus rateDecayJitterRatio times the jitter.
	rateDecayTime        = 100 * time.Millisecond
	rateDecayJitterRatio = 8
	// A batch that fails after more than minTimeoutDelay counts as timed out.
	minTimeoutDelay = 250 * time.Millisecond
)

// Ticket records the state in which a batch was admitted.
type Ticket struct {
	admittedAt time.Time
	// inFlightBytes includes the batch, and bulkBytes is its part from backlogs. releasedBytes is that of the window.
	inFlightBytes, bulkBytes, releasedBytes int64
	// probeNumber is pathEstimator.probeNumber if the window had drained, and otherwise 0.
	probeNumber int
}

// window sizes the bytes that one replica of one shard has between admission and apply:
//
//	size = rate × (pathDelay + target/2) + reservedBytes
//
// The first term alone would shrink at any longer delay. The second is equal for all backlogged replicas and
// shards of a bottleneck, so their rates converge without any message between them.
type window struct {
	pathEstimator
	node *Node
	// rate is the smoothed throughput of this replica's own entries, in bytes per second.
	rate      float64
	sampledAt time.Time
	// releasedBytes counts all submitted entries that have left the window.
	releasedBytes int64
	reservedBytes int64
	// slowStartBytes is a lower bound of the size. It is 0 once a queue has formed.
	slowStartBytes int64
	// backloggedAt is the last time at which an entry waited for the window.
	backloggedAt time.Time
}

func (w *window) getSize() int64 {
	return max(int64(w.rate*(w.getPathDelay()+w.getTargetDelay()/2).Seconds())+w.reservedBytes, w.slowStartBytes)
}

// getBatchedBytes returns the part of the size from which batches are sized. On a long path, larger bursts would queue.
func (w *window) getBatchedBytes() int64 {
	return int64(float64(w.getSize()) * TargetDelay.Seconds() / w.getTargetDelay().Seconds())
}

// getLimits returns the size and its reserved part. A drain reserves only enough for one entry. A delay beyond
// the target scales the size down at once, because the rate falls only when other traffic displaces this replica's.
func (w *window) getLimits() (limitBytes, reservedBytes int64) {
	if w.isDraining() {
		return int64(w.rate * w.baseDelay.Seconds() * 2 / 3), 1
	}
	maxDelay := w.getPathDelay() + w.getTargetDelay()
	return int64(float64(w.getSize()) * (maxDelay.Seconds() / max(w.delay, maxDelay).Seconds())), w.reservedBytes
}

func (w *window) recordBacklog(now time.Time) {
	w.reservedBytes = w.node.recordBacklog(now, w.backloggedAt, w.getQueueDelay()-w.getTargetDelay()/2)
	w.backloggedAt = now
}

// recordSample takes the delay of a batch that has left the window.
func (w *window) recordSample(now time.Time, ticket Ticket) {
	w.recordDelay(now, ticket)
	w.node.recordSample(now, w.getQueueDelay() > w.getTargetDelay())
	hasBacklog, hasQueue := now.Sub(w.backloggedAt) <= restartTime+w.delay, w.getQueueDelay() > w.getTargetDelay()/2
	switch {
	case !hasBacklog:
		w.slowStartBytes = initialWindowBytes
	case hasQueue:
		w.slowStartBytes = 0
	case w.slowStartBytes > 0:
		// Interactive traffic does not grow with the window, so backlogs would get a multiple of it on top of their own gain.
		w.slowStartBytes = max(w.slowStartBytes, ticket.inFlightBytes+(slowStartGain-1)*ticket.bulkBytes)
		w.rate = max(w.rate, float64(ticket.inFlightBytes)/w.delay.Seconds())
	}
	sample, timeConstant := float64(w.releasedBytes-ticket.releasedBytes)/w.delay.Seconds(), rateDecayTime+rateDecayJitterRatio*w.jitter
	if sample > w.rate {
		timeConstant = w.getPathDelay() + TargetDelay
	} else if hasBacklog && !hasQueue {
		// The window was not full, as in a drain or at the start of a distant writer's burst.
		return
	}
	w.rate += (sample - w.rate) * min(now.Sub(w.sampledAt).Seconds()/timeConstant.Seconds(), w.delay.Seconds()/timeConstant.Seconds(), 0.5)
	w.sampledAt = now
}
