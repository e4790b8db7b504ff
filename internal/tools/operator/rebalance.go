package operator

import (
	"cmp"
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// PlanRebalance returns the open moves, followed by moves that even out the replica counts of the
// nodes that answer, as far as their failure domains, releases and object stores allow.
func (o *Operator) PlanRebalance(ctx context.Context) ([]Move, error) {
	cluster, err := fetchCountryState(ctx, o.Client, o.Country)
	if err != nil {
		return nil, err
	}
	var moves []Move
	for _, shard := range cluster.registry.ListShards() {
		if move, isOpen := findOpenMove(cluster.registry, shard); isOpen {
			moves = append(moves, move)
		}
	}
	return append(moves, cluster.planRebalance()...), nil
}

// planRebalance terminates because each move lowers the sum of the squared replica counts.
func (s *clusterState) planRebalance() []Move {
	state, placer := s.registry, s.newPlacer()
	shards := state.ListShards()
	members := make([][]entry.Node, len(shards))
	for index, shard := range shards {
		members[index] = listMembers(state, shard)
	}
	counts := placer.ReplicaCounts
	nodes := slices.DeleteFunc(placer.Nodes, func(node entry.Node) bool { return node.Draining })
	moveOneReplica := func(from, to entry.Node) (Move, bool) {
		for index, current := range members {
			moved := append(removeNode(current, from), to)
			if containsNode(current, from) && !containsNode(current, to) && provision.CheckPlacement(moved) == nil && s.checkNodeSupport(shards[index], to) == nil {
				members[index] = moved
				counts[from.Number]--
				counts[to.Number]++
				return Move{shards[index].Name, from.Name, to.Name}, true
			}
		}
		return Move{}, false
	}
	planNextMove := func() (Move, bool) {
		slices.SortStableFunc(nodes, func(a, b entry.Node) int { return cmp.Compare(counts[a.Number], counts[b.Number]) })
		for _, from := range slices.Backward(nodes) {
			for _, to := range nodes {
				if counts[from.Number] <= counts[to.Number]+1 {
					break
				}
				if move, found := moveOneReplica(from, to); found {
					return move, true
				}
			}
		}
		return Move{}, false
	}
	var moves []Move
	for move, found := planNextMove(); found; move, found = planNextMove() {
		moves = append(moves, move)
	}
	return moves
}
