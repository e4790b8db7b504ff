package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// buildRecoveryRequest verifies message, and completes it with the other nodes' statuses, which it also returns.
// lostNodes are the numbers of message.LostNodes.
func (n *Node) buildRecoveryRequest(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest, lostNodes []replica.NodeID) (*replica.RecoveryRequest, nodeStatuses, error) {
	request := replica.RecoveryRequest{AcceptsLossAfterHeads: len(message.Heads) > 0, AcceptLossAfter: message.AcceptLossAfter, LostNodes: slices.Clone(lostNodes)}
	version, statuses, err := n.waitForLongestRegistry(ctx, request.LostNodes)
	if err != nil {
		return nil, nil, err
	}
	if err := n.checkRegistryCopies(version, statuses, hosted.GetName(), request); err != nil {
		return nil, nil, err
	}
	request.Epoch = n.planEpoch(ctx, hosted, statuses, request)
	if err := n.addFormerNodes(version, statuses, hosted.GetName(), &request); err != nil {
		return nil, nil, err
	}
	for _, note := range message.Heads {
		head, err := proof.ParseHead(note)
		if err == nil {
			err = version.VerifyHead(hosted.GetName(), head)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("verify the head of shard %s of size %d: %w", hosted.GetName(), head.Size, err)
		}
		request.Heads = append(request.Heads, head)
	}
	return &request, statuses, nil
}

// recoverShard resumes a shard from this node's replica, and returns the plan that it has applied.
func (n *Node) recoverShard(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) (*recovery.Plan, error) {
	request, nodeEvidence, err := n.prepareRecovery(ctx, hosted, message)
	if err != nil {
		return nil, err
	}
	plan, err := hosted.Recover(ctx, *request, nodeEvidence, nil)
	if !errors.Is(err, recovery.ErrNeedsSalvage) {
		return plan, err
	}
	var reopened *hostedShard
	if err := wait.PollUntil(ctx, recheckInterval, func() bool {
		reopened = n.shards.Load().byName[hosted.GetName()]
		return reopened != nil && !reopened.HasAcceptedLoss()
	}); err != nil {
		return nil, err
	}
	_, err = reopened.Recover(ctx, *request, nodeEvidence, plan)
	return plan, err
}

// FetchLoggedEntries implements apiconnect.PeerServiceHandler.
func (s *peerService) FetchLoggedEntries(ctx context.Context, request *connect.Request[api.FetchLoggedEntriesRequest]) (*connect.Response[api.FetchLoggedEntriesResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	page, err := hosted.EncodeLoggedEntries(ctx)
	page = page[min(request.Msg.Offset, uint64(len(page))):]
	return newResponse(&api.FetchLoggedEntriesResponse{Records: page[:min(len(page), transport.StatePartBytes)]}, err)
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
