package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// probeInterval is the period, in log time, in which the delay without a queue is measured again.
	probeInterval = 2 * time.Second
	// A drain ends once a probe confirms the base delay, or after maxProbeCount. A new jitter takes newJitterProbeCount.
	maxProbeCount       = 3
	newJitterProbeCount = 5
	// What a drain takes beyond half of probeInterval postpones the next by longDrainPauseRatio times as much.
	longDrainPauseRatio = 4
	// jitterGain is the target as a multiple of the jitter, so that the window covers the longest delays too.
	jitterGain = 3
	// The jitter is limited to jitterLimitRatio times what a collapsed node has measured, and to maxJitter.
	jitterLimitRatio = 2
	maxJitter        = maxExcessDelay / 2
	// A period that does not confirm the jitter lowers it by one jitterDecayRatio-th.
	jitterDecayRatio = 4
)

// pathEstimator measures the part of the delay from admission to apply that no smaller window would shorten.
// It learns that from probes: the batches of a drain, which periodically lowers a backlog's rate below the capacity of the path.
//
// A probe may still meet another replica's queue, which looks like jitter, and grows if it is taken for that. So only
// a node whose commit rate has collapsed can raise jitterLimit.
type pathEstimator struct {
	// delay is the latest sample. baseDelay is the recent minimum, and periodMinDelay that of the current period.
	delay, baseDelay, periodMinDelay time.Duration
	// jitter follows the excess of each drain's median probe over baseDelay, up to jitterLimit.
	jitter, jitterLimit time.Duration

	period      int64
	periodStart time.Time
	// probeNumber counts the probes of a drain from 1, and is otherwise 0.
	probeNumber int
	probeDelays []time.Duration
	// earliestDrainTime keeps the drains of a very long path from taking most of the time.
	earliestDrainTime time.Time
	// hasCollapsed is the result of Node.hasCollapsed at the start of the drain.
	hasCollapsed bool
}

// getPathDelay returns the typical delay without a queue.
func (p *pathEstimator) getPathDelay() time.Duration { return p.baseDelay + p.jitter }

// getQueueDelay returns the part of the latest delay that counts as a queue.
func (p *pathEstimator) getQueueDelay() time.Duration { return p.delay - p.getPathDelay() }

// getTargetDelay grows with the base delay, because the variation of a path does.
func (p *pathEstimator) getTargetDelay() time.Duration {
	return max(TargetDelay, p.baseDelay+jitterGain*p.jitter)
}

func (p *pathEstimator) isDraining() bool { return p.probeNumber > 0 }

func (p *pathEstimator) recordDelay(now time.Time, ticket Ticket) {
	p.delay = max(now.Sub(ticket.admittedAt), time.Microsecond)
	p.periodMinDelay = min(cmp.Or(p.periodMinDelay, p.delay), p.delay)
	if p.baseDelay = min(cmp.Or(p.baseDelay, p.delay), p.delay); p.isDraining() && ticket.probeNumber == p.probeNumber {
		p.probeNumber, p.probeDelays = p.probeNumber+1, append(p.probeDelays, p.delay)
		p.endDrainIfMeasured(now)
	}
}

func (p *pathEstimator) endDrainIfMeasured(now time.Time) {
	slices.Sort(p.probeDelays)
	count, steadyTarget := len(p.probeDelays), max(TargetDelay, p.baseDelay)
	// One stall does not change the median. A shorter excess than steadyTarget may be an ordinary queue.
	excess := p.probeDelays[count/2] - p.baseDelay
	showsJitter := excess >= steadyTarget && (p.hasCollapsed || p.jitter > 0)
	switch {
	case p.jitter == 0 && (p.periodMinDelay-p.baseDelay < steadyTarget/4 || count >= maxProbeCount && !showsJitter):
		p.baseDelay = p.periodMinDelay
	case count < maxProbeCount || p.jitter == 0 && count < newJitterProbeCount:
		return
	case p.probeDelays[max(count-2, maxProbeCount-1)]-p.probeDelays[0] < TargetDelay/8:
		// Equal probes show a path without jitter, which may have become longer.
		p.baseDelay, p.jitter, p.jitterLimit = p.periodMinDelay, 0, 0
	case showsJitter:
		if p.hasCollapsed {
			p.jitterLimit = min(max(p.jitterLimit, jitterLimitRatio*excess), maxJitter)
		}
		p.jitter = min(max(excess, p.jitter-(p.jitter-excess)/jitterDecayRatio), p.jitterLimit)
		// Three probes rarely include the minimum of a path with jitter.
		p.baseDelay = max(p.baseDelay, p.periodMinDelay-p.jitterLimit)
	default:
		p.decayJitter()
	}
	p.probeNumber, p.earliestDrainTime = 0, now.Add(longDrainPauseRatio*(now.Sub(p.periodStart)-probeInterval/2))
}

func (p *pathEstimator) decayJitter() {
	if p.jitter -= p.jitter / jitterDecayRatio; p.jitter < TargetDelay/2 {
		p.jitter, p.jitterLimit = 0, 0
	}
}

// advancePeriod expires the base delay at each multiple of probeInterval in log time. All replicas, and all
// shards of a node, therefore drain together; otherwise each would take the others' queue for its base delay.
func (w *window) advancePeriod(now time.Time, timestamp int64) {
	// Log time stands still after it has jumped ahead.
	period := timestamp / probeInterval.Microseconds()
	if period == w.period && now.Sub(w.periodStart) <= 2*probeInterval {
		return
	}
	switch w.period = period; {
	case now.Sub(w.backloggedAt) > w.delay+nodeInterval:
		w.baseDelay, w.probeNumber = cmp.Or(w.periodMinDelay, w.baseDelay), 0
		w.decayJitter()
	case w.isDraining() || now.Before(w.earliestDrainTime):
		return
	default:
		w.probeNumber, w.probeDelays, w.hasCollapsed = 1, w.probeDelays[:0], w.node.hasCollapsed(now)
	}
	w.periodStart, w.periodMinDelay = now, 0
}
