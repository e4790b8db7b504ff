package node

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
)

const (
	// A second process of a peer is a problem once it has been refused for duplicateReportDelay, and
	// until it has not connected for as long. A restart is refused for less.
	duplicateReportDelay = time.Second
	// maxIncarnation keeps a faulty peer from making an incarnation overflow.
	maxIncarnation = 1 << 63
)

// peerProcesses tracks which process runs as each peer.
type peerProcesses struct {
	mutex  sync.Mutex
	byNode map[uint16]peerProcess
	// sharedIncarnations are those in the last frameIncarnations that this node built.
	sharedIncarnations map[uint16]uint64
}

type peerProcess struct {
	acceptedID, refusedID         uint64
	firstRefusedAt, lastRefusedAt time.Time
}

// acceptProcess reports whether the process with id may run as a node. isAlive describes the last accepted one.
func (p *peerProcesses) acceptProcess(node uint16, id uint64, isAlive bool) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byNode == nil {
		p.byNode = map[uint16]peerProcess{}
	}
	process := p.byNode[node]
	switch {
	case !isAlive || id == process.acceptedID:
		process = peerProcess{acceptedID: id}
	case id == process.refusedID:
		process.lastRefusedAt = time.Now()
	default:
		process.refusedID, process.firstRefusedAt = id, time.Now()
	}
	p.byNode[node] = process
	return process.acceptedID == id
}

// findDuplicate returns a node that runs twice, or 0.
func (p *peerProcesses) findDuplicate() uint16 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for node, process := range p.byNode {
		if process.lastRefusedAt.Sub(process.firstRefusedAt) > duplicateReportDelay && time.Since(process.lastRefusedAt) < duplicateReportDelay {
			return node
		}
	}
	return 0
}

func (n *Node) checkDuplicatePeers() {
	var err error
	if duplicate, isListed := n.registry.GetVersion().GetNode(n.peerProcesses.findDuplicate()); isListed {
		err = fmt.Errorf("two processes run as node %s, and this node refuses the later one", duplicate.Name)
	}
	n.health.recordProblem(n.logger, problemDuplicateNode, err)
}

// BuildHello implements peer.Handler.
func (h *peerHandler) BuildHello(number uint16) peer.Hello {
	return peer.Hello{
		ProcessID: h.processID, Incarnation: h.env.Log.GetIdentity().Incarnation,
		RecipientIncarnation: h.env.Log.GetPeerIncarnation(number), AcceptsPreface: true,
	}
}

// CheckHellos implements peer.Handler. A node's replicas confirm a new disk epoch only with the answers of
// all other voters, which have then recorded its incarnation. So no voter accepts a copy of the data
// directory from before that epoch, even if the copy's own restart marker confirms it.
func (h *peerHandler) CheckHellos(ctx context.Context, number uint16, sent, received peer.Hello) error {
	isSuperseded := received.RecipientIncarnation > sent.Incarnation
	if isSuperseded && received.RecipientIncarnation < maxIncarnation {
		select {
		case h.newerIncarnations <- received.RecipientIncarnation:
		default: // The next connection repeats it.
		}
	}
	switch recorded := h.env.Log.GetPeerIncarnation(number); {
	case isSuperseded:
		return fmt.Errorf("this node's data_directory has incarnation %d, but the peer has recorded %d", sent.Incarnation, received.RecipientIncarnation)
	case received.Incarnation < recorded:
		return fmt.Errorf("the peer's data_directory has incarnation %d, but this node has recorded %d", received.Incarnation, recorded)
	case !h.peerProcesses.acceptProcess(number, received.ProcessID, h.env.Monitor.GetPeer(number).IsAlive):
		return fmt.Errorf("another process is connected as node number %d", number)
	}
	if err := h.env.Log.RecordPeerIncarnation(ctx, number, received.Incarnation); err != nil {
		return err
	}
	h.shareIncarnations(nil)
	return nil
}

// shareIncarnations records received, and sends all known incarnations ahead of any later message. So a
// replica that joins a shard knows those of its leader, even of a node that it has never met.
func (h *peerHandler) shareIncarnations(received map[uint16]uint64) {
	p := &h.peerProcesses
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := h.env.Log.MergePeerIncarnations(received)
	if maps.Equal(known, p.sharedIncarnations) {
		return
	}
	p.sharedIncarnations = known
	for number, incarnation := range known {
		h.env.Network.SetMinIncarnation(number, incarnation)
	}
	encoded, _ := json.Marshal(known) // integers always encode
	h.env.Network.SetPreface(peer.Message{Type: frameIncarnations, Parts: [][]byte{encoded}})
}

func (h *peerHandler) receiveIncarnations(payload []byte) error {
	var received map[uint16]uint64
	if err := json.Unmarshal(payload, &received); err != nil {
		return entry.Errorf(entry.CodeMalformedFrame, "decode the peer's incarnations: %v", err)
	}
	maps.DeleteFunc(received, func(number uint16, incarnation uint64) bool {
		return number == h.env.Self || incarnation >= maxIncarnation
	})
	h.shareIncarnations(received)
	return nil
}

// runEpochRenewal makes every replica unconfirmed when a peer knows a later copy of the data directory.
func (n *Node) runEpochRenewal(ctx context.Context) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case incarnation := <-n.newerIncarnations:
			if incarnation > n.env.Log.GetIdentity().Incarnation {
				n.logger.Warn("this node has run on another copy of data_directory; its replicas are unconfirmed until their peers answer")
				n.env.Network.Reconnect(func() { err = n.renewEpoch(incarnation) })
			}
		}
	}
	return err
}

// renewEpoch cannot be cancelled, since no replica may use the new incarnation under its old epoch.
func (n *Node) renewEpoch(minIncarnation uint64) error {
	err := n.env.Log.RenewEpoch(n.failure, minIncarnation)
	for _, hosted := range n.listShards() {
		<-hosted.UpdateDiskEpoch()
	}
	return err
}
