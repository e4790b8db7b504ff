// Package retry is the one policy for failed calls and streams: which errors are worth another attempt, and after how long.
package retry

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	minBackoff = 10 * time.Millisecond
	maxBackoff = 500 * time.Millisecond
	// maxRetryHint keeps one faulty answer from stopping a caller for good.
	maxRetryHint = 30 * time.Second
)

// IsRetriable reports whether a call that failed with code can succeed later or on another node.
func IsRetriable(code entry.Code) bool {
	switch code {
	case entry.CodeUnavailable, entry.CodeTimeout, entry.CodeCanceled, entry.CodeNotLeader, entry.CodeNoQuorum,
		entry.CodeNotReady, entry.CodeOverloaded, entry.CodePositionNotReached, entry.CodeOutcomeUnknown,
		entry.CodeUnknownShard, entry.CodePortPending, entry.CodeClosed, entry.CodeInternal, entry.CodeMalformedFrame:
		return true
	}
	return false
}

// ConvertError gives a code to an error from the network or a context.
func ConvertError(err error) *entry.Error {
	if coded, ok := errors.AsType[*entry.Error](err); ok {
		return coded
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return entry.Errorf(entry.CodeTimeout, "%v", err)
	case errors.Is(err, context.Canceled):
		return entry.Errorf(entry.CodeCanceled, "%v", err)
	}
	return entry.Errorf(entry.CodeUnavailable, "%v", err)
}

// RankFailure orders errors by how much they tell the caller.
func RankFailure(err *entry.Error) int {
	switch {
	case err.Code.IsIntegrityFailure():
		return 4
	case !IsRetriable(err.Code):
		return 3
	case err.Code == entry.CodeTimeout || err.Code == entry.CodeCanceled:
		return 0
	case err.Code == entry.CodeUnavailable:
		return 1
	}
	return 2
}

// SelectFailure returns the error that tells the caller more, or latest if they rank equally. previous may be nil.
func SelectFailure(previous, latest *entry.Error) *entry.Error {
	if previous != nil && RankFailure(previous) > RankFailure(latest) {
		return previous
	}
	// A follower's answer does not explain why the leader refused.
	if previous != nil && previous.Code == entry.CodeOverloaded && latest.Code == entry.CodeNotLeader {
		return previous
	}
	return latest
}

// Backoff yields exponentially growing delays with jitter. The zero value is ready to use.
type Backoff struct {
	// MinDelay and MaxDelay, if set, replace the default bounds. Jitter adds up to half of a delay.
	MinDelay, MaxDelay time.Duration
	delay              time.Duration
}

// Reset returns to the shortest delay.
func (b *Backoff) Reset() { b.delay = 0 }

// GetNextDelay returns the delay before retrying after failure, which may be nil. A server's hint is a minimum.
func (b *Backoff) GetNextDelay(failure *entry.Error) time.Duration {
	b.delay = min(max(2*b.delay, cmp.Or(b.MinDelay, minBackoff)), cmp.Or(b.MaxDelay, maxBackoff))
	delay := b.delay
	if failure != nil {
		delay = max(delay, min(failure.RetryAfter, maxRetryHint))
	}
	return delay + rand.N(delay/2+1)
}
