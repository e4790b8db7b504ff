package storage

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// adoptFromStore is adoptFromPeer for all segments before the log, when no peer knows their objects.
// It follows the chain hashes backwards from the start of the log. Indexing then verifies each object.
func (b *backfill) adoptFromStore(ctx context.Context) error {
	references, err := b.findStoredObjects(ctx)
	if len(references) == 0 {
		return err
	}
	return b.adoptFromPeer(ctx, peerArchive{references: references, evictedPosition: b.log.base})
}

// findStoredObjects returns the objects from the start of the prefix to that of the log, or none if the prefix has them.
func (b *backfill) findStoredObjects(ctx context.Context) ([]Reference, error) {
	l, end := b.prefix, b.log.base
	if l.evictedPosition.Load() >= end {
		return nil, nil
	}
	references, chainHash := make([]Reference, (end-l.base)>>l.segmentHeight), b.log.baseChainHash
	for i := len(references) - 1; i >= 0; i-- {
		source := l.getSegment(l.base + uint64(i)<<l.segmentHeight + 1)
		object, err := l.findObject(ctx, source.first, chainHash, func(object *Object) error {
			directory, err := l.fetchDirectory(ctx, object)
			if err == nil {
				chainHash = directory.Blocks[0].PreviousChainHash
			}
			return err
		})
		if isObjectDamage(err) {
			return nil, lostObjectError{err, source.last, chainHash}
		} else if err != nil {
			return nil, err
		}
		references[i].Object = object
	}
	return references, nil
}

// findObject returns the latest object of the segment from position first that ends with lastChainHash and
// passes check, which may complete it. If the store has none, the error satisfies isObjectDamage.
func (l *recordLog) findObject(ctx context.Context, first uint64, lastChainHash entry.Hash, check func(*Object) error) (Object, error) {
	name := sealed.Name{First: first, LastChainHash: lastChainHash}
	listing, err := l.listObjects(ctx, name.GetSegmentPrefix())
	for _, object := range listing.objects {
		if object.First == first && object.LastChainHash == lastChainHash {
			if err = check(&object); !isObjectDamage(err) {
				return object, err
			}
		}
	}
	return Object{}, cmp.Or(err, fmt.Errorf("%w: the segment from position %d with chain hash %s: %w", ErrObjectStore, first, lastChainHash, fs.ErrNotExist))
}

// restoreReference gives an evicted segment that has lost its reference an unverified one. The Archiver cannot
// do that for an index rebuild, since its verification needs the index.
func (l *recordLog) restoreReference(source segment) error {
	if !l.isEvicted(source.first) {
		return nil
	}
	if stored, err := l.getReference(source); stored != nil || err != nil {
		return err
	}
	// The next record identifies the object.
	if err := l.restoreReference(l.getSegment(source.last + 1)); err != nil {
		return err
	}
	listing, err := l.listSegmentObjects(l.lifetime, source)
	if err != nil {
		return err
	}
	for _, object := range listing.objects {
		if _, err = l.fetchDirectory(l.lifetime, &object); err == nil {
			_, err = l.setReference(Reference{Object: object})
			break
		}
	}
	return err
}

// findLastChainHashInTree returns the last chain hash of the first of objects whose records give the
// root that the log's Merkle tree has for source.
func (l *recordLog) findLastChainHashInTree(ctx context.Context, source segment, objects []Object) (entry.Hash, bool) {
	expected, err := l.readSubtree(int(l.segmentHeight), (source.first-1)>>l.segmentHeight)
	if err != nil {
		return entry.Hash{}, false
	}
	for _, object := range objects {
		var subtree proof.Frontier
		err := l.scanObject(ctx, &object, func(_ entry.Hash, records []sealed.Record) error {
			for i := range records {
				subtree.Append(records[i].ChainHash)
			}
			return nil
		})
		if err == nil && subtree.ComputeRoot() == expected {
			return object.LastChainHash, true
		}
	}
	return entry.Hash{}, false
}
