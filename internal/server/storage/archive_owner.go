package storage

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// registryScope is the scope of ownership that covers the whole store. Each shard has a further one, because
// a shard can be recovered without its registry.
const registryScope = "registry"

// Claimant is a history that would change an object store.
type Claimant struct {
	Registry *registry.State
	// Shard is empty for a claim that only concerns the whole store.
	Shard      entry.ShardName
	ShardEpoch uint64
	// UpgradeHash is that of objectstore.Owner for Registry.
	UpgradeHash entry.Hash
}

// FindObjectShard returns the shard of state to which an object's name, or the prefix of a segment, belongs.
func FindObjectShard(state *registry.State, objectName string) (entry.ShardName, bool) {
	name, prefix := parseObjectPrefix(strings.TrimPrefix(objectName, derived.Prefix))
	definition, isListed := state.GetShard(name)
	return name, isListed && prefix == formatObjectPrefix(getShardDirectory(name), definition.ID)
}

// HasOwner reports whether a cluster has recorded its ownership of bucket.
func HasOwner(ctx context.Context, bucket objectstore.Bucket) (bool, error) {
	ownership, err := objectstore.ReadOwnership(ctx, bucket, registryScope)
	return ownership.IsRecorded(), err
}

// FormatShardScope returns the path element that identifies a shard in the names of objects.
func FormatShardScope(name entry.ShardName, shardID entry.Hash) string {
	return path.Base(formatObjectPrefix(getShardDirectory(name), shardID))
}

// ReadShardOwner returns the epoch that bucket records for a shard of state, with its registry's feature level. It
// returns the zero value if bucket belongs to another registry. Of two stores, it needs only one.
func ReadShardOwner(ctx context.Context, bucket objectstore.Bucket, state *registry.State, name entry.ShardName) (objectstore.Owner, error) {
	return objectstore.ReadAnyCopy(ctx, bucket, func(err error) bool { return err != nil }, func(ctx context.Context) (objectstore.Owner, error) {
		return readShardOwner(ctx, bucket, state, name)
	})
}

func readShardOwner(ctx context.Context, bucket objectstore.Bucket, state *registry.State, name entry.ShardName) (objectstore.Owner, error) {
	definition, _ := state.GetShard(state.GetName())
	ownership, err := objectstore.ReadOwnership(ctx, bucket, registryScope)
	if err != nil || ownership.ShardID != definition.ID {
		return objectstore.Owner{}, err
	}
	if level := ownership.FeatureLevel; !name.IsRegistry() {
		definition, _ = state.GetShard(name)
		ownership, err = objectstore.ReadOwnership(ctx, bucket, FormatShardScope(name, definition.ID))
		ownership.FeatureLevel = level
	}
	return ownership.Owner, err
}

// CheckOwnership fails with objectstore.ErrNotOwner unless c owns bucket. It records the ownership of a cluster that
// needs no handover: the first one, and the owner at a higher feature level.
func (c Claimant) CheckOwnership(ctx context.Context, bucket objectstore.Bucket) error {
	return c.acquireOwnership(ctx, bucket, false)
}

// TakeOwnership makes c the owner of bucket, or fails with objectstore.ErrNotOwner if another claims it concurrently.
func (c Claimant) TakeOwnership(ctx context.Context, bucket objectstore.Bucket) error {
	return c.acquireOwnership(ctx, bucket, true)
}

func (c Claimant) acquireOwnership(ctx context.Context, bucket objectstore.Bucket, isHandover bool) error {
	definition, _ := c.Registry.GetShard(c.Registry.GetName())
	expected := objectstore.Owner{ShardID: definition.ID, Epoch: c.Registry.GetEpochNumber(), FeatureLevel: c.Registry.GetFeatureLevel(), UpgradeHash: c.UpgradeHash}
	ownership, err := objectstore.ReadOwnership(ctx, bucket, registryScope)
	mayTransfer := isHandover || ownership.ShardID == expected.ShardID && ownership.Epoch == expected.Epoch && ownership.FeatureLevel < expected.FeatureLevel
	if err == nil && !mayTransfer && !ownership.IsRecorded() && expected.Epoch == 0 {
		mayTransfer, err = c.isFirstUser(ctx, bucket)
	}
	if err == nil {
		err = c.requireOwner(ctx, bucket, ownership, expected, mayTransfer)
	}
	if err != nil || c.Shard == "" {
		return err
	}
	definition, _ = c.Registry.GetShard(c.Shard)
	if ownership, err = objectstore.ReadOwnership(ctx, bucket, FormatShardScope(c.Shard, definition.ID)); err != nil {
		return err
	}
	if !ownership.IsRecorded() {
		ownership.ShardID = definition.ID // A shard's history before any recovery needs no record.
	}
	return c.requireOwner(ctx, bucket, ownership, objectstore.Owner{ShardID: definition.ID, Epoch: c.ShardEpoch}, isHandover)
}

func (c Claimant) requireOwner(ctx context.Context, bucket objectstore.Bucket, ownership objectstore.Ownership, expected objectstore.Owner, mayTransfer bool) error {
	if ownership.Owner == expected {
		return ownership.CompleteCopies(ctx, bucket)
	}
	// An empty mount point has no record either.
	err := objectstore.CheckCountry(ctx, bucket, c.Registry.GetCountry())
	if err == nil && mayTransfer {
		ownership, err = ownership.TransferTo(ctx, bucket, expected)
	}
	if err != nil {
		return err
	}
	return ownership.RequireOwner(expected)
}

// isFirstUser reports whether a bucket without an owner is empty, or has objects of this cluster.
func (c Claimant) isFirstUser(ctx context.Context, bucket objectstore.Bucket) (bool, error) {
	objects, err := bucket.List(ctx, shardsDirectory+"/")
	return len(objects) == 0 || slices.ContainsFunc(objects, func(object objectstore.Object) bool {
		_, isOwn := FindObjectShard(c.Registry, object.Name)
		return isOwn
	}), err
}
