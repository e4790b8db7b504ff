package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const maxReadAttemptCount = 8

var errSecondStoreUnread = errors.New("the country has a second object store, which may be ahead of this one; set second_object_store in node.json, or give it as --second-store with --topology. " +
	"If that store is lost or empty, delete the object owners/registry/second-store from this one")

// storedHistories is what the object store alone holds of a shard.
type storedHistories struct {
	StoreContent
	// extensions has the records of each of Histories.
	extensions []Extension
}

func (s *storedHistories) addHistory(extension Extension) {
	if !slices.ContainsFunc(s.Histories, func(other History) bool { return other.ChainHash == extension.ChainHash }) {
		s.Histories, s.extensions = append(s.Histories, extension.History), append(s.extensions, extension)
	}
}

func (s *StoreContent) readOwner(ctx context.Context, bucket objectstore.Bucket, state *registry.State, name entry.ShardName) {
	owner, err := storage.ReadShardOwner(ctx, bucket, state, name)
	if s.addFailure(err); err == nil && owner.ShardID != (entry.Hash{}) {
		s.OwnerEpoch = &owner.Epoch
	}
	// Each of two stores has its own tail, and this one may have been down.
	if err == nil && !objectstore.IsMirror(bucket) {
		ownership, err := storage.ReadStoreOwnership(ctx, bucket)
		if s.addFailure(err); ownership.HasSecondStore {
			s.addFailure(errSecondStoreUnread)
		}
	}
}

// addUntilStable adds the histories that read finds. A running owner deletes listed chunks and starts, so it
// repeats a read that has met an unusable object while the chunks changed.
func (s *storedHistories) addUntilStable(ctx context.Context, location archive.Location, read func(*storedHistories) error) error {
	for attempt := 1; ; attempt++ {
		var found storedHistories
		before, _ := location.ListChunkEnds(ctx) // read reports a failure.
		err := read(&found)
		if err == nil && len(found.Unusable) > 0 && attempt < maxReadAttemptCount {
			if after, err := location.ListChunkEnds(ctx); err == nil && !slices.EqualFunc(before, after, func(a, b batch.Anchor) bool { return a.ChainHash == b.ChainHash }) {
				continue
			}
		}
		s.Histories, s.extensions, s.Unusable = found.Histories, found.extensions, append(s.Unusable, found.Unusable...)
		return err
	}
}

// addRegistryHistories verifies each registry at location from its genesis.
func (s *storedHistories) addRegistryHistories(ctx context.Context, location archive.Location, trustedSets []entry.Hash) error {
	// A shard that a running owner creates meanwhile is not among these.
	directories, listingErr := listShardDirectories(ctx, location.Bucket)
	s.ShardDirectories = directories
	err := s.addUntilStable(ctx, location, func(found *storedHistories) error { return found.readRegistryHistories(ctx, location, trustedSets) })
	return cmp.Or(err, listingErr)
}

func (s *storedHistories) readRegistryHistories(ctx context.Context, location archive.Location, trustedSets []entry.Hash) error {
	if err := objectstore.CheckCountry(ctx, location.Bucket, location.Shard.GetCountry()); err != nil {
		return fmt.Errorf("%w: %w", storage.ErrObjectStore, err)
	}
	tails, unusable, err := location.FindTails(ctx, 0, nil)
	s.Unusable = append(s.Unusable, unusable...)
	c := &collector{}
	c.addTailSizes(tails)
	for _, tail := range tails {
		state := verifier.New(location.ShardID)
		batches, err := batch.Reader{ShardID: location.ShardID, Source: tail.ReadPage}.ReadRegistry(ctx, state, tail.GetHead(), trustedSets)
		if err != nil {
			s.Unusable = append(s.Unusable, archive.UnusableObject{LastPosition: tail.End.Position, Err: err})
			continue
		}
		empty := verifier.New(location.ShardID).GetChain()
		roots, frontier := map[uint64]entry.Hash{}, empty.GetFrontier()
		for _, verified := range batches {
			c.addRoots(roots, &frontier, verified)
		}
		s.addHistory(Extension{History: newHistory(state, roots), batches: batches, tail: newChunkTail(tail)})
	}
	return err
}

// addShardHistories verifies each history of a data shard from the last checkpoint of its sealed segments on. It uses
// no record of input.Store.
func (s *storedHistories) addShardHistories(ctx context.Context, input Input) error {
	c := &collector{Input: Input{Store: input.Store, VerifyHead: input.VerifyHead}, ignoresLocalRecords: true}
	c.Request.Shard = input.Request.Shard
	return s.addUntilStable(ctx, c.getLocation(), func(found *storedHistories) error { return found.readShardHistories(ctx, c) })
}

