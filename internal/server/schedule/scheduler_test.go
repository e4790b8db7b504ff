package schedule

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const testInterval = 8 * time.Millisecond

func runScheduler(t *testing.T, test func(t *testing.T, s *Scheduler, flushCount *atomic.Int32)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		var flushCount atomic.Int32
		s := New(testInterval, func() { flushCount.Add(1) })
		defer s.Close() //nolint:errcheck // It never fails.
		test(t, s, &flushCount)
	})
}

func startRounds(s *Scheduler) {
	for range minRoundEntries {
		s.NewGroup().RecordLoad(1, 1000)
	}
}

func TestOnlyManyQuietGroupsUseRounds(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		quiet, busy := s.NewGroup(), s.NewGroup()
		for range 400 {
			quiet.RecordLoad(1, 1000)
		}
		if quiet.UsesRounds() {
			t.Fatal("one active group uses rounds")
		}
		busy.RecordLoad(1, busyBytes)
		if startRounds(s); !quiet.UsesRounds() || busy.UsesRounds() {
			t.Fatal("expected rounds for the quiet group only")
		}
		if time.Sleep(roundWindowCount * loadWindow); !quiet.UsesRounds() {
			t.Fatal("a stall ended the rounds")
		}
		if time.Sleep(loadWindow); quiet.UsesRounds() {
			t.Fatal("the rounds continue without load")
		}
	})
}

func TestStepsShareFlushesAndPassABlockedTask(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, flushCount *atomic.Int32) {
		const stepCount, tasksPerStep = 10, 20
		startRounds(s)
		s.NewGroup().NewTask(func() { <-t.Context().Done() }).Start()
		var runCount atomic.Int32
		for range stepCount * tasksPerStep {
			group, startTime := s.NewGroup(), time.Now()
			group.NewTask(func() {
				if runCount.Add(1); time.Since(startTime) > stepInterval {
					t.Errorf("a task waited for %s", time.Since(startTime))
				}
				group.RequestFlush()
			}).Start()
			time.Sleep(stepInterval / tasksPerStep)
		}
		time.Sleep(time.Second)
		if runCount.Load() != stepCount*tasksPerStep || flushCount.Load() < stepCount || flushCount.Load() > stepCount+1 {
			t.Fatalf("%d tasks ran with %d flushes in %d steps", runCount.Load(), flushCount.Load(), stepCount)
		}
	})
}

func TestRoundsFollowTheWallClockAndTheLatency(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		for _, test := range []struct{ latency, expectedInterval time.Duration }{
			{time.Millisecond, testInterval}, {testInterval * 3 / 2, 2 * testInterval}, {time.Hour, maxRoundScale * testInterval}, {time.Millisecond, testInterval},
		} {
			startRounds(s)
			group, runTimes := s.NewGroup(), make(chan time.Time, 100)
			for range 10 * latencySmoothing {
				group.RecordLatency(test.latency)
			}
			task := group.NewAdmissionTask(func() { runTimes <- time.Now() })
			task.Start()
			for start := time.Now(); time.Since(start) < 3*test.expectedInterval; time.Sleep(100 * time.Microsecond) {
				task.Schedule()
			}
			time.Sleep(test.expectedInterval)
			task.Stop()
			if len(runTimes) < 3 || len(runTimes) > 4 {
				t.Fatalf("latency %s: %d admissions in three intervals of %s", test.latency, len(runTimes), test.expectedInterval)
			}
			for close(runTimes); len(runTimes) > 0; {
				if offset := (<-runTimes).UnixNano() % int64(test.expectedInterval); offset != 0 {
					t.Fatalf("latency %s: an admission ran %d ns after a multiple of %s", test.latency, offset, test.expectedInterval)
				}
			}
		}
	})
}

func TestBatcherLosesAndRepeatsNoItem(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		var items []int
		batcher := NewBatcher(s, func(batch []int) { items = append(items, batch...) })
		var senders sync.WaitGroup
		for sender := range 8 {
			senders.Go(func() {
				for i := range 1000 {
					if batcher.Add(1000*sender + i); i == 500 {
						startRounds(s)
					}
				}
			})
		}
		senders.Wait()
		time.Sleep(time.Second)
		batcher.task.Stop()
		if slices.Sort(items); len(items) != 8000 || len(slices.Compact(items)) != 8000 {
			t.Fatalf("%d items were processed, expected 8000 distinct ones", len(items))
		}
	})
}

func TestEarliestAlarmRunsTheTaskOnceUntilStop(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		var alarmCount atomic.Int32
		var task *Task
		task = s.NewGroup().NewTask(func() {
			if task.TakeAlarm() {
				alarmCount.Add(1)
			}
		})
		task.Start()
		for _, maxDelay := range []time.Duration{time.Second, 10 * time.Millisecond, time.Second} {
			task.SetAlarm(maxDelay)
		}
		for _, delay := range []time.Duration{11 * time.Millisecond, time.Minute, time.Hour} {
			if delay == time.Hour {
				task.SetAlarm(time.Second)
				task.Stop()
			}
			if time.Sleep(delay); alarmCount.Load() != 1 {
				t.Fatalf("%d alarms ran after %s, expected 1", alarmCount.Load(), delay)
			}
		}
	})
}
