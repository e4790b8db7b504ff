package shard

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// ErrSalvageRequested is the result of a Recover that has accepted the loss of stored records. The node
// must Salvage the replica while it HasAcceptedLoss, open it again, and repeat the call.
var ErrSalvageRequested = errors.New("the replica must be salvaged before the recovery continues")

// HasAcceptedLoss reports whether a recovery waits for Salvage, and the shard still has no leader.
func (s *Runner) HasAcceptedLoss() bool {
	recovery := s.salvagingRecovery.Load()
	return recovery != nil && (*recovery).Err() == nil && s.status.Load().Leader == 0
}

// checkLastCopies repairs the records that no peer in plan has applied, and fails if one stays damaged,
// because the peers could not catch up. request.Review must be that of plan.
func (s *Runner) checkLastCopies(ctx context.Context, plan *replica.RecoveryPlan, request replica.RecoveryRequest, localCopies []batch.Copy) error {
	applied, end := s.GetApplied().Position, request.Review.EndPosition
	if plan.GetPeerPosition(request) >= applied || s.store.GetFirstPosition() > 1 || len(s.env.GetRegistry().ListReplicaNodes(s.name)) == 1 {
		return nil
	}
	damagedPosition, err := s.store.RepairRecordsAfter(ctx, plan.GetPeerPosition(request), s.listRepairRotations(localCopies...)...)
	if s.failIfFatal(err); damagedPosition != 0 && plan.GetPeerPosition(request) > 0 {
		// VerifyPrefix also needs the records that a peer has applied.
		damagedPosition, err = s.store.RepairRecordsAfter(ctx, 0, s.listRepairRotations(localCopies...)...)
	}
	if s.failIfFatal(err); damagedPosition == 0 {
		return err
	}
	s.logger.Warn("the peers did not repair a record", "position", damagedPosition, "error", err)
	alternative := ""
	if s.canPeersStartFromCheckpoint(ctx, applied) {
		if request.AcceptsLossAfter(end) {
			return nil
		}
		alternative = fmt.Sprintf(", or keep the later records, of which the other replicas can copy only those from the last checkpoint on, by giving position %d", end)
	}
	if errors.Is(err, storage.ErrObjectStore) {
		alternative += "; first repair the object store, which failed to send that record"
	}
	state, err := s.store.VerifyPrefix(ctx, damagedPosition-1)
	if err != nil {
		return err
	}
	if !request.AcceptsLossAfter(state.GetPosition()) {
		return entry.Errorf(entry.CodeUnsafeChange, "the most recent log, on node %s, ends at position %d, but its record at position %d is damaged and no peer repaired it; "+
			"restore a backup with that record on another node, or copy that disk and accept the loss with --accept-loss-after %s=%d%s",
			s.getNodeName(s.env.Self), end, damagedPosition, s.name, state.GetPosition(), alternative)
	}
	if err := s.checkPrefix(plan, request, state, s.store); err != nil {
		return err
	}
	if err := plan.CheckUnappliedEntries(request); err != nil {
		return err
	}
	s.salvagingRecovery.Store(&ctx)
	s.env.RequestSalvage()
	return ErrSalvageRequested
}

// canPeersStartFromCheckpoint reports whether an empty replica would skip to the last checkpoint, and the records from there to position verify.
func (s *Runner) canPeersStartFromCheckpoint(ctx context.Context, position uint64) bool {
	if position <= s.env.MaxReplayedRecords && s.store.GetEvictedPosition() == 0 {
		return false
	}
	_, err := s.store.RestoreVerifier(ctx, position)
	return err == nil
}

func (s *Runner) listRepairRotations(copies ...batch.Copy) []batch.PageSource {
	for _, peer := range s.listRepairSources() {
		copies = append(copies, peer)
	}
	definition, _ := s.env.GetRegistry().GetShard(s.name)
	return batch.ListRotations(append(copies, storage.RedundantCopy{Records: s.store, Genesis: definition.Genesis, Replacements: s.getReplacements()}))
}

// newReplacementSearch returns Runner.getReplacements. A recovery cannot read walRecords from the disk,
// because the node wipes its write-ahead log soon after it starts.
func (s *Runner) newReplacementSearch(walRecords [][]byte) func() map[uint64]entry.Record {
	position := max(s.store.GetPosition(), s.store.GetPrefixPosition())
	return sync.OnceValue(func() map[uint64]entry.Record {
		positions := storage.Range{From: position - min(position, replica.CountProposedRecords(walRecords)) + 1, To: position}
		replacements, err := s.store.FindReplacements(s.ctx, positions, replica.ListProposedEntries(walRecords))
		if err != nil && s.ctx.Err() == nil {
			s.logger.Warn("cannot compare the stored records with the write-ahead log", "error", err)
		}
		return replacements
	})
}
