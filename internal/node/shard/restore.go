package shard

import (
	"fmt"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// IsRestoreInterrupted reports whether store has records from a backup, but FinishRestore was not called.
func IsRestoreInterrupted(store *storage.Shard) bool {
	return store.GetPosition() > 0 && len(store.GetApplyPoint()) == 0
}

// FinishRestore makes the records in store, which state has verified, those of a restored replica.
// It has never reached a majority, so it also compacts before it serves any record.
func FinishRestore(store *storage.Shard, state *verifier.Verifier) error {
	point := applyPoint{scrubbedAt: time.Now().UnixMicro(), applierState: replica.EncodeRestoredState(state)}
	return store.Sync(state.GetPosition(), point.encode())
}

// reconcile checks that the replica's records extend each of the signed heads in notes. It returns
// nil if there are none.
func (s *Shard) reconcile(notes [][]byte) (reconciliation *replica.Reconciliation, err error) {
	for _, note := range notes {
		head, err := proof.ParseHead(note)
		if err == nil {
			err = s.env.GetRegistry().VerifyHead(s.name, head)
		}
		if err == nil {
			s.verifierMutex.Lock()
			reconciliation, err = s.applier.Reconcile(head.Size, head.Root, history{s.store})
			s.verifierMutex.Unlock()
		}
		if err != nil {
			return nil, fmt.Errorf("reconcile shard %s with the head of size %d: %w", s.name, head.Size, err)
		}
	}
	return reconciliation, nil
}
