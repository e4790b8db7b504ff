package retry

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestBackoffDoublesWithinItsBoundsAndFollowsBoundedHints(t *testing.T) {
	backoff := Backoff{MinDelay: time.Second, MaxDelay: 3 * time.Second}
	requireDelay := func(failure *entry.Error, expected time.Duration) {
		t.Helper()
		if delay := backoff.GetNextDelay(failure); delay < expected || delay > expected*3/2 {
			t.Fatalf("the delay is %s, expected %s and at most half as much jitter", delay, expected)
		}
	}
	for _, expected := range []time.Duration{time.Second, 2 * time.Second, 3 * time.Second, 3 * time.Second} {
		requireDelay(nil, expected)
	}
	requireDelay(&entry.Error{RetryAfter: 10 * time.Second}, 10*time.Second)
	requireDelay(&entry.Error{RetryAfter: time.Hour}, maxRetryHint)
	backoff.Reset()
	requireDelay(nil, time.Second)
}
