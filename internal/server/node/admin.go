package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
)

// transferTimeout bounds the wait for a requested leader.
const transferTimeout = 10 * time.Second

// adminService is a Node as an apiconnect.AdminServiceHandler.
type adminService Node

// authorizeOperator returns the named replica, and fails unless the caller holds `configure` in
// the registry or one of shardPermissions in the shard.
func (s *adminService) authorizeOperator(ctx context.Context, name string, shardPermissions ...entry.Permissions) (*hostedShard, error) {
	hosted, err := (*Node)(s).findShard(name)
	if err != nil {
		return nil, err
	}
	caller := transport.GetPeer(ctx)
	if slices.ContainsFunc(shardPermissions, func(permission entry.Permissions) bool { return hosted.HasPermission(caller.PublicKey, permission) }) {
		return hosted, nil
	}
	if len(shardPermissions) == 0 || s.registry.HasPermission(caller.PublicKey, entry.PermissionConfigure, s.env.RegistryClock.GetTime()) {
		return hosted, (*registryReplica)(s).Authorize(caller, entry.PermissionConfigure)
	}
	// The grant may be one that the leader has just acknowledged.
	if _, err := hosted.ConfirmPosition(ctx); err != nil {
		return hosted, err
	}
	return hosted, hosted.Authorize(caller, shardPermissions[len(shardPermissions)-1])
}

// authorizeRecovery is authorizeOperator that also accepts this node's own key, whose holder controls
// the replica anyway. A registry without a leader cannot grant `configure` to a new key.
func (s *adminService) authorizeRecovery(ctx context.Context, name string) (*hostedShard, error) {
	hosted, err := s.authorizeOperator(ctx, name)
	switch key := transport.GetPeer(ctx).PublicKey; {
	case hosted == nil || err == nil:
	case key == s.credentials.signer.GetPublicKey():
		err = hosted.CheckNetwork(transport.GetPeer(ctx))
	case entry.GetCode(err) == entry.CodePermissionDenied:
		err = entry.Errorf(entry.CodePermissionDenied, "%s, or if the registry has no leader give the key_file of node %s as --key-file", entry.AsError(err).Message, s.config.Name)
	}
	return hosted, err
}

// GetStatus implements apiconnect.AdminServiceHandler.
func (s *adminService) GetStatus(ctx context.Context, request *connect.Request[api.GetStatusRequest]) (*connect.Response[api.GetStatusResponse], error) {
	n := (*Node)(s)
	shards := n.listShards()
	if len(request.Msg.Shards) > 0 {
		isSelected := map[*hostedShard]bool{}
		for _, name := range request.Msg.Shards {
			hosted, err := n.findShard(name)
			if err != nil {
				return nil, err
			}
			isSelected[hosted] = true
		}
		shards = slices.DeleteFunc(shards, func(hosted *hostedShard) bool { return !isSelected[hosted] })
	}
	version := n.registry.GetVersion()
	self, _ := version.GetNode(n.env.Self)
	response := &api.GetStatusResponse{
		NodeName: n.config.Name, RegistryPosition: version.Size, RegistryEpoch: version.GetEpochNumber(), IsReady: n.checkReadiness() == nil, IsDraining: self.Draining,
		Problems: n.health.listProblems(), SentBytes: n.reads.GetStatistics().SentBytes + n.snapshots.GetSentBytes(),
		IsAwaitingRegistry: !n.env.Log.GetIdentity().HasConfirmedFoundingFloor(), LacksObjectStore: n.config.ObjectStore == "", HasSecondObjectStore: new(n.config.SecondObjectStore != ""),
	}
	n.addVersions(response, transport.GetPeer(ctx))
	if request.Msg.ListStoredShards {
		stored, err := n.env.Store.ListShards()
		if err != nil {
			return nil, err
		}
		if response.HasDamagedRegistryCopy, err = n.hasDamagedRegistryCopy(); err != nil {
			return nil, err
		}
		for _, name := range stored {
			response.StoredShards = append(response.StoredShards, string(name))
		}
	}
	for _, hosted := range shards {
		status := hosted.GetStatus()
		// Any caller gets the status, but only readers get grants, which are records, and the addresses of other readers.
		isReader := func() bool {
			caller := transport.GetPeer(ctx)
			return hosted.HasPermission(caller.PublicKey, entry.PermissionRead) && hosted.CheckNetwork(caller) == nil
		}
		if status.Overload != nil && !isReader() {
			status.Overload.Grants = nil
		}
		if status.LegalHolds != nil && !isReader() {
			status.LegalHolds = nil
		}
		status.Problems = append(status.Problems, n.reads.ListRelayProblems(status.Shard, isReader)...)
		response.Shards = append(response.Shards, status)
	}
	return newResponse(response, nil)
}

