package shard

import (
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/schedule"
)

// SignatureChecks batches the signatures that a node's quiet shards receive in one step.
type SignatureChecks struct {
	proposals *schedule.Batcher[*replica.Proposal]
	heads     *schedule.Batcher[receivedHead]
}

type receivedHead struct {
	runner  *Runner
	message *replica.HeadMessage
	finish  func(error)
}

// NewSignatureChecks returns the checks of the shards that scheduler runs.
func NewSignatureChecks(scheduler *schedule.Scheduler) *SignatureChecks {
	return &SignatureChecks{schedule.NewBatcher(scheduler, replica.PrepareProposals), schedule.NewBatcher(scheduler, checkHeads)}
}

func checkHeads(heads []receivedHead) {
	messages := make([]*replica.HeadMessage, len(heads))
	for i, head := range heads {
		messages[i] = head.message
	}
	replica.CheckHeadMessages(messages)
	for _, head := range heads {
		head.deliverSignature()
	}
}

// deliverSignature leaves the effects to the heads task, because publishing a head may read the store.
func (h receivedHead) deliverSignature() {
	effects := h.message.Deliver()
	if effects.Head == nil && len(effects.Messages) == 0 {
		h.finish(nil)
		return
	}
	h.runner.heads.calls.post(func() {
		h.runner.performHeadEffects(effects)
		h.finish(nil)
	})
}

// receiveHeadSignature does not block, and calls finish when the message is processed.
func (s *Runner) receiveHeadSignature(from replica.NodeID, data []byte, finish func(error)) {
	message, err := s.heads.collector.DecodeMessage(from, data)
	switch head := (receivedHead{s, message, finish}); {
	case err != nil:
		finish(err)
	case s.tasks.UsesSteps():
		s.env.Checks.heads.Add(head)
	default:
		head.deliverSignature()
	}
}
