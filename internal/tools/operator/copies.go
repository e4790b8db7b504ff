package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// replicationTimeout is how long a voting replica may take to reach a position that another one
	// has reported, before the positions between them count as under-replicated.
	replicationTimeout      = time.Second
	replicationPollInterval = 20 * time.Millisecond
)

// RangeCopies is an inclusive range of a shard's positions, and the nodes that report holding all of it.
type RangeCopies struct {
	From  uint64   `json:"from"`
	To    uint64   `json:"to"`
	Nodes []string `json:"nodes"`
}

// listUnderReplicated returns, in order, the ranges that fewer than expectedCount replicas hold.
func (s *ShardStatus) listUnderReplicated(expectedCount int) (ranges []RangeCopies) {
	boundaries := []uint64{entry.GenesisPosition, s.Position + 1}
	for _, replica := range s.Replicas {
		if replica.report != nil && replica.history != historyDiverged {
			boundaries = append(boundaries, min(replica.report.FirstPosition, s.Position+1), min(replica.latestPosition, s.Position)+1)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	for index, next := range boundaries[1:] {
		copies := RangeCopies{From: boundaries[index], To: next - 1, Nodes: s.listHolders(boundaries[index], next-1, historyEqual)}
		if len(copies.Nodes) == 0 {
			// No peer holds the range for a comparison, so these may be its last copies.
			copies.Nodes = s.listHolders(copies.From, copies.To, historyUnknown)
		}
		if len(copies.Nodes) < expectedCount {
			ranges = append(ranges, copies)
		}
	}
	return ranges
}

// listHolders returns the nodes whose replicas have history and hold the positions from to to.
func (s *ShardStatus) listHolders(from, to uint64, history historyMatch) []string {
	names := []string{}
	for _, replica := range s.Replicas {
		if replica.report != nil && replica.history == history && replica.report.FirstPosition <= from && to <= replica.latestPosition {
			names = append(names, replica.Name)
		}
	}
	return names
}

func (c RangeCopies) describeProblem(shard entry.ShardName, expectedCount int) Problem {
	problem := Problem{
		Code:    problemUnderReplicated,
		Message: fmt.Sprintf("positions %d to %d of %s have %d of %d copies, on nodes %v", c.From, c.To, shard, len(c.Nodes), expectedCount, c.Nodes),
		Remedy:  "stop none of those nodes and replace none of their disks; the other replicas copy the range while they run",
	}
	if len(c.Nodes) == 0 {
		problem.Message = fmt.Sprintf("no node that answers holds positions %d to %d of %s", c.From, c.To, shard)
		problem.Remedy = "start every node that has held the shard, with its own disk, and keep all disks and backups"
	}
	return problem
}

// refreshTrailingReplicas asks the nodes again whose voting replicas of shards trail, until they have
// reached the reported positions or replicationTimeout ends. The answers of one query round are not
// simultaneous, so under load they always differ.
func (s *clusterState) refreshTrailingReplicas(ctx context.Context, logClient *client.Client, shards ...registry.ShardDefinition) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	for {
		var nodes []entry.Node
		for _, shard := range shards {
			status := s.getShardStatus(shard)
			for _, replica := range status.Replicas {
				if replica.isVoting() && replica.latestPosition < status.Position && !containsNode(nodes, replica.node) {
					nodes = append(nodes, replica.node)
				}
			}
		}
		if len(nodes) == 0 || !wait.Sleep(ctx, replicationPollInterval) {
			return
		}
		maps.Copy(s.laterReports, fetchNodeStates(ctx, logClient, s.registry, nodes).reports)
	}
}

// checkHistoryOutlives fails if node may hold one of the last copies of a range: it has held that range,
// and no majority of the shard's present replicas reports it.
func (s *clusterState) checkHistoryOutlives(node entry.Node) error {
	for _, shard := range s.registry.ListShards() {
		var lastHeldPosition uint64
		for _, set := range shard.ReplicaSets {
			if slices.Contains(set.Nodes, node.Number) {
				lastHeldPosition = max(lastHeldPosition, set.EndPosition)
			}
		}
		expectedCount := len(listMembers(s.registry, shard))
		status := s.getShardStatus(shard)
		// With a leader, the shard ends earlier only after an accepted loss.
		if status.Leader == "" && status.Position < lastHeldPosition {
			status.UnderReplicated = append(status.UnderReplicated, RangeCopies{From: status.Position + 1, To: lastHeldPosition})
		}
		for _, copies := range status.UnderReplicated {
			if copies.From <= lastHeldPosition && len(copies.Nodes) <= expectedCount/2 {
				return newUnsafeChangeError("node %s may hold one of the last copies of %s: %s; run 'chainlog status --wait' first",
					node.Name, shard.Name, copies.describeProblem(shard.Name, expectedCount).Message)
			}
		}
	}
	return nil
}
