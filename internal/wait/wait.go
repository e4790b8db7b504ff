// Package wait holds the waits that end with a context, a signal that wakes a worker, and
// concurrent loops.
package wait

import (
	"context"
	"errors"
	"time"
)

// Sleep waits for duration or until ctx ends, and reports whether ctx is still live.
func Sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// PollUntil calls condition, at once and then after each interval, until it returns true. If ctx
// ends first, it returns ctx's error.
func PollUntil(ctx context.Context, interval time.Duration, condition func() bool) error {
	for !condition() {
		if !Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
	return nil
}

// RetryUntilSuccess calls attempt, at once and then after each interval, until it returns nil. If
// ctx ends first, the error wraps ctx's error and that of the last attempt.
func RetryUntilSuccess(ctx context.Context, interval time.Duration, attempt func() error) error {
	var lastErr error
	err := PollUntil(ctx, interval, func() bool {
		lastErr = attempt()
		return lastErr == nil
	})
	return errors.Join(err, lastErr)
}
