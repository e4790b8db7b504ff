package simulation

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// process does what the real node does around one Replica: it obeys the effects and decides nothing.
type process struct {
	node    *node
	monitor *replica.Monitor
	// replica, applier and collector are nil while the node is in no open replica set.
	replica   *replica.Replica
	applier   *replica.Applier
	collector *replica.HeadCollector
	// backlog holds the events that arrived during a pause.
	backlog  []func()
	tickAt   time.Duration
	sessions [maxNodeCount + 1]uint64

	// unsynced holds the Writes after syncedSequence. recoveredCount records precede the first Write,
	// and deletedCount of all records have been deleted.
	unsynced                      [][]byte
	syncedSequence, releasedWrite uint64
	recoveredCount, deletedCount  int
	isSyncing, isStoring          bool

	records       []verifier.Record
	batches       []replica.Batch
	isCatchingUp  bool
	isDirty       bool
	publishedSize uint64
	// isApplierStalled holds batches back, as a full disk does.
	isApplierStalled bool
}

func startProcess(n *node) *process {
	p := &process{node: n}
	p.monitor = replica.NewMonitor(n.id, p.readClock)
	c := n.cluster
	c.schedule(0, func() { p.run(p.openOrRemoveShard) })
	p.repeat(replica.PingInterval, replica.PingInterval, p.ping)
	p.repeat(20*time.Millisecond, 600*time.Millisecond, p.updatePlacement)
	p.repeat(20*time.Millisecond, 1500*time.Millisecond, p.maintainDisk)
	return p
}

func (p *process) readClock() replica.Time {
	now := p.node.cluster.now
	return replica.Time{Monotonic: now, Wall: logtest.StartTimestamp + (now + p.node.clockError).Microseconds()}
}

// run executes action and its effects, later if the process is paused and never if it has ended.
func (p *process) run(action func()) {
	if p.node.process != p {
		return
	}
	if p.node.isPaused() || len(p.backlog) > 0 {
		if p.backlog = append(p.backlog, action); len(p.backlog) == 1 {
			p.node.cluster.schedule(0, p.drainBacklog)
		}
		return
	}
	action()
	p.executeEffects()
}

func (p *process) drainBacklog() {
	if p.node.process == p && p.node.isPaused() {
		p.node.cluster.schedule(min(p.node.pausedUntil-p.node.cluster.now, 20*time.Millisecond), p.drainBacklog)
		return
	}
	backlog := p.backlog
	p.backlog = nil
	for _, action := range backlog {
		p.run(action)
	}
}

// runAfter is run for an action that belongs to the current Replica.
func (p *process) runAfter(delay time.Duration, action func()) {
	owner := p.replica
	p.node.cluster.schedule(delay, func() {
		p.run(func() {
			if p.replica == owner {
				action()
			}
		})
	})
}

func (p *process) repeat(minDelay, maxDelay time.Duration, action func()) {
	c := p.node.cluster
	var iterate func()
	iterate = func() {
		action()
		c.schedule(c.drawDuration(minDelay, maxDelay), func() { p.run(iterate) })
	}
	c.schedule(c.drawDuration(0, minDelay), func() { p.run(iterate) })
}

func (p *process) ping() {
	p.monitor.Tick()
	for _, other := range p.node.cluster.nodes {
		if other != p.node {
			p.node.cluster.network.sendFrame(p, other.id, framePing, p.monitor.EncodePing(other.id))
		}
	}
}

// updatePlacement lets the node's registry catch up.
func (p *process) updatePlacement() {
	n := p.node
	if known, current := n.disk.placement.Sets, n.cluster.placement.Sets; &known[0] == &current[0] || n.isRegistryFrozen {
		return
	}
	n.disk.placement = n.cluster.placement
	p.openOrRemoveShard()
	if p.replica != nil {
		p.replica.SetPlacement(n.disk.placement)
		p.updateCollector()
	}
}

func (p *process) openOrRemoveShard() {
	n := p.node
	isMember := slices.ContainsFunc(n.disk.placement.Sets, func(set replica.ReplicaSet) bool {
		return set.EndPosition == 0 && slices.Contains(set.Nodes, n.id)
	})
	switch {
	case isMember && p.replica == nil:
		p.openShard()
	case !isMember:
		if p.replica != nil {
			n.cluster.tracef("node %d removes its replica", n.id)
			p.applyBatches()
			p.replica.Close()
			p.answerRequests(p.replica.TakeEffects())
		}
		*p = process{node: n, monitor: p.monitor, backlog: p.backlog}
		n.disk.records, n.disk.stored, n.disk.applyState, n.disk.isNew, n.pageCache = nil, nil, nil, false, nil
	}
}

