package schedule

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	minSharedAlarmDelay = 10 * time.Millisecond
	// maxUnbatchedAlarms keeps the few shards that have an append in flight out of a step.
	maxUnbatchedAlarms = 8
	// alarmPhaseCount spreads the alarms of idle tasks over their interval, in steps of alarmPhaseStep.
	alarmPhaseCount = 10
	alarmPhaseStep  = 100 * time.Millisecond
)

// Task is a function that runs after each Schedule, and never concurrently with itself. It may block.
type Task struct {
	group *Group
	run   func()
	phase time.Duration
	// isInRound is set while the task is in Scheduler.admissions.
	isInRound atomic.Bool
	// runMutex is held during run.
	runMutex sync.Mutex

	mutex sync.Mutex
	// isDispatched is set while the task is queued or running, and before Start.
	isDispatched, isRequested, isStopped bool
	// alarmAt is the deadline of SetAlarm, or 0.
	alarmAt time.Duration
}

// NewTask returns a task that does not run before Start.
func (g *Group) NewTask(run func()) *Task {
	return &Task{group: g, run: run, phase: rand.N[time.Duration](alarmPhaseCount) * alarmPhaseStep, isDispatched: true}
}

// Start runs the task for the first time.
func (t *Task) Start() { t.dispatch() }

// Stop waits for the current run, and prevents later ones.
func (t *Task) Stop() {
	t.mutex.Lock()
	t.isStopped = true
	t.mutex.Unlock()
	t.runMutex.Lock()
	defer t.runMutex.Unlock()
	t.run = nil
}

// Schedule makes the task begin a run after this call. It does not block.
func (t *Task) Schedule() {
	if t.markRequested() {
		t.dispatch()
	}
}

// ScheduleInRound is Schedule at the start of the next round, or at once if the node uses no rounds.
func (t *Task) ScheduleInRound() {
	switch s := t.group.scheduler; {
	case t.isInRound.Load():
	case !s.usesRounds():
		t.Schedule()
	case !t.isInRound.Swap(true):
		s.addToRound(t)
	}
}

// RunOrSchedule is Schedule, except that the caller runs an idle task itself, which saves a wakeup, unless the task
// belongs in a step. The caller must hold no lock that the task takes.
func (t *Task) RunOrSchedule() {
	if t.markRequested() && (t.group.UsesSteps() || t.runOnce()) {
		t.dispatch()
	}
}

func (t *Task) markRequested() (needsDispatch bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	needsDispatch = !t.isDispatched
	t.isDispatched, t.isRequested = true, true
	return needsDispatch
}

func (t *Task) dispatch() {
	if s := t.group.scheduler; t.group.UsesSteps() {
		s.addToStep(t)
	} else {
		s.StartWorker(t.runWhileRequested)
	}
}

func (t *Task) runWhileRequested() {
	for t.runOnce() {
		if t.group.UsesSteps() {
			t.dispatch()
			return
		}
	}
}

// runOnce reports whether the task was scheduled again meanwhile. It then stays dispatched.
func (t *Task) runOnce() bool {
	t.runMutex.Lock()
	defer t.runMutex.Unlock()
	t.mutex.Lock()
	isStopped := t.isStopped
	t.isRequested = false
	t.mutex.Unlock()
	if isStopped {
		return false
	}
	t.run()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isDispatched = t.isRequested
	return t.isRequested
}

// SetAlarm schedules the task within maxDelay, unless an earlier alarm is set. Tasks with the same
// maxDelay, from minSharedAlarmDelay on, share their wakeups.
func (t *Task) SetAlarm(maxDelay time.Duration) {
	s := t.group.scheduler
	now := time.Since(s.origin)
	deadline := now + maxDelay
	if maxDelay >= minSharedAlarmDelay {
		deadline -= (now + t.phase) % maxDelay
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.alarmAt != 0 && t.alarmAt <= deadline {
		return
	}
	t.alarmAt = deadline
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.alarms[deadline] = append(s.alarms[deadline], t); len(s.alarms[deadline]) == 1 {
		time.AfterFunc(deadline-now, func() { s.fireAlarms(deadline) })
	}
}

// TakeAlarm reports whether the alarm has expired, and clears it if so.
func (t *Task) TakeAlarm() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isExpired := t.alarmAt != 0 && t.alarmAt <= time.Since(t.group.scheduler.origin)
	if isExpired {
		t.alarmAt = 0
	}
	return isExpired
}

// fireAlarms runs the tasks of quiet groups in a step at any load, since no request waits for them.
func (s *Scheduler) fireAlarms(deadline time.Duration) {
	s.mutex.Lock()
	tasks := s.alarms[deadline]
	delete(s.alarms, deadline)
	s.mutex.Unlock()
	window := s.getWindow()
	for _, task := range tasks {
		task.mutex.Lock()
		isCurrent := task.alarmAt == deadline
		task.mutex.Unlock()
		switch {
		case !isCurrent || !task.markRequested():
		case s.config.RoundInterval > 0 && len(tasks) > maxUnbatchedAlarms && window >= task.group.busyEndWindow.Load():
			s.addToStep(task)
		default:
			task.dispatch()
		}
	}
}

// Batcher gathers items from the tasks of a step, for work that is cheaper in batches.
type Batcher[Item any] struct {
	task  *Task
	mutex sync.Mutex
	items []Item
}

// NewBatcher returns a Batcher that passes its items to process, in order. The step flushes first, so that the
// work overlaps its messages and its sync.
func NewBatcher[Item any](s *Scheduler, process func([]Item)) *Batcher[Item] {
	b := &Batcher[Item]{}
	b.task = s.NewGroup().NewTask(func() {
		s.flushIfRequested()
		b.mutex.Lock()
		items := b.items
		b.items = nil
		b.mutex.Unlock()
		if len(items) > 0 {
			process(items)
		}
	})
	b.task.Start()
	return b
}

// Add queues item without blocking.
func (b *Batcher[Item]) Add(item Item) {
	b.mutex.Lock()
	b.items = append(b.items, item)
	b.mutex.Unlock()
	b.task.Schedule()
}
