package shard

import (
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/node/peer"
	"github.com/ridgeway-exchange/chainlog/internal/replica"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

// The frame types of peer connections that belong to a shard.
const (
	FrameRaft = transport.FramePeerBase + iota
	FrameHead
	// FrameNodeBase is the first type that is left to the node.
	FrameNodeBase
)

// maxInboundBytes bounds the peers' messages that a shard has not processed.
const maxInboundBytes = 128 << 20

// Receive queues a peer's FrameRaft or FrameHead message, and retains data. It returns false if it
// had to drop the message.
func (s *Shard) Receive(from replica.NodeID, frameType transport.FrameType, data []byte) bool {
	const overheadBytes = 128
	byteCount := int64(len(data)) + overheadBytes
	if s.inboundBytes.Add(byteCount) > maxInboundBytes {
		s.inboundBytes.Add(-byteCount)
		return false
	}
	target := s.raftCalls
	if frameType == FrameHead {
		target = s.heads.calls
	}
	target.post(func() {
		s.inboundBytes.Add(-byteCount)
		var err error
		if frameType == FrameHead {
			err = s.receiveHeadSignature(from, data)
		} else {
			err = s.replica.Receive(from, data)
		}
		if err != nil {
			s.logger.Warn("ignoring an invalid message", "peer", from, "error", err)
		}
	})
	return true
}

// HandlePeerChange makes the replica react to a change in the Monitor.
func (s *Shard) HandlePeerChange() {
	s.raftCalls.post(s.replica.Tick)
	s.heads.calls.post(s.resendHeadSignatures)
}

// SetPlacement passes on a change of the registry.
func (s *Shard) SetPlacement(placement replica.Placement) {
	s.raftCalls.post(func() { s.replica.SetPlacement(placement) })
	s.heads.calls.post(func() {
		s.heads.placement = placement
		s.updateHeadPlacement()
	})
}

// runRaft steps the replica with everything that arrived since its last effects. That is what
// batches proposals, writes and messages under load.
func (s *Shard) runRaft() {
	defer close(s.applyTasks)
	interval := s.replica.GetTickInterval()
	timer := time.NewTimer(interval)
	defer timer.Stop()
	for {
		s.performEffects(s.replica.TakeEffects())
		if next := s.replica.GetTickInterval(); next < interval {
			interval = next
			timer.Reset(interval)
		}
		select {
		case <-s.raftCalls.hasCalls:
			s.raftCalls.runCalls()
		case <-timer.C:
			// Queued messages come first, so that a delayed goroutine does not mistake them for silence.
			s.raftCalls.runCalls()
			s.replica.Tick()
			interval = s.replica.GetTickInterval()
			timer.Reset(interval)
		case <-s.ctx.Done():
			s.raftCalls.close()
			s.replica.Close()
			s.performEffects(s.replica.TakeEffects())
			return
		}
	}
}

func (s *Shard) performEffects(effects replica.Effects) {
	s.sendMessages(FrameRaft, effects.Messages)
	s.appendWrites(effects.Writes)
	s.log.Release(effects.ReleasedWrite)
	if effects.StatusChanged {
		s.publishStatus()
	}
	for _, proposal := range effects.Prepare {
		go proposal.Prepare()
	}
	for _, batch := range effects.Batches {
		s.applyTasks <- applyTask{batch: batch}
	}
	if effects.Snapshot != nil {
		s.applyTasks <- applyTask{snapshot: effects.Snapshot}
	}
	if effects.NeedsStore {
		s.syncs.requestSync()
	}
	if len(effects.Failures) > 0 {
		s.queue.Complete(nil, effects.Failures)
	}
	for _, failure := range effects.Failures {
		answerRequest(failure.Tag, answer{err: failure.Err})
	}
	for _, read := range effects.Reads {
		answerRequest(read.Tag, answer{Receipt: Receipt{Position: read.Position}, err: read.Err})
	}
	for _, recovery := range effects.Recoveries {
		answerRequest(recovery.Tag, answer{bestNode: recovery.BestNode, err: recovery.Err})
	}
}

func (s *Shard) sendMessages(frameType transport.FrameType, messages []replica.Message) {
	for _, message := range messages {
		s.env.Network.Send(message.To, peer.Message{Type: frameType, Group: s.group, Parts: message.Parts})
	}
}

func (s *Shard) appendWrites(writes []replica.Write) {
	if len(writes) == 0 {
		return
	}
	records := make([][][]byte, len(writes))
	for i, write := range writes {
		records[i] = write.Parts
	}
	last := writes[len(writes)-1].Sequence
	s.log.Append(records, last, func() {
		s.raftCalls.post(func() { s.replica.ReportDurable(last) })
	})
}
