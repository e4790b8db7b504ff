package node

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// prepareRecovery returns the arguments of hosted's Recover and PlanRecovery. A registry must reach the head of the node's copy.
func (n *Node) prepareRecovery(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) (*replica.RecoveryRequest, *recovery.RegistryCopy, error) {
	request, err := n.buildRecoveryRequest(ctx, hosted, message)
	if err != nil || !hosted.GetName().IsRegistry() {
		return request, nil, err
	}
	version := n.registry.GetVersion()
	registryCopy := &recovery.RegistryCopy{Records: storage.Copy{Records: n.registry.GetStore()}, TrustedSets: version.ListSetDigests()}
	if version.Size > 0 {
		registryCopy.Head, err = proof.ParseHead(version.Note)
		request.Heads = append(request.Heads, registryCopy.Head)
	}
	return request, registryCopy, err
}

// PlanRecovery implements apiconnect.AdminServiceHandler.
func (s *adminService) PlanRecovery(ctx context.Context, message *connect.Request[api.PlanRecoveryRequest]) (*connect.Response[api.PlanRecoveryResponse], error) {
	hosted, err := s.authorizeRecovery(ctx, message.Msg.GetRecovery().GetShard())
	if err != nil {
		return nil, err
	}
	request, registryCopy, err := (*Node)(s).prepareRecovery(ctx, hosted, message.Msg.Recovery)
	if err != nil {
		return nil, err
	}
	plan, refusal := hosted.PlanRecovery(ctx, *request, registryCopy)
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
	return &api.RecoveryPlan{Position: plan.Position, CommittedPosition: plan.CommittedPosition, ChainHash: plan.ChainHash[:], Steps: plan.ListSteps()}
}
