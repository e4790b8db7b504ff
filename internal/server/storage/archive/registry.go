package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// registryPollInterval is the time between two listings of a stored registry that is behind.
const registryPollInterval = 250 * time.Millisecond

// Registry is the node's copy of the registry that Config.VerifyHead uses.
type Registry struct {
	Name entry.ShardName
	ID   entry.Hash
	// GetPosition returns the position of the entry that produced the current state.
	GetPosition  func() uint64
	GetChainHash func(position uint64) (entry.Hash, error)
	// FindUploaders returns those of the node's replica of the registry, or nil.
	FindUploaders func() *UploaderGroup
	// Store has the copy's records. GetHead returns their signed head, or a size of 0 while the node withholds them.
	Store   *storage.ShardStore
	GetHead func() (size uint64, note []byte)
}

// registryCheck identifies a state of the node's registry, and a store until the next RequestVerification.
type registryCheck struct {
	position                 uint64
	chainHash                entry.Hash
	verificationRequestCount uint64
}

// storeRegistry uploads the node's registry if the store lacks its last change, which may be the shard's creation or the
// replica set that signs its heads. The registry's replicas may be on other nodes, and upload later or never.
// A failure only starts Status.RegistryAge, since a backup of the registry would still make the shard's chunks usable.
func (u *Uploader) storeRegistry(ctx context.Context) {
	registry := u.config.Registry
	if registry == nil {
		return
	}
	check := registryCheck{position: registry.GetPosition()}
	size, note := registry.GetHead()
	if size < check.position {
		return
	}
	check.chainHash, _ = registry.GetChainHash(check.position) // uploadRegistry reads it too.
	u.mutex.Lock()
	check.verificationRequestCount = u.verificationRequestCount
	isStored := check == u.storedRegistry && u.registryMissingSince.IsZero()
	u.mutex.Unlock()
	if isStored {
		return
	}
	err := u.uploadRegistry(ctx, check.position, size, note)
	u.updateStatus(func(status *Status) {
		if status.RegistryErr = err; err == nil {
			u.storedRegistry, u.registryMissingSince = check, time.Time{}
		} else {
			u.registryMissingSince = cmp.Or(u.registryMissingSince, time.Now())
		}
	})
}

// uploadRegistry fails unless the store then has the node's registry up to position. size and note are its head.
func (u *Uploader) uploadRegistry(ctx context.Context, position, size uint64, note []byte) error {
	registry := u.config.Registry
	// The shard's ownership includes that of the registry, which has no tombstones to confirm.
	r, err := NewUploader(Config{
		Location: Location{Bucket: u.config.Bucket, Shard: registry.Name, ShardID: registry.ID}, CheckOwnership: u.config.CheckOwnership, Store: registry.Store,
		GetHead: func() (uint64, []byte) { return size, note }, ConfirmPosition: func(context.Context) (uint64, error) { return size, nil },
	}).beginRound(ctx, false)
	if err != nil {
		return err
	}
	// Only the registry's replicas can tell whether another history or the copy is the abandoned one.
	if names, end := slices.Concat(r.unknownNames, r.unreadableNames), r.findStoredPosition(); len(names) > 0 && end < position {
		return fmt.Errorf("it ends at position %d, expected at least %d, and %s may be of another history", end, position, names[0])
	}
	return r.appendThrough(ctx, position)
}

// waitForRegistry returns once the store's registry verifies every head that the replica has verified. A restore has no
// other registry, so until then no object may depend on such a head alone.
func (u *Uploader) waitForRegistry(ctx context.Context) error {
	registry := u.config.Registry
	if registry == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, headTimeout)
	defer cancel()
	location, position := Location{Bucket: u.config.Bucket, Shard: registry.Name, ShardID: registry.ID}, registry.GetPosition()
	for {
		found, err := location.listTailObjects(ctx)
		// A store without a registry restores nothing, so no change makes it restore less.
		if err != nil || len(found.chunks) == 0 {
			return err
		}
		storedPosition := findContiguousEnd(slices.DeleteFunc(found.chunks, func(listed chunk) bool {
			chainHash, err := registry.GetChainHash(listed.last)
			return err != nil || chainHash != listed.lastChainHash
		}), 0)
		if storedPosition >= position {
			return nil
		}
		if group := registry.FindUploaders(); group != nil {
			_ = group.uploaders[u.storeIndex].StoreThrough(ctx, position) // It only shortens the wait. The registry's replicas report a failure.
		}
		if !wait.Sleep(ctx, registryPollInterval) {
			return fmt.Errorf("the stored registry ends at position %d, expected at least %d: %w", storedPosition, position, ctx.Err())
		}
	}
}
