package schedule

import "time"

// stepInterval is how long a step runs before it gains a goroutine, and the shortest time between two flushes of steps.
const stepInterval = time.Millisecond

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
		s.stepTimer.Reset(stepInterval)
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
	s.stepTimer.Reset(stepInterval)
	s.mutex.Unlock()
	s.flushIfRequested()
	s.StartWorker(s.runStep)
}

// flushIfRequested flushes at once, or leaves that to flushTimer if the last flush was less than stepInterval ago.
func (s *Scheduler) flushIfRequested() {
	s.mutex.Lock()
	now, isRequested := time.Since(s.origin), s.needsFlush || s.isFlushDelayed
	isDue := isRequested && now >= s.nextFlushAt
	if isDue {
		s.nextFlushAt = now + stepInterval
		s.flushTimer.Stop()
	} else if isRequested && !s.isFlushDelayed {
		s.flushTimer.Reset(s.nextFlushAt - now)
	}
	s.needsFlush, s.isFlushDelayed = false, isRequested && !isDue
	s.mutex.Unlock()
	if isDue {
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
