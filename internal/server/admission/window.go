package admission

import (
	"cmp"
	"time"
)

const (
	// TargetDelay is the queueing delay that backlogs may cause, unless the delay without a queue is longer.
	TargetDelay = 20 * time.Millisecond
	// reservedDelay is the part of TargetDelay for which each backlogged replica may use the node's whole commit rate.
	reservedDelay = TargetDelay / 6
	// Replicas measure different jitter, so one reservedJitterRatio-th of it is reserved too.
	reservedJitterRatio = 8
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
	// rateDecayTime is the time constant with which the rate follows lower samples.
	rateDecayTime = 100 * time.Millisecond
	// A batch that fails after more than minTimeoutDelay counts as timed out.
	minTimeoutDelay = 250 * time.Millisecond
	// maxInteractiveDelay keeps the queue of a slow link below the time after which writers resend their entries.
	maxInteractiveDelay = time.Second
	// probeInterval is the period, in log time, in which the delay without a queue is measured again.
	probeInterval = 2 * time.Second
	maxProbeCount = 3
)

// Ticket records the state in which a batch was admitted.
type Ticket struct {
	admittedAt time.Time
	// inFlightBytes includes the batch, and bulkBytes is its part from backlogs. releasedBytes is that of the window.
	inFlightBytes, bulkBytes, releasedBytes int64
	// batchBytes is the size of the batch itself, and committedBytes is that of the Node.
	batchBytes, committedBytes int64
	// probeNumber is window.probeNumber if the window had drained, and otherwise 0.
	probeNumber int
}

func (t Ticket) getDelay(now time.Time) time.Duration {
	return max(now.Sub(t.admittedAt), time.Microsecond)
}

// window sizes the bytes that one replica of one shard has between admission and apply:
//
//	size = rate × (baseDelay + target/2 + jitter) + reservedBytes
//
// The first term alone would shrink at any longer delay. The second is equal for all backlogged replicas and
// shards of a bottleneck, so their rates converge without any message between them.
type window struct {
	node *Node
	// rate is the smoothed throughput of this replica's own entries, in bytes per second.
	rate      float64
	sampledAt time.Time
	// releasedBytes counts all submitted entries that have left the window.
	releasedBytes int64
	// delay is the latest sample. baseDelay is the recent minimum, and periodMinDelay that of the current period.
	delay, baseDelay, periodMinDelay time.Duration
	// drainedDelay is periodMinDelay at the end of the last drain, or 0 after a period without a backlog.
	drainedDelay time.Duration
	// jitter is the node's allowance for it.
	jitter        time.Duration
	reservedBytes int64
	// slowStartBytes is a lower bound of the size. It is 0 once a queue has formed.
	slowStartBytes int64
	// backloggedAt is the last time at which an entry waited for the window.
	backloggedAt time.Time

	period      int64
	periodStart time.Time
	// probeNumber counts the probes of a drain from 1, and is otherwise 0. A drain lowers the rate until a
	// probe has measured the delay without a queue.
	probeNumber int
}

// getTargetDelay includes twice the jitter. It grows with the base delay, because a longer path takes longer to correct its window.
func (w *window) getTargetDelay() time.Duration { return max(TargetDelay, w.baseDelay) + 2*w.jitter }

func (w *window) getSize() int64 {
	return max(int64(w.rate*(w.baseDelay+w.getTargetDelay()/2).Seconds())+w.reservedBytes, w.slowStartBytes)
}

// getInteractiveLimit returns the bytes in flight at which interactive sources wait.
func (w *window) getInteractiveLimit() int64 {
	limitBytes := interactiveWindowFactor * max(w.getSize(), initialWindowBytes)
	if w.delay < maxInteractiveDelay/2 {
		return limitBytes
	}
	return min(limitBytes, max(int64(w.rate*maxInteractiveDelay.Seconds()), initialWindowBytes))
}

