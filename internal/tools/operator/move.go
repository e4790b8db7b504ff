package operator

import (
	"cmp"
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
//
// A cancellation is a move back, called a rollback, so the registry never withdraws a set that the
// Raft group may have acted on.
type Move struct {
	Shard entry.ShardName `json:"shard"`
	From  string          `json:"from"`
	To    string          `json:"to"`
}

// isRollingBack reports whether the shard's open move cancels an earlier one.
func isRollingBack(shard registry.ShardDefinition) bool {
	openSets := shard.ListOpenSets()
	return len(openSets) > 1 && openSets[1].IsRollback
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
// From is empty too, it only calls CoverPosition and finishes the open move.
func (o *Operator) MoveReplica(ctx context.Context, move Move) error {
	if move.From == "" {
		if _, err := o.Client.GetConfirmedRegistry(ctx, o.Country); err != nil {
			return err
		}
		if err := o.CoverPosition(ctx, move.Shard); err != nil {
			return err
		}
		return o.finishOpenMove(ctx, move.Shard)
	}
	for isStarted := false; !isStarted; {
		if err := o.finishOpenMove(ctx, move.Shard); err != nil {
			return err
		}
		cluster, shard, err := o.fetchShardStateAfterElections(ctx, move.Shard)
		if err != nil {
			return err
		}
		openSets := shard.ListOpenSets()
		if len(openSets) > 1 {
			continue
		}
		members, isDone, err := cluster.planMembers(shard, move)
		if err != nil {
			return err
		}
		if isDone {
			if isCurrent, err := o.isCurrentRegistry(ctx, cluster.registry); err != nil || isCurrent {
				return err
			}
			continue
		}
		position := cluster.getShardStatus(shard).Position
		// The first change makes the entry invalid once another move has ended the set that members derive from.
		replaced := extendSet(shard.Name, openSets[0], position)
		addition := entry.AddReplicaSet{Shard: shard.Name, Nodes: provision.ListNodeNumbers(members), StartPosition: max(position, replaced.StartPosition)}
		if isStarted, err = o.changeSets(ctx, shard, replaced, addition); err != nil {
			return fmt.Errorf("start moving %s from %s: %w", move.Shard, move.From, err)
		}
	}
	if err := o.finishOpenMove(ctx, move.Shard); err != nil {
		return err
	}
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err == nil && slices.Contains(listNames(state.ListReplicaNodes(move.Shard)), move.From) {
		err = newUnsafeChangeError("another command cancelled the move of %s from %s; run this command again to repeat it", move.Shard, move.From)
	}
	return err
}

// isCurrentRegistry reports whether a majority confirms state. Only then does it show that nothing is left to do.
func (o *Operator) isCurrentRegistry(ctx context.Context, state *registry.State) (bool, error) {
	confirmed, err := o.Client.GetConfirmedRegistry(ctx, o.Country)
	return err == nil && confirmed.GetPosition() == state.GetPosition(), err
}

// extendSet returns the change that makes set cover position, as far as the registry allows.
func extendSet(name entry.ShardName, set registry.ReplicaSet, position uint64) entry.ExtendReplicaSet {
	extension := entry.ExtendReplicaSet{Shard: name, Index: set.Index, StartPosition: set.StartPosition}
	if !name.IsRegistry() {
		extension.StartPosition = min(set.StartPosition, max(position, entry.GenesisPosition))
	}
	return extension
}

// changeSets appends changes that were planned from shard. It returns false and no error if they are
// invalid because another command has changed or fenced the shard's open sets since.
func (o *Operator) changeSets(ctx context.Context, shard registry.ShardDefinition, changes ...entry.Change) (isApplied bool, _ error) {
	_, err := o.Client.Configure(ctx, o.Country, changes...)
	if entry.GetCode(err) != entry.CodeInvalidConfiguration {
		return err == nil, err
	}
	state, registryErr := o.Client.GetRegistry(ctx, o.Country)
	if registryErr != nil {
		return false, registryErr
	}
	current, _ := state.GetShard(shard.Name)
	fence, isFenced := changes[0].(entry.FenceReplicaSets)
	if isFenced && state.GetFencePosition(shard.Name) > fence.ObservedPosition {
		return false, nil
	}
	if slices.EqualFunc(current.ListOpenSets(), shard.ListOpenSets(), func(a, b registry.ReplicaSet) bool { return a.Index == b.Index }) {
		return false, err
	}
	return false, nil
}

// CoverPosition lowers the starts of the shard's open replica sets to its position. A restore or a recovery
// can put that before the last move, where only retired nodes may sign heads.
func (o *Operator) CoverPosition(ctx context.Context, name entry.ShardName) error {
	return o.WaitUntil(ctx, func() (string, error) {
		cluster, shard, err := fetchShardState(ctx, o.Client, name)
		if err != nil || len(planExtensions(shard, entry.GenesisPosition)) == 0 {
			return "", err
		}
		status := cluster.getShardStatus(shard)
		if status.Leader == "" {
			return fmt.Sprintf("a leader of %s", name), nil
		}
		if changes := planExtensions(shard, status.Position); len(changes) > 0 {
			if isApplied, err := o.changeSets(ctx, shard, changes...); !isApplied {
				return fmt.Sprintf("another change of the replica sets of %s", name), err
			}
		}
		return "", nil
	})
}

// planExtensions returns a change for each open set of shard that starts after position.
func planExtensions(shard registry.ShardDefinition, position uint64) (changes []entry.Change) {
	for _, set := range shard.ListOpenSets() {
		if extension := extendSet(shard.Name, set, position); extension.StartPosition < set.StartPosition {
			changes = append(changes, extension)
		}
	}
	return changes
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
		placer.Nodes = s.selectSupportedNodes(shard, removeNode(placer.Nodes, from))
		members, err = placer.Place(remaining, len(current))
	} else {
		var to entry.Node
		if to, err = s.findAvailableNode(move.To, current); err == nil {
			members = slices.Concat(remaining, []entry.Node{to})
			err = provision.CheckPlacement(members)
		}
	}
	for _, member := range members {
		if err == nil && !containsNode(current, member) {
			err = s.checkNodeSupport(shard, member)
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

// checkNodeSupport fails if node answers and does not support the country's feature level, or has yet to copy shard
// and lacks one of its object stores.
func (s *clusterState) checkNodeSupport(shard registry.ShardDefinition, node entry.Node) error {
	switch level, report := s.registry.GetFeatureLevel(), s.reports[node.Number]; {
	case report == nil:
	case getMaxFeatureLevel(report) < level:
		return entry.Errorf(entry.CodeUnsupportedVersion, "node %s does not support feature level %d; upgrade it", node.Name, level)
	case findShardReport(report, shard.Name).GetPosition() == 0 && s.findOmittedSetting(shard, report) != "":
		return newUnsafeChangeError("node %s has no %s, so it cannot copy %s, whose replicas have one; set it, and restart the node", node.Name, s.findOmittedSetting(shard, report), shard.Name)
	}
	return nil
}

// selectSupportedNodes returns those of nodes that pass checkNodeSupport. If none does, it returns all, so that the
// move's error names one to upgrade or configure.
func (s *clusterState) selectSupportedNodes(shard registry.ShardDefinition, nodes []entry.Node) []entry.Node {
	supported := slices.DeleteFunc(slices.Clone(nodes), func(node entry.Node) bool { return s.checkNodeSupport(shard, node) != nil })
	if slices.ContainsFunc(supported, func(node entry.Node) bool { return !shard.HasReplicaOn(node.Number) }) {
		return supported
	}
	return nodes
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
	case s.hasFullDisk(node):
		err = newUnsafeChangeError("node %s reports disk_full, so it cannot copy a shard; free space on it, or choose another", name)
	}
	return node, err
}

// finishOpenMove ends the older of the shard's two open replica sets, if it has two.
func (o *Operator) finishOpenMove(ctx context.Context, name entry.ShardName) error {
	return o.WaitUntil(ctx, func() (string, error) {
		cluster, shard, err := fetchShardState(ctx, o.Client, name)
		if err != nil {
			return "", err
		}
		return o.tryFinishOpenMove(ctx, cluster, shard)
	})
}

// tryFinishOpenMove is one attempt of finishOpenMove. It returns what the move waits for, or "".
func (o *Operator) tryFinishOpenMove(ctx context.Context, cluster *clusterState, shard registry.ShardDefinition) (string, error) {
	name := shard.Name
	move, isOpen := findOpenMove(cluster.registry, shard)
	if !isOpen {
		return "", nil
	}
	status, openSets := cluster.getShardStatus(shard), shard.ListOpenSets()
	if needsEndorsement(cluster.registry, name) {
		return fmt.Sprintf("the endorsement of the new replica set of %s", name), o.endorseOpenMove(ctx, name)
	}
	if missing := status.findMissingStep(move, openSets[1]); missing != "" {
		if err := cluster.checkNodeSupport(shard, status.findReplica(move.To).node); err != nil {
			missing += fmt.Sprintf(" (%v)", err)
		} else if !isRollingBack(shard) && cluster.isCopyOutOfSpace(status.findReplica(move.To)) {
			missing += fmt.Sprintf(" (%s reports disk_full; free space on it, or run 'chainlog shard move %s --cancel')", move.To, name)
		}
		return missing, nil
	}
	// The positions above may precede a replica's switch to the new set. These follow it, so
	// they cover every head that was published under the old one.
	status, err := GetShardStatus(ctx, o.Client, name)
	if err != nil || status.Leader == "" {
		return fmt.Sprintf("a leader of %s", name), err
	}
	isApplied, err := o.changeSets(ctx, shard, entry.FenceReplicaSets{Shard: name, ObservedPosition: cluster.registry.GetPosition()}, status.endOlderSet(openSets))
	if err != nil {
		return "", fmt.Errorf("finish moving %s to %s: %w", name, move.To, err)
	}
	if !isApplied {
		return fmt.Sprintf("another change of the replica sets of %s", name), nil
	}
	if o.OnMove != nil && !isRollingBack(shard) {
		o.OnMove(move)
	}
	return "", nil
}

// endOlderSet returns the change that ends the first of two openSets after every position that a replica reports.
func (s *ShardStatus) endOlderSet(openSets []registry.ReplicaSet) entry.EndReplicaSet {
	position := max(openSets[0].StartPosition, openSets[1].StartPosition)
	for _, replica := range s.Replicas {
		position = max(position, replica.report.GetPosition())
	}
	return entry.EndReplicaSet{Shard: s.Shard, Index: openSets[0].Index, EndPosition: position}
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
		// A rollback must end with any node down. The abandoned replica keeps its records until the set holds them.
		isNew := replica.Name == move.To && !newSet.IsRollback
		// An old node that is down has no index or snapshot to give up.
		needsCopies := isNew && (!isOldNodeDown || !replica.isIndexingObjects())
		switch {
		case isNew && replica.State == StateUnreachable:
			return fmt.Sprintf("the replica of %s on %s, which is %s ('chainlog shard move %s --cancel' abandons the move)", s.Shard, replica.Name, replica.State, s.Shard)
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

// CancelMove returns the shard to the nodes that it had before its open move, if it has one.
func (o *Operator) CancelMove(ctx context.Context, name entry.ShardName) error {
	cluster, shard, err := o.fetchShardStateAfterElections(ctx, name)
	if err != nil {
		return err
	}
	if len(shard.ListOpenSets()) == 1 {
		if isCurrent, err := o.isCurrentRegistry(ctx, cluster.registry); err != nil || isCurrent {
			return err
		}
		return o.CancelMove(ctx, name)
	}
	if !isRollingBack(shard) {
		if err := o.startRollback(ctx, cluster, shard); err != nil {
			return err
		}
	}
	return o.finishOpenMove(ctx, name)
}

func (o *Operator) startRollback(ctx context.Context, cluster *clusterState, shard registry.ShardDefinition) error {
	changes, err := cluster.planRollback(shard)
	if err != nil {
		return err
	}
	// The canceled set signs heads until the rollback is active.
	if err := o.endorseOpenMove(ctx, shard.Name); err != nil {
		return err
	}
	if isApplied, err := o.changeSets(ctx, shard, changes...); !isApplied {
		return cmp.Or(err, newUnsafeChangeError("another command has ended the move of %s; see 'chainlog status %s'", shard.Name, shard.Name))
	}
	return nil
}

// planRollback returns the changes that add the old set's nodes again, as the newest set. That covers every size
// after the old set's end, so their heads stay valid.
func (s *clusterState) planRollback(shard registry.ShardDefinition) ([]entry.Change, error) {
	move, _ := findOpenMove(s.registry, shard)
	status, openSets := s.getShardStatus(shard), shard.ListOpenSets()
	answering := slices.DeleteFunc(slices.Clone(openSets[0].Nodes), func(number uint16) bool { return s.reports[number] == nil })
	if status.Leader == "" || len(answering) <= len(openSets[0].Nodes)/2 {
		return nil, newUnsafeChangeError("the old replica set of %s has no majority; start its nodes first", shard.Name)
	}
	if destination := status.findReplica(move.To); destination.isVoting() && !s.isCopyOutOfSpace(destination) && status.findReplica(move.From).State == StateUnreachable {
		return nil, newUnsafeChangeError("the replica of %s on %s already votes, and %s does not answer; finish with 'chainlog shard move %s'", shard.Name, move.To, move.From, shard.Name)
	}
	return status.listRollbackChanges(openSets), nil
}

// isCopyOutOfSpace reports whether destination, which may have started from a checkpoint and vote, lacks
// earlier records or snapshots and has a full disk. Its move then may never end.
func (s *clusterState) isCopyOutOfSpace(destination ReplicaStatus) bool {
	return s.hasFullDisk(destination.node) && (destination.report.GetFirstPosition() > entry.GenesisPosition || destination.report.GetIsCopyingSnapshots())
}

func (s *ShardStatus) listRollbackChanges(openSets []registry.ReplicaSet) []entry.Change {
	return []entry.Change{
		s.endOlderSet(openSets),
		entry.AddReplicaSet{Shard: s.Shard, Nodes: openSets[0].Nodes, StartPosition: openSets[1].StartPosition},
	}
}

// findReplica returns the replica on the named node, or the zero value.
func (s *ShardStatus) findReplica(nodeName string) ReplicaStatus {
	for _, replica := range s.Replicas {
		if replica.Name == nodeName {
			return replica
		}
	}
	return ReplicaStatus{}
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
