package retry

import (
	"context"
	"iter"
	"time"
)

// HedgeDelay is how long a call waits for one server before it also asks the next.
const HedgeDelay = 300 * time.Millisecond

// Answer is one result from a server.
type Answer[T any] struct {
	ServerIndex int
	Value       T
	Err         error
}

// Hedge runs ask for the first initialCount servers, and for one more after each error or HedgeDelay.
// It yields what the calls of ask send, until all serverCount have returned or ctx ends. Their context
// ends with the loop.
func Hedge[T any](ctx context.Context, serverCount, initialCount int, ask func(ctx context.Context, serverIndex int, send func(T, error))) iter.Seq[Answer[T]] {
	return func(yield func(Answer[T]) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers, finished := make(chan Answer[T]), make(chan struct{}, serverCount)
		askServer := func(index int) {
			ask(ctx, index, func(value T, err error) {
				select {
				case answers <- Answer[T]{index, value, err}:
				case <-ctx.Done():
				}
			})
			finished <- struct{}{}
		}
		timer := time.NewTimer(HedgeDelay)
		defer timer.Stop()
		for startedCount, targetCount, finishedCount := 0, initialCount, 0; finishedCount < serverCount; {
			for ; startedCount < min(targetCount, serverCount); startedCount++ {
				go askServer(startedCount)
				timer.Reset(HedgeDelay)
			}
			select {
			case answer := <-answers:
				if !yield(answer) {
					return
				}
				if answer.Err != nil {
					targetCount++
				}
			case <-timer.C:
				targetCount++
			case <-finished:
				finishedCount++
			case <-ctx.Done():
				return
			}
		}
	}
}
