package shard

import (
	"fmt"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// maxHeadDelay is how long a leader may hold records without a newer head before it reports a problem.
const maxHeadDelay = 5 * time.Second

// headState turns the replicas' signatures into majority-signed heads.
type headState struct {
	collector *replica.HeadCollector
	onBatch   func(batch.Verified)
	// calls run on the heads task, which owns placement and sessions.
	calls     mailbox
	placement replica.Placement
	// sessions holds each peer's Monitor session at the last resend.
	sessions map[replica.NodeID]uint64

	mutex  sync.Mutex
	size   uint64
	note   []byte
	onHead func(size uint64, note []byte)
	// sequence is the replica.HeadEffects.HeadSequence of note.
	sequence uint64
	// signedSize is that of this replica's latest signature. While it exceeds size, advancedAt is when it first
	// did, or when size last grew.
	signedSize uint64
	advancedAt time.Time
}

// initializeHeads restores the head that the last sync stored, so that a shard without a majority
// still serves the records below it.
func (s *Runner) initializeHeads(origin string, placement replica.Placement, note []byte) error {
	s.heads.collector = replica.NewHeadCollector(replica.HeadConfig{Node: s.env.Self, Origin: origin, Signer: s.env.Signer, Logger: s.logger, Monitor: s.env.Monitor})
	s.heads.placement, s.heads.sessions = placement, map[replica.NodeID]uint64{}
	if len(note) == 0 {
		return nil
	}
	head, err := proof.ParseHead(note)
	s.heads.size, s.heads.note = head.Size, note
	return err
}

func (s *Runner) startHeads(onHead func(size uint64, note []byte)) {
	if s.heads.onHead = onHead; s.heads.size > 0 {
		onHead(s.heads.size, s.heads.note)
	}
	s.updateHeadPlacement()
	if state := s.applier.GetVerifier(); state.GetPosition() > 0 {
		s.signHead(state.GetPosition(), state.ComputeRoot())
	}
}

// GetHead returns the size and note of the newest majority-signed head, or 0 and nil.
func (s *Runner) GetHead() (uint64, []byte) {
	s.heads.mutex.Lock()
	defer s.heads.mutex.Unlock()
	return s.heads.size, s.heads.note
}

// CollectAllSignatures is [replica.HeadCollector.CollectAllSignatures].
func (s *Runner) CollectAllSignatures() *proof.Head { return s.heads.collector.CollectAllSignatures() }

// signHead signs the tree whose records the store now holds.
func (s *Runner) signHead(size uint64, root entry.Hash) {
	s.heads.mutex.Lock()
	if s.heads.signedSize <= s.heads.size {
		s.heads.advancedAt = time.Now()
	}
	s.heads.signedSize = size
	s.heads.mutex.Unlock()
	s.performHeadEffects(s.heads.collector.AddLocal(size, root))
}

// appendHeadProblem reports a leader whose records get no majority-signed head.
func (s *Runner) appendHeadProblem(problems []*api.Problem, current replica.Status) []*api.Problem {
	s.heads.mutex.Lock()
	defer s.heads.mutex.Unlock()
	if !current.AcceptsAppends || s.heads.signedSize <= s.heads.size || time.Since(s.heads.advancedAt) < maxHeadDelay {
		return problems
	}
	return append(problems, &api.Problem{
		Code:    "head_stalled",
		Message: fmt.Sprintf("%s is at position %d, but a majority has signed only position %d, so later entries get no receipt and no reader", s.name, s.heads.signedSize, s.heads.size),
		Remedy:  "resolve the other problems of the shard and its nodes; a majority of its replica set must run and store records",
	})
}

func (s *Runner) updateHeadPlacement() {
	keys, state := map[replica.NodeID]entry.PublicKey{}, s.env.GetRegistry()
	definition, _ := state.GetShard(s.name)
	for _, set := range definition.ReplicaSets {
		for i, key := range state.ListReplicaKeys(set) {
			keys[set.Nodes[i]] = key
		}
	}
	s.performHeadEffects(s.heads.collector.SetPlacement(s.heads.placement, s.status.Load().ActiveSet, keys))
}

// resendHeadSignatures repeats this replica's signatures to the peers that may have lost them.
func (s *Runner) resendHeadSignatures() {
	for _, node := range s.env.GetRegistry().ListReplicaNodes(s.name) {
		if session := s.env.Monitor.GetPeer(node.Number).Session; session != s.heads.sessions[node.Number] {
			s.heads.sessions[node.Number] = session
			s.performHeadEffects(s.heads.collector.Resend(node.Number))
		}
	}
}

func (s *Runner) performHeadEffects(effects replica.HeadEffects) {
	if s.sendMessages(FrameHead, effects.Messages); len(effects.Messages) > 0 {
		s.tasks.RequestFlush()
	}
	// Receipts leave last, so that this replica serves every position for which it has sent one.
	if effects.Head != nil && s.heads.replaceHead(effects) {
		s.syncs.markDirty()
		head := transport.NewReceiptHead(effects.Head, s.env.GetRegistry().GetPosition())
		head.Sequence = effects.HeadSequence
		s.queue.PublishHead(head)
	}
}

// replaceHead serves effects.Head, or returns false if a later head is served already. That one may have the
// same size, and then replaces the signatures of a replica set that is about to end.
func (h *headState) replaceHead(effects replica.HeadEffects) bool {
	note := effects.Head.Encode()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if effects.HeadSequence < h.sequence {
		return false
	}
	// The head that initializeHeads restored may be larger.
	if h.sequence = effects.HeadSequence; effects.Head.Size >= h.size {
		h.size, h.note, h.advancedAt = effects.Head.Size, note, time.Now()
		h.onHead(h.size, note)
	}
	return true
}
