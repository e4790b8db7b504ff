package shard

import (
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ErrStoreNotOpen marks a failure of Open that has taken nothing from the write-ahead log, so Open may be repeated.
var ErrStoreNotOpen = errors.New("the store did not open")

// openStore opens the store and restores the applier. If isSalvaged, damage has left both empty, with
// the records set aside.
func (s *Runner) openStore() (point applyPoint, isSalvaged bool, err error) {
	s.store, err = s.env.Store.OpenShard(s.name, s.id)
	if isSalvaged = storage.IsCorruption(err); isSalvaged {
		s.logger.Warn("storage is damaged; the replica keeps its intact records, and will catch up from its peers", "error", err)
		s.store, err = s.env.Store.SalvageShard(s.name, s.id)
	} else if err == nil && IsRestoreInterrupted(s.store) {
		s.logger.Warn("a restore was interrupted; run it again, or the replica will catch up from its peers")
		s.store, err = s.env.Store.SalvageShard(s.name, s.id)
	}
	if err != nil {
		return point, false, fmt.Errorf("%w: %w", ErrStoreNotOpen, err)
	}
	if point, err = s.restoreApplier(); err != nil {
		return point, false, fmt.Errorf("%w: %w", ErrStoreNotOpen, errors.Join(err, s.store.Close()))
	}
	return point, isSalvaged, nil
}

func (s *Runner) restoreApplier() (point applyPoint, err error) {
	if point, err = decodeApplyPoint(s.store.GetApplyPoint()); err == nil {
		s.applier, err = replica.NewApplier(s.id, point.applierState)
	}
	return point, err
}

// restoreSalvagedRecords makes the salvaged records those of a restored replica, which its peers and
// a recovery count as a copy. They stay set aside if one after their last checkpoint is damaged.
func (s *Runner) restoreSalvagedRecords() (applyPoint, error) {
	state, err := s.store.VerifySalvagedRecords(s.ctx)
	if err != nil {
		s.logger.Warn("the salvaged records do not verify, and stay set aside until a peer repairs them or a recovery verifies them", "error", err)
		return s.restoreApplier()
	}
	// Without an apply point in the same write, a crash would leave what a later restore may discard as its own.
	if err := s.store.StartAt(getStart(state), encodeRestoredPoint(state)); err != nil {
		return applyPoint{}, err
	}
	return s.restoreApplier()
}

func getStart(state *verifier.Verifier) storage.Start {
	chain := state.GetChain()
	return storage.Start{Position: state.GetPosition(), ChainHash: state.GetChainHash(), Frontier: chain.GetFrontier()}
}
