package schedule

import (
	"sync/atomic"
	"time"
)

const (
	// Load is counted in windows of loadWindow.
	loadWindow = 100 * time.Millisecond
	// A group that applies busyBytes within a window is busy until the end of the next one.
	busyBytes = 512 << 10
	// Rounds start when quiet groups apply minRoundEntries within a window. They end after
	// roundWindowCount windows below half of that, so a stall does not end them.
	minRoundEntries  = 80
	roundWindowCount = 10
	// maxCountedEntries bounds one group's part of that count, since rounds save little for a few groups.
	maxCountedEntries = 10
	// maxRoundScale bounds the multiple of the shortest interval to which latency extends the rounds.
	maxRoundScale = 4
	// latencySmoothing is the inverse weight of a sample in the moving average.
	latencySmoothing = 64
)

func (s *Scheduler) getWindow() int64 { return int64(time.Since(s.origin) / loadWindow) }

func (s *Scheduler) countEntries(window int64, count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window > s.window {
		s.window, s.entryCount = window, 0
	}
	s.entryCount += count
	if s.roundInterval > 0 && (s.entryCount >= minRoundEntries || s.entryCount >= minRoundEntries/2 && window < s.roundsEndWindow.Load()) {
		s.roundsEndWindow.Store(window + 1 + roundWindowCount)
	}
}

// computeRoundInterval returns an interval in which a round usually ends before the next starts. A
// saturated node therefore gets fewer and larger batches. It requires s.mutex.
func (s *Scheduler) computeRoundInterval() time.Duration {
	interval := s.roundInterval
	for interval < s.latency && interval < maxRoundScale*s.roundInterval {
		interval *= 2
	}
	return interval
}

// addToRound makes the next round run task. Rounds start at multiples of their interval on the wall
// clock, so that the rounds of all nodes share their steps. A wrong clock only loses that saving.
func (s *Scheduler) addToRound(task *Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.admissions = append(s.admissions, task); len(s.admissions) == 1 {
		interval := s.computeRoundInterval()
		time.AfterFunc(interval-time.Duration(uint64(time.Now().UnixNano())%uint64(interval)), s.startRound)
	}
}

func (s *Scheduler) startRound() {
	s.mutex.Lock()
	s.queue, s.admissions = append(s.queue, s.admissions...), nil
	s.mutex.Unlock()
	s.startStep()
}

// Group is the tasks of one shard.
type Group struct {
	scheduler *Scheduler
	// busyEndWindow is the first window in which the group is quiet.
	busyEndWindow atomic.Int64
	// The counts belong to window, and to the caller of RecordLoad.
	window                int64
	byteCount, entryCount int
}

// NewGroup returns a quiet group.
func (s *Scheduler) NewGroup() *Group { return &Group{scheduler: s} }

// RecordLoad counts applied entries, of byteCount bytes in total. Its calls must not overlap.
func (g *Group) RecordLoad(entryCount, byteCount int) {
	window := g.scheduler.getWindow()
	if window != g.window {
		g.window, g.byteCount, g.entryCount = window, 0, 0
	}
	if g.byteCount += byteCount; g.byteCount >= busyBytes {
		g.busyEndWindow.Store(window + 2)
	}
	if counted := min(entryCount, maxCountedEntries-g.entryCount); counted > 0 && window >= g.busyEndWindow.Load() {
		g.entryCount += counted
		g.scheduler.countEntries(window, counted)
	}
}

// RecordLatency adds a sample of the time from an append's admission to its receipt.
func (g *Group) RecordLatency(sample time.Duration) {
	if s := g.scheduler; g.UsesRounds() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.latency += (min(sample, maxRoundScale*s.roundInterval) - s.latency) / latencySmoothing
	}
}

// UsesRounds reports whether the group's tasks run in rounds and steps now.
func (g *Group) UsesRounds() bool {
	window := g.scheduler.getWindow()
	return window < g.scheduler.roundsEndWindow.Load() && window >= g.busyEndWindow.Load()
}

// RequestFlush makes the Scheduler flush at the end of the step, and within stepInterval.
func (g *Group) RequestFlush() { g.scheduler.addToStep(nil) }
