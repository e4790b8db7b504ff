package replica

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var maliciousSeedCount = flag.Uint64("malicious-seed-count", 400, "number of seeds that TestContradictoryMessagesPanicNoReplica runs")

// forger builds well-formed messages whose fields are near the target's own values, or extreme.
type forger struct {
	*rand.Rand
	group  *instantGroup
	target *Replica
}

func drawElement[T any](f forger, elements ...T) T { return elements[f.IntN(len(elements))] }

func (f forger) drawNumber(plausible ...uint64) uint64 {
	number := drawElement(f, plausible...)
	if f.IntN(4) > 0 {
		return number
	}
	return drawElement(f, number+1, number+1, number+2, number-1, 0, 1, maxCounter, math.MaxInt64, math.MaxUint64)
}

func (f forger) drawEntryID() entryID {
	r := f.target
	index := f.drawNumber(r.log.getLastIndex(), r.log.getLastIndex(), r.state.commit, r.log.base.index)
	return entryID{term: f.drawNumber(r.log.getTerm(index), r.state.term), index: index}
}

func (f forger) drawRaftID() uint64 {
	return f.drawNumber(append(f.target.membership.listMembers(), f.group.replicas[1+f.IntN(3)].state.id)...)
}

func (f forger) drawMembership(m membership) membership {
	for range f.IntN(3) {
		ids := drawElement(f, &m.voters, &m.learners)
		*ids = drawElement(f, nil, []uint64{f.drawRaftID()}, append(slices.Clone(*ids), f.drawRaftID()))
	}
	m.generation, m.version, m.removedVoter = f.drawNumber(m.generation), f.drawNumber(m.version), f.drawNumber(m.removedVoter)
	m.targetSet, m.activeSet, m.isProvisional = f.drawNumber(m.targetSet), f.drawNumber(m.activeSet), f.IntN(8) == 0
	return m
}

func (f forger) drawChange() []byte {
	change, next := &raftpb.ConfChangeV2{Transition: new(raftpb.ConfChangeTransition(f.drawNumber(0)))}, f.target.membership
	for range drawElement(f, 1, 1, 1, 0, 2, 3) {
		changeType, id := raftpb.ConfChangeType(f.drawNumber(0, 1, 2, 3)), f.drawRaftID()
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &changeType, NodeId: &id})
		next = f.target.membership.deriveNext(changeType, id)
	}
	change.Context = appendMembership([]byte{formatVersion}, drawElement(f, next, f.drawMembership(next)))
	data, err := proto.Marshal(change)
	if err != nil {
		f.group.t.Fatal(err)
	}
	return data
}

func (f forger) drawRaftMessage(sender uint64) [][]byte {
	r, previous := f.target, f.drawEntryID()
	m := &raftpb.Message{
		Type: new(drawElement(f, raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgSnap, raftpb.MsgHeartbeatResp, raftpb.MessageType(f.IntN(24)), raftpb.MessageType(f.IntN(24)))),
		From: &sender, To: new(r.state.id), Term: new(f.drawNumber(r.state.term, r.state.term, r.state.term+1)),
		LogTerm: &previous.term, Index: &previous.index, Commit: new(f.drawNumber(r.state.commit, previous.index+2)),
		Reject: new(f.IntN(3) == 0), RejectHint: new(f.drawEntryID().index),
		Context: drawElement(f, nil, binary.LittleEndian.AppendUint64(nil, f.drawNumber(1)), []byte("CampaignTransfer")),
	}
	if m.GetType() == raftpb.MsgSnap {
		point := ApplyPoint{Position: f.drawNumber(r.applied.Position), id: f.drawEntryID(), membership: f.drawMembership(r.membership)}
		m.Context = encodeSnapshot(point)
	}
	for range f.IntN(3) {
		m.Entries = append(m.Entries, drawElement(f,
			&raftpb.Entry{Term: new(f.drawNumber(m.GetTerm())), Data: drawElement(f, nil, []byte("proposal"))},
			&raftpb.Entry{Term: m.Term, Type: raftpb.EntryConfChangeV2.Enum(), Data: f.drawChange()}))
	}
	return encodeRaftMessage(f.drawNumber(r.state.generation), m)
}

func (f forger) drawReport(sender uint64) [][]byte {
	p := f.target.buildReport()
	p.id, p.purpose, p.nonce = sender, reportPurpose(f.IntN(3)), f.target.reports.nonce
	p.generation, p.term, p.last, p.committed = f.drawNumber(p.generation), f.drawNumber(p.term), f.drawEntryID(), f.drawEntryID()
	p.membership, p.pending = f.drawMembership(p.membership), drawElement(f, nil, []membership{f.drawMembership(p.membership)})
	for _, flag := range p.listFlags() {
		*flag = *flag != (f.IntN(4) == 0)
	}
	return encodeReport(p)
}

// sendForgedMessage sends one message in the name of another node, and lets the group run.
func (f forger) sendForgedMessage() {
	from := (f.target.config.Node+NodeID(f.IntN(2)))%3 + 1
	sender := drawElement(f, f.group.replicas[from].state.id, f.group.replicas[from].state.id, f.Uint64()<<16|uint64(from))
	parts := drawElement(f, f.drawRaftMessage, f.drawRaftMessage, f.drawRaftMessage, f.drawReport)(sender)
	_ = f.target.Receive(from, bytes.Join(parts, nil)) // most of them are invalid
	switch f.IntN(8) {
	case 0:
		f.target.Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("entry")}, Tag: 1})
	case 1:
		f.target.RequestRead(1)
	case 2:
		f.group.advanceTime(drawElement(f, busyTickInterval, time.Second, leaderSilenceTimeout))
	case 3:
		f.group.executeEffects()
	}
}

func TestContradictoryMessagesPanicNoReplica(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range *maliciousSeedCount {
		func() {
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("seed %d: panic: %v\n%s", seed, cause, debug.Stack())
				}
			}()
			f := forger{Rand: rand.New(rand.NewPCG(seed, 0)), group: newInstantGroup(t)}
			f.group.frames, f.group.mayDisagree = nil, true
			for range 20 {
				f.target = f.group.replicas[1+f.IntN(3)]
				for range 15 {
					f.sendForgedMessage()
				}
			}
		}()
	}
}