// getBatchedBytes returns the part of the size from which batches are sized. On a long path, larger bursts would queue.
func (w *window) getBatchedBytes() int64 {
	return int64(float64(w.getSize()) * TargetDelay.Seconds() / w.getTargetDelay().Seconds())
}

// getLimits returns the size and its reserved part. A drain reserves only enough for one entry. A delay beyond
// the target scales the size down at once, because the rate falls only when other traffic displaces this replica's.
func (w *window) getLimits() (limitBytes, reservedBytes int64) {
	if w.probeNumber > 0 {
		// A short path drains completely. A probe's own bytes would give the shard with the larger window the longer base delay.
		keptDelay := min(max(w.baseDelay-TargetDelay/2, 0), w.baseDelay*2/3) + w.jitter/3
		return int64(w.rate * keptDelay.Seconds()), 1
	}
	maxDelay := w.baseDelay + w.getTargetDelay()
	return int64(float64(w.getSize()) * (maxDelay.Seconds() / max(w.delay, maxDelay).Seconds())), w.reservedBytes
}

func (w *window) recordBacklog(now time.Time) {
	w.reservedBytes = w.node.recordBacklog(now, w.backloggedAt, w.delay-w.baseDelay-w.getTargetDelay()/2)
	w.backloggedAt = now
}

// recordSample takes the delay of a batch that has left the window.
func (w *window) recordSample(now time.Time, ticket Ticket) {
	w.delay = ticket.getDelay(now)
	w.periodMinDelay = min(cmp.Or(w.periodMinDelay, w.delay), w.delay)
	if w.baseDelay = min(cmp.Or(w.baseDelay, w.delay), w.delay); w.probeNumber > 0 && ticket.probeNumber == w.probeNumber {
		// A longer delay may be the rest of another replica's queue.
		if w.probeNumber++; w.probeNumber > maxProbeCount || w.periodMinDelay-w.baseDelay < w.getTargetDelay()/4 {
			// A burst of interactive entries can outlast one drain, so a longer delay counts only once two have measured it.
			w.baseDelay, w.drainedDelay, w.probeNumber = min(w.periodMinDelay, max(w.drainedDelay, w.baseDelay)), w.periodMinDelay, 0
		}
	}
	// Background work causes stalls too, so the allowance for them does not count here.
	w.node.recordDelay(now, w.delay-w.baseDelay > max(TargetDelay, w.baseDelay))
	w.jitter = w.node.measureJitter(now, ticket, w.baseDelay)
	hasBacklog, hasQueue := now.Sub(w.backloggedAt) <= restartTime+w.delay, w.delay-w.baseDelay > w.getTargetDelay()/2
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
	sample, timeConstant := float64(w.releasedBytes-ticket.releasedBytes)/w.delay.Seconds(), rateDecayTime+2*w.jitter
	if sample > w.rate {
		timeConstant = w.baseDelay + TargetDelay + 2*w.jitter
	} else if hasBacklog && !hasQueue {
		// The window was not full, as in a drain or at the start of a distant writer's burst.
		return
	}
	w.rate += (sample - w.rate) * min(now.Sub(w.sampledAt).Seconds()/timeConstant.Seconds(), w.delay.Seconds()/timeConstant.Seconds(), 0.5)
	w.sampledAt = now
}

// advancePeriod expires the base delay at each multiple of probeInterval in log time. All replicas, and all
// shards of a node, therefore drain together; otherwise each would take the others' queue for its base delay.
func (w *window) advancePeriod(now time.Time, timestamp int64) {
	// Log time stands still after it has jumped ahead.
	if period := timestamp / probeInterval.Microseconds(); period != w.period || now.Sub(w.periodStart) > 2*probeInterval {
		if w.probeNumber = 1; now.Sub(w.backloggedAt) > w.delay+nodeInterval {
			w.baseDelay, w.drainedDelay, w.probeNumber = cmp.Or(w.periodMinDelay, w.baseDelay), 0, 0
		}
		w.period, w.periodStart, w.periodMinDelay = period, now, 0
	}
}
