package storage

import (
	"cmp"
	"context"
	"fmt"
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

// ReadStoreOwnership returns the record that covers all of a single store.
func ReadStoreOwnership(ctx context.Context, store objectstore.Bucket) (objectstore.Ownership, error) {
	return objectstore.ReadOwnership(ctx, store, registryScope)
}

// HasOwner reports whether a cluster has recorded its ownership of a store of bucket.
func HasOwner(ctx context.Context, bucket objectstore.Bucket) (bool, error) {
	ownerships, err := readOwnerships(ctx, bucket, registryScope)
	return slices.ContainsFunc(ownerships, objectstore.Ownership.IsRecorded), err
}

// readOwnerships returns the last record of scope in each element of objectstore.ListStores.
func readOwnerships(ctx context.Context, bucket objectstore.Bucket, scope string) ([]objectstore.Ownership, error) {
	ownerships := make([]objectstore.Ownership, len(objectstore.ListStores(bucket)))
	err := objectstore.RunOnEachStore(bucket, func(index int, store objectstore.Bucket) (err error) {
		ownerships[index], err = objectstore.ReadOwnership(ctx, store, scope)
		return err
	})
	return ownerships, err
}

// ErrSecondStoreOmitted means that a store has a copy which the node's configuration lacks.
var ErrSecondStoreOmitted = fmt.Errorf("the object store has had a second one, which no erasure reaches, because this node has no second_object_store; "+
	"set it on every node, or empty that store and then delete the object %s from this one", objectstore.GetSecondStoreMarker(registryScope))

// FormatShardScope returns the path element that identifies a shard in the names of objects.
func FormatShardScope(name entry.ShardName, shardID entry.Hash) string {
	return path.Base(formatObjectPrefix(getShardDirectory(name), shardID))
}

// ReadShardOwner returns the epoch that bucket records for a shard of state, with its registry's feature level. It
// returns the zero value if bucket belongs to another registry, and fails for a damaged record. Of two stores, it
// needs only one, and takes the record with the higher number.
func ReadShardOwner(ctx context.Context, bucket objectstore.Bucket, state *registry.State, name entry.ShardName) (objectstore.Owner, error) {
	ownerships := make([]objectstore.Ownership, len(objectstore.ListStores(bucket)))
	err := objectstore.RunOnEachStore(bucket, func(index int, store objectstore.Bucket) error {
		ownership, err := readShardOwnership(ctx, store, state, name)
		if err == nil {
			ownerships[index] = ownership
		}
		return err
	})
	latest := slices.MaxFunc(ownerships, func(a, b objectstore.Ownership) int {
		return cmp.Or(cmp.Compare(a.GetSequence(), b.GetSequence()), cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.FeatureLevel, b.FeatureLevel))
	})
	if latest.Owner == (objectstore.Owner{}) {
		return latest.Owner, err
	}
	return latest.Owner, nil
}

func readShardOwnership(ctx context.Context, store objectstore.Bucket, state *registry.State, name entry.ShardName) (objectstore.Ownership, error) {
	definition, _ := state.GetShard(state.GetName())
	ownership, err := ReadStoreOwnership(ctx, store)
	if err != nil || ownership.ShardID != definition.ID {
		return objectstore.Ownership{}, cmp.Or(err, ownership.CheckIntegrity())
	}
	if level := ownership.FeatureLevel; !name.IsRegistry() {
		definition, _ = state.GetShard(name)
		ownership, err = objectstore.ReadOwnership(ctx, store, FormatShardScope(name, definition.ID))
		ownership.FeatureLevel = level
	}
	return ownership, cmp.Or(err, ownership.CheckIntegrity())
}

// CheckOwnership fails with objectstore.ErrNotOwner unless c owns each store of bucket. It records the ownership of a cluster
// that needs no handover: the first one, the owner at a higher feature level, and the owner of the other store.
func (c Claimant) CheckOwnership(ctx context.Context, bucket objectstore.Bucket) error {
	return c.acquireOwnership(ctx, bucket, false)
}

// TakeOwnership makes c the owner of bucket, or fails with objectstore.ErrNotOwner if another claims it concurrently.
func (c Claimant) TakeOwnership(ctx context.Context, bucket objectstore.Bucket) error {
	return c.acquireOwnership(ctx, bucket, true)
}

