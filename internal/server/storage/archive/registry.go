package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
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
