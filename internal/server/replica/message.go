package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// The second byte of a message between replicas is its kind.
const (
	kindRaft = iota + 1
	kindReport
	kindBundle
	kindRefusal
	kindReferences
	kindFetch
)

// encodeRaftMessage encodes m without copying its entries' data. Beyond the Raft library's use of
// the fields:
//
//   - MsgHeartbeat has the leader's Match for the recipient in Index, and its term in LogTerm.
//   - MsgHeartbeatResp and MsgAppResp have the sender's commit index in Commit.
//   - MsgSnap has the index before the leader's first entry in Index, the apply point in Context, and
//     that point's minTimestamp in Commit.
func encodeRaftMessage(generation uint64, m *raftpb.Message) [][]byte {
	header := append(make([]byte, 0, 80), formatVersion, kindRaft)
	header = appendNumbers(header, generation, uint64(m.GetType()), m.GetFrom(), m.GetTo())
	header = appendNumbers(header, m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	header = codec.AppendBytes(appendFlags(header, m.GetReject()), m.GetContext())
	return appendEntryParts(header, m.GetEntries())
}

func (d *decoder) readRaftMessage() (generation uint64, m *raftpb.Message) {
	// One allocation holds the message and the values that its fields point to.
	var block struct {
		message     raftpb.Message
		messageType raftpb.MessageType
		numbers     [7]uint64
		isRejected  bool
	}
	m = &block.message
	generation = d.ReadUvarint()
	block.messageType = raftpb.MessageType(d.ReadUvarint())
	for i, field := range [...]**uint64{&m.From, &m.To, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		block.numbers[i] = d.ReadUvarint()
		*field = &block.numbers[i]
	}
	d.readFlags(&block.isRejected)
	m.Type, m.Reject, m.Context = &block.messageType, &block.isRejected, d.ReadBytes()
	m.Entries = d.readEntries(m.GetIndex())
	return generation, m
}

func (d *decoder) readCheckedRaftMessage(from NodeID) (generation uint64, m *raftpb.Message, _ error) {
	generation, m = d.readRaftMessage()
	return generation, m, errors.Join(d.Finish(), checkRaftMessage(from, m))
}

// checkRaftMessage rejects what no replica sends and the Raft library would panic on.
func checkRaftMessage(from NodeID, m *raftpb.Message) error {
	if err := cmp.Or(checkSender(from, m.GetFrom()), checkCounters(m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())); err != nil {
		return err
	}
	isValid := m.GetTerm() != 0
	switch m.GetType() {
	case raftpb.MsgApp:
		return checkAppend(m)
	case raftpb.MsgReadIndex:
		isValid = m.GetTerm() == 0 && len(m.GetEntries()) == 1
	case raftpb.MsgHeartbeatResp:
		isValid = isValid && (len(m.GetContext()) == 0 || len(m.GetContext()) == 8)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgReadIndexResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgTransferLeader, raftpb.MsgTimeoutNow:
	default:
		isValid = false
	}
	if !isValid {
		return fmt.Errorf("%s with term %d and %d entries is not a valid peer message", m.GetType(), m.GetTerm(), len(m.GetEntries()))
	}
	return nil
}

func checkAppend(m *raftpb.Message) error {
	previousTerm := m.GetLogTerm()
	if previousTerm == 0 || previousTerm > m.GetTerm() {
		return fmt.Errorf("append of term %d follows an entry of term %d", m.GetTerm(), previousTerm)
	}
	for _, e := range m.GetEntries() {
		if e.GetTerm() < previousTerm || e.GetTerm() > m.GetTerm() {
			return fmt.Errorf("entry %d has term %d, expected %d to %d", e.GetIndex(), e.GetTerm(), previousTerm, m.GetTerm())
		}
		previousTerm = e.GetTerm()
		switch e.GetType() {
		case raftpb.EntryNormal:
		case raftpb.EntryConfChangeV2:
			if _, _, err := decodeChange(e.GetData()); err != nil {
				return fmt.Errorf("entry %d: %w", e.GetIndex(), err)
			}
		default:
			return fmt.Errorf("entry %d has the unsupported type %s", e.GetIndex(), e.GetType())
		}
	}
	return nil
}

func checkSender(from NodeID, id uint64) error {
	if getNode(id) != from || isInvalidRaftID(id) {
		return fmt.Errorf("sender's Raft ID %x does not belong to node %d", id, from)
	}
	return nil
}

func checkCounters(counters ...uint64) error {
	if counter := slices.Max(counters); counter > maxCounter {
		return fmt.Errorf("a term or index is %d, expected at most %d", counter, uint64(maxCounter))
	}
	return nil
}
