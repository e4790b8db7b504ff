package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// signedTail is the records after a sequence of whole objects, which head covers.
type signedTail struct {
	firstPosition uint64
	end           batch.Anchor
	head          proof.Head
	// hasChainHash reports whether the records continue chainHash at position.
	hasChainHash func(position uint64, chainHash entry.Hash) bool
	readPage     batch.PageSource
	// isPartOfObject is false for chunks.
	isPartOfObject bool
}

func newChunkTail(tail *archive.Tail) *signedTail {
	return &signedTail{firstPosition: tail.GetFirstPosition(), end: tail.End, head: tail.GetHead(), hasChainHash: tail.HasChainHash, readPage: tail.ReadPage}
}

// newSource is readPage, which continues from a segment's object once a running owner has deleted the chunks for it.
func (t *signedTail) newSource(log *storage.StoredLog) batch.PageSource {
	var listing atomic.Pointer[objectListing]
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		tailErr := t.readPage(ctx, from, to, accept)
		if !errors.Is(tailErr, fs.ErrNotExist) || t.isPartOfObject {
			return tailErr
		}
		first, objects := log.GetSegmentRange(from).From, listing.Load()
		if objects == nil || len((*objects)[first]) == 0 {
			listed, err := listObjects(ctx, log)
			if err != nil {
				return errors.Join(tailErr, err)
			}
			objects = &listed
			listing.Store(objects)
		}
		for _, object := range slices.Concat((*objects)[first]...) {
			if page, err := readObjectPage(ctx, log, object, from, min(to, t.end.Position)); err == nil {
				if records, _ := entry.DecodeRecords(from, page.Records); t.hasChainHash(from+uint64(len(records))-1, page.LastChainHash) {
					return accept(page)
				}
			}
		}
		return tailErr
	}
}

// tailCandidate is a tail in the object store, and what the sealed objects have shown about it.
type tailCandidate struct {
	*signedTail
	// base is the longest sequence of objects, possibly empty, that the tail continues, or nil.
	base *Extension
	// isInObject means that a verified object has the tail's last record.
	isInObject bool
}

func (c *collector) findTails(ctx context.Context, position uint64) (candidates []*tailCandidate, _ []archive.UnusableObject, _ error) {
	if c.Begun != nil && c.Begun.Extension != nil {
		if tail := c.Begun.Extension.tail; tail != nil && tail.isPartOfObject {
			return []*tailCandidate{{signedTail: tail}}, nil, nil
		}
	}
	tails, unusable, err := c.getLocation().FindTails(ctx, position, c.VerifyHead)
	c.addTailSizes(tails)
	for _, tail := range tails {
		switch {
		case c.Begun == nil:
			candidates = append(candidates, &tailCandidate{signedTail: newChunkTail(tail)})
		case c.Begun.Position > position && tail.HasChainHash(c.Begun.Position, c.Begun.ChainHash):
			tail.End = batch.Anchor{Position: c.Begun.Position, ChainHash: c.Begun.ChainHash}
			return []*tailCandidate{{signedTail: newChunkTail(tail)}}, nil, nil
		}
	}
	return candidates, unusable, err
}

// addTailSizes lets the histories that are read afterwards show which of tails they include.
func (c *collector) addTailSizes(tails []*archive.Tail) {
	for _, tail := range tails {
		c.sizes = append(c.sizes, tail.End.Position)
	}
	slices.Sort(c.sizes)
}

// findTailExtensions returns the extensions that end with one of candidates. objectsEnd is the last position that the objects reach.
func (c *collector) findTailExtensions(ctx context.Context, prefix *Prefix, candidates []*tailCandidate, objectsEnd uint64) (extensions []Extension, unusable []archive.UnusableObject) {
	for _, candidate := range candidates {
		if candidate.base == nil && candidate.firstPosition > objectsEnd+1 {
			err := fmt.Errorf("it has positions %d to %d, but not all before them", candidate.firstPosition, candidate.end.Position)
			unusable = append(unusable, archive.UnusableObject{LastPosition: candidate.end.Position, Err: err})
		}
		if candidate.base == nil || candidate.isInObject {
			continue
		}
		exclusion := storage.ExcludedObject{BasePosition: candidate.base.Position, BaseChainHash: candidate.base.ChainHash, LastChainHash: candidate.end.ChainHash}
		if c.isExcluded(exclusion) {
			continue
		}
		switch extended, err := c.extendByTail(ctx, prefix.chain, candidate); {
		case err == nil:
			extensions = append(extensions, extended)
		case errors.Is(err, errContradictsRecord):
			prefix.excludedObjects = append(prefix.excludedObjects, exclusion)
		default:
			unusable = append(unusable, archive.UnusableObject{LastPosition: candidate.end.Position, Err: err})
		}
	}
	return extensions, unusable
}

// extendToGivenHead adds the records of the next object to signed, a prefix of whole, as far as a head of the request covers them.
func (c *collector) extendToGivenHead(ctx context.Context, local *chain, signed, whole Extension) (Extension, error) {
	tail := &signedTail{firstPosition: signed.Position + 1, isPartOfObject: true}
	for _, head := range c.Request.Heads {
		if head.Size > max(signed.Position, tail.head.Size) && whole.Roots[head.Size] == head.Root {
			tail.head = head
		}
	}
	if tail.head.Size == 0 {
		return signed, nil
	}
	tail.hasChainHash = func(_ uint64, chainHash entry.Hash) bool { return chainHash == signed.ChainHash }
	tail.readPage = newObjectsSource(local.log, whole.objects)
	err := tail.readPage(ctx, tail.head.Size, tail.head.Size, func(page batch.Page) error {
		tail.end = batch.Anchor{Position: tail.head.Size, ChainHash: page.LastChainHash}
		return nil
	})
	if err != nil {
		return signed, err
	}
	extended, err := c.extendByTail(ctx, local, &tailCandidate{signedTail: tail, base: &signed})
	if err != nil {
		return signed, err
	}
	return extended, nil
}

// extendByTail is extendByObject for a tail. It also checks the stubs.
func (c *collector) extendByTail(ctx context.Context, local *chain, tail *tailCandidate) (Extension, error) {
	extended := *tail.base
	state, err := cloneVerifier(extended.state)
	if err != nil {
		return extended, err
	}
	start := state.GetChain()
	roots, frontier := maps.Clone(extended.Roots), start.GetFrontier()
	extended.previous, extended.tail = tail.base, tail.signedTail
	for verified, err := range extended.readBatches(ctx, local.log, state) {
		if err != nil {
			return extended, fmt.Errorf("verify positions %d to %d: %w", state.GetPosition()+1, tail.end.Position, err)
		}
		for _, record := range verified.GetRecords() {
			if c.contradictsStoredRecord(ctx, local, batch.Anchor{Position: record.Position, ChainHash: record.ChainHash}, tail.end.Position) {
				return extended, errContradictsRecord
			}
			if record.Rejected != nil {
				return extended, fmt.Errorf("it has an entry at position %d that no replica would append: %s", record.Position, record.Rejected.Message)
			}
		}
		c.addRoots(roots, &frontier, verified)
	}
	extended.History = newHistory(state, roots)
	return extended, nil
}
