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
// If walRecords continue them, the replica keeps its Raft log instead.
func (s *Runner) restoreSalvagedRecords(walRecords [][]byte) (applyPoint, error) {
	state, err := s.store.VerifySalvagedRecords(s.ctx)
	if err != nil {
		s.logger.Warn("the salvaged records do not verify, and stay set aside until a peer repairs them or a recovery verifies them", "error", err)
		return s.restoreApplier()
	}
	applierState := replica.EncodeRestoredState(state)
	if linked, linkedApplierState, err := s.linkSalvagedRecords(state, walRecords); err == nil {
		s.logger.Info("the write-ahead log continues the salvaged records", "position", linked.GetPosition())
		state, applierState = linked, linkedApplierState
	} else {
		s.logger.Info("the salvaged records are restored without the write-ahead log", "reason", err)
	}
	// Without an apply point in the same write, a crash would leave what a later restore may discard as its own.
	if err := s.store.StartAt(getStart(state), encodeUnconfirmedPoint(applierState)); err != nil {
		return applyPoint{}, err
	}
	return s.restoreApplier()
}

// linkSalvagedRecords returns the verifier and the applier state at the copy of the apply point, if the salvaged records
// have its chain hash and walRecords its Raft entry. As in any start, the records after it are applied again, so
// walRecords must reach the timestamp of end, which has verified all of them.
func (s *Runner) linkSalvagedRecords(end *verifier.Verifier, walRecords [][]byte) (_ *verifier.Verifier, applierState []byte, _ error) {
	data, err := s.store.ReadApplyPointCopy()
	if err != nil {
		return nil, nil, err
	}
	point, err := replica.DecodePointCopy(data, walRecords, end.GetTimestamp())
	if err != nil {
		return nil, nil, err
	}
	state, err := s.store.VerifySalvagedRecordsThrough(s.ctx, point.Position)
	if err != nil {
		return nil, nil, err
	}
	applierState, err = replica.EncodeStateAt(point, state)
	return state, applierState, err
}

// copyApplyPoint stores point, which the store has synced, for linkSalvagedRecords. It must precede the release of
// the write-ahead log up to point. The shard runs without the copy, and its next sync tries again.
func (s *Runner) copyApplyPoint(point replica.ApplyPoint) {
	if point.Position == 0 {
		return
	}
	if err := s.store.WriteApplyPointCopy(point.EncodeCopy()); err != nil {
		s.logger.Warn("cannot store the copy of the apply point", "position", point.Position, "error", err)
	}
}

func getStart(state *verifier.Verifier) storage.Start {
	chain := state.GetChain()
	return storage.Start{Position: state.GetPosition(), ChainHash: state.GetChainHash(), Frontier: chain.GetFrontier()}
}
