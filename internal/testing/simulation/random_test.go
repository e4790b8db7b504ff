package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults and of the tests TestRandomFaultsWhile...")
	seedCount = flag.Uint64("seed-count", 60, "number of seeds that each of those tests runs")
	isTracing = flag.Bool("print-trace", false, "print faults and replica logs")
	delayStep = flag.Duration("delay-step", 10*time.Millisecond, "interval between the delays of runAtEachJoinDelay")
)

// summary counts what a run exercised.
type summary struct {
	positionCount, termCount, damageCount, setCount, recoveryCount uint64
	crashesAhead                                                   crashCounts
	savedConditionCount, failedConditionCount                      uint64
	hasRequestedEpoch                                              bool
	fingerprint                                                    string
}

// runSeed injects random faults under load, then stops them and requires progress. It returns the
// first violation or panic.
func runSeed(seed uint64, configure func(*options)) (result summary, failure string) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			failure = string(cause)
		default:
			failure = fmt.Sprintf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	random := rand.New(rand.NewPCG(seed, 0))
	o := options{
		seed:          seed,
		replicaCount:  []int{1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 7}[random.IntN(16)],
		spareCount:    random.IntN(3),
		retainedBytes: []uint64{1, 4096, 0}[random.IntN(3)],
	}
	o.preferredLeader = replica.NodeID(random.IntN(o.replicaCount + 1))
	if *isTracing {
		o.trace = os.Stdout
	}
	if configure != nil {
		configure(&o)
	}
	c := newCluster(o)
	injector := newFaultInjector(c)
	switch {
	case o.delaysJoiners:
		injector.selectJoinFaults()
	case o.cancelsMoves:
		injector.selectMoveFaults()
	case o.delaysLogs:
		injector.selectLogFaults()
	case o.slowsMachines:
		injector.selectSlowFaults()
	default:
		injector.selectGeneralFaults()
	}
	writerCount := 1 + c.random.IntN(2)
	if o.usesConditions {
		writerCount = streamCount
	}
	for range writerCount {
		c.startWriter(drawElement(c, []time.Duration{150 * time.Millisecond, time.Second}))
	}
	for range 1 + c.random.IntN(3) {
		injector.injectFaults(c.drawDuration(time.Second, 8*time.Second))
		injector.stopFaults()
		injector.requireProgress()
	}
	return summary{
		positionCount:        c.checker.getSize(),
		termCount:            uint64(len(c.checker.leaders)),
		damageCount:          injector.damageCount,
		setCount:             uint64(len(c.placement.Sets)),
		recoveryCount:        injector.recoveryCount,
		crashesAhead:         c.crashesAhead,
		savedConditionCount:  c.checker.conditions.savedCount,
		failedConditionCount: c.checker.conditions.failedCount,
		hasRequestedEpoch:    injector.hasRequestedEpoch,
		fingerprint:          fmt.Sprint(c.eventCount, c.now, c.checker.roots[c.checker.getSize()-1]),
	}, ""
}

// runSeedAtBothFeatureLevels is runSeed, and repeats a run that has requested an epoch without one.
func runSeedAtBothFeatureLevels(seed uint64, configure func(*options)) (result summary, failure string) {
	if result, failure = runSeed(seed, configure); failure != "" || !result.hasRequestedEpoch {
		return result, failure
	}
	if _, failure = runSeed(seed, func(o *options) {
		if o.hasFeatureLevel1 = true; configure != nil {
			configure(o)
		}
	}); failure != "" {
		return result, "at feature level 1: " + failure
	}
	return result, ""
}

