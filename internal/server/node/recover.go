package node

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// registryCopyTimeout bounds the question about another node's copy of the registry, and the wait for its records.
const registryCopyTimeout = 3 * time.Second

// recoverShard resumes a shard from this node's replica.
func (n *Node) recoverShard(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) error {
	version := n.registry.GetVersion()
	request := replica.RecoveryRequest{AcceptsLossAfterHeads: len(message.Heads) > 0, AcceptLossAfter: message.AcceptLossAfter}
	for _, name := range message.LostNodes {
		node, isListed := version.FindNodeByName(name)
		if !isListed {
			return entry.Errorf(entry.CodeInvalidArgument, "lost node %.80q is not in the registry; `chainlog node list` lists the nodes", name)
		}
		request.LostNodes = append(request.LostNodes, node.Number)
	}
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
	statuses := make([]*api.GetStatusResponse, len(nodes))
	var group sync.WaitGroup
	for i, node := range nodes {
		group.Go(func() { statuses[i] = n.fetchStatusWithin(ctx, node, registryCopyTimeout) })
	}
	group.Wait()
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
	if len(absentNames) > 0 && (request.AcceptsLossAfterHeads || request.AcceptLossAfter != nil) {
		return entry.Errorf(entry.CodeUnsafeChange, "nodes %[1]s do not answer node %[2]s, and may hold a longer copy of the registry; start or reconnect them, or if their disks are lost add --lost-node %[1]s",
			strings.Join(absentNames, ","), n.config.Name)
	}
	return nil
}