func (s *storedHistories) readShardHistories(ctx context.Context, c *collector) error {
	starts, err := c.getLocation().ListStarts(ctx)
	if err != nil {
		return err
	}
	objects, err := listObjects(ctx, c.Store.GetCurrentLog())
	if err != nil {
		return err
	}
	c.getObjects = func() (objectListing, error) { return objects, nil }
	ends, err := c.listStoredEnds(ctx)
	if err != nil {
		return err
	}
	for _, start := range starts {
		s.addHistoriesFrom(ctx, c, start)
	}
	// A gap that ends the replay from one start hides nothing from a history that reaches the end of every object.
	var lastPosition uint64
	for _, end := range ends {
		lastPosition = max(lastPosition, end.Position)
	}
	for _, start := range starts {
		lastPosition = max(lastPosition, start.Position)
	}
	for i := range s.Unusable {
		if s.Unusable[i].LastPosition == proof.MaxSize {
			s.Unusable[i].LastPosition = lastPosition
		}
	}
	return ctx.Err()
}

// listStoredEnds returns the last record of each chunk, and of each segment's history, as their names state it.
func (c *collector) listStoredEnds(ctx context.Context) ([]batch.Anchor, error) {
	objects, objectsErr := c.getObjects()
	ends, err := c.getLocation().ListChunkEnds(ctx)
	for first, histories := range objects {
		for _, generations := range histories {
			ends = append(ends, batch.Anchor{Position: c.Store.GetCurrentLog().GetSegmentRange(first).To, ChainHash: generations[0].LastChainHash})
		}
	}
	return ends, cmp.Or(objectsErr, err)
}

// addHistoriesFrom adds what follows start. If nothing usable does, it replays the history from the genesis.
func (s *storedHistories) addHistoriesFrom(ctx context.Context, c *collector, start archive.Start) {
	var histories []Extension
	var unusable []archive.UnusableObject
	state, err := c.getLocation().ReadStartState(ctx, start)
	if err == nil {
		prefix := Prefix{History: newHistory(state, map[uint64]entry.Hash{}), chain: newChain(c.Store.GetCurrentLog(), batch.Anchor{}, nil)}
		histories, unusable = c.findStoreExtensions(ctx, &prefix)
	}
	// Only an accepted checkpoint authenticates the state, and only objects lead to the start of a segment.
	histories = slices.DeleteFunc(histories, func(history Extension) bool {
		return state.GetPosition() > 0 && (len(history.objects) == 0 || history.state.GetLastCheckpointPosition() == state.GetLastCheckpointPosition())
	})
	if len(histories) == 0 && start.Position > 0 {
		err = fmt.Errorf("no usable records follow object %s: %w", start.Name, cmp.Or(err, errAnotherHistory))
		s.Unusable = append(s.Unusable, archive.UnusableObject{LastPosition: start.Position, Err: err})
		// A start that is gone has a successor, which the next attempt reads.
		if starts, _ := c.getLocation().ListStarts(ctx); slices.ContainsFunc(starts, func(listed archive.Start) bool { return listed.Name == start.Name }) {
			s.addHistoriesFrom(ctx, c, archive.Start{})
		}
		return
	}
	s.Unusable = append(s.Unusable, unusable...)
	for _, history := range histories {
		s.addHistory(history)
	}
}

// collectStoreContent returns the store's owner and its histories, also those that do not continue the node's records.
func (c *collector) collectStoreContent(ctx context.Context) StoreContent {
	var stored storedHistories
	if stored.addFailure(c.MissingStoreErr); !c.Store.HasObjectStore() {
		return stored.StoreContent
	}
	stored.readOwner(ctx, c.Store.GetObjectStore(), c.Registry, c.Request.Shard)
	switch {
	case c.Begun != nil:
	case c.RegistryCopy != nil:
		stored.addFailure(stored.addRegistryHistories(ctx, c.getLocation(), c.RegistryCopy.TrustedSets))
	case stored.getOwnerEpoch() != c.Applied.GetEpochNumber() || !c.hasAppliedAllObjects(ctx):
		stored.addFailure(stored.addShardHistories(ctx, c.Input))
	}
	return stored.StoreContent
}

// hasAppliedAllObjects reports whether the names of the objects and chunks show that the store has only applied records.
// That spares a replay, which would start at the genesis in a store that is still being filled.
func (c *collector) hasAppliedAllObjects(ctx context.Context) bool {
	ends, err := c.listStoredEnds(ctx)
	objects, _ := c.getObjects()
	return err == nil && !slices.ContainsFunc(ends, func(end batch.Anchor) bool {
		chainHash, err := c.Store.GetChainHash(end.Position)
		if err != nil && end.Position < c.Store.GetFirstPosition() {
			// The backfill has yet to read this segment. A fork would have given it a second history.
			return len(objects[c.Store.GetCurrentLog().GetSegmentRange(end.Position).From]) > 1
		}
		return err != nil || chainHash != end.ChainHash
	})
}

// listComparedSizes returns the sizes at which chooseHistory compares another history with the stored ones.
func (s *StoreContent) listComparedSizes() (sizes []uint64) {
	for _, stored := range s.Histories {
		sizes = append(sizes, stored.Position)
		for _, epoch := range stored.epochs {
			sizes = append(sizes, epoch.BaseSize)
		}
	}
	return sizes
}
