package node

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// registryCopyTimeout bounds the request for another node's status, and the wait for the records of its copy of the registry.
const registryCopyTimeout = 3 * time.Second

// recoverShard resumes a shard from this node's replica.
func (n *Node) recoverShard(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) error {
	version := n.registry.GetVersion()
	request := replica.RecoveryRequest{AcceptsLossAfterHeads: len(message.Heads) > 0, AcceptLossAfter: message.AcceptLossAfter}
	for _, name := range message.LostNodes {
		number, err := resolveLostNode(version.State, name)
		if err != nil {
			return err
		}
		request.LostNodes = append(request.LostNodes, number)
	}
	n.addFormerNodes(ctx, hosted.GetName(), &request)
	for _, note := range message.Heads {
		head, err := proof.ParseHead(note)
		if err == nil {
			err = version.VerifyHead(hosted.GetName(), head)
		}
		if err != nil {
			return fmt.Errorf("verify the head of shard %s of size %d: %w", hosted.GetName(), head.Size, err)
		}
		request.Heads = append(request.Heads, head)
	}
	if hosted.GetName().IsRegistry() {
		return n.recoverRegistry(ctx, hosted, request)
	}
	_, err := hosted.Recover(ctx, request)
	return err
}

// resolveLostNode also accepts "#NUMBER", by which a refusal names a voter that a restored registry does not list.
func resolveLostNode(state *registry.State, name string) (replica.NodeID, error) {
	if node, isListed := state.FindNodeByName(name); isListed {
		return node.Number, nil
	}
	digits, hasPrefix := strings.CutPrefix(name, "#")
	number, err := strconv.ParseUint(digits, 10, 16)
	if !hasPrefix || err != nil {
		return 0, entry.Errorf(entry.CodeInvalidArgument, "lost node %.80q is not in the registry; `chainlog node list` lists the nodes", name)
	}
	return replica.NodeID(number), nil
}

// addFormerNodes adds each node that is only in ended replica sets of the shard to request.FormerNodes,
// or to request.LostNodes if it was removed from the registry or reports that it has no replica.
func (n *Node) addFormerNodes(ctx context.Context, name entry.ShardName, request *replica.RecoveryRequest) {
	version := n.registry.GetVersion()
	definition, _ := version.GetShard(name)
	for _, set := range definition.ReplicaSets {
		for _, number := range set.Nodes {
			if _, isListed := version.GetNode(number); !isListed {
				request.LostNodes = append(request.LostNodes, number)
			}
		}
	}
	nodes := slices.DeleteFunc(version.ListNodes(), func(node entry.Node) bool {
		return node.Number == n.env.Self || !definition.HadReplicaOn(node.Number) || slices.Contains(request.LostNodes, node.Number)
	})
	for i, status := range n.fetchStatuses(ctx, nodes) {
		if status == nil || slices.ContainsFunc(status.Shards, func(shard *api.ShardStatus) bool { return shard.Shard == string(name) }) {
			request.FormerNodes = append(request.FormerNodes, nodes[i].Number)
		} else {
			request.LostNodes = append(request.LostNodes, nodes[i].Number)
		}
	}
}

// fetchStatuses returns the status of each of nodes, or nil for one that does not answer.
func (n *Node) fetchStatuses(ctx context.Context, nodes []entry.Node) []*api.GetStatusResponse {
	statuses := make([]*api.GetStatusResponse, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() { statuses[i] = n.fetchStatusWithin(ctx, node, registryCopyTimeout) })
	}
	group.Wait()
	return statuses
}

// recoverRegistry also takes the nodes' copies into account, none of which would follow a shorter registry.
func (n *Node) recoverRegistry(ctx context.Context, hosted *hostedShard, request replica.RecoveryRequest) error {
	if err := n.checkRegistryCopies(ctx, request); err != nil {
		return err
	}
	version := n.registry.GetVersion()
	if version.Size > 0 {
		head, err := proof.ParseHead(version.Note)
		if err != nil {
			return err
		}
		request.Heads = append(request.Heads, head)
	}
	review, err := hosted.Recover(ctx, request)
	if entry.GetCode(err) != entry.CodeTruncated || review == nil || review.EndPosition >= version.Size {
		return err
	}
	if err := hosted.RestoreRegistry(ctx, review, storage.Copy{Records: n.registry.GetStore()}, request.Heads[len(request.Heads)-1]); err != nil {
		return err
	}
	_, err = hosted.Recover(ctx, request)
	return err
}

// checkRegistryCopies fails if another node may have a longer copy of the registry than this one. A node
// that does not answer matters only if request accepts a loss; otherwise the log is complete or refused.
func (n *Node) checkRegistryCopies(ctx context.Context, request replica.RecoveryRequest) error {
	version := n.registry.GetVersion()
	nodes := slices.DeleteFunc(version.ListNodes(), func(node entry.Node) bool {
		return node.Number == n.env.Self || slices.Contains(request.LostNodes, node.Number)
	})
	statuses := n.fetchStatuses(ctx, nodes)
	ctx, cancel := context.WithTimeout(ctx, registryCopyTimeout)
	defer cancel()
	var absentNames []string
	for i, node := range nodes {
		for size := statuses[i].GetRegistryPosition(); size > version.Size; version = n.registry.GetVersion() {
			select {
			case <-version.Replaced:
			case <-ctx.Done():
				return entry.Errorf(entry.CodeNotReady, "node %[1]s has the registry up to position %[2]d, of which node %[3]s has copied %[4]d; "+
					"run recover again, or if %[1]s reports registry_fork add --lost-node %[1]s", node.Name, size, n.config.Name, version.Size)
			}
		}
		// The replica judges the absence of the other replicas.
		if statuses[i] == nil && !slices.Contains(version.ListReplicaNodes(version.GetName()), node) {
			absentNames = append(absentNames, node.Name)
		}
	}
	hasLostReplica := slices.ContainsFunc(version.ListReplicaNodes(version.GetName()), func(node entry.Node) bool { return slices.Contains(request.LostNodes, node.Number) })
	if len(absentNames) > 0 && (hasLostReplica || request.AcceptsLossAfterHeads || request.AcceptLossAfter != nil) {
		return entry.Errorf(entry.CodeUnsafeChange, "nodes %[1]s do not answer node %[2]s, and may hold a longer copy of the registry; start or reconnect them, or if their disks are lost add --lost-node %[1]s",
			strings.Join(absentNames, ","), n.config.Name)
	}
	return nil
}
