package operator

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// maxConcurrentMoves bounds the shards that are copied at once.
const maxConcurrentMoves = 4

// Move replaces one replica of a shard.
//
// It has two registry entries. The first opens a replica set with To in place of From, and the
// shard's leader then changes the Raft group to match. The second ends the old set, which lets
// From delete its copy, and so waits until To votes and holds the whole history. If From is down,
// To need not have indexed the part that is in the object store.
type Move struct {
	Shard entry.ShardName `json:"shard"`
	From  string          `json:"from"`
	To    string          `json:"to"`
}

// findOpenMove returns the move that the shard's two open replica sets describe.
func findOpenMove(state *registry.State, shard registry.ShardDefinition) (Move, bool) {
	openSets := shard.ListOpenSets()
	move := Move{Shard: shard.Name}
	for _, node := range state.ListReplicaNodes(shard.Name) {
		if !slices.Contains(openSets[0].Nodes, node.Number) {
			move.To = node.Name
		} else if !slices.Contains(openSets[len(openSets)-1].Nodes, node.Number) {
			move.From = node.Name
		}
	}
	return move, len(openSets) > 1
}

// MoveReplica carries out a move, after any that is open. If To is empty, it chooses a node. If
// From is empty too, it only finishes the open move.
func (o *Operator) MoveReplica(ctx context.Context, move Move) error {
	if err := o.finishOpenMove(ctx, move.Shard); err != nil || move.From == "" {
		return err
	}
	cluster, shard, err := o.fetchShardStateAfterElections(ctx, move.Shard)
	if err != nil {
		return err
	}
	members, isDone, err := cluster.planMembers(shard, move)
	if err != nil || isDone {
		return err
	}
	status := cluster.getShardStatus(shard)
	addition := entry.AddReplicaSet{
		Shard: shard.Name, Nodes: provision.ListNodeNumbers(members),
		StartPosition: max(status.Position, shard.ListOpenSets()[0].StartPosition),
	}
	if _, err := o.Client.Configure(ctx, o.Country, addition); err != nil {
		return fmt.Errorf("start moving %s from %s: %w", move.Shard, move.From, err)
	}
	return o.finishOpenMove(ctx, move.Shard)
}

// planMembers returns the shard's replica set after move, or the reason why move is not safe now.
func (s *clusterState) planMembers(shard registry.ShardDefinition, move Move) (members []entry.Node, isDone bool, err error) {
	from, err := FindNode(s.registry, move.From)
	if err != nil {
		return nil, false, err
	}
	current := listMembers(s.registry, shard)
	if !containsNode(current, from) {
		if move.To == "" || slices.Contains(listNames(current), move.To) {
			return nil, true, nil
		}
		return nil, false, entry.Errorf(entry.CodeNotFound, "%s has no replica on %s; its nodes are %v", shard.Name, move.From, listNames(current))
	}
	remaining := removeNode(current, from)
	if move.To == "" {
		placer := s.newPlacer()
		placer.Nodes = removeNode(placer.Nodes, from)
		members, err = placer.Place(remaining, len(current))
	} else {
		var to entry.Node
		if to, err = s.findAvailableNode(move.To, current); err == nil {
			members = slices.Concat(remaining, []entry.Node{to})
			err = provision.CheckPlacement(members)
		}
	}
	if err != nil {
		return nil, false, fmt.Errorf("move %s from %s: %w", shard.Name, move.From, err)
	}
	// With a majority of the old set and a new member that answers, the new set has one too.
	if status := s.getShardStatus(shard); status.Leader == "" {
		return nil, false, entry.Errorf(entry.CodeNoQuorum, "%s has no leader with a majority, so its replicas cannot change; see 'chainlog status %s'", shard.Name, shard.Name)
	}
	return members, false, nil
}

// findAvailableNode returns the named node if it can take a new replica beside members.
func (s *clusterState) findAvailableNode(name string, members []entry.Node) (entry.Node, error) {
	node, err := FindNode(s.registry, name)
	switch {
	case err != nil:
	case containsNode(members, node):
		err = newUnsafeChangeError("node %s already has a replica of the shard", name)
	case node.Draining:
		err = newUnsafeChangeError("node %s is draining; choose another, or run 'chainlog node drain %s %s --cancel'", name, s.registry.GetCountry(), name)
	case s.reports[node.Number] == nil:
		err = newUnsafeChangeError("node %s does not answer, so it cannot count towards a majority; start it first", name)
	}
	return node, err
}

