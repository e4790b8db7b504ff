package shard

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// PlanRecovery returns what Recover would do, and why it would refuse, as [recovery.Decide] does. It changes nothing.
func (s *Runner) PlanRecovery(ctx context.Context, request replica.RecoveryRequest, nodeEvidence recovery.NodeEvidence) (*recovery.Plan, error) {
	return s.decideRecovery(ctx, &request, nodeEvidence, nil)
}

// Recover applies the result of PlanRecovery, and resumes the shard. After recovery.ErrNeedsSalvage, the
// node must Salvage the replica while it HasAcceptedLoss, open it again, and repeat the call with the returned plan as begun.
func (s *Runner) Recover(ctx context.Context, request replica.RecoveryRequest, nodeEvidence recovery.NodeEvidence, begun *recovery.Plan) (*recovery.Plan, error) {
	if !s.recoveryMutex.TryLock() {
		return nil, entry.Errorf(entry.CodeNotReady, "a recovery is in progress on node %s; wait for its result", s.getNodeName(s.env.Self))
	}
	defer s.recoveryMutex.Unlock()
	for {
		plan, err := s.decideRecovery(ctx, &request, nodeEvidence, begun)
		if err != nil {
			return nil, err
		}
		if begun == nil {
			if err := s.quarantineLostEntries(ctx, plan, request); err != nil {
				return nil, err
			}
		}
		err = recovery.Apply(ctx, plan, s.store, recoveryTarget{s, request.Review})
		if errors.Is(err, recovery.ErrNeedsSalvage) {
			s.salvagingRecovery.Store(&ctx)
			s.env.RequestSalvage()
		}
		if s.failIfFatal(err); err != nil {
			return plan, err
		}
		if !plan.KeepsLog() {
			begun = cmp.Or(begun, plan)
			continue
		}
		// The repairs may have made roots readable that the review needs.
		if request.Review, _, err = s.reviewPlan(request.Review.GetPlan(), request); err != nil {
			return nil, err
		}
		if err := s.discardAcceptedLoss(plan); err != nil {
			return nil, err
		}
		if result, err := s.callReplica(ctx, s.newRecoverCall(request)); err != nil {
			return nil, err
		} else if result.plan == nil {
			return cmp.Or(begun, plan), nil
		}
	}
}

// HasAcceptedLoss reports whether a recovery waits for Salvage, and the shard still has no leader.
func (s *Runner) HasAcceptedLoss() bool {
	salvaging := s.salvagingRecovery.Load()
	return salvaging != nil && (*salvaging).Err() == nil && s.status.Load().Leader == 0
}

func (s *Runner) newRecoverCall(request replica.RecoveryRequest) func(tag any) {
	return func(tag any) { s.replica.Recover(tag, request) }
}

// decideRecovery implements PlanRecovery, and completes request with the review of the Raft log.
func (s *Runner) decideRecovery(ctx context.Context, request *replica.RecoveryRequest, nodeEvidence recovery.NodeEvidence, begun *recovery.Plan) (*recovery.Plan, error) {
	request.Shard, request.GetNodeName = s.name, s.getNodeName
	review, applied, err := s.surveyPeers(ctx, *request)
	if request.Review = review; err != nil {
		return nil, err
	}
	state := s.env.GetRegistry()
	definition, _ := state.GetShard(s.name)
	input := recovery.Input{
		NodeName: s.getNodeName(s.env.Self), Request: *request, Review: review, Applied: applied, Store: s.store,
		Genesis: definition.Genesis, ListProposed: s.listUnusedProposals, Registry: state, NodeEvidence: nodeEvidence, Begun: begun,
		VerifyHead:    func(head proof.Head) error { return state.VerifyHead(s.name, head) },
		IsSoleReplica: len(state.ListReplicaNodes(s.name)) == 1, MaxReplayedRecords: s.env.MaxReplayedRecords, LiveNodes: []replica.NodeID{s.env.Self},
	}
	nodes := s.ListLivePeers()
	for i, peer := range s.connectPeers(nodes) {
		input.Peers, input.LiveNodes = append(input.Peers, peer), append(input.LiveNodes, nodes[i].Number)
		if position := review.GetSalvagedPosition(nodes[i].Number); position != 0 {
			input.SalvagedPeers = append(input.SalvagedPeers, recovery.SalvagedPeer{NodeName: nodes[i].Name, Records: peer, LastPosition: position})
		}
	}
	evidence, err := recovery.Collect(ctx, input)
	if err != nil {
		return nil, err
	}
	return recovery.Decide(evidence, *request)
}

