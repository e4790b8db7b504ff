package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// prepareRecovery returns the arguments of hosted's Recover and PlanRecovery. A registry must reach the head of the node's copy.
func (n *Node) prepareRecovery(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) (_ *replica.RecoveryRequest, evidence recovery.NodeEvidence, _ error) {
	request, statuses, err := n.buildRecoveryRequest(ctx, hosted, message)
	if err != nil {
		return nil, evidence, err
	}
	if evidence.MissingStoreErr = n.checkPeerStores(statuses); !hosted.GetName().IsRegistry() {
		return request, evidence, nil
	}
	version := n.registry.GetVersion()
	evidence.RegistryCopy = &recovery.RegistryCopy{Records: storage.Copy{Records: n.registry.GetStore()}, TrustedSets: append(version.ListSetDigests(), n.config.TrustedReplicaSets...)}
	if version.Size > 0 {
		evidence.RegistryCopy.Head, err = proof.ParseHead(version.Note)
		request.Heads = append(request.Heads, evidence.RegistryCopy.Head)
	}
	return request, evidence, err
}

// checkPeerStores fails if this node has no object store, but another has. Nodes of feature level 1 do not report that.
func (n *Node) checkPeerStores(statuses nodeStatuses) error {
	for _, number := range slices.Sorted(maps.Keys(statuses)) {
		if status := statuses[number]; n.objects == nil && status.GetMaxFeatureLevel() > uint32(entry.FeatureLevelInitial) && !status.LacksObjectStore {
			return fmt.Errorf("node %s has an object_store, which node.json of %s lacks; add it there and restart that node", status.NodeName, n.config.Name)
		}
	}
	return nil
}

// PlanRecovery implements apiconnect.AdminServiceHandler.
func (s *adminService) PlanRecovery(ctx context.Context, message *connect.Request[api.PlanRecoveryRequest]) (*connect.Response[api.PlanRecoveryResponse], error) {
	hosted, err := s.authorizeRecovery(ctx, message.Msg.GetRecovery().GetShard())
	if err != nil {
		return nil, err
	}
	request, nodeEvidence, err := (*Node)(s).prepareRecovery(ctx, hosted, message.Msg.Recovery)
	if err != nil {
		return nil, err
	}
	plan, refusal := hosted.PlanRecovery(ctx, *request, nodeEvidence)
	if plan == nil {
		return nil, refusal
	}
	response, state := &api.PlanRecoveryResponse{Plan: encodeRecoveryPlan(plan)}, plan.GetVerifier()
	if refusal != nil {
		response.Refusal = refusal.Error()
	}
	if plan.Position == 0 {
		// A shard that resumes empty appends its genesis first.
		definition, _ := s.registry.GetVersion().GetShard(hosted.GetName())
		state = verifier.New(definition.ID)
		state.Apply(&verifier.Prepare(definition.ID, [][]byte{definition.Genesis})[0], time.Now().UnixMicro())
	}
	grants, _ := shard.ListLiveGrantsOf(state)
	response.Grants, response.HasMoreGrants = encodeGrantPage(grants, message.Msg.FromPosition)
	return newResponse(response, nil)
}

func encodeRecoveryPlan(plan *recovery.Plan) *api.RecoveryPlan {
	return &api.RecoveryPlan{Position: plan.Position, ChainHash: plan.ChainHash[:], Steps: plan.ListSteps()}
}
