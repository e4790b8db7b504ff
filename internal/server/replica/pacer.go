package replica

import (
	"slices"
	"time"
)

const (
	// minPeriodicEntries is the size of a bundle that predicts another in its origin's next round.
	minPeriodicEntries = 3
	// maxBundlePeriod bounds a sample of an origin's period, and so a proposal's wait to half of it.
	maxBundlePeriod = 12 * time.Millisecond
	// periodSmoothing is the inverse weight of a sample in the moving average.
	periodSmoothing = 8
)

// pacer lets the leader join the bundles of one round in one proposal. A bundle waits only for those that
// other replicas are expected to send within half of their period, so a shard with one active replica, or
// with few entries, waits for nothing (journal/decisions/append-path.md). The zero value is ready.
type pacer struct {
	origins []bundleOrigin
}

type bundleOrigin struct {
	node NodeID
	// arrivedAt and entryCount describe the latest bundle, and period is the mean time between two.
	arrivedAt, period time.Duration
	entryCount        int
}

// recordArrival notes that b has reached the leader at now.
func (p *pacer) recordArrival(b *bundle, now time.Duration) {
	index := slices.IndexFunc(p.origins, func(origin bundleOrigin) bool { return origin.node == b.origin })
	if index < 0 {
		index, p.origins = len(p.origins), append(p.origins, bundleOrigin{node: b.origin, arrivedAt: now})
	}
	origin := &p.origins[index]
	origin.period += (min(now-origin.arrivedAt, maxBundlePeriod) - origin.period) / periodSmoothing
	origin.arrivedAt, origin.entryCount = now, b.entryCount
}

// computeDeadline returns until when a queue whose oldest bundle arrived at queuedAt waits for more.
func (p *pacer) computeDeadline(queuedAt time.Duration) time.Duration {
	deadline := queuedAt
	for _, origin := range p.origins {
		dueAt := origin.arrivedAt + origin.period
		if origin.entryCount >= minPeriodicEntries && (dueAt-queuedAt).Abs() < origin.period/2 {
			deadline = max(deadline, queuedAt+origin.period/2)
		}
	}
	return deadline
}
