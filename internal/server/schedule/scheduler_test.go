package schedule

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const testInterval = 8 * time.Millisecond

func runScheduler(t *testing.T, test func(t *testing.T, s *Scheduler, flushCount *atomic.Int32)) {
	t.Helper()
	testutil.RunBubble(t, func(t *testing.T) {
		var flushCount atomic.Int32
		s := New(Config{RoundInterval: testInterval, ReadRequests: func(time.Duration) {}, Flush: func() { flushCount.Add(1) }})
		defer s.Close() //nolint:errcheck // It never fails.
		test(t, s, &flushCount)
	})
}

func startRounds(s *Scheduler) {
	for range minSpreadEntries {
		s.NewGroup().RecordLoad(1, 1000)
	}
}

func TestOnlyQuietGroupsOfALoadedNodeUseSteps(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		quiet, busy := s.NewGroup(), s.NewGroup()
		for range busyEntries - 2 {
			quiet.RecordLoad(1, 1000)
		}
		if quiet.UsesSteps() {
			t.Fatal("one active group uses rounds")
		}
		busy.RecordLoad(1, busyBytes)
		if startRounds(s); !quiet.UsesSteps() || busy.UsesSteps() {
			t.Fatal("expected rounds for the quiet group only")
		}
		if time.Sleep(roundWindowCount * loadWindow); !quiet.UsesSteps() {
			t.Fatal("a stall ended the rounds")
		}
		if time.Sleep(loadWindow); quiet.UsesSteps() {
			t.Fatal("the rounds continue without load")
		}
	})
}

func TestStepStartsAtOnceAndEndsWithOneFlush(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, flushCount *atomic.Int32) {
		const taskCount = 20
		startRounds(s)
		var runCount atomic.Int32
		s.NewGroup().NewTask(func() {
			for range taskCount {
				group := s.NewGroup()
				group.NewTask(func() {
					runCount.Add(1)
					group.RequestFlush()
				}).Start()
			}
		}).Start()
		if synctest.Wait(); runCount.Load() != taskCount || flushCount.Load() != 1 {
			t.Fatalf("%d tasks ran with %d flushes, expected %d with 1", runCount.Load(), flushCount.Load(), taskCount)
		}
	})
}

func TestBlockedTasksDelayOnlyTheirOwnStep(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, flushCount *atomic.Int32) {
		startRounds(s)
		for range 2 {
			s.NewGroup().NewTask(func() { <-t.Context().Done() }).Start()
		}
		for index, delay := range []time.Duration{2 * stepInterval, stepInterval} {
			group := s.NewGroup()
			group.NewTask(group.RequestFlush).Start()
			time.Sleep(delay)
			if synctest.Wait(); int(flushCount.Load()) != index+1 {
				t.Fatalf("step %d has not flushed after %s", index, delay)
			}
		}
	})
}

func TestTasksThatKeepArrivingPassABlockedTask(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		const taskCount, arrivalInterval = 200, 50 * time.Microsecond
		startRounds(s)
		var runCount, flushedCount atomic.Int32
		s.config.Flush = func() { flushedCount.Store(runCount.Load()) }
		s.NewGroup().NewTask(func() { <-t.Context().Done() }).Start()
		resumeTime := time.Now().Add(stepInterval)
		for range taskCount {
			group, startTime := s.NewGroup(), time.Now()
			group.NewTask(func() {
				if runCount.Add(1); time.Now().After(startTime) && time.Now().After(resumeTime) {
					t.Errorf("a task waited for %s, until %s after stepInterval", time.Since(startTime), time.Since(resumeTime))
				}
				group.RequestFlush()
			}).Start()
			time.Sleep(arrivalInterval)
		}
		if synctest.Wait(); runCount.Load() != taskCount || flushedCount.Load() != taskCount {
			t.Fatalf("%d tasks ran and %d were flushed, expected %d", runCount.Load(), flushedCount.Load(), taskCount)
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

func TestEachRequestIsFlushedWithinStepIntervalAtABoundedRate(t *testing.T) {
	for _, arrivalInterval := range []time.Duration{stepInterval / 17, stepInterval * 7 / 10, 3 * stepInterval} {
		runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
			const requestCount = 100
			startRounds(s)
			flushTimes := make(chan time.Time, requestCount)
			s.config.Flush = func() { flushTimes <- time.Now() }
			var requestTimes []time.Time
			for range requestCount {
				requestTimes = append(requestTimes, time.Now())
				s.NewGroup().RequestFlush()
				time.Sleep(arrivalInterval)
			}
			time.Sleep(time.Second)
			for previous := (time.Time{}); len(flushTimes) > 0; {
				flushTime := <-flushTimes
				if flushTime.Sub(previous) < stepInterval {
					t.Fatalf("two flushes are %s apart, expected at least %s", flushTime.Sub(previous), stepInterval)
				}
				requestTimes = slices.DeleteFunc(requestTimes, func(requestTime time.Time) bool {
					return !requestTime.After(flushTime) && flushTime.Sub(requestTime) <= stepInterval
				})
				previous = flushTime
			}
			if len(requestTimes) > 0 {
				t.Fatalf("%d requests were not flushed within %s", len(requestTimes), stepInterval)
			}
		})
	}
}

