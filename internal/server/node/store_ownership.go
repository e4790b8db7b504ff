package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// ownershipCheck is a successful check of a replica's ownership of the object store.
type ownershipCheck struct {
	claimant  storage.Claimant
	checkedAt time.Time
}

// openGuardedObjectStore sets n.objects, and returns a Bucket that checks the ownership before each change. Both
// are nil without an object store.
func (n *Node) openGuardedObjectStore() (guarded objectstore.Bucket, err error) {
	if n.objects, err = n.config.openObjectStore(); n.objects == nil {
		return nil, err
	}
	return objectstore.GuardWrites(n.objects, func(ctx context.Context, objectName string) error {
		// A replica also aborts the uploads of a lost shard with its name.
		name, _ := storage.FindObjectShard(n.registry.GetVersion().State, objectName)
		hosted := n.shards.Load().byName[name]
		if hosted == nil {
			return fmt.Errorf("node %s runs no replica that may change %s", n.config.Name, objectName)
		}
		return n.checkStoreOwnership(ctx, hosted, 0)
	}), nil
}

func (n *Node) getClaimant(hosted *hostedShard) (storage.Claimant, error) {
	epochNumber, isKnown := hosted.GetGroupEpochNumber()
	if !isKnown {
		return storage.Claimant{}, entry.Errorf(entry.CodeNotReady, "the replica of %s has not joined its shard, and only reads the object store", hosted.GetName())
	}
	claimant := n.getRegistryClaimant()
	if !hosted.GetName().IsRegistry() {
		claimant.Shard, claimant.ShardEpoch = hosted.GetName(), epochNumber
	} else if copied := claimant.Registry.GetEpochNumber(); copied != epochNumber {
		return claimant, entry.Errorf(entry.CodeNotReady, "the replica of %s has epoch %d, but the node's copy has epoch %d", hosted.GetName(), epochNumber, copied)
	}
	return claimant, nil
}

func (n *Node) getRegistryClaimant() storage.Claimant {
	version := n.registry.GetVersion()
	return storage.Claimant{Registry: version.State, UpgradeHash: version.UpgradeHash}
}

// checkStoreOwnership fails unless hosted may change the object store. It reuses a success that is younger than maxAge.
func (n *Node) checkStoreOwnership(ctx context.Context, hosted *hostedShard, maxAge time.Duration) error {
	claimant, err := n.getClaimant(hosted)
	if last := hosted.ownership.Load(); err != nil || last != nil && last.claimant == claimant && time.Since(last.checkedAt) < maxAge {
		return err
	}
	return n.checkOwnershipOf(ctx, hosted, n.objects)
}

// checkOwnershipOf is checkStoreOwnership for n.objects or one of its stores, without the reuse of a success.
func (n *Node) checkOwnershipOf(ctx context.Context, hosted *hostedShard, bucket objectstore.Bucket) error {
	claimant, err := n.getClaimant(hosted)
	if err != nil {
		return err
	}
	if objectstore.IsReadOnly(n.config.ObjectStore) {
		return objectstore.ErrReadOnly
	}
	check := &ownershipCheck{claimant, time.Now()}
	switch err = claimant.CheckOwnership(ctx, bucket); {
	case err != nil:
		hosted.ownership.Store(nil)
	case objectstore.IsMirror(bucket) == objectstore.IsMirror(n.objects):
		hosted.SetOwnerEpoch(claimant.ShardEpoch)
		hosted.ownership.Store(check)
	}
	if errors.Is(err, objectstore.ErrNotOwner) && claimant.Shard != "" {
		n.readOwnerEpoch(ctx, claimant.Shard, hosted.SetOwnerEpoch)
	}
	return err
}

// GetStoreSettings implements apiconnect.AdminServiceHandler.
func (s *adminService) GetStoreSettings(ctx context.Context, _ *connect.Request[api.GetStoreSettingsRequest]) (*connect.Response[api.GetStoreSettingsResponse], error) {
	_, err := s.authorizeOperator(ctx, string(s.registry.GetVersion().GetName()))
	return newResponse(&api.GetStoreSettingsResponse{ObjectStore: s.config.ObjectStore, SecondObjectStore: s.config.SecondObjectStore}, err)
}

// TakeOverStore implements apiconnect.AdminServiceHandler.
func (s *adminService) TakeOverStore(ctx context.Context, request *connect.Request[api.TakeOverStoreRequest]) (*connect.Response[api.TakeOverStoreResponse], error) {
	hosted, err := s.authorizeOperator(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if hosted.archive == nil {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "node %s keeps no history of %s in an object store", s.config.Name, hosted.GetName())
	}
	// A replica or a copy of the registry that a recovery left behind must not take the store back.
	if _, err := hosted.ConfirmPosition(ctx); err != nil {
		return nil, err
	}
	claimant, err := (*Node)(s).getClaimant(hosted)
	if err != nil {
		return nil, err
	}
	if actual := claimant.Registry.GetEpochNumber(); actual != request.Msg.RegistryEpoch {
		return nil, entry.Errorf(entry.CodeNotReady, "node %s has epoch %d of the registry, but registry_epoch is %d", s.config.Name, actual, request.Msg.RegistryEpoch)
	}
	if claimant.CheckOwnership(ctx, s.objects) != nil && (*Node)(s).hasWritableStore() {
		if err := CheckFormerNodes(ctx, s.registry.GetVersion().ListRemovedNodes()); err != nil {
			return nil, err
		}
	}
	s.logger.Warn("an operator hands the object store over to this history", "shard", hosted.GetName(), "epoch", claimant.ShardEpoch)
	switch err := claimant.TakeOwnership(ctx, s.objects); {
	case errors.Is(err, objectstore.ErrReadOnly):
		return nil, entry.Errorf(entry.CodeInvalidConfiguration, "node %s: %v", s.config.Name, err)
	case errors.Is(err, objectstore.ErrNotOwner):
		return nil, entry.Errorf(entry.CodeAlreadyExists, "another handover ran at the same time: %v", err)
	case err != nil:
		return nil, entry.Errorf(entry.CodeUnavailable, "object store of node %s: %v", s.config.Name, err)
	}
	hosted.requestStoreVerification()
	return newResponse(&api.TakeOverStoreResponse{Epoch: claimant.ShardEpoch}, nil)
}

// guardRestoreUploads returns a Bucket for a restore, which belongs to no epoch yet. It may change only a store without an owner.
func guardRestoreUploads(bucket objectstore.Bucket) objectstore.Bucket {
	return objectstore.GuardWrites(bucket, func(ctx context.Context, _ string) error {
		hasOwner, err := storage.HasOwner(ctx, bucket)
		if hasOwner {
			return objectstore.ErrNotOwner
		}
		return err
	})
}