// runSeeds calls visit, under a lock, for each seed from first on until it returns false.
func runSeeds(first, count uint64, configure func(*options), visit func(seed uint64, result summary, failure string) bool) {
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				result, failure := runSeedAtBothFeatureLevels(first+offset, configure)
				mutex.Lock()
				if !visit(first+offset, result, failure) {
					startedCount.Store(count)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
}

func TestRandomFaults(t *testing.T) { requireNoViolation(t, nil) }

func TestOppositeRecoveriesLeaveNoDivergedFounder(t *testing.T) {
	for _, hasFeatureLevel1 := range []bool{false, true} {
		if _, failure := runSeed(1988, func(o *options) { o.hasFeatureLevel1 = hasFeatureLevel1 }); failure != "" {
			t.Error(failure)
		}
	}
}

func TestNamingASupersededNodeAsLostLosesNoReceipt(t *testing.T) {
	for _, seed := range []uint64{2592, 3405, 4528} {
		if _, failure := runSeed(seed, nil); failure != "" {
			t.Error(failure)
		}
	}
}

func TestRandomFaultsWhileReplicasJoin(t *testing.T) {
	requireNoViolation(t, func(o *options) {
		o.replicaCount, o.spareCount, o.delaysJoiners = []int{5, 5, 5, 6, 7}[o.seed%5], o.spareCount/2, true
		o.preferredLeader = min(o.preferredLeader, replica.NodeID(o.replicaCount))
	})
}

func TestRandomFaultsWhileLogsTrail(t *testing.T) {
	total := requireNoViolation(t, func(o *options) { o.replicaCount, o.delaysLogs = max(o.replicaCount, 3), true })
	if crashes := total.crashesAhead; *seedCount >= 20 && min(crashes.leaderCount, crashes.followerCount) < *seedCount/4 {
		t.Errorf("%d seeds had the crashes %+v with the store ahead of the WAL, expected at least %d of each kind", *seedCount, crashes, *seedCount/4)
	}
}

// requireNoViolation runs the seeds that the flags select, and returns the sum of their counts.
func requireNoViolation(t *testing.T, configure func(*options)) (total summary) {
	t.Helper()
	testutil.SkipIfShort(t)
	var failureCount, runCount int
	runSeeds(*firstSeed, *seedCount, configure, func(seed uint64, result summary, failure string) bool {
		if runCount++; failure != "" {
			failureCount++
			t.Errorf("seed %d: %s", seed, failure)
		}
		total.positionCount += result.positionCount
		total.savedConditionCount += result.savedConditionCount
		total.failedConditionCount += result.failedConditionCount
		total.termCount += result.termCount
		total.damageCount += result.damageCount
		total.setCount += result.setCount
		total.recoveryCount += result.recoveryCount
		total.crashesAhead.leaderCount += result.crashesAhead.leaderCount
		total.crashesAhead.followerCount += result.crashesAhead.followerCount
		return failureCount < 20
	})
	t.Logf("%d seeds: %d positions, %d leaders, %d lost or old disks, %d replica sets, %d recoveries",
		runCount, total.positionCount, total.termCount, total.damageCount, total.setCount, total.recoveryCount)
	t.Logf("%d leaders and %d followers crashed with the store ahead of the WAL", total.crashesAhead.leaderCount, total.crashesAhead.followerCount)
	return total
}

func TestSeedDeterminesTheRun(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(4) {
		first, _ := runSeed(seed, nil)
		if second, _ := runSeed(seed, nil); first != second {
			t.Errorf("seed %d gave %+v and then %+v", seed, first, second)
		}
	}
}

// requireSafetyViolation requires that some seed shows a fork, two leaders or a stale read.
func requireSafetyViolation(t *testing.T, configure func(*options)) {
	t.Helper()
	testutil.SkipIfShort(t)
	isFound := false
	runSeeds(1, 3000, configure, func(seed uint64, _ summary, failure string) bool {
		kind, _, _ := strings.Cut(failure, ":")
		if !isFound && slices.Contains([]string{"fork", "two leaders", "stale read"}, kind) {
			isFound = true
			t.Logf("seed %d: %s", seed, strings.SplitN(failure, "\n", 2)[0])
		}
		return !isFound
	})
	if !isFound {
		t.Error("no seed showed a safety violation")
	}
}

func TestRandomFaultsDetectRemovedRestartRule(t *testing.T) {
	requireSafetyViolation(t, func(o *options) { o.trustsDisks = true })
}

func TestRandomFaultsDetectMissingFsync(t *testing.T) {
	requireSafetyViolation(t, func(o *options) { o.skipsFsync = true })
}