// surveyPeers returns the review of the Raft log with the peers' answers, and the verifier of the applied records.
// It asks until two rounds agree, since the answers can extend the log, and the peers must learn where it ends.
func (s *Runner) surveyPeers(ctx context.Context, request replica.RecoveryRequest) (_ *replica.RecoveryReview, applied *verifier.Verifier, _ error) {
	request.IsSurvey, request.Review = true, nil
	for isStable := false; !isStable; {
		result, err := s.callReplica(ctx, s.newRecoverCall(request))
		if err != nil {
			return nil, nil, err
		}
		isStable = request.Review != nil && (request.Review.IsOf(result.plan) || entry.GetCode(request.Review.CheckAnswers()) == entry.CodeAlreadyExists)
		if request.Review, applied, err = s.reviewPlan(result.plan, request); err != nil {
			return nil, nil, err
		}
	}
	return request.Review, applied, nil
}

// reviewPlan reviews plan with a copy of the applier, at a position that the store has reached. It also returns the verifier there.
func (s *Runner) reviewPlan(plan *replica.RecoveryPlan, request replica.RecoveryRequest) (*replica.RecoveryReview, *verifier.Verifier, error) {
	s.applyMutex.Lock()
	s.verifierMutex.Lock()
	encoded := s.applier.EncodeState()
	s.verifierMutex.Unlock()
	s.applyMutex.Unlock()
	applied, appliedErr := replica.NewApplier(s.id, encoded)
	reviewer, err := replica.NewApplier(s.id, encoded)
	if err := cmp.Or(appliedErr, err); err != nil {
		return nil, nil, err
	}
	review, err := reviewer.ReviewRecovery(plan, request, storedHistory{s.store})
	return review, applied.GetVerifier(), err
}

// discardAcceptedLoss deletes the salvaged records whose loss plan has accepted, and which the quarantine has. A later salvage
// would prefer them to the new history. It must precede the resumption, after which nothing on the disk shows that acceptance.
func (s *Runner) discardAcceptedLoss(plan *recovery.Plan) error {
	position := s.store.GetSalvagedPosition()
	if plan.DiscardedPosition == 0 || position == 0 {
		return nil
	}
	s.logger.Warn("deleting the salvaged records that the recovery gives up", "last_position", position)
	err := s.store.DiscardSalvagedRecords()
	s.failIfFatal(err)
	return err
}

// repairFromLog must precede the start of the replica, which releases walRecords.
func (s *Runner) repairFromLog(walRecords [][]byte) {
	listProposed := func() []replica.ProposedEntry { return replica.ListProposedEntries(walRecords) }
	if err := recovery.RepairFromProposals(s.ctx, s.store, replica.ComputeProposalBounds(walRecords), listProposed); err != nil {
		s.failIfFatal(err)
		s.logger.Warn("cannot repair the stored records from the write-ahead log; a recovery can use its entries until the node stops", "error", err)
		s.listUnusedProposals = listProposed
	}
}

// recoveryTarget implements recovery.Replica while the Raft log is that of review.
type recoveryTarget struct {
	*Runner
	review *replica.RecoveryReview
}

func (t recoveryTarget) ResumeStore(ctx context.Context, state *verifier.Verifier, resume func(applyPoint []byte) error) error {
	return t.restoreReplica(ctx, state, func(snapshot replica.Snapshot) error { return t.moveToSnapshot(snapshot, state, resume) })
}

func (t recoveryTarget) AppendRecords(ctx context.Context, state *verifier.Verifier, batches iter.Seq2[batch.Verified, error]) error {
	return t.restoreReplica(ctx, state, func(snapshot replica.Snapshot) error {
		for verified, err := range batches {
			if err == nil {
				err = t.storeFetched(verified)
			}
			if err != nil {
				return err
			}
		}
		if err := t.installSnapshot(snapshot, state); err != nil {
			return err
		}
		if t.syncs.markDirty(); !t.syncs.syncWithRetries(t.ctx) {
			return t.newStoppedError()
		}
		return nil
	})
}

// restoreReplica calls [replica.Replica.BeginRestore], and runs install on the apply task.
func (t recoveryTarget) restoreReplica(ctx context.Context, state *verifier.Verifier, install func(replica.Snapshot) error) error {
	_, err := t.callReplica(ctx, func(tag any) {
		snapshot := t.replica.BeginRestore(t.review, state)
		if snapshot == nil || !t.applyCalls.post(func() {
			err := install(*snapshot)
			t.failIfFatal(err)
			t.raftCalls.post(func() { t.replica.ReportSnapshot(err == nil) })
			if err == nil && snapshot.Point.Position > 0 {
				t.signHead(snapshot.Point.Position, snapshot.Point.Root)
			}
			answerRequest(tag, answer{err: entry.AsError(err)})
		}) {
			answerRequest(tag, answer{err: entry.Errorf(entry.CodeNotReady, "the replica of %s changed during the recovery; run recover again", t.name)})
		}
	})
	return err
}
