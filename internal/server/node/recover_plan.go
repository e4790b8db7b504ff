package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/server/registrycopy"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// inheritancePreviewTimeout bounds a dry run's wait for a country's shard, which may need a recovery too.
const inheritancePreviewTimeout = 10 * time.Second

// prepareRecovery returns the arguments of hosted's Recover and PlanRecovery. A registry must reach the head of the node's copy.
func (n *Node) prepareRecovery(ctx context.Context, hosted *hostedShard, message *api.RecoverRequest) (_ *replica.RecoveryRequest, evidence recovery.NodeEvidence, _ error) {
	var lostNodes []replica.NodeID
	for _, name := range message.LostNodes {
		number, err := resolveLostNode(n.registry.GetVersion().State, name)
		if err != nil {
			return nil, evidence, err
		}
		lostNodes = append(lostNodes, number)
	}
	request, statuses, err := n.buildRecoveryRequest(ctx, hosted, message, lostNodes)
	if err != nil {
		return nil, evidence, err
	}
	version := n.registry.GetVersion()
	evidence.MissingStoreErr, evidence.DamagedCopies = n.checkPeerStores(statuses), n.listDamagedRegistryCopies(statuses)
	evidence.RemovedNodesErr = n.checkRemovedNodes(ctx, version, hosted.GetName(), lostNodes, len(message.Heads) > 0 || message.AcceptLossAfter != nil)
	if !hosted.GetName().IsRegistry() {
		position, hasLeader := n.findRegistryLeader(statuses)
		evidence.MayLackRegistryEntries, evidence.IsRegistryRefused = !hasLeader || version.Size < position, message.IsRegistryRefused
		if evidence.RegistryEnd = (batch.Anchor{Position: version.Size, ChainHash: getRegistryID(version.State)}); evidence.MayLackRegistryEntries && version.Size > 0 {
			evidence.RegistryEnd.ChainHash, err = n.registry.GetStore().GetChainHash(version.Size)
		}
		return request, evidence, err
	}
	ownShards, err := n.env.Store.ListShards()
	if err != nil {
		return nil, evidence, err
	}
	evidence.StoredShards = map[entry.ShardName]string{}
	addStoredShard := func(name entry.ShardName, nodeName string) {
		if !name.IsRegistry() && !registrycopy.IsStorageName(name, version.GetName()) {
			evidence.StoredShards[name] = nodeName
		}
	}
	for _, name := range ownShards {
		addStoredShard(name, n.config.Name)
	}
	for _, status := range statuses {
		for _, name := range status.GetStoredShards() {
			addStoredShard(entry.ShardName(name), status.NodeName)
		}
	}
	evidence.RegistryCopy = &recovery.RegistryCopy{Records: storage.Copy{Records: n.registry.GetStore()}, TrustedSets: append(version.ListSetDigests(), n.config.TrustedReplicaSets...)}
	if version.Size > 0 {
		evidence.RegistryCopy.Head, err = proof.ParseHead(version.Note)
		request.Heads = append(request.Heads, evidence.RegistryCopy.Head)
	}
	return request, evidence, err
}

// checkPeerStores fails if another node has more object stores than this one.
func (n *Node) checkPeerStores(statuses nodeStatuses) error {
	for _, number := range slices.Sorted(maps.Keys(statuses)) {
		var setting string
		switch status := statuses[number]; {
		case n.objects == nil && status != nil && !status.LacksObjectStore:
			setting = "an object_store"
		case n.config.SecondObjectStore == "" && status.GetHasSecondObjectStore():
			setting = "a second_object_store"
		default:
			continue
		}
		return fmt.Errorf("node %s has %s, which node.json of %s lacks; add it there and restart that node", statuses[number].NodeName, setting, n.config.Name)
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
	response := &api.PlanRecoveryResponse{Plan: encodeRecoveryPlan(plan)}
	if refusal != nil {
		response.Refusal = refusal.Error()
	}
	if hosted.GetName().IsRegistry() && plan.Position > 0 {
		response.MovedShards = listMovedShards(s.registry.GetVersion().State, plan.GetVerifier().GetRegistry())
	}
	definition, _ := s.registry.GetVersion().GetShard(hosted.GetName())
	state := verifier.New(definition.ID)
	if plan.Position == 0 {
		// A shard that resumes empty appends its genesis first.
		state.Apply(&verifier.Prepare(definition.ID, [][]byte{definition.Genesis})[0], time.Now().UnixMicro())
	} else if state, err = verifier.Restore(plan.GetVerifier().EncodeState()); err != nil {
		return nil, err
	}
	if state.GetInheritance().IsPending {
		ctx, cancel := context.WithTimeout(ctx, inheritancePreviewTimeout)
		defer cancel()
		if err := (*Node)(s).previewInheritance(ctx, definition, state); err != nil {
			response.Plan.Steps = append(response.Plan.Steps, fmt.Sprintf("inherit the grants of the split again, which are not listed, because shard %s does not give them: %v", definition.Name.GetCountry(), err))
		}
	}
	grants, _ := shard.ListLiveGrantsOf(state)
	response.Grants, response.HasMoreGrants = encodeGrantPage(grants, message.Msg.FromPosition)
	return newResponse(response, nil)
}

// listMovedShards returns the shards of current whose open replica sets differ in planned.
func listMovedShards(current, planned *registry.State) (names []string) {
	for _, definition := range current.ListShards() {
		later, _ := planned.GetShard(definition.Name)
		if !slices.EqualFunc(definition.ListOpenSets(), later.ListOpenSets(), func(a, b registry.ReplicaSet) bool { return slices.Equal(a.Nodes, b.Nodes) }) {
			names = append(names, string(definition.Name))
		}
	}
	return names
}

func encodeRecoveryPlan(plan *recovery.Plan) *api.RecoveryPlan {
	return &api.RecoveryPlan{Position: plan.Position, CommittedPosition: plan.CommittedPosition, ChainHash: plan.ChainHash[:], Steps: plan.ListSteps()}
}
