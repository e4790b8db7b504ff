package schedule

import (
	"sync/atomic"
	"time"
)

const (
	// Load is counted in windows of loadWindow.
	loadWindow = 100 * time.Millisecond
	// A group that applies busyBytes or busyEntries within a window is busy until the end of the next one.
	busyBytes   = 512 << 10
	busyEntries = 200
	// Rounds start when the node applies busyEntries within a window, or minSpreadEntries if only
	// maxSpreadEntriesPerGroup count for each group. They end after roundWindowCount windows below half
	// of that, so a stall does not end them.
	minSpreadEntries         = 80
	maxSpreadEntriesPerGroup = 10
	roundWindowCount         = 10
)

func (s *Scheduler) getWindow() int64 { return int64(time.Since(s.origin) / loadWindow) }

func (s *Scheduler) usesRounds() bool { return s.getWindow() < s.roundsEndWindow.Load() }

func (s *Scheduler) countEntries(window int64, entryCount, spreadCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if window > s.window {
		s.window, s.entryCount, s.spreadCount = window, 0, 0
	}
	s.entryCount, s.spreadCount = s.entryCount+entryCount, s.spreadCount+spreadCount
	divisor := 1
	if window < s.roundsEndWindow.Load() {
		divisor = 2
	}
	if s.config.RoundInterval > 0 && (s.entryCount >= busyEntries/divisor || s.spreadCount >= minSpreadEntries/divisor) {
		s.roundsEndWindow.Store(window + 1 + roundWindowCount)
	}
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
	g.scheduler.countEntries(window, entryCount, max(0, min(entryCount, maxSpreadEntriesPerGroup-g.entryCount)))
	if g.byteCount, g.entryCount = g.byteCount+byteCount, g.entryCount+entryCount; g.byteCount >= busyBytes || g.entryCount >= busyEntries {
		g.busyEndWindow.Store(window + 2)
	}
}

// UsesSteps reports whether the group's tasks now run in the steps that the quiet groups share.
func (g *Group) UsesSteps() bool {
	window := g.scheduler.getWindow()
	return window < g.scheduler.roundsEndWindow.Load() && window >= g.busyEndWindow.Load()
}

// RequestFlush calls Config.Flush: at the end of the step if the group uses steps, and otherwise at once.
func (g *Group) RequestFlush() {
	if g.UsesSteps() {
		g.scheduler.addToStep(nil)
	} else {
		g.scheduler.config.Flush()
	}
}
