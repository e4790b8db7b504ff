package recovery

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sort"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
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

// findStoreExtensions follows every sequence of objects and chunks that continues prefix by its hashes, as far as a signed head covers it,
// or to the end of its objects if the request names that.
// unusable describes the objects that may continue one further. It sets prefix.excludedObjects.
func (c *collector) findStoreExtensions(ctx context.Context, prefix *Prefix) (extensions []Extension, unusable []archive.UnusableObject) {
	if !c.Store.HasObjectStore() {
		return nil, nil
	}
	var tails []*tailCandidate
	var ends []Extension
	objects, err := c.getObjects()
	if err == nil {
		tails, unusable, err = c.findTails(ctx, prefix.Position)
	}
	if err == nil {
		ends, err = c.followObjects(ctx, prefix, objects, tails)
	}
	objectsEnd := prefix.Position
	for _, end := range ends {
		objectsEnd = max(objectsEnd, end.Position)
	}
	extensions, unusableTails := c.findTailExtensions(ctx, prefix, tails, objectsEnd)
	for _, end := range ends {
		if slices.ContainsFunc(extensions, func(other Extension) bool { return other.previous.ChainHash == end.ChainHash }) {
			continue
		}
		signed, uncoveredErr := c.cutToSignedHead(ctx, prefix.chain, end)
		signed, partErr := c.extendToGivenHead(ctx, prefix.chain, signed, end)
		// Without local records, only a head authenticates the state from which the objects are verified.
		if uncoveredErr != nil && !c.ignoresLocalRecords && end.reachesHeads(c.Request.Heads) {
			if c.Request.AcceptsLossAfter(end.Position) {
				end.UnsignedCount = end.Position - signed.Position
				signed, uncoveredErr, partErr = end, nil, nil
			} else {
				uncoveredErr = fmt.Errorf("%w; their entries are valid, so if the store has not reordered, retimed or omitted any, keep them by giving position %d", uncoveredErr, end.Position)
			}
		}
		isKnown := slices.ContainsFunc(extensions, func(other Extension) bool { return other.ChainHash == signed.ChainHash })
		if err = errors.Join(err, uncoveredErr, partErr); signed.previous != nil && !isKnown {
			extensions = append(extensions, signed)
		}
	}
	if err != nil {
		unusable = append(unusable, archive.UnusableObject{LastPosition: proof.MaxSize, Err: err})
	}
	return removeContinuedExtensions(extensions), append(unusable, unusableTails...)
}

// followObjects returns the longest sequences of objects that continue prefix, and completes tails.
func (c *collector) followObjects(ctx context.Context, prefix *Prefix, objects objectListing, tails []*tailCandidate) (ends []Extension, storeErr error) {
	log, lastPosition := prefix.chain.log, uint64(0)
	if c.Begun != nil {
		lastPosition = log.GetSegmentRange(c.Begun.Position+1).From - 1
	} else if len(objects) > 0 {
		lastPosition = log.GetSegmentRange(slices.Max(slices.Collect(maps.Keys(objects)))).To
	}
	if len(objects) > 0 && lastPosition > prefix.Position && !c.ignoresLocalRecords && c.Store.GetFirstPosition() > entry.GenesisPosition {
		return nil, fmt.Errorf("it has objects up to position %d, which a replica cannot add during its backfill", lastPosition)
	}
	for pending := []Extension{{History: prefix.History, Source: objectStoreName}}; len(pending) > 0; {
		current, pendingCount := pending[0], len(pending)-1
		for _, tail := range tails {
			if tail.hasChainHash(current.Position, current.ChainHash) && tail.end.Position > current.Position {
				tail.base = &current
			}
		}
		next := log.GetSegmentRange(current.Position + 1)
		if pending = pending[1:]; len(objects) > 0 && len(objects[next.From]) == 0 && lastPosition > next.To {
			storeErr = errors.Join(storeErr, fmt.Errorf("it has objects up to position %d, but none of positions %d to %d", lastPosition, next.From, next.To))
		}
		for _, generations := range objects[next.From] {
			if next.To > lastPosition {
				break
			}
			candidate := storage.ExcludedObject{BasePosition: current.Position, BaseChainHash: current.ChainHash, LastChainHash: generations[0].LastChainHash}
			if c.isExcluded(candidate) {
				continue
			}
			if extended, err := c.extendByAnyObject(ctx, prefix.chain, current, generations, tails); err == nil {
				pending = append(pending, extended)
			} else if errors.Is(err, errContradictsRecord) {
				prefix.excludedObjects = append(prefix.excludedObjects, candidate)
			} else if !errors.Is(err, errAnotherHistory) {
				storeErr = errors.Join(storeErr, err)
			}
		}
		if len(pending) == pendingCount && (c.Begun == nil || c.Begun.ChainHash == current.ChainHash) {
			ends = append(ends, current)
		}
	}
	return ends, storeErr
}

