package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// handOverRetryDelay separates the attempts of a backfilling leader to hand over.
const handOverRetryDelay = 200 * time.Millisecond

// runHandOver passes the leadership to a replica with the whole history when this one has lacked the
// records to answer an append. A backfill can take hours, and other appends need no history.
func (s *Runner) runHandOver(ctx context.Context) {
	for wait.Sleep(ctx, handOverRetryDelay) {
		select {
		case <-s.lacksHistory:
		case <-ctx.Done():
			return
		}
		current := s.status.Load()
		if !current.IsLeader {
			continue
		}
		headSize, _ := s.GetHead()
		successor := s.findCompletePeer(ctx, current.Voters, max(headSize, s.store.GetFirstPosition()-1))
		s.raftCalls.post(func() { s.replica.YieldLeadership(successor, s.store.IsBackfilling) })
	}
}

// mayBeSaved is false if the verifier's state shows that no entry has submitted's sequence number.
func (s *Runner) mayBeSaved(submitted *entry.Entry) bool {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	stream, hasGrant := s.applier.GetVerifier().GetStream(submitted.Grant, submitted.Stream)
	return !hasGrant || submitted.Sequence <= stream.LastSequence
}
