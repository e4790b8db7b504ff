package node

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
)

// The frame types of peer connections that the node handles itself.
const (
	// framePing carries replica.Monitor.EncodePing.
	framePing = shard.FrameNodeBase + iota
	// frameResend is empty. It says that the sender dropped messages that it had received.
	frameResend
	// framePreferLeader carries the 16-bit number of the node that should lead the frame's group.
	framePreferLeader
	// frameIncarnations carries a JSON object with the highest incarnation that the sender knows for each node number.
	frameIncarnations
)

// runLiveness pings the peers, and tells the replicas when one fails or returns. Its cost does not
// depend on the number of shards while nothing changes.
func (n *Node) runLiveness(ctx context.Context) error {
	ticker := time.NewTicker(replica.PingInterval)
	defer ticker.Stop()
	meter := cpuMeter{time.Now(), ReadCPUTime()}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
			// Pings can wait behind a large frame. In a saturated process, timers also run ahead of the goroutines that read them.
			for number := range n.env.Network.ListPeers() {
				if n.env.Network.PollInput(number) {
					n.env.Monitor.ObserveTraffic(number)
				}
			}
			n.env.Monitor.RecordCPUUtilization(meter.measureUtilization())
			n.env.Monitor.Tick()
			n.sendPings()
		case <-n.env.Monitor.GetChanges():
			for _, hosted := range n.shards.Load().byName {
				hosted.HandlePeerChange()
			}
			// A ping tells the peers whether this node hears them and will lead.
			n.sendPings()
		}
	}
}

func (n *Node) sendPings() {
	for number := range n.env.Network.ListPeers() {
		n.sendPing(number)
	}
}

func (n *Node) sendPing(to replica.NodeID) {
	n.env.Network.Send(to, peer.Message{Type: framePing, Parts: [][]byte{n.env.Monitor.EncodePing(to)}})
}

func (n *Node) requestResend(from replica.NodeID) {
	n.env.Network.Send(from, peer.Message{Type: frameResend})
}

// allowsGroup applies the allowlist to the messages of data shards. Pings and the registry's messages
// always pass, so that a mistaken allowlist can be corrected.
func (n *Node) allowsGroup(group uint64, address netip.Addr) bool {
	return group == 0 || n.env.AllowsAddress(address) || group == shard.ComputeGroup(getRegistryID(n.env.GetRegistry()))
}

// checkPeerAddresses fails if the allowlist keeps a shard's messages from one of its replicas.
func (n *Node) checkPeerAddresses() error {
	for _, hosted := range n.listShards() {
		for _, node := range n.registry.GetVersion().ListReplicaNodes(hosted.GetName()) {
			if address, isRefused := n.env.Network.FindRefusedAddress(node.Number, hosted.GetGroup()); isRefused {
				return fmt.Errorf("node %s has address %s, which is outside the allowlist, so it cannot replicate shard %s", node.Name, address, hosted.GetName())
			}
		}
	}
	return nil
}

// peerHandler is a Node as a peer.Handler.
type peerHandler Node

// HandleConnect implements peer.Handler.
func (h *peerHandler) HandleConnect(number uint16) {
	if node, isListed := h.registry.GetVersion().GetNode(number); isListed {
		h.credentials.replaceClient(getTarget(node))
	}
	h.env.Revocations.Refresher.RecordReconnect(number)
	(*Node)(h).sendPing(number)
	h.env.Monitor.ReportLoss(number)
}

// HandleDisconnect implements peer.Handler.
func (h *peerHandler) HandleDisconnect(number uint16) {
	h.env.Revocations.Refresher.RecordDisconnect(number)
	h.env.Monitor.ReportDisconnect(number)
}

// HandleOverflow implements peer.Handler.
func (h *peerHandler) HandleOverflow(number uint16) {
	h.metrics.droppedMessages.Inc()
	h.env.Monitor.ReportLoss(number)
}

// HandleMessage implements peer.Handler. It ignores a message for a shard that this node has not
// opened yet, or no longer holds.
func (h *peerHandler) HandleMessage(from uint16, frameType transport.FrameType, group uint64, payload []byte) error {
	hosted := h.shards.Load().byGroup[group]
	switch frameType {
	case framePing:
		return h.env.Monitor.ReceivePing(from, payload)
	case frameIncarnations:
		return h.receiveIncarnations(payload)
	case frameResend:
		h.env.Monitor.ReportLoss(from)
	case framePreferLeader:
		if hosted != nil && len(payload) == 2 {
			(*Node)(h).preferLeader(hosted, binary.BigEndian.Uint16(payload))
		}
	case shard.FrameRaft, shard.FrameHead:
		h.env.Monitor.ObserveTraffic(from)
		if hosted != nil && !hosted.Receive(from, frameType, payload) {
			h.metrics.droppedMessages.Inc()
			(*Node)(h).requestResend(from)
		}
	default:
		return entry.Errorf(entry.CodeMalformedFrame, "frame type %d is not one of the peer protocol", frameType)
	}
	return nil
}
