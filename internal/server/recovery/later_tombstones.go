package recovery

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// RunningReplica is another node's replica of the shard that is being restored.
type RunningReplica struct {
	Records batch.Copy
	// Head is its latest signed head, which the caller has verified.
	Head proof.Head
}

// ReadLaterTombstones passes to add, in order, the verified tombstones with which the history of the object store's owner continues a backup
// that ends at end. It reads the store, and then the result of listReplicas. state is the backup's registry. It uses no record of target.
func ReadLaterTombstones(ctx context.Context, state *registry.State, trustedSets []entry.Hash, end *verifier.Verifier, target *storage.ShardStore,
	listReplicas func(*registry.State) []RunningReplica, add func(position uint64, _ *entry.Tombstone),
) error {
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
	if err != nil {
		return err
	}
	stored.readOwner(ctx, bucket, state, name)
	replay, err := cloneVerifier(end)
	if err != nil {
		return err
	}
	tombstones := map[uint64]*entry.Tombstone{}
	if len(stored.Histories) > 0 {
		chosen := chooseHistory(stored.Histories, &stored.StoreContent, c.Request)
		if chosen.conflict != nil {
			return ctx.Err() // The tombstones of an abandoned history erase nothing.
		}
		extension := stored.extensions[chosen.index]
		if err := replayTombstones(ctx, extension.newPageSource(log), replay, extension.Position, tombstones); err != nil {
			return err
		}
	}
	if err := c.readTombstonesAfterGap(ctx, &stored.StoreContent, replay, tombstones); err != nil {
		return err
	}
	maps.Copy(tombstones, readReplicaTombstones(ctx, listReplicas(state), stored.OwnerEpoch, replay))
	for _, position := range slices.Sorted(maps.Keys(tombstones)) {
		add(position, tombstones[position])
	}
	return ctx.Err()
}

// replayTombstones advances replay to lastPosition, and adds the accepted tombstones to tombstones.
func replayTombstones(ctx context.Context, source batch.PageSource, replay *verifier.Verifier, lastPosition uint64, tombstones map[uint64]*entry.Tombstone) error {
	// Unlike readBatches, this passes the stubs of a lost tombstone, which the upload does not copy.
	reader := batch.Reader{ShardID: replay.GetShardID(), Source: source, Checks: batch.Checks{CheckStubs: func(context.Context, []batch.Record) error { return nil }}}
	for verified, err := range reader.Advance(ctx, replay, lastPosition) {
		if err != nil {
			return err
		}
		for _, record := range verified.GetRecords() {
			if record.Rejected == nil && record.Entry.Tombstone != nil {
				tombstones[record.Position] = record.Entry.Tombstone
			}
		}
	}
	return nil
}

// readReplicaTombstones returns the tombstones with which the longest signed head of replicas continues replay, which it advances.
// It returns none of a history that precedes ownerEpoch.
func readReplicaTombstones(ctx context.Context, replicas []RunningReplica, ownerEpoch *uint64, replay *verifier.Verifier) map[uint64]*entry.Tombstone {
	copies := batch.Copies{ShardID: replay.GetShardID()}
	for _, running := range replicas {
		if copies.List = append(copies.List, running.Records); running.Head.Size > copies.Head.Size {
			copies.Head = running.Head
		}
	}
	if copies.Head.Size <= replay.GetPosition() {
		return nil
	}
	tombstones := map[uint64]*entry.Tombstone{}
	// The replicas may have evicted records that the store has lost. The upload must then proceed, since it restores others of those.
	_ = replayTombstones(ctx, copies.ReadPage, replay, copies.Head.Size, tombstones)
	if ownerEpoch != nil && replay.GetEpochNumber() < *ownerEpoch {
		return nil
	}
	return tombstones
}

// readTombstonesAfterGap adds to tombstones those under a signed head that follow end after a lost object. No hash links
// them to end, so it adds none if another epoch owns the store, and none that precedes end in time, as an abandoned history does.
func (c *collector) readTombstonesAfterGap(ctx context.Context, store *StoreContent, end *verifier.Verifier, tombstones map[uint64]*entry.Tombstone) error {
	if store.OwnerEpoch != nil && *store.OwnerEpoch != end.GetEpochNumber() {
		return nil
	}
	addTombstone := func(found map[uint64]*entry.Tombstone, record entry.Record) {
		if header, _ := entry.DecodeHeader(record.Data); header.Kind == entry.KindTombstone && record.Timestamp >= end.GetTimestamp() {
			if decoded, err := entry.Decode(bytes.Clone(record.Data)); err == nil {
				found[record.Position] = decoded.Tombstone
			}
		}
	}
	// A chunk is deleted only after its segment is stored, so this order misses no record of a running owner.
	tails, _, err := c.getLocation().FindTails(ctx, end.GetPosition(), c.VerifyHead)
	if err != nil {
		return err
	}
	log := c.Store.GetCurrentLog()
	for _, tail := range tails {
		for position := tail.GetFirstPosition(); tail.GetFirstPosition() > end.GetPosition()+1 && position <= tail.End.Position; {
			records, err := batch.PageSource(tail.ReadPage).FetchRecords(ctx, position, tail.End.Position)
			if err != nil {
				return err
			}
			for _, record := range records {
				addTombstone(tombstones, record)
			}
			position += uint64(len(records))
		}
	}
	objects, err := log.ListObjects(ctx)
	if err != nil {
		return err
	}
	isRead := map[entry.Hash]bool{}
	for _, object := range objects {
		if object.First <= end.GetPosition()+1 || isRead[object.LastChainHash] {
			continue
		}
		found := map[uint64]*entry.Tombstone{}
		err := c.getLocation().CheckSegmentHead(ctx, log.GetSegmentRange(object.First).To, object.LastChainHash, c.VerifyHead)
		if err == nil {
			err = log.ScanObject(ctx, &object, func(_ entry.Hash, records []sealed.Record) error {
				for _, record := range records {
					addTombstone(found, record.Record)
				}
				return nil
			})
		}
		// A damaged object is a further gap.
		if isRead[object.LastChainHash] = err == nil; err == nil {
			maps.Copy(tombstones, found)
		}
	}
	return ctx.Err()
}
