// Package schedule runs the stages of a node's shards as tasks, which have no goroutine or timer of
// their own while idle.
//
// A task normally starts at once. While many quiet shards are active, nearly every event would have
// its own wakeups, packets and sync. Those shards then admit their appends together, in rounds. Their
// other tasks run together in steps, each of which ends with one flush of the network and the log. Busy
// shards wait for neither. journal/quiet-shards.md has the measurements.
package schedule

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// stepInterval is the least time between the starts of two steps.
	stepInterval = time.Millisecond
	// maxIdleWorkers bounds the goroutines that keep their grown stacks for later tasks.
	maxIdleWorkers = 16
)

// Scheduler runs the tasks of one node. It is safe for concurrent use.
type Scheduler struct {
	// roundInterval is the shortest interval of rounds.
	roundInterval time.Duration
	flush         func()
	origin        time.Time
	// roundsEndWindow is the first window in which no rounds are used.
	roundsEndWindow atomic.Int64

	mutex sync.Mutex
	// entryCount belongs to window.
	window     int64
	entryCount int
	// latency is the moving average of Group.RecordLatency.
	latency time.Duration
	// admissions holds the tasks that wait for the next round.
	admissions []*Task
	// queue holds the tasks of the running or the next step.
	queue                    []*Task
	needsFlush, isTimerArmed bool
	stepTimer                *time.Timer
	idleWorkers              []chan func()
	isClosed                 bool
	// alarms holds, by deadline, the tasks that share a timer.
	alarms map[time.Duration][]*Task
}

// New returns a Scheduler whose rounds are at least roundInterval apart. It uses none if that is not
// positive. flush follows Group.RequestFlush, and must not block.
func New(roundInterval time.Duration, flush func()) *Scheduler {
	s := &Scheduler{roundInterval: roundInterval, flush: flush, origin: time.Now(), alarms: map[time.Duration][]*Task{}}
	s.stepTimer = time.AfterFunc(time.Hour, s.startStep)
	s.stepTimer.Stop()
	return s
}

// Close ends the idle goroutines. Tasks still run afterwards.
func (s *Scheduler) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, worker := range s.idleWorkers {
		close(worker)
	}
	s.idleWorkers, s.isClosed = nil, true
	return nil
}

// startWorker runs work on another goroutine.
func (s *Scheduler) startWorker(work func()) {
	s.mutex.Lock()
	last := len(s.idleWorkers) - 1
	if last < 0 {
		s.mutex.Unlock()
		go s.runWorker(work)
		return
	}
	worker := s.idleWorkers[last]
	s.idleWorkers = s.idleWorkers[:last]
	s.mutex.Unlock()
	worker <- work
}

func (s *Scheduler) runWorker(work func()) {
	for next := make(chan func(), 1); work != nil; work = <-next {
		work()
		s.mutex.Lock()
		if s.isClosed || len(s.idleWorkers) == maxIdleWorkers {
			close(next)
		} else {
			s.idleWorkers = append(s.idleWorkers, next)
		}
		s.mutex.Unlock()
	}
}

// addToStep makes the running or the next step run task, or flush if task is nil.
func (s *Scheduler) addToStep(task *Task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if task == nil {
		s.needsFlush = true
	} else {
		s.queue = append(s.queue, task)
	}
	if !s.isTimerArmed {
		s.isTimerArmed = true
		s.stepTimer.Reset(0)
	}
}

// startStep does not wait for the previous step. A step that is overloaded, or whose task blocks,
// therefore gains a goroutine in each interval.
func (s *Scheduler) startStep() {
	s.mutex.Lock()
	hasTasks, needsFlush := len(s.queue) > 0, s.needsFlush
	if s.isTimerArmed, s.needsFlush = hasTasks || needsFlush, false; s.isTimerArmed {
		s.stepTimer.Reset(stepInterval)
	}
	s.mutex.Unlock()
	if needsFlush {
		s.flush()
	}
	if hasTasks {
		s.startWorker(s.runStep)
	}
}

func (s *Scheduler) runStep() {
	s.mutex.Lock()
	for len(s.queue) > 0 {
		task := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.mutex.Unlock()
		if task.runOnce() {
			task.dispatch()
		}
		s.mutex.Lock()
	}
	needsFlush := s.needsFlush
	s.needsFlush = false
	s.mutex.Unlock()
	if needsFlush {
		s.flush()
	}
}
