package wait

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSleepEndsWithItsDurationOrItsContext(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime := time.Now()
		if isLive := Sleep(ctx, time.Second); !isLive || time.Since(startTime) != time.Second {
			t.Errorf("Sleep returned %t after %s, expected true after 1s", isLive, time.Since(startTime))
		}
		if isLive := Sleep(ctx, time.Hour); isLive || time.Since(startTime) != time.Minute {
			t.Errorf("Sleep returned %t after %s, expected false after 1m", isLive, time.Since(startTime))
		}
	})
}

func TestRetryEndsWithASuccessOrReportsTheLastFailure(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		failure, attemptCount := errors.New("failure"), 0
		err := RetryUntilSuccess(ctx, time.Second, func() error {
			if attemptCount++; attemptCount < 3 {
				return failure
			}
			return nil
		})
		if err != nil || attemptCount != 3 {
			t.Errorf("error is %v after %d attempts, expected none after 3", err, attemptCount)
		}
		err = RetryUntilSuccess(ctx, time.Second, func() error { return failure })
		if !errors.Is(err, failure) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected the last failure and the context's error", err)
		}
	})
}
