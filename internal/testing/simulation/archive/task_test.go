package archive

import "context"

// task is a coroutine. It runs only during advance, until it calls yield or ends.
type task struct {
	resumes, yields chan struct{}
	isFinished      bool
}

type taskKey struct{}

func startTask(run func(context.Context)) *task {
	t := &task{resumes: make(chan struct{}), yields: make(chan struct{})}
	go func() {
		<-t.resumes
		run(context.WithValue(context.Background(), taskKey{}, t))
		t.isFinished = true
		t.yields <- struct{}{}
	}()
	return t
}

func (t *task) isRunning() bool { return t != nil && !t.isFinished }

func (t *task) advance() {
	t.resumes <- struct{}{}
	<-t.yields
}

func (t *task) finish() {
	for t.isRunning() {
		t.advance()
	}
}

// yield suspends the task of ctx, and reports whether there is one.
func yield(ctx context.Context) bool {
	t, isTask := ctx.Value(taskKey{}).(*task)
	if isTask {
		t.yields <- struct{}{}
		<-t.resumes
	}
	return isTask
}
