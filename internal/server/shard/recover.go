package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Recover runs [replica.Replica.Recover] to its end. It returns the last review, if there was one.
// Beside the peers, localCopies repair damaged records.
func (s *Runner) Recover(ctx context.Context, request replica.RecoveryRequest, localCopies ...batch.Copy) (*replica.RecoveryReview, error) {
	request.Shard, request.GetNodeName = s.name, s.getNodeName
	if err := s.resumeSalvagedPrefix(ctx, request); err != nil {
		return nil, err
	}
	for {
		result, err := s.callReplica(ctx, func(tag any) { s.replica.Recover(tag, request) })
		if result.plan == nil {
			if err == nil {
				s.discardAcceptedLoss(request)
			}
			return request.Review, err
		}
		if request.Review, err = s.reviewPlan(result.plan, request); err == nil {
			err = s.checkLastCopies(ctx, result.plan, request, localCopies)
		}
		if err != nil {
			return nil, err
		}
	}
}

// discardAcceptedLoss deletes the salvaged records after a successful recovery that has accepted their loss.
// No erasure reaches them, and a later salvage would prefer them to the new history.
func (s *Runner) discardAcceptedLoss(request replica.RecoveryRequest) {
	if end := request.Review.EndPosition; s.store.GetSalvagedPosition() <= end || !request.AcceptsLossAfter(end) {
		return
	}
	if err := s.store.DiscardSalvagedRecords(); err != nil {
		s.failIfFatal(err)
		s.logger.Warn("cannot delete the salvaged records that the recovery gave up", "error", err)
	}
}

func (s *Runner) reviewPlan(plan *replica.RecoveryPlan, request replica.RecoveryRequest) (*replica.RecoveryReview, error) {
	applier, err := s.cloneApplier()
	if err != nil {
		return nil, err
	}
	return applier.ReviewRecovery(plan, request, storedHistory{s.store})
}

// cloneApplier returns a copy of the applier at a position that the store has reached.
func (s *Runner) cloneApplier() (*replica.Applier, error) {
	s.applyMutex.Lock()
	s.verifierMutex.Lock()
	encoded := s.applier.EncodeState()
	s.verifierMutex.Unlock()
	s.applyMutex.Unlock()
	return replica.NewApplier(s.id, encoded)
}

// RestoreRegistry extends a registry's replica, whose log review has found to end before head, with the
// records in source. It then is a restored replica.
func (s *Runner) RestoreRegistry(ctx context.Context, review *replica.RecoveryReview, source batch.Copy, head proof.Head) error {
	applier, err := s.cloneApplier()
	if err != nil {
		return err
	}
	state := applier.GetVerifier()
	batches, err := batch.Reader{ShardID: s.id, Source: (&batch.Copies{Head: head, List: []batch.Copy{source}}).ReadPage}.ReadRegistry(ctx, state, head, s.env.GetRegistry().ListSetDigests())
	if err != nil {
		return fmt.Errorf("continue the replica of %s from the node's copy of size %d: %w", s.name, head.Size, err)
	}
	return s.restoreReplica(ctx, review, state, func(snapshot replica.Snapshot) error { return s.installRecords(snapshot, batches, state) })
}

// resumeSalvagedPrefix makes the replica a restored one at the result of findAcceptedPrefix. That deletes
// the later salvaged records, so it fails first if the recovery would be refused. It does nothing if the Raft log reproduces them all.
func (s *Runner) resumeSalvagedPrefix(ctx context.Context, request replica.RecoveryRequest) error {
	var review *replica.RecoveryReview // of the Raft log, if there is one
	if salvaged := s.store.GetSalvagedPosition(); salvaged > s.GetApplied().Position && s.status.Load().LastIndex > 0 {
		result, err := s.callReplica(ctx, func(tag any) { s.replica.Recover(tag, request) })
		if err != nil {
			return err
		}
		if review, err = s.reviewPlan(result.plan, request); err != nil {
			return err
		}
	}
	state, err := s.findAcceptedPrefix(ctx, request, review)
	if state != nil && state.GetPosition() < s.store.GetSalvagedPosition() {
		if err := s.checkRecoveryFromPrefix(ctx, request, state); err != nil {
			return err
		}
		// A peer that has now answered may have missed the repair.
		state, err = s.findAcceptedPrefix(ctx, request, review)
	}
	if state == nil {
		return err
	}
	return s.restoreReplica(ctx, review, state, func(snapshot replica.Snapshot) error { return s.skipToSnapshot(snapshot, state) })
}

