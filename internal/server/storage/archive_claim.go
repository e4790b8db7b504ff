package storage

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// HasObjectStore reports whether the shard's Store has Options.Objects.
func (s *ShardStore) HasObjectStore() bool { return s.store.options.Objects != nil }

// MaxObjectStoreCount bounds GetObjectStoreCount.
const MaxObjectStoreCount = len(objectstore.SettingNames)

// GetObjectStoreCount returns the number of stores in Options.Objects.
func (s *ShardStore) GetObjectStoreCount() int {
	return len(objectstore.ListStores(s.store.options.Objects))
}

// GetObjectStore returns Options.Objects.
func (s *ShardStore) GetObjectStore() objectstore.Bucket { return s.store.options.Objects }

// GetSegmentLength returns the number of records in a sealed segment.
func (s *ShardStore) GetSegmentLength() uint64 {
	log, _ := s.getLogs()
	return 1 << log.segmentHeight
}

// HasObjects reports whether the replica knows of a segment in an object store.
func (s *ShardStore) HasObjects() bool {
	log, _ := s.getLogs()
	if log.evictedPosition.Load() > 0 {
		return true
	}
	first, _ := log.getReference(log.getSegment(log.base + 1))
	return first != nil
}

func (s *ShardStore) checkStoreCountry(ctx context.Context) error {
	if err := objectstore.CheckCountry(ctx, s.store.options.Objects, s.name.GetCountry()); err != nil {
		return fmt.Errorf("%w: %w", ErrObjectStore, err)
	}
	return nil
}

// checkStore fails unless the store is the country's, and erasure can reach it. No node marks a store: it cannot tell
// a new one from an empty mount point or a mistyped address, where no erasure would reach its uploads.
func (s *ShardStore) checkStore(ctx context.Context) error {
	if err := s.store.options.Objects.CheckDeletion(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrObjectStore, err)
	}
	return s.checkStoreCountry(ctx)
}
