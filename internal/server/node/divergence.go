package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// peerHistory is another replica's report.
type peerHistory struct {
	node   entry.Node
	status *api.ShardStatus
}

// divergence is a majority of a shard's replicas that shares a chain hash which this node's replica lacks.
type divergence struct {
	position  uint64
	nodeNames []string
	// isIntact is set if a majority among them holds its whole history, and so needs no record from this replica.
	isIntact bool
}

// checkDivergence fails if hosted votes in a Raft group whose majority has derived other records from the same entries.
// Its acknowledgements then commit entries whose heads it cannot sign. It also checks a replica whose quarantine was interrupted.
func (n *Node) checkDivergence(ctx context.Context, hosted *hostedShard) (canQuarantine bool, _ error) {
	isInterrupted := n.isQuarantineInterrupted(hosted)
	if !isInterrupted && !hosted.MayHaveDiverged() {
		return false, nil
	}
	name, replicas := hosted.GetName(), n.registry.GetVersion().ListReplicaNodes(hosted.GetName())
	requiredCount := len(replicas)/2 + 1
	livePeers := slices.DeleteFunc(hosted.ListLivePeers(), func(peer entry.Node) bool { return !slices.Contains(replicas, peer) })
	if len(livePeers) < requiredCount {
		return false, nil
	}
	var peers []peerHistory
	for _, peer := range livePeers {
		status := findShardStatus(n.fetchStatusWithin(ctx, peer, &api.GetStatusRequest{Shards: []string{string(name)}}, chainHashTimeout), name)
		// Epochs order the histories of different groups, and a majority of abandoned replicas must not displace a recovered one.
		if status.GetLeader() != "" && status.Epoch >= hosted.GetEpochNumber() && (isInterrupted || slices.Contains(status.Voters, n.config.Name)) {
			peers = append(peers, peerHistory{peer, status})
		}
	}
	found := findDivergence(peers, requiredCount, hosted.GetApplied().Position, hosted.GetStore().GetChainHash, func(peer entry.Node, position uint64) (entry.Hash, error) {
		chainHash, err := n.fetchChainHash(ctx, peer, name, position)
		if err != nil {
			return entry.Hash{}, err
		}
		return transport.DecodeHash("chain_hash", chainHash)
	})
	if found == nil {
		return false, nil
	}
	return found.isIntact, fmt.Errorf("the replica of %s on node %s has another chain hash at position %d than nodes %v", name, n.config.Name, found.position, found.nodeNames)
}

// isQuarantineInterrupted reports whether hosted, a current replica, has left its Raft group for a quarantine, but still has its records.
func (n *Node) isQuarantineInterrupted(hosted *hostedShard) bool {
	_, isInGroup := hosted.GetGroupEpochNumber()
	definition, _ := n.registry.GetVersion().GetShard(hosted.GetName())
	return !isInGroup && definition.HasReplicaOn(n.env.Self) && hosted.GetStore().IsMarkedDiverged()
}

// findDivergence returns nil unless requiredCount peers share a chain hash that differs from this replica's, at a position
// up to ownPosition that their majority-signed heads cover.
func findDivergence(peers []peerHistory, requiredCount int, ownPosition uint64,
	getOwnHash func(position uint64) (entry.Hash, error), fetchPeerHash func(peer entry.Node, position uint64) (entry.Hash, error),
) *divergence {
	slices.SortStableFunc(peers, func(a, b peerHistory) int { return cmp.Compare(b.status.HeadPosition, a.status.HeadPosition) })
	for peerCount := requiredCount; peerCount <= len(peers); peerCount++ {
		position := min(ownPosition, peers[peerCount-1].status.HeadPosition)
		if position == 0 {
			return nil
		}
		ownHash, err := getOwnHash(position)
		if err != nil {
			return nil
		}
		holderNames, intactCounts := map[entry.Hash][]string{}, map[entry.Hash]int{}
		for _, peer := range peers[:peerCount] {
			if chainHash, err := fetchPeerHash(peer.node, position); err == nil && chainHash != ownHash {
				if holderNames[chainHash] = append(holderNames[chainHash], peer.node.Name); hasIntactHistory(peer.status) {
					intactCounts[chainHash]++
				}
			}
		}
		for chainHash, names := range holderNames {
			if isIntact := intactCounts[chainHash] >= requiredCount; isIntact || len(names) >= requiredCount && peerCount == len(peers) {
				return &divergence{position, names, isIntact}
			}
		}
	}
	return nil
}