func TestAdmissionWaitsForARoundOnlyUnderLoad(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		var runCount, readDelay atomic.Int64
		s.config.ReadRequests = func(maxDelay time.Duration) { readDelay.Store(int64(maxDelay)) }
		requireState := func(expectedCount int64, isReadingDelayed bool) {
			t.Helper()
			if synctest.Wait(); runCount.Load() != expectedCount || readDelay.Load() > 0 != isReadingDelayed {
				t.Fatalf("%d runs and a read delay of %d ns, expected %d runs and a delay: %t", runCount.Load(), readDelay.Load(), expectedCount, isReadingDelayed)
			}
		}
		group := s.NewGroup()
		task := group.NewTask(func() { runCount.Add(1) })
		task.Start()
		requireState(1, false)
		task.ScheduleInRound()
		requireState(2, false)
		group.RecordLoad(busyEntries, 0)
		task.ScheduleInRound()
		requireState(2, false)
		task.Schedule()
		requireState(3, false)
		time.Sleep(testInterval)
		requireState(4, true)
		time.Sleep(testInterval)
		requireState(4, false)
	})
}

func TestRoundsFollowTheWallClockAndTheirLateness(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		group, roundTimes, delays := s.NewGroup(), make(chan time.Time, 1), make(chan time.Duration)
		defer close(delays)
		task := group.NewTask(func() {})
		s.config.ReadRequests = func(maxDelay time.Duration) {
			if maxDelay == 0 {
				return
			}
			roundTimes <- time.Now()
			if delay, isOpen := <-delays; isOpen {
				time.Sleep(delay)
				group.RecordLoad(busyEntries, 0)
				task.ScheduleInRound()
			}
		}
		task.Start()
		startRounds(s)
		task.ScheduleInRound()
		previous, latest := time.Time{}, <-roundTimes
		for _, test := range []struct{ lateness, expectedInterval time.Duration }{
			{time.Millisecond, testInterval}, {testInterval * 3 / 4, 2 * testInterval}, {7 * testInterval, maxRoundScale * testInterval}, {time.Millisecond, testInterval},
		} {
			for range 10 * latenessSmoothing {
				delays <- test.lateness
				previous, latest = latest, <-roundTimes
			}
			if latest.Sub(previous) != test.expectedInterval || latest.UnixNano()%int64(test.expectedInterval) != 0 {
				t.Errorf("lateness %s: rounds at %s and %s, expected consecutive multiples of %s", test.lateness, previous, latest, test.expectedInterval)
			}
		}
	})
}

func TestRunOrScheduleRunsAnIdleTaskOnceAndSchedulesARunningOne(t *testing.T) {
	runScheduler(t, func(t *testing.T, s *Scheduler, _ *atomic.Int32) {
		var runCount atomic.Int32
		var task *Task
		task = s.NewGroup().NewTask(func() {
			switch runCount.Add(1) {
			case 2:
				task.RunOrSchedule()
			case 3:
				<-t.Context().Done()
			}
		})
		task.Start()
		synctest.Wait()
		if task.RunOrSchedule(); runCount.Load() < 2 {
			t.Fatal("RunOrSchedule returned before the idle task had run")
		}
		if synctest.Wait(); runCount.Load() != 3 {
			t.Fatalf("the task ran %d times, expected 3", runCount.Load())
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
