package schedule

import "time"

const (
	// maxStepDuration is how long a step runs before it gains a goroutine, and stepWorkerInterval how long before each further one.
	maxStepDuration    = 3 * time.Millisecond
	stepWorkerInterval = time.Millisecond
)

// addToStep makes the running step, or a new one, run task, or flush if task is nil.
func (s *Scheduler) addToStep(task *Task) {
	s.mutex.Lock()
	if task == nil {
		s.needsFlush = true
	} else {
		s.queue = append(s.queue, task)
	}
	needsWorker := !s.isStepRunning
	if s.isStepRunning = true; needsWorker {
		s.stepTimer.Reset(maxStepDuration)
	}
	s.mutex.Unlock()
	if needsWorker {
		s.StartWorker(s.runStep)
	}
}

// addStepWorker continues a step that is overloaded, or whose task blocks, on another goroutine.
func (s *Scheduler) addStepWorker() {
	s.mutex.Lock()
	s.isStepRunning = true
	s.stepTimer.Reset(stepWorkerInterval)
	s.mutex.Unlock()
	s.flushIfRequested()
	s.StartWorker(s.runStep)
}

func (s *Scheduler) flushIfRequested() {
	s.mutex.Lock()
	needsFlush := s.needsFlush
	s.needsFlush = false
	s.mutex.Unlock()
	if needsFlush {
		s.config.Flush()
	}
}

// runStep ends the step when nothing is queued, even if another of its goroutines is still in a task.
func (s *Scheduler) runStep() {
	s.mutex.Lock()
	for ; len(s.queue) > 0 || s.needsFlush; s.mutex.Lock() {
		if len(s.queue) == 0 {
			s.mutex.Unlock()
			s.flushIfRequested()
			continue
		}
		task := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		s.mutex.Unlock()
		if task.runOnce() {
			task.dispatch()
		}
	}
	s.isStepRunning = false
	s.stepTimer.Stop()
	s.mutex.Unlock()
}
