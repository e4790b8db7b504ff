package admission

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// Appends come first on the disk, the network and the CPU (journal/decisions/overload.md). While they are delayed,
// background work is held to a floor of bytes (Yield) and of CPU time (RunInBackground).
//
// Invariants:
//
//  1. Work pauses only after appends on this node have been delayed. An idle or healthy node limits nothing.
//  2. The floors are above what the log's own growth needs, so all background work ends.
//  3. A caller that gives up while it waits uses none of the CPU share.
const (
	// The floor of bytes lets rewrites meet the erasure deadline, and uploads and backfills outpace the log.
	minBackgroundBytesPerSecond = 32 << 20
	backgroundCommitRatio       = 2
	// An interval of delayed appends halves the share of the cores for background work, down to minBackgroundShare.
	// Any other restores backgroundShareStep, since the whole share at once would delay the appends again.
	minBackgroundShare  = 0.25
	backgroundShareStep = 0.05
	// Work is charged the mean CPU time in advance, or minCPUTimeEstimate. cpuTimeSmoothing is the inverse weight of a sample in that mean.
	minCPUTimeEstimate = 500 * time.Microsecond
	cpuTimeSmoothing   = 8
)

// Yield pauses a background task that has transferred byteCount bytes, if the node is congested and its background work
// is above its floor. It returns early when the congestion or ctx ends. A nil Node never pauses.
func (n *Node) Yield(ctx context.Context, byteCount int) {
	if n == nil {
		return
	}
	for deadline := n.chargeBackgroundWork(time.Now(), byteCount); ctx.Err() == nil && time.Now().Before(deadline) && n.isCongested(time.Now()); {
		wait.Sleep(ctx, min(time.Until(deadline), nodeInterval))
	}
}

// chargeBackgroundWork returns the time from which the node's background work is within its floor.
func (n *Node) chargeBackgroundWork(now time.Time, byteCount int) time.Time {
	n.lockAt(now)
	defer n.mutex.Unlock()
	if earliest := now.Add(-TargetDelay); !n.previous.isCongested() || n.backgroundTime.Before(earliest) {
		n.backgroundTime = earliest
	}
	floor := max(minBackgroundBytesPerSecond, backgroundCommitRatio*n.commitRate)
	n.backgroundTime = n.backgroundTime.Add(time.Duration(float64(byteCount) / floor * float64(time.Second)))
	return n.backgroundTime
}

// applyLag gives a replica without writers of its own the delay of the others' appends, for which the shard may need it.
// The time from an entry's log time to its apply includes the offset of the leader's clock, so only its rise counts.
type applyLag struct {
	lastTimestamp int64
	// periodStart begins the probeInterval of minLag. previousMinLag belongs to the one before.
	periodStart            time.Time
	minLag, previousMinLag time.Duration
}

// recordApply reports whether entries with timestamp are delayed at now. Log time that stands still shows nothing.
func (a *applyLag) recordApply(now time.Time, timestamp int64) (isDelayed bool) {
	lag, hasAdvanced := now.Sub(time.UnixMicro(timestamp)), timestamp > a.lastTimestamp+1
	if elapsed := now.Sub(a.periodStart); elapsed >= 2*probeInterval {
		a.periodStart, a.minLag, a.previousMinLag = now, lag, lag
	} else if elapsed >= probeInterval {
		a.periodStart, a.minLag, a.previousMinLag = now, lag, a.minLag
	}
	a.lastTimestamp, a.minLag = timestamp, min(a.minLag, lag)
	return hasAdvanced && lag-min(a.minLag, a.previousMinLag) > TargetDelay
}

// cpuShare spaces the starts of background work. The zero value limits nothing.
type cpuShare struct {
	// withheld is the part of the cores that background work may not use.
	withheld float64
	// nextStart is when the work so far would have ended within its share.
	nextStart   time.Time
	meanCPUTime time.Duration
	// turn is a first-in, first-out mutex for those who wait for nextStart. Work that is not bulk takes requestTurn
	// first, so any number of requests delays a transfer by one. Both are nil until the first limit.
	turn, requestTurn *semaphore.Weighted
}

// adjust follows intervalCount intervals, of which the first hadDelays.
func (s *cpuShare) adjust(hadDelays bool, intervalCount float64) {
	if hadDelays {
		s.withheld, intervalCount = 1-max((1-s.withheld)/2, minBackgroundShare), intervalCount-1
		if s.turn == nil {
			s.turn, s.requestTurn = semaphore.NewWeighted(1), semaphore.NewWeighted(1)
		}
	}
	s.withheld = max(s.withheld-backgroundShareStep*intervalCount, 0)
}

func (n *Node) getCPUShare() cpuShare {
	n.lockAt(time.Now())
	defer n.mutex.Unlock()
	return n.cpuShare
}

// RunInBackground runs work within the background's share of the CPU. It fails only if ctx ends first.
// The time for which work blocks is free. The caller bounds the concurrent calls with isBulk. A nil Node runs work at once.
func (n *Node) RunInBackground(ctx context.Context, isBulk bool, work func()) error {
	if n == nil || n.getCPUShare().withheld == 0 {
		work()
		return nil
	}
	estimate, err := n.waitForCPUShare(ctx, isBulk)
	if err != nil {
		return err
	}
	cpuTime := measureCPUTime(work)
	n.lockAt(time.Now())
	defer n.mutex.Unlock()
	n.cpuShare.chargeCPUTime(cpuTime - estimate)
	n.cpuShare.meanCPUTime += (cpuTime - n.cpuShare.meanCPUTime) / cpuTimeSmoothing
	return nil
}

func (s *cpuShare) chargeCPUTime(cpuTime time.Duration) {
	s.nextStart = s.nextStart.Add(time.Duration(float64(cpuTime) / (1 - s.withheld) / float64(runtime.GOMAXPROCS(0))))
}

// waitForCPUShare returns the CPU time that it has charged in advance, so that the next caller waits too.
func (n *Node) waitForCPUShare(ctx context.Context, isBulk bool) (estimate time.Duration, _ error) {
	turns := n.getCPUShare()
	if !isBulk {
		if err := turns.requestTurn.Acquire(ctx, 1); err != nil {
			return 0, err
		}
		defer turns.requestTurn.Release(1)
	}
	if err := turns.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer turns.turn.Release(1)
	for share := n.getCPUShare(); share.withheld > 0 && time.Now().Before(share.nextStart); share = n.getCPUShare() {
		if !wait.Sleep(ctx, min(time.Until(share.nextStart), nodeInterval)) {
			return 0, ctx.Err()
		}
	}
	now := time.Now()
	n.lockAt(now)
	defer n.mutex.Unlock()
	// A timer that is late on a busy node must not lower the share.
	if earliest := now.Add(-TargetDelay); n.cpuShare.nextStart.Before(earliest) || n.cpuShare.withheld == 0 {
		n.cpuShare.nextStart = earliest
	}
	estimate = max(n.cpuShare.meanCPUTime, minCPUTimeEstimate)
	n.cpuShare.chargeCPUTime(estimate)
	return estimate, nil
}

// measureCPUTime returns the CPU time of work on the calling goroutine. In virtual time that is at most the time that has passed.
func measureCPUTime(work func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startTime, startCPUTime := time.Now(), readThreadCPUTime()
	work()
	return min(readThreadCPUTime()-startCPUTime, time.Since(startTime))
}

// readThreadCPUTime is a variable for tests in virtual time.
var readThreadCPUTime = func() time.Duration {
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &cpuTime) // It fails only for an invalid argument.
	return time.Duration(cpuTime.Nano())
}