// removeContinuedExtensions returns those of extensions that no other continues.
func removeContinuedExtensions(extensions []Extension) []Extension {
	isContinued := map[entry.Hash]bool{}
	for _, extension := range extensions {
		for earlier := extension.previous; earlier != nil; earlier = earlier.previous {
			isContinued[earlier.ChainHash] = true
		}
	}
	return slices.DeleteFunc(extensions, func(extension Extension) bool { return isContinued[extension.ChainHash] })
}

func (c *collector) isExcluded(object storage.ExcludedObject) bool {
	return !c.ignoresLocalRecords && c.Store.IsObjectExcluded(object)
}

func (c *collector) getLocation() archive.Location {
	return archive.Location{Bucket: c.Store.GetObjectStore(), Shard: c.Request.Shard, ShardID: c.Store.GetShardID()}
}

// cutToSignedHead returns extension up to its last object that a stored or given head covers. The error describes the rest.
func (c *collector) cutToSignedHead(ctx context.Context, local *chain, extension Extension) (signed Extension, uncoveredErr error) {
	for signed = extension; signed.previous != nil; signed = *signed.previous {
		if slices.ContainsFunc(c.Request.Heads, func(head proof.Head) bool {
			return head.Size >= signed.Position && extension.Roots[head.Size] == head.Root
		}) {
			break
		}
		err := c.getLocation().CheckSegmentHead(ctx, signed.Position, signed.ChainHash, c.VerifyHead)
		if err == nil {
			break
		}
		uncoveredErr = fmt.Errorf("no signed head, in the store or from --head, covers its objects of positions %d to %d: %w", signed.previous.Position+1, extension.Position, err)
	}
	if signed.state != nil {
		return signed, uncoveredErr
	}
	// Only the first and the last extension of a sequence keep their verifier.
	objects := slices.DeleteFunc(slices.Clone(extension.objects), func(object storage.Object) bool { return object.First > signed.Position })
	for signed.previous != nil {
		signed = *signed.previous
	}
	var err error
	for i := 0; i < len(objects) && err == nil; i++ {
		signed, err = c.extendByObject(ctx, local, signed, objects[i], nil)
	}
	return signed, errors.Join(uncoveredErr, err)
}

func (c *collector) extendByAnyObject(ctx context.Context, local *chain, base Extension, generations []storage.Object, tails []*tailCandidate) (extended Extension, err error) {
	for _, object := range generations {
		if extended, err = c.extendByObject(ctx, local, base, object, tails); err == nil || errors.Is(err, errAnotherHistory) {
			break
		}
	}
	return extended, err
}

