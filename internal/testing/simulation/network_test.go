package simulation

import (
	"bytes"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

const maxNodeCount = 9

type frameKind int

const (
	framePing frameKind = iota
	frameReplica
	frameHead
)

// network carries frames between nodes. By default a link is ordered and lossless.
type network struct {
	cluster *cluster
	delay   time.Duration
	// faultProbability is the probability of each of loss, duplication and reordering for a frame.
	faultProbability float64
	links            [maxNodeCount + 1][maxNodeCount + 1]link
	// replicaFrameCount counts the frames that are not pings.
	replicaFrameCount int
}

type link struct {
	isBlocked bool
	// isHolding queues frames in held, as a stalled connection does.
	isHolding bool
	held      []func()
	// lastArrivalAt keeps the link's frames in order.
	lastArrivalAt time.Duration
}

func (w *network) sendMessages(sender *process, kind frameKind, messages []replica.Message) {
	for _, message := range messages {
		w.replicaFrameCount++
		w.sendFrame(sender, message.To, kind, bytes.Join(message.Parts, nil))
	}
}

func (w *network) sendFrame(sender *process, to replica.NodeID, kind frameKind, frame []byte) {
	c, from := w.cluster, sender.node.id
	l, addressee := &w.links[from][to], c.getNode(to).process
	deliver := func() {
		// A frame outlives its sender, or its receiver while it is in the sender's queue, but not both.
		if receiver := c.getNode(to).process; receiver != nil && (receiver == addressee || sender.node.process == sender) {
			receiver.run(func() { receiver.receiveFrame(from, kind, frame) })
		}
	}
	delay := c.drawDuration(w.delay/2, w.delay) + sender.node.linkDelay + c.getNode(to).linkDelay
	switch draw := c.random.Float64(); {
	case l.isBlocked:
		return
	case l.isHolding:
		l.held = append(l.held, deliver)
		return
	case draw < w.faultProbability:
		if kind != framePing {
			c.schedule(c.drawDuration(0, time.Second), func() { sender.run(func() { sender.monitor.ReportLoss(to) }) })
		}
		return
	case draw < 2*w.faultProbability:
		c.schedule(c.drawDuration(0, 3*time.Second), deliver)
	case draw < 3*w.faultProbability:
		c.schedule(c.drawDuration(0, drawElement(c, []time.Duration{10 * time.Millisecond, 3 * time.Second})), deliver)
		return
	}
	sentAt := sender.node.egress.reserve(c.now, len(frame))
	l.lastArrivalAt = max(l.lastArrivalAt, c.getNode(to).ingress.reserve(sentAt, len(frame))+delay)
	c.schedule(l.lastArrivalAt-c.now, deliver)
}

// blockLink drops what from sends to to.
func (w *network) blockLink(from, to *node) {
	w.cluster.tracef("link %d -> %d is blocked", from.id, to.id)
	w.links[from.id][to.id].isBlocked = true
}

// holdLink delays what from sends to to until the link is restored.
func (w *network) holdLink(from, to *node) {
	w.cluster.tracef("link %d -> %d is held", from.id, to.id)
	w.links[from.id][to.id].isHolding = true
}

func (w *network) restoreLink(from, to *node) {
	l := &w.links[from.id][to.id]
	if !l.isBlocked && !l.isHolding {
		return
	}
	w.cluster.tracef("link %d -> %d is restored", from.id, to.id)
	for _, deliver := range l.held {
		w.cluster.schedule(0, deliver)
	}
	if sender := from.process; sender != nil && l.isBlocked {
		sender.run(func() { sender.monitor.ReportLoss(to.id) })
	}
	*l = link{lastArrivalAt: l.lastArrivalAt}
}

func (w *network) disconnectPair(a, b *node) {
	w.blockLink(a, b)
	w.blockLink(b, a)
}

func (w *network) connectPair(a, b *node) {
	w.restoreLink(a, b)
	w.restoreLink(b, a)
}

func (w *network) isolateNode(n *node) {
	for _, other := range n.listOthers() {
		w.disconnectPair(n, other)
	}
}

func (w *network) restoreAllLinks() {
	for _, from := range w.cluster.nodes {
		for _, to := range from.listOthers() {
			w.restoreLink(from, to)
		}
	}
}