// CreateCheckpoint implements apiconnect.AdminServiceHandler.
func (s *adminService) CreateCheckpoint(ctx context.Context, request *connect.Request[api.CreateCheckpointRequest]) (*connect.Response[api.CreateCheckpointResponse], error) {
	hosted, err := s.authorizeOperator(ctx, request.Msg.Shard, entry.PermissionConfigure, entry.PermissionAttest)
	if hosted == nil {
		return nil, err
	}
	create := hosted.CreateCheckpoint
	if err != nil {
		if !hosted.GetName().IsRegistry() && !hosted.HasPermission(transport.GetPeer(ctx).PublicKey, entry.PermissionRead) {
			return nil, err
		}
	}
	if isReader := err != nil; isReader || request.Msg.AfterPosition != 0 {
		create = func(ctx context.Context) (shard.Receipt, error) {
			return hosted.EnsureCheckpoint(ctx, request.Msg.AfterPosition, isReader)
		}
	}
	receipt, err := create(ctx)
	return newResponse(&api.CreateCheckpointResponse{Position: receipt.Position, ChainHash: receipt.ChainHash[:]}, err)
}

// Compact implements apiconnect.AdminServiceHandler.
func (s *adminService) Compact(ctx context.Context, request *connect.Request[api.CompactRequest]) (*connect.Response[api.CompactResponse], error) {
	position, err := s.compactReplica(ctx, request.Msg.Shard, request.Msg.MinPosition, request.Msg.Root)
	if err == nil {
		name, _ := entry.ParseShardName(request.Msg.Shard) // compactReplica has accepted it.
		err = cmp.Or((*Node)(s).checkQuarantine(name), (*Node)(s).checkDiscardedLog())
	}
	return newResponse(&api.CompactResponse{CompactedPosition: position}, err)
}

// Recover implements apiconnect.AdminServiceHandler.
func (s *adminService) Recover(ctx context.Context, request *connect.Request[api.RecoverRequest]) (*connect.Response[api.RecoverResponse], error) {
	hosted, err := s.authorizeRecovery(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	previousState := hosted.GetStatus().State
	s.logger.Warn("an operator requested recovery", "shard", hosted.GetName(), "state", previousState, "public_key", transport.GetPeer(ctx).PublicKey)
	plan, err := (*Node)(s).recoverShard(ctx, hosted, request.Msg)
	// An erasure that follows at once must find the quarantine in the status.
	s.health.recordProblem(s.logger, problemRecordsQuarantined, (*Node)(s).checkQuarantine(""))
	if err != nil {
		return nil, err
	}
	return newResponse(&api.RecoverResponse{PreviousState: previousState, Plan: encodeRecoveryPlan(plan)}, nil)
}

// TransferLeadership implements apiconnect.AdminServiceHandler.
func (s *adminService) TransferLeadership(ctx context.Context, request *connect.Request[api.TransferLeadershipRequest]) (*connect.Response[api.TransferLeadershipResponse], error) {
	hosted, err := s.authorizeOperator(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	replicas := s.registry.GetVersion().ListReplicaNodes(hosted.GetName())
	index := slices.IndexFunc(replicas, func(node entry.Node) bool { return node.Name == request.Msg.NodeName })
	if index < 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "node_name %.80q is not a replica of shard %s; `chainlog status` lists them", request.Msg.NodeName, hosted.GetName())
	}
	leader := replicas[index]
	for _, node := range replicas {
		s.env.Network.Send(node.Number, peer.Message{
			Type: framePreferLeader, Group: hosted.GetGroup(), Parts: [][]byte{binary.BigEndian.AppendUint16(nil, leader.Number)},
		})
	}
	(*Node)(s).preferLeader(hosted, leader.Number)
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if !hosted.WaitUntilLedBy(ctx, leader.Number) {
		return nil, entry.Errorf(entry.CodeTimeout, "node %s does not lead shard %s yet; it takes over once it is caught up, not draining, and not left out as slower than the others", leader.Name, hosted.GetName())
	}
	return newResponse(&api.TransferLeadershipResponse{Leader: leader.Name}, nil)
}