// extendByObject verifies the records of object that follow base. They must agree with those that local and the salvaged log have after it.
func (c *collector) extendByObject(ctx context.Context, local *chain, base Extension, object storage.Object, tails []*tailCandidate) (Extension, error) {
	state, err := cloneVerifier(base.state)
	if err != nil {
		return base, err
	}
	roots, lastPosition := maps.Clone(base.Roots), local.log.GetSegmentRange(object.First).To
	var containedTails []*tailCandidate
	var citedPosition uint64
	err = local.log.ScanObject(ctx, &object, func(previousChainHash entry.Hash, scanned []sealed.Record) error {
		var records []entry.Record
		for _, record := range scanned {
			if record.Position <= base.Position {
				previousChainHash = record.ChainHash
			} else {
				records, citedPosition = append(records, record.Record), max(citedPosition, storage.FindCitedPosition(record.Data))
			}
			anchor := batch.Anchor{Position: record.Position, ChainHash: record.ChainHash}
			if c.contradictsStoredRecord(ctx, local, anchor, lastPosition) {
				return errContradictsRecord
			}
			for _, tail := range tails {
				if tail.end.ChainHash == record.ChainHash {
					containedTails = append(containedTails, tail)
				}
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
	for _, tail := range containedTails {
		// A later epoch may be one that has lost the store again.
		tail.isInObject = tail.isInObject || !slices.ContainsFunc(state.ListEpochs(), func(epoch entry.Epoch) bool { return epoch.BaseSize >= tail.end.Position })
	}
	previous := &base
	if base.previous != nil {
		previous = &Extension{History: History{Position: base.Position, ChainHash: base.ChainHash}, previous: base.previous}
	}
	return Extension{
		History: newHistory(state, roots), Source: base.Source, previous: previous,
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

// newObjectsSource reads consecutive objects that have been verified.
func newObjectsSource(log *storage.StoredLog, objects []storage.Object) batch.PageSource {
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		index := sort.Search(len(objects), func(i int) bool { return objects[i].First > from }) - 1
		page, err := readObjectPage(ctx, log, objects[index], from, to)
		if err != nil {
			return err
		}
		return accept(page)
	}
}

// contradictsStoredRecord reports whether local or the salvaged log has another chain hash than record, which is one of those up to lastPosition.
func (c *collector) contradictsStoredRecord(ctx context.Context, local *chain, record batch.Anchor, lastPosition uint64) bool {
	contradicts := func(stored *chain) bool {
		return stored != nil && record.Position == min(stored.last.Position, lastPosition) && stored.compareAt(ctx, record) == LinkDifferent
	}
	return contradicts(local) || contradicts(c.salvagedChain)
}

// getObjectsEnd returns the extension without its tail.
func (e *Extension) getObjectsEnd() History {
	if e.tail != nil {
		return e.previous.History
	}
	return e.History
}

// newPageSource reads the extension's objects and tail, whose verified hashes vouch for their pages.
func (e *Extension) newPageSource(log *storage.StoredLog) batch.PageSource {
	objects, objectsEnd := e.objects, e.getObjectsEnd().Position
	var readTail batch.PageSource
	if e.tail != nil {
		readTail = e.tail.newSource(log)
	}
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		if from > objectsEnd {
			return readTail(ctx, from, to, accept)
		}
		return newObjectsSource(log, objects)(ctx, from, to, accept)
	}
}

// readBatches advances state through the extension's objects and tail.
func (e *Extension) readBatches(ctx context.Context, log *storage.StoredLog, state *verifier.Verifier) iter.Seq2[batch.Verified, error] {
	read, shardID, firstPosition, lastPosition := e.newPageSource(log), state.GetShardID(), state.GetPosition()+1, e.getObjectsEnd().Position
	if e.tail != nil {
		lastPosition = e.tail.end.Position
	}
	tombstones := &batch.Tombstones{Fetch: func(ctx context.Context, positions []uint64) ([]*entry.Tombstone, error) {
		found := make([]*entry.Tombstone, len(positions))
		var records []entry.Record
		for i, position := range positions {
			if position < firstPosition || position > lastPosition {
				continue
			}
			if len(records) == 0 || position > records[len(records)-1].Position {
				var err error
				if records, err = read.FetchRecords(ctx, position, min(positions[len(positions)-1], lastPosition)); err != nil {
					return nil, err
				}
			}
			found[i] = verifier.PrepareRecords(shardID, records[position-records[0].Position:][:1])[0].Entry.Tombstone
		}
		return found, nil
	}}
	return batch.Reader{ShardID: shardID, Source: read, Checks: batch.Checks{CheckStubs: tombstones.CheckStubs}}.Advance(ctx, state, lastPosition)
}

func cloneVerifier(state *verifier.Verifier) (*verifier.Verifier, error) {
	if state.GetPosition() == 0 {
		return verifier.New(state.GetShardID()), nil
	}
	return verifier.Restore(state.EncodeState())
}
