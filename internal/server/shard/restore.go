package shard

import (
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// IsRestoreInterrupted reports whether store has records from a backup, but FinishRestore was not called.
func IsRestoreInterrupted(store *storage.ShardStore) bool {
	return store.GetPosition() > 0 && len(store.GetApplyPoint()) == 0
}

// FinishRestore makes the records in store, which state has verified, those of a restored replica.
// It has never reached a majority, so it also compacts before it serves any record.
func FinishRestore(store *storage.ShardStore, state *verifier.Verifier) error {
	point := applyPoint{scrub: history.ScrubProgress{CompletedAt: time.Now().UnixMicro()}, applierState: replica.EncodeRestoredState(state)}
	return store.Sync(state.GetPosition(), point.encode())
}

// reconcile checks that the replica's records extend each of the signed heads in notes. It returns
// nil if there are none, and with an error a value that matches no records.
func (s *Runner) reconcile(notes [][]byte) (reconciliation *replica.Reconciliation, err error) {
	for _, note := range notes {
		head, err := proof.ParseHead(note)
		if err == nil {
			err = s.env.GetRegistry().VerifyHead(s.name, head)
		}
		if err == nil {
			s.verifierMutex.Lock()
			reconciliation, err = s.applier.Reconcile(head.Size, head.Root, storedHistory{s.store})
			s.verifierMutex.Unlock()
		}
		if err != nil {
			return new(replica.Reconciliation), fmt.Errorf("reconcile shard %s with the head of size %d: %w", s.name, head.Size, err)
		}
	}
	return reconciliation, nil
}

// ListLiveGrants returns the root keys and the grants that are valid at the last applied position.
func (s *Runner) ListLiveGrants() (grants []entry.GrantState, position uint64) {
	s.verifierMutex.Lock()
	defer s.verifierMutex.Unlock()
	state := s.applier.GetVerifier()
	now := max(time.Now().UnixMicro(), state.GetTimestamp())
	for _, grant := range state.ListGrants() {
		if grant.IsLive(now) {
			grants = append(grants, grant.GrantState)
		}
	}
	return grants, state.GetPosition()
}
