package operator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	controllerInterval = time.Second
	// controllerStepTimeout ends the wait for a move, so that a slow or stalled one delays no other shard.
	controllerStepTimeout = 15 * time.Second
)

// Controller replaces the replicas of dead nodes, and finishes every open move. Its only durable
// state is the registry, so it may be restarted at any time.
type Controller struct {
	*Operator
	// DeadAfter is how long a node must be unreachable to count as dead.
	DeadAfter time.Duration
	// OnError receives what keeps a dead replica from being replaced. The Controller continues.
	OnError func(error)

	unreachableSince map[string]time.Time
	// blockedCopies has the new replicas of open moves that report one of blockingProblems. Those that
	// stayed so for DeadAfter remain after the cancellation, so that their nodes are the last choice.
	blockedCopies map[replicaKey]blockedCopy
}

// blockingProblems are the codes with which a node or a replica reports that it cannot copy a shard.
var blockingProblems = []string{"disk_full", "replica_not_open", "catch_up_failed"}

type replicaKey struct {
	shard    entry.ShardName
	nodeName string
}

// blockedCopy is since when a replica has been blocked at position.
type blockedCopy struct {
	since       time.Time
	position    uint64
	wasCanceled bool
}

// Run returns nil when ctx ends, or an error if the client's key may not change the registry. It
// calls onReady once it has checked that.
func (c *Controller) Run(ctx context.Context, onReady func() error) error {
	if c.Client.GetSigner() == nil {
		return entry.Errorf(entry.CodeInvalidConfiguration, "the controller needs a key_file")
	}
	grants, err := c.Client.ListAcceptedGrants(ctx, entry.GetRegistryName(c.Country), c.Client.GetSigner().GetPublicKey())
	if err != nil {
		return err
	}
	var permissions entry.Permissions
	for _, grant := range grants {
		permissions |= grant.Permissions
	}
	if permissions&entry.PermissionConfigure == 0 {
		return entry.Errorf(entry.CodePermissionDenied, "key %s lacks the configure permission in %s", c.Client.GetSigner().GetPublicKey(), entry.GetRegistryName(c.Country))
	}
	if err := onReady(); err != nil {
		return err
	}
	c.blockedCopies = map[replicaKey]blockedCopy{}
	for c.unreachableSince = map[string]time.Time{}; ctx.Err() == nil; wait.Sleep(ctx, controllerInterval) {
		stepContext, cancel := context.WithTimeout(ctx, controllerStepTimeout)
		if err := c.runStep(stepContext); err != nil && stepContext.Err() == nil {
			c.OnError(err)
		}
		cancel()
	}
	return nil
}

func (c *Controller) runStep(ctx context.Context) error {
	cluster, err := fetchCountryState(ctx, c.Client, c.Country)
	if err != nil {
		return err
	}
	c.observeNodes(cluster)
	shards := cluster.registry.ListShards()
	for _, shard := range shards {
		move, isOpen := findOpenMove(cluster.registry, shard)
		if !isOpen {
			continue
		}
		status := cluster.getShardStatus(shard)
		destination := status.findReplica(move.To)
		copyErr := c.observeCopy(cluster, shard, destination)
		switch supportErr := cmp.Or(cluster.checkNodeSupport(shard, destination.node), copyErr); {
		case status.Leader == "":
		case !isRollingBack(shard) && (c.isDead(move.To) || copyErr != nil || supportErr != nil && !destination.isVoting()):
			err = errors.Join(err, supportErr, c.startRollback(ctx, cluster, shard))
		default:
			_, finishErr := c.tryFinishOpenMove(ctx, cluster, shard)
			err = errors.Join(err, finishErr)
		}
	}
	for _, shard := range shards {
		members := listMembers(cluster.registry, shard)
		index := slices.IndexFunc(members, func(node entry.Node) bool { return c.isDead(node.Name) })
		if index < 0 || len(shard.ListOpenSets()) > 1 {
			continue
		}
		move := Move{Shard: shard.Name, From: members[index].Name}
		if _, _, planErr := cluster.planMembers(shard, move); planErr != nil {
			err = errors.Join(err, planErr)
			continue
		}
		move.To = c.findUntriedSpare(cluster, shard, move)
		return c.MoveReplica(ctx, move)
	}
	return err
}

// observeCopy fails once destination, the new replica of an open move, has been blocked without progress for DeadAfter.
func (c *Controller) observeCopy(cluster *clusterState, shard registry.ShardDefinition, destination ReplicaStatus) error {
	key := replicaKey{shard.Name, destination.Name}
	problems := slices.Concat(cluster.reports[destination.node.Number].GetProblems(), destination.report.GetProblems())
	index := slices.IndexFunc(problems, func(problem *api.Problem) bool { return slices.Contains(blockingProblems, problem.Code) })
	if index < 0 || destination.isVoting() && !cluster.isCopyOutOfSpace(destination) || isRollingBack(shard) {
		delete(c.blockedCopies, key)
		return nil
	}
	blocked, isKnown := c.blockedCopies[key]
	// A voter's position follows the new entries, and so shows no progress of its copy.
	if !isKnown || !destination.isVoting() && blocked.position != destination.report.GetPosition() {
		blocked = blockedCopy{since: time.Now(), position: destination.report.GetPosition()}
	}
	blocked.wasCanceled = time.Since(blocked.since) >= c.DeadAfter
	if c.blockedCopies[key] = blocked; !blocked.wasCanceled {
		return nil
	}
	return newUnsafeChangeError("node %s has copied nothing of %s for %s: %s", destination.Name, shard.Name, c.DeadAfter, problems[index].Message)
}

// findUntriedSpare returns a destination for move to which no copy of the shard was canceled. It returns "" if no copy was, or
// if there is no other spare; the next attempt then gets DeadAfter again.
func (c *Controller) findUntriedSpare(cluster *clusterState, shard registry.ShardDefinition, move Move) string {
	others := *cluster
	others.reports = maps.Clone(cluster.reports)
	for _, node := range cluster.registry.ListNodes() {
		if c.blockedCopies[replicaKey{shard.Name, node.Name}].wasCanceled && !shard.HasReplicaOn(node.Number) {
			delete(others.reports, node.Number)
		}
	}
	members, _, err := others.planMembers(shard, move)
	index := slices.IndexFunc(members, func(node entry.Node) bool { return !shard.HasReplicaOn(node.Number) })
	if err == nil && index >= 0 && len(others.reports) < len(cluster.reports) {
		return members[index].Name
	}
	maps.DeleteFunc(c.blockedCopies, func(key replicaKey, _ blockedCopy) bool { return key.shard == shard.Name })
	return ""
}

// observeNodes counts a node as unreachable only if no replica hears it either, since the fault may be in the Controller's network.
func (c *Controller) observeNodes(cluster *clusterState) {
	isHeard := map[string]bool{}
	for _, report := range cluster.reports {
		isHeard[report.NodeName] = true
		for _, shard := range report.Shards {
			for _, replica := range shard.Replicas {
				isHeard[replica.Name] = isHeard[replica.Name] || replica.State != StateUnreachable
			}
		}
	}
	for _, node := range cluster.registry.ListNodes() {
		if isHeard[node.Name] || len(cluster.reports) == 0 {
			delete(c.unreachableSince, node.Name)
		} else if c.unreachableSince[node.Name].IsZero() {
			c.unreachableSince[node.Name] = time.Now()
		}
	}
}

func (c *Controller) isDead(nodeName string) bool {
	since, isUnreachable := c.unreachableSince[nodeName]
	return isUnreachable && time.Since(since) >= c.DeadAfter
}
