package node

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// registryCopyTimeout bounds the request for another node's status, and the wait for the records of its copy of the registry.
const registryCopyTimeout = 3 * time.Second

// nodeStatuses maps a node's number to its status, or to nil if it was asked and did not answer.
type nodeStatuses map[replica.NodeID]*api.GetStatusResponse

// fetchStatuses returns the status of each of nodes, or nil for one that does not answer.
func (n *Node) fetchStatuses(ctx context.Context, nodes []entry.Node) []*api.GetStatusResponse {
	statuses := make([]*api.GetStatusResponse, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() {
			statuses[i] = n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{ListStoredShards: true}, registryCopyTimeout)
		})
	}
	group.Wait()
	return statuses
}

// waitForLongestRegistry asks every other node outside lostNodes for its status, and returns once this
// node's copy of the registry is as recent, by epoch and size, as that of each that answers.
func (n *Node) waitForLongestRegistry(ctx context.Context, lostNodes []replica.NodeID) (*registrycopy.Version, nodeStatuses, error) {
	// A longer copy may list further nodes.
	for statuses := (nodeStatuses{}); ; {
		version := n.registry.GetVersion()
		nodes := slices.DeleteFunc(version.ListNodes(), func(node entry.Node) bool {
			_, isAsked := statuses[node.Number]
			return isAsked || node.Number == n.env.Self || slices.Contains(lostNodes, node.Number)
		})
		if len(nodes) == 0 {
			return version, statuses, nil
		}
		for i, status := range n.fetchStatuses(ctx, nodes) {
			statuses[nodes[i].Number] = status
			if isRegistryWithheld(status) {
				continue // an earlier recovery has accepted the loss of those records
			}
			if err := n.waitForRegistryCopy(ctx, nodes[i], status.GetRegistryEpoch(), status.GetRegistryPosition()); err != nil {
				return nil, nil, err
			}
		}
	}
}

func (n *Node) waitForRegistryCopy(ctx context.Context, source entry.Node, epochNumber, size uint64) error {
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	for version := n.registry.GetVersion(); cmp.Or(cmp.Compare(epochNumber, version.GetEpochNumber()), cmp.Compare(size, version.Size)) > 0; version = n.registry.GetVersion() {
		select {
		case <-version.Replaced:
		case <-ctx.Done():
			return entry.Errorf(entry.CodeNotReady, "node %[1]s has the registry up to position %[2]d, of which node %[3]s has copied %[4]d; "+
				"run recover again, or if %[1]s reports registry_fork add --lost-node %[1]s", source.Name, size, n.config.Name, version.Size)
		}
	}
	return nil
}

func findShardStatus(status *api.GetStatusResponse, name entry.ShardName) *api.ShardStatus {
	for _, shard := range status.GetShards() {
		if shard.Shard == string(name) {
			return shard
		}
	}
	return nil
}

// findRegistryLeader returns the last position that a replica of the registry which knows a leader has applied.
func (n *Node) findRegistryLeader(statuses nodeStatuses) (position uint64, hasLeader bool) {
	var reports []*api.ShardStatus
	if hosted := n.findRegistryReplica(); hosted != nil {
		reports = append(reports, hosted.GetStatus())
	}
	for _, status := range statuses {
		reports = append(reports, findShardStatus(status, n.registry.GetVersion().GetName()))
	}
	for _, report := range reports {
		if report.GetLeader() != "" {
			position, hasLeader = max(position, report.Position), true
		}
	}
	return position, hasLeader
}

// checkRegistryCopies fails if a node that does not answer may have a longer copy of the registry than version,
// which may place the named shard on it. That matters only while the registry has no leader, and if request
// accepts a loss; otherwise the shard's log is complete or refused.
func (n *Node) checkRegistryCopies(version *registrycopy.Version, statuses nodeStatuses, name entry.ShardName, request replica.RecoveryRequest) error {
	definition, _ := version.GetShard(name)
	if !request.AcceptsLossAfterHeads && request.AcceptLossAfter == nil && !slices.ContainsFunc(request.LostNodes, definition.HasReplicaOn) {
		return nil
	}
	var absentNames []string
	for _, node := range version.ListNodes() {
		status, isAsked := statuses[node.Number]
		// The replica judges the absence of the other replicas.
		if isAsked && status == nil && !definition.HasReplicaOn(node.Number) {
			absentNames = append(absentNames, node.Name)
		}
	}
	if _, hasLeader := n.findRegistryLeader(statuses); len(absentNames) == 0 || hasLeader && !name.IsRegistry() {
		return nil
	}
	return entry.Errorf(entry.CodeUnsafeChange, "nodes %[1]s do not answer node %[2]s, and may hold a longer copy of the registry, or a replica that only such a copy lists; "+
		"start or reconnect them, or if their disks are lost add --lost-node %[1]s", strings.Join(absentNames, ","), n.config.Name)
}

// addFormerNodes adds each other node that may hold a replica of the shard to request.FormerNodes. A node of
// an ended replica set goes to request.LostNodes if it was removed from the registry or stores no replica.
func (n *Node) addFormerNodes(version *registrycopy.Version, statuses nodeStatuses, name entry.ShardName, request *replica.RecoveryRequest) error {
	definition, _ := version.GetShard(name)
	for _, set := range definition.ReplicaSets {
		for _, number := range set.Nodes {
			if _, isListed := version.GetNode(number); !isListed {
				request.LostNodes = append(request.LostNodes, number)
			}
		}
	}
	for _, node := range version.ListNodes() {
		status, isAsked := statuses[node.Number]
		switch isRunning := findShardStatus(status, name) != nil; {
		case !isAsked:
		case !isRunning && slices.Contains(status.GetStoredShards(), string(name)):
			return entry.Errorf(entry.CodeUnsafeChange, "node %[1]s stores a replica of %[2]s that it has not opened, and that may hold the only copy of receipts; "+
				"check its free space and its object store and run recover again, or to discard that replica stop that node and add --lost-node %[1]s", node.Name, name)
		case isRunning || definition.HasReplicaOn(node.Number) || status == nil && definition.HadReplicaOn(node.Number):
			// The replica's placement may not reflect version yet.
			request.FormerNodes = append(request.FormerNodes, node.Number)
		case definition.HadReplicaOn(node.Number):
			request.LostNodes = append(request.LostNodes, node.Number)
		}
	}
	return nil
}
