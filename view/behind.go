package view

import (
	"context"
	"time"
)

// A shard that is behind (viewsource.Source.IsBehind) spends its processors on the log. These invariants hold:
//
//  1. A save and the loading of payloads pause at their next step, which takes about a millisecond or one chunk.
//     They continue where they paused, so a signal that changes often repeats no work.
//  2. Paused work holds no lock and no capture of the rows, and ends at once for a tombstone or for Close.
//  3. No work with a deadline or a dependent pauses: tombstones, rebuilds, expiry, an attester's snapshots and its
//     payloads, the last save, and payloads for which a read waits.
//
// See journal/decisions/behind-is-cheaper.md.

// behindPollInterval is how often paused work checks whether its shard is current.
const behindPollInterval = 100 * time.Millisecond

// waitUntilCurrent returns once the shard is not behind, ctx has ended or interrupted, which may be nil, is signaled.
func (s *shardView) waitUntilCurrent(ctx context.Context, interrupted <-chan struct{}) (isInterrupted bool) {
	for s.source.IsBehind() && ctx.Err() == nil {
		select {
		case <-time.After(behindPollInterval):
		case <-interrupted:
			return true
		case <-ctx.Done():
		}
	}
	return false
}
