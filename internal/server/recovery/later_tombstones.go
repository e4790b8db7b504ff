package recovery

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// ReadLaterTombstones passes to add, in order, the verified tombstones with which the history of the object store's owner
// continues a backup that ends at end, up to its first unusable object. state is the backup's registry. It uses no record of target.
func ReadLaterTombstones(ctx context.Context, state *registry.State, trustedSets []entry.Hash, end *verifier.Verifier, target *storage.ShardStore, add func(position uint64, _ *entry.Tombstone)) error {
	bucket, name, log := target.GetObjectStore(), end.GetShardName(), target.GetCurrentLog()
	definition, _ := state.GetShard(state.GetName())
	// The shard may have moved since the backup.
	if stored, err := ReadStoredRegistry(ctx, archive.Location{Bucket: bucket, Shard: definition.Name, ShardID: definition.ID}, trustedSets, nil); err == nil && stored.State.GetPosition() > state.GetPosition() {
		state = stored.State.GetRegistry()
	}
	objects, err := listObjects(ctx, log)
	if err != nil {
		return err
	}
	c := &collector{Input: Input{Request: replica.RecoveryRequest{Shard: name}, Store: target, VerifyHead: func(head proof.Head) error { return state.VerifyHead(name, head) }}, ignoresLocalRecords: true}
	c.getObjects = func() (objectListing, error) { return objects, nil }
	var stored storedHistories
	err = stored.addUntilStable(ctx, c.getLocation(), func(found *storedHistories) error {
		var extensions []Extension
		extensions, found.Unusable = c.findStoreExtensions(ctx, &Prefix{History: newHistory(end, map[uint64]entry.Hash{}), chain: newChain(log, batch.Anchor{}, nil)})
		for _, extension := range extensions {
			found.addHistory(extension)
		}
		return ctx.Err()
	})
	if err != nil || len(stored.Histories) == 0 {
		return err
	}
	stored.readOwner(ctx, bucket, state, name)
	chosen := chooseHistory(stored.Histories, &stored.StoreContent, c.Request)
	if chosen.conflict != nil {
		return nil // The tombstones of an abandoned history erase nothing.
	}
	extension := stored.extensions[chosen.index]
	replay, err := cloneVerifier(end)
	if err != nil {
		return err
	}
	// Unlike readBatches, this passes the stubs of a lost tombstone, which the upload does not copy.
	for verified, err := range (batch.Reader{ShardID: end.GetShardID(), Source: extension.newPageSource(log), Checks: batch.Checks{CheckStubs: func(context.Context, []batch.Record) error { return nil }}}).Advance(ctx, replay, extension.Position) {
		if err != nil {
			return err
		}
		for _, record := range verified.GetRecords() {
			if record.Rejected == nil && record.Entry.Tombstone != nil {
				add(record.Position, record.Entry.Tombstone)
			}
		}
	}
	return nil
}
