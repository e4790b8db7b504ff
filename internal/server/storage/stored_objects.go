package storage

import (
	"context"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// ListObjects returns the shard's objects of every history, with the latest generations first. It returns none
// without an object store, and fails if the store lacks the country's marker, as an empty mount point does.
func (l *StoredLog) ListObjects(ctx context.Context) ([]Object, error) {
	if !l.shard.HasObjectStore() {
		return nil, nil
	}
	if err := objectstore.CheckCountry(ctx, l.shard.store.options.Objects, l.shard.name.GetCountry()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrObjectStore, err)
	}
	listing, err := l.log.listObjects(ctx, "")
	return listing.objects, err
}

// GetSegmentRange returns the positions of the segment that holds position.
func (l *StoredLog) GetSegmentRange(position uint64) Range {
	last := l.log.getSegment(position).last
	return Range{last - 1<<l.log.segmentHeight + 1, last}
}

// ScanObject passes the records of a listed object to visit, in order, and completes object. Their chain
// hashes lead from previousChainHash to the one in its name.
func (l *StoredLog) ScanObject(ctx context.Context, object *Object, visit func(previousChainHash entry.Hash, records []sealed.Record) error) error {
	return l.log.scanObject(ctx, object, visit)
}

// ReadObject returns at least one record of a listed object, from position from on, and completes object.
func (l *StoredLog) ReadObject(ctx context.Context, object *Object, from uint64) ([]sealed.Record, error) {
	directory, err := l.log.fetchDirectory(ctx, object)
	if err != nil {
		return nil, err
	}
	blocks := limitBlocks(directory.ListBlocksFrom(from), maxFetchedBytes)
	records, err := l.log.fetchBlocks(ctx, object.Name, blocks)
	if err != nil {
		return nil, err
	}
	return slices.Concat(records...)[from-blocks[0].First:], nil
}