func (c Claimant) acquireOwnership(ctx context.Context, bucket objectstore.Bucket, isHandover bool) error {
	if err := objectstore.CheckCountry(ctx, bucket, c.Registry.GetCountry()); err != nil {
		return err
	}
	definition, _ := c.Registry.GetShard(c.Registry.GetName())
	expected := objectstore.Owner{ShardID: definition.ID, Epoch: c.Registry.GetEpochNumber(), FeatureLevel: c.Registry.GetFeatureLevel(), UpgradeHash: c.UpgradeHash}
	ownerships, err := readOwnerships(ctx, bucket, registryScope)
	if err != nil {
		return err
	}
	isPredecessor := func(o objectstore.Ownership) bool {
		return o.Owner == expected || o.ShardID == expected.ShardID && o.Epoch == expected.Epoch && o.FeatureLevel < expected.FeatureLevel
	}
	err = recordOwner(ctx, bucket, ownerships, expected, func(store objectstore.Bucket, o objectstore.Ownership) (bool, error) {
		if !isHandover && !o.IsRecorded() && (expected.Epoch == 0 || slices.ContainsFunc(ownerships, isPredecessor)) {
			return c.isFirstUser(ctx, store)
		}
		return isHandover || isPredecessor(o), nil
	})
	if err == nil && objectstore.IsMirror(bucket) {
		err = objectstore.RunOnEachStore(bucket, func(index int, store objectstore.Bucket) error { return ownerships[index].MarkSecondStore(ctx, store) })
	}
	if err != nil || c.Shard == "" {
		return err
	}
	return c.acquireShard(ctx, bucket, isHandover)
}

func (c Claimant) acquireShard(ctx context.Context, bucket objectstore.Bucket, isHandover bool) error {
	definition, _ := c.Registry.GetShard(c.Shard)
	expected := objectstore.Owner{ShardID: definition.ID, Epoch: c.ShardEpoch}
	ownerships, err := readOwnerships(ctx, bucket, FormatShardScope(c.Shard, definition.ID))
	if err != nil {
		return err
	}
	for index := range ownerships {
		if !ownerships[index].IsRecorded() {
			ownerships[index].ShardID = definition.ID // A shard's history before any recovery needs no record.
		}
	}
	return recordOwner(ctx, bucket, ownerships, expected, func(_ objectstore.Bucket, o objectstore.Ownership) (bool, error) {
		return isHandover || !o.IsRecorded() && slices.ContainsFunc(ownerships, func(other objectstore.Ownership) bool { return other.Owner == expected }), nil
	})
}

// recordOwner makes expected the owner in each store of bucket, whose last records are ownerships. It changes none
// unless each names expected or passes mayTransfer. All stores get the same number, so that the handover of one
// of them alone has the highest.
func recordOwner(ctx context.Context, bucket objectstore.Bucket, ownerships []objectstore.Ownership, expected objectstore.Owner,
	mayTransfer func(objectstore.Bucket, objectstore.Ownership) (bool, error),
) error {
	var sequence uint64
	for _, o := range ownerships {
		if sequence = max(sequence, o.GetSequence()); o.Owner != expected || o.IsRecorded() && !o.HasChecksum() {
			sequence = max(sequence, o.GetSequence()+1)
		}
	}
	err := objectstore.RunOnEachStore(bucket, func(index int, store objectstore.Bucket) error {
		if ownerships[index].Owner == expected {
			return nil
		}
		if isAllowed, err := mayTransfer(store, ownerships[index]); isAllowed || err != nil {
			return err
		}
		return ownerships[index].RequireOwner(expected)
	})
	// The first store decides between concurrent handovers. No number is skipped, since another may be taking it.
	for index, store := range objectstore.ListStores(bucket) {
		for o := ownerships[index]; err == nil && o.GetSequence() < sequence; {
			previousSequence := o.GetSequence()
			if o, err = o.TransferTo(ctx, store, expected); err == nil {
				err = o.RequireOwner(expected)
			}
			if err == nil && o.GetSequence() <= previousSequence {
				err = fmt.Errorf("the object store does not list owner record %d after its creation", previousSequence+1)
			}
		}
	}
	return err
}

// isFirstUser reports whether a bucket without an owner is empty, or has objects of this cluster.
func (c Claimant) isFirstUser(ctx context.Context, bucket objectstore.Bucket) (bool, error) {
	objects, err := bucket.List(ctx, shardsDirectory+"/")
	return len(objects) == 0 || slices.ContainsFunc(objects, func(object objectstore.Object) bool {
		_, isOwn := FindObjectShard(c.Registry, object.Name)
		return isOwn
	}), err
}
