package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// claimName is an empty file that exists once the node has seen its country's marker in an object store.
const claimName = "object-store-claimed"

// HasObjectStore reports whether the shard's Store has Options.Objects.
func (s *ShardStore) HasObjectStore() bool { return s.store.options.Objects != nil }

// HasObjects reports whether the replica knows of a segment in an object store.
func (s *ShardStore) HasObjects() bool {
	log, _ := s.getLogs()
	if log.evictedPosition.Load() > 0 {
		return true
	}
	first, _ := log.getReference(log.getSegment(log.base + 1))
	return first != nil
}

// PeerHasObjects is ShardStore.HasObjects for another replica.
func PeerHasObjects(ctx context.Context, peer ArchivedCopy) (bool, error) {
	references, evictedPosition, err := peer.ListReferences(ctx, 1)
	return err == nil && (len(references) > 0 || evictedPosition > 0), err
}

func (s *ShardStore) checkStoreOwner(ctx context.Context) error {
	if err := objectstore.CheckOwner(ctx, s.store.options.Objects, s.name.GetCountry()); err != nil {
		return fmt.Errorf("%w: %w", ErrObjectStore, err)
	}
	return nil
}

// checkStore fails unless the store is the country's, and erasure can reach it. A store without a marker
// may be an empty mount point, so it is claimed only if neither this node nor a peer has used one.
func (s *ShardStore) checkStore(ctx context.Context, peers []ArchivedCopy) error {
	bucket, country := s.store.options.Objects, s.name.GetCountry()
	wasClaimed, err := hasFile(s.store.files, claimName)
	if err != nil {
		return err
	}
	hasObjects := func(peer ArchivedCopy) bool {
		isFound, _ := PeerHasObjects(ctx, peer)
		return isFound
	}
	if err = bucket.CheckDeletion(ctx); err == nil {
		err = objectstore.CheckOwner(ctx, bucket, country)
	}
	if errors.Is(err, objectstore.ErrUnclaimed) && !wasClaimed && !s.HasObjects() && !slices.ContainsFunc(peers, hasObjects) {
		err = objectstore.Claim(ctx, bucket, country)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrObjectStore, err)
	}
	if wasClaimed {
		return nil
	}
	file, err := s.store.files.OpenForWrite(claimName)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncParent(s.store.files, claimName))
}