func (p *process) openShard() {
	n, c, shard := p.node, p.node.cluster, getFixture()
	var err error
	if p.applier, err = replica.NewApplier(shard.id, n.disk.applyState); err != nil {
		c.failf("node %d: %v", n.id, err)
	}
	config := replica.Config{
		Node: n.id, ShardID: shard.id, Genesis: shard.genesis, Placement: n.disk.placement, Monitor: p.monitor, Clock: p.readClock,
		DiskEpoch: n.disk.epoch, TrustDisk: c.options.trustsDisks, Records: n.disk.records, Point: p.applier.GetPoint(),
		IsNew: n.disk.isNew, HasLostWrites: n.disk.hasLostWrites, RetainedBytes: c.options.retainedBytes,
		// Nodes with odd numbers send every bundle to all voters.
		MinSharedBytes: int(n.id % 2),
	}
	binary.BigEndian.PutUint64(config.Seed[:], c.random.Uint64())
	if c.options.trace != nil {
		config.Logger = slog.New(slog.NewTextHandler(traceWriter{n}, nil))
	}
	if p.replica, err = replica.New(config); err != nil {
		c.failf("node %d: %v", n.id, err)
	}
	p.records, p.recoveredCount = slices.Clip(n.disk.stored), len(n.disk.records)
	p.collector = replica.NewHeadCollector(replica.HeadConfig{Node: n.id, Origin: shard.origin, Signer: shard.nodeSigners[n.id], Monitor: p.monitor})
	p.updateCollector()
	p.signHead()
}

type traceWriter struct{ node *node }

func (w traceWriter) Write(line []byte) (int, error) {
	_, message, _ := strings.Cut(strings.TrimSpace(string(line)), " msg=")
	w.node.cluster.tracef("    node %d: %s", w.node.id, message)
	return len(line), nil
}

func (p *process) receiveFrame(from replica.NodeID, kind frameKind, frame []byte) {
	p.monitor.ObserveTraffic(from)
	var err error
	switch {
	case kind == framePing:
		err = p.monitor.ReceivePing(from, frame)
	case p.replica == nil:
	case kind == frameReplica:
		err = p.replica.Receive(from, frame)
	default:
		var effects replica.HeadEffects
		effects, err = p.collector.Receive(from, frame)
		p.executeHeadEffects(effects)
	}
	if err != nil {
		p.node.cluster.failf("node %d rejected a frame: %v", p.node.id, err)
	}
}

func (p *process) executeEffects() {
	if p.replica == nil {
		return
	}
	c := p.node.cluster
	select {
	case <-p.monitor.GetChanges():
		p.replica.Tick()
		p.resendHeads()
	default:
	}
	effects := p.replica.TakeEffects()
	c.network.sendMessages(p, frameReplica, effects.Messages)
	for _, write := range effects.Writes {
		p.unsynced = append(p.unsynced, bytes.Join(write.Parts, nil))
	}
	p.releasedWrite = effects.ReleasedWrite
	p.syncWAL()
	p.queueBatches(effects.Batches)
	if effects.NeedsStore {
		p.storeState()
	}
	if effects.Snapshot != nil {
		p.catchUp(*effects.Snapshot)
	}
	if effects.StatusChanged {
		c.checker.checkStatus(p.node)
		p.updateCollector()
	}
	p.answerRequests(effects)
	p.scheduleTick()
}

func (p *process) scheduleTick() {
	interval := p.replica.GetTickInterval()
	tickAt := p.node.cluster.now + interval
	if p.tickAt != 0 && p.tickAt <= tickAt {
		return
	}
	p.tickAt = tickAt
	p.runAfter(interval, func() {
		if p.tickAt == tickAt {
			p.tickAt = 0
			p.replica.Tick()
		}
	})
}

func (p *process) answerRequests(effects replica.Effects) {
	for _, failure := range effects.Failures {
		failure.Tag.(*request).finish(response{err: failure.Err, wasProposed: failure.WasProposed})
	}
	for _, read := range effects.Reads {
		read.Tag.(*request).finish(response{position: read.Position, err: read.Err})
	}
	for _, recovery := range effects.Recoveries {
		recovery.Tag.(*request).finish(response{err: recovery.Err, bestNode: recovery.BestNode, plan: recovery.Plan})
	}
}

func (p *process) updateCollector() {
	p.executeHeadEffects(p.collector.SetPlacement(p.node.disk.placement, p.replica.GetStatus().ActiveSet, getFixture().nodeKeys))
}

func (p *process) signHead() {
	v := p.applier.GetVerifier()
	p.executeHeadEffects(p.collector.AddLocal(v.GetPosition(), v.ComputeRoot()))
}

func (p *process) resendHeads() {
	for _, other := range p.node.listOthers() {
		if session := p.monitor.GetPeer(other.id).Session; session != p.sessions[other.id] {
			p.sessions[other.id] = session
			p.executeHeadEffects(p.collector.Resend(other.id))
		}
	}
}

func (p *process) executeHeadEffects(effects replica.HeadEffects) {
	p.node.cluster.network.sendMessages(p, frameHead, effects.Messages)
	if effects.Head != nil {
		p.node.cluster.checker.checkHead(p, *effects.Head)
		p.publishedSize = effects.Head.Size
	}
}
