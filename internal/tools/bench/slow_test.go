package bench

import (
	"math"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestSlowMachineIsStoppedForItsFractionAndEndsRunning(t *testing.T) {
	for _, fraction := range []float64{0.1, 0.5, 0.75} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10 * time.Minute
			clock := runClock{time.Now()}
			var stoppedAt, stoppedTime time.Duration
			var lastSignal os.Signal
			err := stopRepeatedly(t.Context(), func(signal os.Signal) error {
				if lastSignal = signal; signal == syscall.SIGSTOP {
					stoppedAt = clock.getElapsed()
					return nil
				}
				length := clock.getElapsed() - stoppedAt
				if stoppedTime += length; length < minStopDuration || length > maxStopDuration {
					t.Fatalf("a stop lasted %s", length)
				}
				return nil
			}, fraction, clock, duration)
			if actual := stoppedTime.Seconds() / duration.Seconds(); err != nil || math.Abs(actual-fraction) > 0.02 || lastSignal != syscall.SIGCONT {
				t.Fatalf("got fraction %g, last signal %v and error %v, expected %g and SIGCONT", actual, lastSignal, err, fraction)
			}
		})
	}
}

func TestSlowWorkersAreEvenlySpacedViews(t *testing.T) {
	plan := newPlan(Workload{Connections: 1, Views: 9, Rate: 100, Duration: time.Second, EventsPerEntry: 1}, []entry.ShardName{"nl/aaa"})
	plan.addLocalWorkers(9)
	for fraction, expected := range map[float64][]int{0: nil, 0.01: {5}, 0.33: {2, 5, 8}, 1: {1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		if actual := plan.selectSlowWorkers(fraction); !slices.Equal(actual, expected) {
			t.Errorf("fraction %g: got workers %v, expected %v", fraction, actual, expected)
		}
	}
}
