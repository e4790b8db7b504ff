package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// IsRestoreInterrupted reports whether store has records from a backup, but FinishRestore was not called.
func IsRestoreInterrupted(store *storage.ShardStore) bool {
	return store.GetPosition() > 0 && len(store.GetApplyPoint()) == 0
}

// FinishRestore makes the records in store, which state has verified, those of a restored replica.
// It has never reached a majority, so it also compacts before it serves any record.
func FinishRestore(store *storage.ShardStore, state *verifier.Verifier) error {
	return store.Sync(state.GetPosition(), encodeUnconfirmedPoint(replica.EncodeRestoredState(state)))
}

// encodeUnconfirmedPoint returns an apply point without a head, or a time at which the replica was current.
func encodeUnconfirmedPoint(applierState []byte) []byte {
	point := applyPoint{scrub: history.ScrubProgress{CompletedAt: time.Now().UnixMicro()}, applierState: applierState}
	return point.encode()
}

// WaitUntilResumed returns once ListLiveGrants has every grant with which a recovered shard resumes: the replica serves or has
// applied resumedPosition, unless that is 0, and a port has inherited. The outgoing replica of a move may never serve.
func (s *Runner) WaitUntilResumed(ctx context.Context, resumedPosition uint64) error {
	var reason error
	if wait.PollUntil(ctx, importPollInterval, func() bool {
		if position := s.GetApplied().Position; position > 0 && (s.status.Load().CanServe || resumedPosition > 0 && position >= resumedPosition) {
			reason = s.checkOpen()
		} else {
			reason = entry.Errorf(entry.CodeNotReady, "the replica of %s has not applied its log", s.name)
		}
		return reason == nil
	}) != nil {
		return reason
	}
	return nil
}

// ListLiveGrants returns the root keys and the grants that are valid at the last applied position.
func (s *Runner) ListLiveGrants() (grants []entry.GrantState, position uint64) {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	return ListLiveGrantsOf(s.applier.GetVerifier())
}

// ListLiveGrantsOf is Runner.ListLiveGrants at the position of state.
func ListLiveGrantsOf(state *verifier.Verifier) (grants []entry.GrantState, position uint64) {
	for _, grant := range state.ListGrants() {
		if grant.IsLive(state.GetTimestamp()) {
			grants = append(grants, grant.GrantState)
		}
	}
	return grants, state.GetPosition()
}