// finishOpenMove ends the older of the shard's two open replica sets, if it has two.
func (o *Operator) finishOpenMove(ctx context.Context, name entry.ShardName) error {
	return o.waitUntil(ctx, func() (string, error) {
		cluster, shard, err := fetchShardState(ctx, o.Client, name)
		if err != nil {
			return "", err
		}
		move, isOpen := findOpenMove(cluster.registry, shard)
		if !isOpen {
			return "", nil
		}
		status, openSets := cluster.getShardStatus(shard), shard.ListOpenSets()
		if missing := status.findMissingStep(move, openSets[1]); missing != "" {
			return missing, nil
		}
		// The positions above may precede a replica's switch to the new set. These follow it, so
		// they cover every head that was published under the old one.
		if status, err = GetShardStatus(ctx, o.Client, name); err != nil || status.Leader == "" {
			return fmt.Sprintf("a leader of %s", name), err
		}
		if _, err := o.Client.Configure(ctx, o.Country, entry.EndReplicaSet{Shard: name, Index: openSets[0].Index, EndPosition: max(status.Position, openSets[1].StartPosition)}); err != nil {
			return "", fmt.Errorf("finish moving %s to %s: %w", name, move.To, err)
		}
		if o.OnMove != nil {
			o.OnMove(move)
		}
		return "", nil
	})
}

// isIndexingObjects reports whether all that the replica lacks is in the object store.
func (r ReplicaStatus) isIndexingObjects() bool {
	return r.report.GetFirstPosition() > entry.GenesisPosition && r.report.EvictedPosition+1 >= r.report.FirstPosition
}

// findMissingStep returns "" once newSet has taken over the shard, and otherwise what it lacks.
func (s *ShardStatus) findMissingStep(move Move, newSet registry.ReplicaSet) string {
	isOldNodeDown := slices.ContainsFunc(s.Replicas, func(replica ReplicaStatus) bool {
		return replica.Name == move.From && replica.State == StateUnreachable
	})
	for _, replica := range s.Replicas {
		isNew := replica.Name == move.To
		// An old node that is down has no index or snapshot to give up.
		needsCopies := isNew && (!isOldNodeDown || !replica.isIndexingObjects())
		switch {
		case isNew && !replica.isVoting():
			return fmt.Sprintf("the replica of %s on %s, which is %s", s.Shard, replica.Name, replica.State)
		case needsCopies && replica.report.FirstPosition > entry.GenesisPosition:
			return fmt.Sprintf("%s to copy %s below position %d", replica.Name, s.Shard, replica.report.FirstPosition)
		case needsCopies && replica.report.IsCopyingSnapshots:
			return fmt.Sprintf("%s to copy the view snapshots of %s", replica.Name, s.Shard)
		case replica.isVoting() && slices.Contains(newSet.Nodes, replica.node.Number) && replica.report.ActiveSetIndex != newSet.Index:
			return fmt.Sprintf("%s to sign heads of %s under the new replica set", replica.Name, s.Shard)
		case replica.State == StateLeader && replica.Name == move.From:
			return fmt.Sprintf("%s to hand over the leadership of %s", replica.Name, s.Shard)
		}
	}
	if s.Leader == "" || s.countVoting(newSet.Nodes) <= len(newSet.Nodes)/2 {
		return fmt.Sprintf("a majority of the new replica set of %s", s.Shard)
	}
	return ""
}

// CancelMove ends the newer of the shard's two open replica sets, if it has two. It refuses once
// the new replica votes, because heads may then rest on its signature.
func (o *Operator) CancelMove(ctx context.Context, name entry.ShardName) error {
	cluster, shard, err := o.fetchShardStateAfterElections(ctx, name)
	if err != nil {
		return err
	}
	move, isOpen := findOpenMove(cluster.registry, shard)
	if !isOpen {
		return nil
	}
	status, openSets := cluster.getShardStatus(shard), shard.ListOpenSets()
	if slices.ContainsFunc(status.Replicas, func(replica ReplicaStatus) bool { return replica.Name == move.To && replica.isVoting() }) {
		return newUnsafeChangeError("the replica of %s on %s already votes; finish with 'chainlog shard move %s', and then move it back", name, move.To, name)
	}
	if status.Leader == "" || status.countVoting(openSets[0].Nodes) <= len(openSets[0].Nodes)/2 {
		return newUnsafeChangeError("the old replica set of %s has no majority; start its nodes first", name)
	}
	_, err = o.Client.Configure(ctx, o.Country, entry.EndReplicaSet{Shard: name, Index: openSets[1].Index, EndPosition: max(status.Position, openSets[1].StartPosition)})
	return err
}

// RunMoves carries out moves, those of one shard in their order. The registry's come last and
// alone, since every other move appends to it.
func (o *Operator) RunMoves(ctx context.Context, moves []Move) error {
	movesByShard := make(map[entry.ShardName][]Move)
	for _, move := range moves {
		movesByShard[move.Shard] = append(movesByShard[move.Shard], move)
	}
	runInOrder := func(moves []Move) error {
		for _, move := range moves {
			if err := o.MoveReplica(ctx, move); err != nil {
				return err
			}
		}
		return nil
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentMoves)
	for shard, moves := range movesByShard {
		if !shard.IsRegistry() {
			group.Go(func() error { return runInOrder(moves) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return runInOrder(movesByShard[entry.GetRegistryName(o.Country)])
}
