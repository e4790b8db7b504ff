package view

import (
	"context"
	"sync"
)

// taskSet has the background tasks of a View.
type taskSet struct {
	mutex     sync.Mutex
	cancels   map[string]context.CancelFunc
	isStopped bool
	group     sync.WaitGroup
}

// StartTask calls run in the background, for example to maintain an Index, unless a task with that name
// is running or the View is closed. Close cancels ctx and waits for run.
func (v *View) StartTask(name string, run func(ctx context.Context)) (isStarted bool) {
	s := &v.tasks
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped || s.cancels[name] != nil {
		return false
	}
	if s.cancels == nil {
		s.cancels = map[string]context.CancelFunc{}
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.cancels[name] = cancel
	s.group.Go(func() {
		defer cancel()
		run(ctx)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.cancels, name)
	})
	return true
}

func (s *taskSet) stopAll() {
	s.mutex.Lock()
	s.isStopped = true
	for _, cancel := range s.cancels {
		cancel()
	}
	s.mutex.Unlock()
	s.group.Wait()
}
