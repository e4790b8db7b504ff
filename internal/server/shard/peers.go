package shard

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/history"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// peerDirectory describes and reaches the nodes of one shard, by the node's registry and Monitor.
type peerDirectory struct {
	env  *Environment
	name entry.ShardName
}

func (d peerDirectory) getNodeName(number replica.NodeID) string {
	if node, found := d.env.GetRegistry().GetNode(number); found {
		return node.Name
	}
	return fmt.Sprintf("#%d", number)
}

func (d peerDirectory) listNodeNames(numbers []replica.NodeID) []string {
	names := make([]string, len(numbers))
	for i, number := range numbers {
		names[i] = d.getNodeName(number)
	}
	return names
}

func (d peerDirectory) buildLeaderHint(current *status) *api.LeaderHint {
	node, _ := d.env.GetRegistry().GetNode(current.Leader)
	return &api.LeaderHint{Node: node.Name, Address: node.Address, Term: current.Term}
}

func (d peerDirectory) describePeerState(current replica.Status, node replica.NodeID) string {
	switch {
	case !d.env.Monitor.GetPeer(node).IsAlive:
		return stateUnreachable
	case node == current.Leader:
		return stateLeader
	case slices.Contains(current.Learners, node):
		return stateLearner
	case slices.Contains(current.Voters, node):
		return stateFollower
	}
	return replica.StateStale.String()
}

// ListLivePeers returns the other nodes that hold or held the shard and are alive.
func (d peerDirectory) ListLivePeers() (nodes []entry.Node) {
	state := d.env.GetRegistry()
	definition, _ := state.GetShard(d.name)
	for _, set := range definition.ReplicaSets {
		for _, number := range set.Nodes {
			node, found := state.GetNode(number)
			if found && number != d.env.Self && !slices.Contains(nodes, node) && d.env.Monitor.GetPeer(number).IsAlive {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (d peerDirectory) connectPeers(nodes []entry.Node) []history.Peer {
	peers := make([]history.Peer, len(nodes))
	for i, node := range nodes {
		peers[i] = history.RemotePeer{NodeName: node.Name, Shard: d.name, Service: d.env.GetPeerClient(node)}
	}
	return peers
}

// findCompletePeer returns one of the live nodes among voters that serves the shard's whole history
// through position, or 0.
func (d peerDirectory) findCompletePeer(ctx context.Context, voters []replica.NodeID, position uint64) replica.NodeID {
	nodes := d.ListLivePeers()
	for i, peer := range d.connectPeers(nodes) {
		if !slices.Contains(voters, nodes[i].Number) {
			continue
		}
		if _, _, err := peer.ReadPage(ctx, entry.GenesisPosition, entry.GenesisPosition, position); err == nil {
			return nodes[i].Number
		}
	}
	return 0
}
