package wait

import (
	"context"
	"iter"
)

// ReadAhead yields the values that produce emits, and then its error, if any. produce runs on
// another goroutine, at most two values ahead. When the loop ends early, produce's context ends,
// emit returns false, and the loop waits for produce to return.
func ReadAhead[T any](ctx context.Context, produce func(ctx context.Context, emit func(T) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		values, abandoned, finished := make(chan T, 1), make(chan struct{}), make(chan struct{})
		defer func() {
			cancel()
			close(abandoned)
			<-finished
		}()
		var err error
		go func() {
			defer close(finished)
			defer close(values)
			err = produce(ctx, func(value T) bool {
				select {
				case values <- value:
					return true
				case <-abandoned:
					return false
				}
			})
		}()
		for value := range values {
			if !yield(value, nil) {
				return
			}
		}
		if err != nil {
			var zero T
			yield(zero, err)
		}
	}
}
