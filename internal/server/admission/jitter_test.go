package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const jitterSeedCount = 4

// newJitteryBottleneck returns a bottleneck with an upload on each of replicaCount nodes, and a uniform jitter below maxJitter.
func newJitteryBottleneck(replicaCount int, maxJitter time.Duration, seed uint64) *bottleneck {
	b, random := newBottleneck(), rand.New(rand.NewPCG(seed, seed))
	for grant := range uint64(replicaCount) {
		b.uploads = append(b.uploads, &upload{queue: NewQueue[*Charge](&Node{}), template: Charge{Bytes: entryBytes, Grant: grant}})
	}
	b.isOneShard = true
	b.drawJitter = func() time.Duration { return time.Duration(random.Int64N(int64(maxJitter))) }
	return b
}

func TestBacklogFillsABottleneckWithJitter(t *testing.T) {
	for maxJitter, minUtilization := range map[time.Duration]float64{80 * time.Millisecond: 0.85, 250 * time.Millisecond: 0.6} {
		for _, replicaCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s and %d replicas", maxJitter, replicaCount), func(t *testing.T) {
				for seed := range uint64(jitterSeedCount) {
					b := newJitteryBottleneck(replicaCount, maxJitter, seed)
					b.runFor(5 * probeInterval)
					utilization, delayLimit := b.runFor(10*probeInterval), 4*(b.baseDelay+maxJitter)
					if t.Logf("seed %d: the utilization is %.2f and the longest delay %s", seed, utilization, b.maxDelay); utilization < minUtilization || b.maxDelay > delayLimit {
						t.Errorf("expected at least %.2f and at most %s", minUtilization, delayLimit)
					}
				}
			})
		}
	}
}

func TestWindowFollowsJitterThatStartsAndEnds(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		b := newJitteryBottleneck(1+2*int(seed%2), 80*time.Millisecond, seed)
		drawJitter := b.drawJitter
		b.drawJitter = nil
		b.runFor(2 * probeInterval)
		b.drawJitter = drawJitter
		first := b.runFor(2 * probeInterval)
		utilization := b.runFor(4 * probeInterval)
		b.drawJitter = func() time.Duration { return 0 }
		b.runFor(8 * probeInterval)
		b.runFor(2 * probeInterval)
		t.Logf("seed %d: with jitter, the utilization is %.2f and then %.2f; afterwards, the longest delay is %s", seed, first, utilization, b.maxDelay)
		if utilization < 0.5 || b.maxDelay > b.baseDelay+2*TargetDelay {
			t.Errorf("expected a utilization of at least 0.5, and a delay of at most %s", b.baseDelay+2*TargetDelay)
		}
	}
}

func TestBacklogProgressesWithJitterLongerThanTheProbeInterval(t *testing.T) {
	for seed := range uint64(jitterSeedCount) {
		b := newJitteryBottleneck(1, 2*probeInterval, seed)
		b.bytesPerSecond = 200e3
		b.runFor(50 * probeInterval)
		utilization := b.runFor(100 * probeInterval)
		if t.Logf("seed %d: the utilization is %.2f", seed, utilization); utilization < 0.3 {
			t.Error("expected at least 0.3")
		}
	}
}

func TestStallDuringADrainLeavesTheQueueShort(t *testing.T) {
	for offset := time.Duration(0); offset < 2*TargetDelay; offset += 2 * time.Millisecond {
		b := newJitteryBottleneck(1, 8*time.Millisecond, 0)
		b.runFor(probeInterval + offset)
		b.busyUntil = b.now.Add(time.Second)
		b.runFor(time.Second + 5*TargetDelay)
		if utilization := b.runFor(probeInterval); utilization < 0.85 || b.maxDelay > b.baseDelay+2*TargetDelay {
			t.Errorf("after a stall at %s into a drain, the utilization is %.2f and the longest delay %s", offset, utilization, b.maxDelay)
		}
	}
}

func TestBacklogKeepsAMinimumRateWithJitter(t *testing.T) {
	for _, maxJitter := range []time.Duration{80 * time.Millisecond, 250 * time.Millisecond} {
		b := newJitteryBottleneck(1, maxJitter, 1)
		b.runFor(5 * probeInterval)
		// Drains take the rest.
		rate, expected := b.runFor(10*probeInterval)*b.bytesPerSecond, 0.5*minBytesPerSecond
		if t.Logf("with a jitter of %s, the rate is %.0f bytes per second", maxJitter, rate); rate < expected {
			t.Errorf("expected at least %.0f", expected)
		}
	}
}

func TestBacklogFillsABottleneckWithShortJitter(t *testing.T) {
	b := newJitteryBottleneck(1, 25*time.Millisecond, 1)
	b.runFor(5 * probeInterval)
	var failure error
	if utilization := b.runFor(10 * probeInterval); utilization < 0.85 {
		failure = fmt.Errorf("the utilization is %.3f, expected at least 0.85", utilization)
	}
	testutil.ExpectFailure(t, "the utilization is", failure)
}

// Probes that meet the queues of other replicas must not enlarge the window.
func TestBusyNodeTakesNoDelayForJitter(t *testing.T) {
	b := newJitteryBottleneck(1, 80*time.Millisecond, 0)
	for range 10 * probeInterval / time.Millisecond {
		b.uploads[0].queue.window.node.recordCommit(b.now, 2*maxCollapsedBytesPerSecond/1000)
		if b.runFor(time.Millisecond); b.uploads[0].queue.window.jitter > 0 {
			t.Fatalf("the jitter is %s, expected 0", b.uploads[0].queue.window.jitter)
		}
	}
}
