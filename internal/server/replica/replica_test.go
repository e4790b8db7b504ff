package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// Package simulation tests the protocol. The tests here need neither faults nor real entries.

// instantGroup runs three Replicas with a network and disks that take no time and copy nothing but
// each frame. Its Appliers only acknowledge, so it isolates the cost of the Raft half.
type instantGroup struct {
	t        testing.TB
	now      time.Duration
	replicas [4]*Replica
	// frames, if not nil, collects what node 1 sends.
	frames [][]byte
	// isolatedNode receives nothing. snapshotCount counts the snapshots that were emitted.
	isolatedNode  NodeID
	snapshotCount int
	// snapshotDelay is how long a snapshot takes, and installAt when the pending one is installed.
	snapshotDelay time.Duration
	installAt     [4]time.Duration
	// stalledNode reports no Write as durable.
	stalledNode NodeID
	// mayDisagree allows replicas to reject each other's messages, and to exchange them without end.
	mayDisagree bool
}

func newInstantGroup(t testing.TB) *instantGroup {
	g, log := &instantGroup{t: t, frames: [][]byte{}}, logtest.NewLog(t)
	clock := func() Time { return Time{Monotonic: g.now, Wall: logtest.StartTimestamp + g.now.Microseconds()} }
	for node := NodeID(1); node <= 3; node++ {
		monitor := NewMonitor(node, clock)
		for peer := NodeID(1); peer <= 3; peer++ {
			if err := monitor.ReceivePing(peer, appendNumbers([]byte{formatVersion, reservedFlagMask}, uint64(clock().Wall), 0)); err != nil {
				t.Fatal(err)
			}
		}
		var err error
		g.replicas[node], err = New(Config{
			Node: node, ShardID: log.ID, Genesis: log.GetRecord(1).Data, Monitor: monitor, Clock: clock, Seed: [32]byte{byte(node)},
			Placement: Placement{Sets: []ReplicaSet{{Number: 1, Nodes: []NodeID{1, 2, 3}, StartPosition: 1}}},
			DiskEpoch: 1, IsNew: true, Point: decodeApplier(t, log.ID, nil).GetPoint(),
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 30 {
		g.advanceTime(busyTickInterval)
	}
	if status := g.replicas[1].GetStatus(); !status.AcceptsAppends || len(status.Voters) != 3 {
		t.Fatalf("node 1 has status %+v, expected a leader of three voters", status)
	}
	return g
}

func (g *instantGroup) advanceTime(duration time.Duration) {
	g.now += duration
	for _, r := range g.replicas[1:] {
		r.Tick()
	}
	g.executeEffects()
}

func (g *instantGroup) executeEffects() {
	for round, isBusy := 0, true; isBusy && (round < 50 || !g.mayDisagree); round++ {
		isBusy = false
		for _, r := range g.replicas[1:] {
			effects := r.TakeEffects()
			isBusy = isBusy || len(effects.Messages)+len(effects.Writes)+len(effects.Batches) > 0 || effects.Snapshot != nil
			g.deliverMessages(r.config.Node, effects.Messages)
			if count := len(effects.Writes); count > 0 && r.config.Node != g.stalledNode {
				r.ReportDurable(effects.Writes[count-1].Sequence)
			}
			for _, batch := range effects.Batches {
				point := ApplyPoint{Position: batch.id.index, id: batch.id, membership: batch.membership}
				r.ReportApplied(Progress{point: point})
				r.ReportStored(point)
			}
			installAt := &g.installAt[r.config.Node]
			if effects.Snapshot != nil {
				g.snapshotCount++
				*installAt = g.now + g.snapshotDelay
			}
			if r.snapshot != nil && r.snapshot.isEmitted && g.now >= *installAt {
				r.ReportSnapshot(true)
			}
		}
	}
}

func (g *instantGroup) deliverMessages(from NodeID, messages []Message) {
	for _, message := range messages {
		if message.To == 0 || message.To > 3 || message.To == g.isolatedNode {
			continue
		}
		frame := bytes.Join(message.Parts, nil)
		if g.frames != nil && from == 1 {
			g.frames = append(g.frames, frame)
		}
		if err := g.replicas[message.To].Receive(from, frame); err != nil && !g.mayDisagree {
			g.t.Fatal(err)
		}
	}
}

func TestMalformedMessagesAreRejectedWithoutEffect(t *testing.T) {
	g := newInstantGroup(t)
	follower := g.replicas[2]
	for _, frame := range g.frames {
		for size := range len(frame) {
			if follower.Receive(1, frame[:size]) == nil {
				t.Fatalf("the first %d of %d bytes were accepted", size, len(frame))
			}
		}
		if follower.Receive(3, frame) == nil {
			t.Fatal("node 3 could send a message of node 1")
		}
	}
	if effects := follower.TakeEffects(); len(effects.Messages)+len(effects.Writes) > 0 || effects.StatusChanged {
		t.Errorf("rejected messages had effects %+v", effects)
	}
}

func TestCloseAnswersEveryPendingRequest(t *testing.T) {
	leader := newInstantGroup(t).replicas[1]
	prepared := &verifier.Prepared{Data: []byte("entry")}
	leader.Submit(Submission{Prepared: prepared, Tag: "proposed"})
	leader.TakeEffects()
	leader.Submit(Submission{Prepared: prepared, Tag: "queued"})
	leader.RequestRead("read")
	leader.Close()
	effects := leader.TakeEffects()
	if len(effects.Failures) != 2 || len(effects.Reads) != 1 || effects.Reads[0].Err == nil {
		t.Fatalf("effects are %+v, expected two failures and a failed read", effects)
	}
	for _, failure := range effects.Failures {
		isProposed := failure.Tag == "proposed"
		if failure.WasProposed != isProposed || (failure.Err.Code == entry.CodeOutcomeUnknown) != isProposed {
			t.Errorf("failure is %+v", failure)
		}
	}
}

func TestStoredEntriesLeaveMemory(t *testing.T) {
	g := newInstantGroup(t)
	g.replicas[1].Submit(Submission{Prepared: &verifier.Prepared{Data: []byte("content to erase")}, Tag: 1})
	for range 2*retentionPeriod/time.Second + 1 {
		g.advanceTime(time.Second)
	}
	for _, r := range g.replicas[1:] {
		if count := len(r.log.entries) + len(r.proposer.proposals) + len(r.proposer.buffer); count > 0 {
			t.Errorf("node %d still holds log content", r.config.Node)
		}
	}
}

func TestClockOfANodeWithTwoRaftIDsCountsOnce(t *testing.T) {
	leader := newInstantGroup(t).replicas[1]
	leader.membership.voters = []uint64{leader.state.id, 1<<16 | 2, 2<<16 | 2}
	ping := appendNumbers([]byte{formatVersion, reservedFlagMask}, uint64(leader.now.Wall+time.Hour.Microseconds()), 0)
	if err := leader.config.Monitor.ReceivePing(2, ping); err != nil {
		t.Fatal(err)
	}
	leader.refreshPeers()
	if timestamp, isKnown := leader.computeTimestamp(); !isKnown || timestamp != leader.now.Wall {
		t.Errorf("timestamp is %d (known: %t), expected the leader's %d", timestamp, isKnown, leader.now.Wall)
	}
}

func TestThreeVotersOfFiveConfirmADiskOnlyWithEveryNode(t *testing.T) {
	r := newInstantGroup(t).replicas[1]
	r.reports.discardReports()
	r.config.Placement.Sets = []ReplicaSet{{Number: 1, Nodes: []NodeID{1, 2, 3, 4, 5}, StartPosition: 1}}
	if missing := fmt.Sprint(r.reports.listMissingNodes()); missing != "[2 3 4 5]" {
		t.Errorf("the replica waits for nodes %s, expected [2 3 4 5]", missing)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, frame := range newInstantGroup(f).frames {
		f.Add(frame)
	}
	f.Add(encodeTestRecord(entryID{term: 1, index: 1}, 1, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = replayRecords([][]byte{data}, entryID{term: 1, index: 1})
		newReceivedProposal(entry.Hash{}, data).Prepare()
		d := newDecoder(data)
		var parts [][]byte
		if d.ReadUint8() == kindRaft {
			parts = encodeRaftMessage(d.readRaftMessage())
		} else {
			parts = encodeReport(d.readReport())
		}
		// Unknown flags and out-of-range types are dropped, so the encoding may differ from data.
		if encoded := bytes.Join(parts, nil); d.Finish() == nil && len(encoded) > len(data)+16 {
			t.Errorf("%d bytes were encoded again as %d", len(data), len(encoded))
		}
	})
}

// BenchmarkReplication reports the time that all three replicas together spend on one 700-byte entry.
func BenchmarkReplication(b *testing.B) {
	for _, batchSize := range []int{1, 40, 1000} {
		b.Run(fmt.Sprint("batch of ", batchSize), func(b *testing.B) {
			g := newInstantGroup(b)
			g.frames = nil
			submissions := make([]Submission, batchSize)
			for i := range submissions {
				submissions[i] = Submission{Prepared: &verifier.Prepared{Data: make([]byte, 700)}, Tag: i}
			}
			b.ReportAllocs()
			for b.Loop() {
				g.replicas[1].Submit(submissions...)
				g.advanceTime(busyTickInterval)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/entry")
		})
	}
}