// findAcceptedPrefix fails while a salvage has set aside later records than the replica's, unless request accepts the loss after the last
// position that verifies, or all verify and reach its heads. It returns the verifier at that position, or nil if the replica has reached it.
// The records of review, which may be nil, count as reached.
func (s *Runner) findAcceptedPrefix(ctx context.Context, request replica.RecoveryRequest, review *replica.RecoveryReview) (*verifier.Verifier, error) {
	applied, salvaged := s.GetApplied().Position, s.store.GetSalvagedPosition()
	if salvaged <= applied {
		return nil, nil
	}
	if err := s.store.RepairSalvagedRecords(ctx, s.listRepairRotations()...); err != nil {
		s.failIfFatal(err)
		s.logger.Warn("the peers did not repair all salvaged records", "error", err)
	}
	isReproduced := review != nil && review.EndPosition >= salvaged
	state, err := s.store.VerifySalvagedPrefix(ctx)
	if err != nil && isReproduced {
		s.logger.Warn("cannot compare the salvaged records with the write-ahead log", "error", err)
		return nil, ctx.Err()
	} else if err != nil {
		return nil, entry.Errorf(entry.CodeNotLeader, "node %s cannot verify its damaged store of shard %s: %v", s.getNodeName(s.env.Self), s.name, err)
	}
	isPrefixUsed, conflict := state.GetPosition() > applied, ""
	if review != nil {
		if isPrefixUsed {
			if isPrefixUsed, err = s.compareSalvagedPrefix(state, review); err != nil {
				return nil, entry.Errorf(entry.CodeNotLeader, "node %s cannot compare its damaged store of shard %s with its write-ahead log: %v", s.getNodeName(s.env.Self), s.name, err)
			}
		}
		if applied = max(applied, review.EndPosition); review.IsOverwritten {
			conflict = fmt.Sprintf(" and would replace the contradicting entries of its write-ahead log, which ends at %d", review.EndPosition)
		} else if isReproduced {
			return nil, nil
		}
	}
	position := applied
	if isPrefixUsed {
		position = state.GetPosition()
	}
	isComplete := position == salvaged && conflict == "" && request.AcceptsLossAfterHeads &&
		!slices.ContainsFunc(request.Heads, func(head proof.Head) bool { return head.Size > position })
	if !isComplete && !request.AcceptsLossAfter(position) {
		return nil, entry.Errorf(entry.CodeNotLeader, "the damaged store on node %s holds records up to position %d, which verify up to %d%s; "+
			"if no other node or backup has more, copy that disk and accept the loss with --accept-loss-after %s=%d", s.getNodeName(s.env.Self), salvaged, position, conflict, s.name, position)
	}
	if !isPrefixUsed {
		return nil, nil
	}
	return state, nil
}

// compareSalvagedPrefix sets review.IsOverwritten, and reports whether the salvaged records that state has verified supersede the Raft log.
func (s *Runner) compareSalvagedPrefix(state *verifier.Verifier, review *replica.RecoveryReview) (supersedesLog bool, err error) {
	err = s.store.ReadSalvagedRecords(func(records *storage.ShardStore) error {
		hasEqualRoots := func(size uint64) (bool, error) {
			if size == 0 {
				return true, nil
			}
			logged, err := review.ComputeRoot(size)
			if err != nil || size == state.GetPosition() {
				return logged == state.ComputeRoot(), err
			}
			salvaged, err := storedHistory{records}.GetRoot(size)
			return logged == salvaged, err
		}
		commonSize := min(state.GetPosition(), review.EndPosition)
		// Records that contradict applied ones are those of a history that an earlier recovery abandoned.
		if isEqual, err := hasEqualRoots(min(s.GetApplied().Position, commonSize)); err != nil || !isEqual {
			return err
		}
		// Stored records were committed, while an unapplied entry may have been overwritten.
		isEqual, err := hasEqualRoots(commonSize)
		review.IsOverwritten, supersedesLog = !isEqual, !isEqual || state.GetPosition() > review.EndPosition
		return err
	})
	return supersedesLog, err
}

// checkRecoveryFromPrefix asks the peers, and returns why request would be refused with only the salvaged records that state has verified.
func (s *Runner) checkRecoveryFromPrefix(ctx context.Context, request replica.RecoveryRequest, state *verifier.Verifier) error {
	request.TrialPosition = state.GetPosition()
	result, err := s.callReplica(ctx, func(tag any) { s.replica.Recover(tag, request) })
	if err != nil {
		return err
	}
	return s.store.ReadSalvagedRecords(func(salvaged *storage.ShardStore) error { return s.checkPrefix(result.plan, request, state, salvaged) })
}

// checkPrefix is [replica.RecoveryPlan.CheckPrefix] for the part of records that state has verified.
func (s *Runner) checkPrefix(plan *replica.RecoveryPlan, request replica.RecoveryRequest, state *verifier.Verifier, records *storage.ShardStore) error {
	if s.name.IsRegistry() {
		// RestoreRegistry extends the prefix to these heads.
		request.Heads = slices.DeleteFunc(slices.Clone(request.Heads), func(head proof.Head) bool {
			return head.Size > state.GetPosition() && head.Size <= s.env.GetRegistry().GetPosition()
		})
	}
	chain := state.GetChain()
	return plan.CheckPrefix(chain.GetFrontier(), request, storedHistory{records})
}

// restoreReplica calls [replica.Replica.BeginRestore], and runs install on the apply task.
func (s *Runner) restoreReplica(ctx context.Context, review *replica.RecoveryReview, state *verifier.Verifier, install func(replica.Snapshot) error) error {
	_, err := s.callReplica(ctx, func(tag any) {
		snapshot := s.replica.BeginRestore(review, state)
		if snapshot == nil || !s.applyCalls.post(func() {
			err := install(*snapshot)
			s.raftCalls.post(func() { s.replica.ReportSnapshot(err == nil) })
			if err == nil {
				s.signHead(snapshot.Point.Position, snapshot.Point.Root)
			}
			answerRequest(tag, answer{err: entry.AsError(err)})
		}) {
			answerRequest(tag, answer{err: entry.Errorf(entry.CodeNotReady, "the replica of %s changed during the recovery; run recover again", s.name)})
		}
	})
	return err
}

// installRecords stores batches and makes snapshot, which state has reached, durable. It runs on the apply task.
func (s *Runner) installRecords(snapshot replica.Snapshot, batches []batch.Verified, state *verifier.Verifier) error {
	for _, verified := range batches {
		if err := s.storeFetched(verified); err != nil {
			s.failIfFatal(err)
			return err
		}
	}
	if err := s.installSnapshot(snapshot, state); err != nil {
		return err
	}
	if s.syncs.markDirty(); !s.syncs.syncWithRetries(s.ctx) {
		return s.newStoppedError()
	}
	return nil
}
