package node

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// recoverShard resumes a shard from this node's replica.
func (n *Node) recoverShard(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) error {
	request := replica.RecoveryRequest{AcceptsLossAfterHeads: len(message.Heads) > 0, AcceptLossAfter: message.AcceptLossAfter}
	for _, name := range message.LostNodes {
		number, err := resolveLostNode(n.registry.GetVersion().State, name)
		if err != nil {
			return err
		}
		request.LostNodes = append(request.LostNodes, number)
	}
	version, statuses, err := n.waitForLongestRegistry(ctx, request.LostNodes)
	if err != nil {
		return err
	}
	if err := n.checkRegistryCopies(version, statuses, hosted.GetName(), request); err != nil {
		return err
	}
	request.Epoch = n.planEpoch(hosted, statuses, request)
	if err := n.addFormerNodes(version, statuses, hosted.GetName(), &request); err != nil {
		return err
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
	if err := n.recoverReplica(ctx, hosted, request); !errors.Is(err, shard.ErrSalvageRequested) {
		return err
	}
	var reopened *hostedShard
	if err := wait.PollUntil(ctx, recheckInterval, func() bool {
		reopened = n.shards.Load().byName[hosted.GetName()]
		return reopened != nil && !reopened.HasAcceptedLoss()
	}); err != nil {
		return err
	}
	return n.recoverReplica(ctx, reopened, request)
}

func (n *Node) recoverReplica(ctx context.Context, hosted *hostedShard, request replica.RecoveryRequest) error {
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

// recoverRegistry also takes the nodes' copies into account, none of which would follow a shorter registry.
func (n *Node) recoverRegistry(ctx context.Context, hosted *hostedShard, request replica.RecoveryRequest) error {
	version := n.registry.GetVersion()
	if version.Size > 0 {
		head, err := proof.ParseHead(version.Note)
		if err != nil {
			return err
		}
		request.Heads = append(request.Heads, head)
	}
	source := storage.Copy{Records: n.registry.GetStore()}
	review, err := hosted.Recover(ctx, request, source)
	if entry.GetCode(err) != entry.CodeTruncated || review == nil || review.EndPosition >= version.Size {
		return err
	}
	if err := hosted.RestoreRegistry(ctx, review, source, request.Heads[len(request.Heads)-1]); err != nil {
		return err
	}
	_, err = hosted.Recover(ctx, request)
	return err
}
