package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/ridgeway-exchange/chainlog/entry"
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

// restoreSalvagedRecords continues from the copy of the apply point if walRecords link to the salvaged records. Otherwise,
// if isSalvaged, it makes them those of a restored replica, which its peers and a recovery count as a copy.
// They stay set aside if one after their last checkpoint is damaged.
func (s *Runner) restoreSalvagedRecords(walRecords [][]byte, isSalvaged bool) (applyPoint, error) {
	state, applierState, err := s.linkSalvagedRecords(walRecords)
	switch {
	case err == nil:
		s.logger.Info("the write-ahead log continues the salvaged records", "position", state.GetPosition())
	case isIOFailure(err):
		// A replica that starts without the link abandons its Raft log.
		return applyPoint{}, fmt.Errorf("%w: link the salvaged records to the write-ahead log: %w; if that persists, delete the shard's file apply-point to start without that log", ErrStoreNotOpen, err)
	case !isSalvaged:
		return s.restoreApplier()
	default:
		s.logger.Info("the salvaged records are restored without the write-ahead log", "reason", err)
		if state, err = s.store.VerifySalvagedRecords(s.ctx); err != nil {
			s.logger.Warn("the salvaged records do not verify, and stay set aside until a peer repairs them or a recovery verifies them", "error", err)
			return s.restoreApplier()
		}
		applierState = replica.EncodeRestoredState(state)
	}
	// Without an apply point in the same write, a crash would leave what a later restore may discard as its own.
	if err := s.store.StartAt(getStart(state), encodeUnconfirmedPoint(applierState)); err != nil {
		return applyPoint{}, err
	}
	return s.restoreApplier()
}

// isIOFailure reports whether err is a failed access to stored data, which may be intact.
func isIOFailure(err error) bool {
	_, hasErrno := errors.AsType[syscall.Errno](err)
	return (hasErrno || errors.Is(err, storage.ErrObjectStore)) && !errors.Is(err, fs.ErrNotExist) && !storage.IsCorruption(err)
}

// linkSalvagedRecords returns the verifier and the applier state at the copy of the apply point, if the salvaged records
// verify and have its chain hash, and walRecords have its Raft entry. As in any start, the records after it are applied
// again, so walRecords must have all of them.
func (s *Runner) linkSalvagedRecords(walRecords [][]byte) (_ *verifier.Verifier, applierState []byte, _ error) {
	if len(walRecords) == 0 {
		return nil, nil, errors.New("the write-ahead log has no record of the shard")
	}
	data, err := s.store.ReadApplyPointCopy()
	if err != nil {
		return nil, nil, err
	}
	linked, err := replica.DecodePointCopy(data, walRecords, s.log.HasLostWrites())
	if err != nil {
		return nil, nil, err
	}
	end, err := s.store.VerifySalvagedRecords(s.ctx)
	if err != nil {
		return nil, nil, err
	}
	state, err := s.store.VerifySalvagedRecordsThrough(s.ctx, linked.Point.Position)
	if err != nil {
		return nil, nil, err
	}
	frames := s.store.GetSalvagedLog().NewFrameReader()
	if err := linked.CheckRecords(state.GetTimestamp(), end.GetPosition(), func(position uint64) (entry.Record, error) {
		frame, err := frames.ReadFrame(position)
		return frame.Record, err
	}); err != nil {
		return nil, nil, err
	}
	applierState, err = replica.EncodeStateAt(linked.Point, state)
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
