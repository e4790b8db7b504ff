package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

const objectStoreName = "the object store"

var (
	errAnotherHistory    = errors.New("the object is of another history")
	errContradictsRecord = fmt.Errorf("%w than a stored record", errAnotherHistory)
)

// objectListing maps a segment's first position to its histories, each with its objects from the latest generation down.
type objectListing map[uint64][][]storage.Object

func listObjects(ctx context.Context, log *storage.StoredLog) (objectListing, error) {
	objects, err := log.ListObjects(ctx)
	listing := objectListing{}
	for _, object := range objects {
		histories := listing[object.First]
		if index := slices.IndexFunc(histories, func(history []storage.Object) bool { return history[0].LastChainHash == object.LastChainHash }); index >= 0 {
			histories[index] = append(histories[index], object)
		} else {
			listing[object.First] = append(histories, []storage.Object{object})
		}
	}
	return listing, err
}

// findObjectExtensions follows every sequence of objects that continues prefix by its hashes.
// storeErr describes the objects that may continue one further. It sets prefix.excludedObjects.
func (c *collector) findObjectExtensions(ctx context.Context, prefix *Prefix) (extensions []Extension, storeErr error) {
	objects, err := c.getObjects()
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	log := prefix.chain.log
	lastPosition := log.GetSegmentRange(slices.Max(slices.Collect(maps.Keys(objects)))).To
	if c.Begun != nil {
		lastPosition = c.Begun.Position
	}
	if lastPosition > prefix.Position && c.Store.GetFirstPosition() > entry.GenesisPosition {
		return nil, fmt.Errorf("it has objects up to position %d, which a replica cannot add during its backfill", lastPosition)
	}
	for pending := []Extension{{History: prefix.History, Source: objectStoreName}}; len(pending) > 0; {
		current, pendingCount := pending[0], len(pending)-1
		next := log.GetSegmentRange(current.Position + 1)
		if pending = pending[1:]; len(objects[next.From]) == 0 && lastPosition > next.To {
			storeErr = errors.Join(storeErr, fmt.Errorf("it has objects up to position %d, but none of positions %d to %d", lastPosition, next.From, next.To))
		}
		for _, generations := range objects[next.From] {
			if next.To > lastPosition {
				break
			}
			candidate := storage.ExcludedObject{BasePosition: current.Position, BaseChainHash: current.ChainHash, LastChainHash: generations[0].LastChainHash}
			if c.Store.IsObjectExcluded(candidate) {
				continue
			}
			if extended, err := c.extendByAnyObject(ctx, prefix.chain, current, generations); err == nil {
				pending = append(pending, extended)
			} else if errors.Is(err, errContradictsRecord) {
				prefix.excludedObjects = append(prefix.excludedObjects, candidate)
			} else if !errors.Is(err, errAnotherHistory) {
				storeErr = errors.Join(storeErr, err)
			}
		}
		if len(pending) == pendingCount && len(current.objects) > 0 && (c.Begun == nil || c.Begun.ChainHash == current.ChainHash) {
			extensions = append(extensions, current)
		}
	}
	return extensions, storeErr
}

func (c *collector) extendByAnyObject(ctx context.Context, local *chain, base Extension, generations []storage.Object) (extended Extension, err error) {
	for _, object := range generations {
		if extended, err = c.extendByObject(ctx, local, base, object); err == nil || errors.Is(err, errAnotherHistory) {
			break
		}
	}
	return extended, err
}

// extendByObject verifies the records of object that follow base. They must agree with those that local and the salvaged log have after it.
func (c *collector) extendByObject(ctx context.Context, local *chain, base Extension, object storage.Object) (Extension, error) {
	state, err := cloneVerifier(base.state)
	if err != nil {
		return base, err
	}
	roots, lastPosition := maps.Clone(base.Roots), local.log.GetSegmentRange(object.First).To
	contradictsRecord := func(stored *chain, record *sealed.Record) bool {
		return stored != nil && record.Position == min(stored.last.Position, lastPosition) &&
			stored.compareAt(ctx, batch.Anchor{Position: record.Position, ChainHash: record.ChainHash}) == LinkDifferent
	}
	var citedPosition uint64
	err = local.log.ScanObject(ctx, &object, func(previousChainHash entry.Hash, scanned []sealed.Record) error {
		var records []entry.Record
		for _, record := range scanned {
			if record.Position <= base.Position {
				previousChainHash = record.ChainHash
			} else {
				records, citedPosition = append(records, record.Record), max(citedPosition, storage.FindCitedPosition(record.Data))
			}
			if contradictsRecord(local, &record) || contradictsRecord(c.salvagedChain, &record) {
				return errContradictsRecord
			}
		}
		if len(records) > 0 && previousChainHash != state.GetChainHash() {
			return errAnotherHistory
		}
		for i, prepared := range verifier.PrepareRecords(state.GetShardID(), records) {
			if verdict := state.Apply(&prepared, records[i].Timestamp); verdict.Err != nil {
				return fmt.Errorf("object %s has an entry at position %d that no replica would append: %s", object.Name, records[i].Position, verdict.Err.Message)
			}
			if _, isNeeded := slices.BinarySearch(c.sizes, records[i].Position); isNeeded {
				roots[records[i].Position] = state.ComputeRoot()
			}
		}
		return nil
	})
	if err != nil {
		return base, err
	}
	return Extension{
		History: newHistory(state, roots), Source: base.Source,
		objects: append(slices.Clip(base.objects), object), citedPositions: append(slices.Clip(base.citedPositions), citedPosition),
	}, nil
}

func readObjectPage(ctx context.Context, log *storage.StoredLog, object storage.Object, from, to uint64) (batch.Page, error) {
	records, err := log.ReadObject(ctx, &object, from)
	page := batch.Page{FirstPosition: from}
	for _, record := range records[:min(uint64(len(records)), to-from+1)] {
		page.Records, page.LastChainHash = entry.AppendRecord(page.Records, record.Record), record.ChainHash
	}
	return page, err
}

// newObjectReader returns a Reader of consecutive objects that have been verified, and whose hashes thus vouch for their pages.
func newObjectReader(log *storage.StoredLog, shardID entry.Hash, objects []storage.Object) batch.Reader {
	lastPosition := log.GetSegmentRange(objects[len(objects)-1].First).To
	var read batch.PageSource = func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		index := sort.Search(len(objects), func(i int) bool { return objects[i].First > from }) - 1
		page, err := readObjectPage(ctx, log, objects[index], from, to)
		if err != nil {
			return err
		}
		return accept(page)
	}
	tombstones := &batch.Tombstones{Fetch: func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		found := make([]*entry.Tombstone, len(positions))
		for i, position := range positions {
			if position < objects[0].First || position > lastPosition {
				continue
			}
			records, err := read.FetchRecords(ctx, position, position)
			if err != nil {
				return nil, err
			}
			found[i] = verifier.PrepareRecords(shardID, records)[0].Entry.Tombstone
		}
		return found, nil
	}}
	return batch.Reader{ShardID: shardID, Source: read, Checks: batch.Checks{CheckStubs: tombstones.CheckStubs}}
}

func cloneVerifier(state *verifier.Verifier) (*verifier.Verifier, error) {
	if state.GetPosition() == 0 {
		return verifier.New(state.GetShardID()), nil
	}
	return verifier.Restore(state.EncodeState())
}
