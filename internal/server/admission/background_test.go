package admission

import (
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

func TestBackgroundWorkKeepsItsFloorOnlyWhileTheNodeIsCongested(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var node Node
		node.recordDelay(time.Now(), true)
		time.Sleep(nodeInterval)
		for _, expected := range []time.Duration{time.Second/8 - TargetDelay, 0} {
			startTime := time.Now()
			if node.Yield(t.Context(), minBackgroundBytesPerSecond/8); time.Since(startTime) != expected {
				t.Errorf("Yield took %s, expected %s", time.Since(startTime), expected)
			}
			time.Sleep(nodeInterval)
		}
	})
}

// runWithCPUTime runs test in virtual time, in which the time that passes counts as CPU time.
func runWithCPUTime(t *testing.T, test func(t *testing.T)) {
	defer func(original func() time.Duration) { readThreadCPUTime = original }(readThreadCPUTime)
	readThreadCPUTime = func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	testutil.RunBubble(t, test)
}

func TestBackgroundWorkGetsItsFloorOfTheCPUOnlyWhileAppendsAreDelayed(t *testing.T) {
	runWithCPUTime(t, func(t *testing.T) {
		const workTime, requestCount = 10 * time.Millisecond, 60
		var node Node
		var isDelayed atomic.Bool
		var requestTime, bulkTime atomic.Int64
		isDelayed.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer cancel()
		group.Go(func() {
			for wait.Sleep(ctx, TargetDelay) {
				node.recordDelay(time.Now(), isDelayed.Load())
			}
		})
		for index := range requestCount + 1 {
			isBulk, usedTime := index == 0, &requestTime
			if isBulk {
				usedTime = &bulkTime
			}
			group.Go(func() {
				for ctx.Err() == nil {
					// Most requests give up.
					callCtx, cancelCall := context.WithTimeout(ctx, time.Second)
					_ = node.RunInBackground(callCtx, isBulk, func() { // It fails only at the timeout.
						usedTime.Add(int64(workTime))
						time.Sleep(workTime)
					})
					if cancelCall(); !isBulk && !isDelayed.Load() {
						return
					}
				}
			})
		}
		measureShares := func() (requestShare, bulkShare float64) {
			time.Sleep(5 * time.Second)
			requestTime.Store(0)
			bulkTime.Store(0)
			time.Sleep(2 * time.Second)
			return time.Duration(requestTime.Load()).Seconds() / 2, time.Duration(bulkTime.Load()).Seconds() / 2
		}
		if requestShare, bulkShare := measureShares(); math.Abs(requestShare+bulkShare-minBackgroundShare) > 0.02 || min(requestShare, bulkShare) < minBackgroundShare/3 {
			t.Errorf("requests get %.2f of the CPU and a transfer %.2f, expected about half of %.2f each", requestShare, bulkShare, minBackgroundShare)
		}
		isDelayed.Store(false)
		if _, bulkShare := measureShares(); bulkShare < 0.99 {
			t.Errorf("a transfer runs for %.2f of the time after the delays have ended, expected no pause", bulkShare)
		}
	})
}

func TestReplicaWithoutWritersSeesTheDelayOfOthersAppends(t *testing.T) {
	const clockOffset = -time.Hour
	for name, test := range map[string]struct {
		getTimestamp func(now time.Time, index int) time.Time
		isDelayed    bool
	}{
		"current": {func(now time.Time, _ int) time.Time { return now }, false},
		"lagging": {func(now time.Time, index int) time.Time {
			return now.Add(-time.Duration(min(index, 10)) * TargetDelay / 4)
		}, true},
		"stopped":  {func(time.Time, int) time.Time { return time.Unix(2e9, 0) }, false},
		"catch-up": {func(now time.Time, index int) time.Time { return now.Add(time.Duration(index-100) * TargetDelay) }, false},
	} {
		var node Node
		q, now := NewQueue[*Charge](&node), time.Unix(1e9, 0)
		for index := range 100 {
			now = now.Add(TargetDelay / 2)
			q.RecordCommit(now, entryBytes, test.getTimestamp(now, index).Add(clockOffset).UnixMicro())
		}
		if node.isCongested(now) != test.isDelayed || node.cpuShare.withheld > 0 != test.isDelayed {
			t.Errorf("%s: congestion is %t and %.2f of the CPU is withheld, expected a delay: %t", name, node.isCongested(now), node.cpuShare.withheld, test.isDelayed)
		}
	}
}
