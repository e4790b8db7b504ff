// Package schedule runs the stages of a node's shards as tasks, which have no goroutine or timer of
// their own while idle.
//
// A task normally starts at once. Under load, nearly every event would then have its own wakeups, packets
// and sync, so the node reads and admits appends in rounds. Later tasks run when
// their input arrives. Those of quiet shards share steps, each of which ends with one flush of the network
// and the log, at most once per stepInterval. journal/decisions/append-path.md has the measurements.
package schedule

import (
	"sync"
	"sync/atomic"
	"time"
)

// maxIdleWorkers bounds the goroutines that keep their grown stacks for later tasks.
const maxIdleWorkers = 16

// Config connects a Scheduler to its node.
type Config struct {
	// RoundInterval is the shortest interval of rounds. There are none unless it is positive.
	RoundInterval time.Duration
	// ReadRequests processes the requests that have arrived. Later ones may wait for its next call, up to maxDelay.
	ReadRequests func(maxDelay time.Duration)
	// Flush sends the queued messages and starts the log's sync. It must not block.
	Flush func()
}

// Scheduler runs the tasks of one node. It is safe for concurrent use.
type Scheduler struct {
	config Config
	origin time.Time
	// roundsEndWindow is the first window in which no rounds are used.
	roundsEndWindow atomic.Int64
	// lateness belongs to runRounds.
	lateness time.Duration

	mutex sync.Mutex
	// The counts belong to window.
	window                  int64
	entryCount, spreadCount int
	// admissions holds the tasks that wait for the next round.
	admissions       []*Task
	areRoundsRunning bool
	// queue holds the tasks of the running step. stepTimer runs while isStepRunning is set.
	queue                     []*Task
	needsFlush, isStepRunning bool
	stepTimer                 *time.Timer
	// flushTimer runs until nextFlushAt while isFlushDelayed is set.
	flushTimer     *time.Timer
	nextFlushAt    time.Duration
	isFlushDelayed bool
	idleWorkers    []chan func()
	isClosed       bool
	// alarms holds, by deadline, the tasks that share a timer.
	alarms map[time.Duration][]*Task
}

// New returns a Scheduler without tasks.
func New(config Config) *Scheduler {
	s := &Scheduler{config: config, origin: time.Now(), alarms: map[time.Duration][]*Task{}}
	s.stepTimer = time.AfterFunc(time.Hour, s.addStepWorker)
	s.stepTimer.Stop()
	s.flushTimer = time.AfterFunc(time.Hour, s.flushIfRequested)
	s.flushTimer.Stop()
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

// StartWorker runs work on another goroutine, whose stack has usually grown already.
func (s *Scheduler) StartWorker(work func()) {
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
