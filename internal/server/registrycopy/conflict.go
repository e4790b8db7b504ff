package registrycopy

import (
	"context"
	"errors"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// ForkedCopyName is the name in the quarantine of a copy whose last epoch its successor lacks. Clocks may
// have ordered those two recoveries, so the copy can have receipts whose loss no operator accepted.
const ForkedCopyName entry.ShardName = "zz/registry-copy-forked"

// DamagedCopyName is the name in the quarantine of a copy that did not open. A recovery of the registry reads its intact records.
const DamagedCopyName entry.ShardName = "zz/registry-copy-damaged"

// conflict is a verified history that contradicts a version and does not replace it.
type conflict struct {
	version *Version
	root    entry.Hash
	// isSignedByOpenSet can differ between two heads with one root.
	isSignedByOpenSet bool
	// err is nil if the version's epoch has abandoned that history.
	err error
}

// CheckFork fails if the copy has met a history that no epoch orders before or after it, and has not grown since.
func (c *Copy) CheckFork() error {
	if found := c.fork.Load(); found != nil && found.version == c.GetVersion() {
		return found.err
	}
	return nil
}

// contradictsHead reports whether head is of another history. extensionErr is the result of extending the copy to it.
func (c *Copy) contradictsHead(head proof.Head, extensionErr error) bool {
	size := c.GetVersion().Size
	if head.Size > size {
		return size > 0 && entry.GetCode(extensionErr).IsIntegrityFailure()
	}
	root, err := c.store.GetRoot(head.Size)
	return err == nil && root != head.Root
}

// resolveConflict makes the history up to head, which contradicts the copy, its successor if it has a later epoch.
func (c *Copy) resolveConflict(ctx context.Context, head proof.Head, openSource sourceOpener) error {
	c.extendMutex.Lock()
	version, current := c.GetVersion(), c.verifier.Load()
	c.extendMutex.Unlock()
	isSignedByOpenSet := version.IsSignedByOpenSet(head)
	for _, known := range []*conflict{c.fork.Load(), c.abandoned.Load()} {
		if known != nil && known.version == version && known.root == head.Root && (known.isSignedByOpenSet || !isSignedByOpenSet) {
			return known.err
		}
	}
	rootGrant, _ := current.GetGrant(entry.RootGrant)
	later, err := batch.Reader{ShardID: c.id, Source: openSource(head)}.ReadLaterRegistry(ctx, version.State, rootGrant.Roots, head, c.trustedSets)
	switch {
	case later != nil:
		if c.successor.CompareAndSwap(nil, later) {
			close(c.superseded)
		}
	case err == nil:
		c.abandoned.Store(&conflict{version, head.Root, isSignedByOpenSet, nil})
	case entry.GetCode(err) == entry.CodeForkDetected:
		c.fork.Store(&conflict{version, head.Root, isSignedByOpenSet, err})
	}
	return err
}

// GetSupersession returns a channel that is closed once a recovery is known to have abandoned records of the copy.
// The owner must then stop using the copy, call InstallSuccessor, and open it again.
func (c *Copy) GetSupersession() <-chan struct{} { return c.superseded }

// IsSuperseded reports whether the channel of GetSupersession is closed.
func (c *Copy) IsSuperseded() bool { return c.successor.Load() != nil }

// InstallSuccessor quarantines and replaces the records of a superseded copy, whose store it closes, and does nothing
// for any other. A crash leaves the old copy, the new one, or an empty one.
func (c *Copy) InstallSuccessor(store *storage.Store) error {
	successor := c.successor.Load()
	if successor == nil {
		return nil
	}
	c.logger.Warn("a recovery abandoned records of the copy of the registry, which moves to the quarantine", "size", c.GetVersion().Size)
	listedName, number := getStorageName(c.name), c.GetVersion().GetEpochNumber()
	if number > 0 && !slices.ContainsFunc(successor.State.ListEpochs(), func(epoch entry.Epoch) bool { return epoch.Number == number }) {
		listedName = ForkedCopyName
	}
	if err := store.QuarantineShard(getStorageName(c.name), listedName); err != nil {
		return err
	}
	records, err := store.OpenShard(getStorageName(c.name), c.id)
	if err != nil {
		return err
	}
	return errors.Join(storeBatches(records, successor.Batches, successor.Head.Size, successor.Head.Encode()), records.Close())
}
