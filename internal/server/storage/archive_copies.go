package storage

import (
	"context"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
)

// checkEachCopy is checkObjectBytes for each of the stores.
func (l *recordLog) checkEachCopy(ctx context.Context, object Object) error {
	return objectstore.CheckEachCopy(ctx, l.store.options.Objects, func(ctx context.Context) error { return l.checkObjectBytes(ctx, object) })
}

// confirmCopies reports whether a second store, if there is one, and the first both have latest intact. Otherwise the
// uploader's next step replaces it in both, from its files or from the intact copy.
func (a *Archiver) confirmCopies(ctx context.Context, latest Object, listing objectListing) (bool, error) {
	l := a.log
	if !objectstore.IsMirror(l.store.options.Objects) {
		return true, nil
	}
	if !slices.Contains(listing.singleCopyNames, latest.Name) {
		if err := l.checkEachCopy(ctx, latest); !isObjectDamage(err) {
			return err == nil, err
		}
	}
	if !a.config.IsUploader(ctx) {
		return false, nil
	}
	if _, err := l.setReference(Reference{Object: latest, IsVerified: true, SupersededGeneration: latest.Generation}); err != nil {
		return false, err
	}
	return false, l.invalidateObject(l.getSegment(latest.First))
}

func (s *ShardStore) getDerivedStore() derived.Store {
	return s.store.getDerivedStore(s.directory, s.id)
}

// copyDerivedObjects gives both stores some of the derived objects that the last listing found in only one.
func (a *Archiver) copyDerivedObjects(ctx context.Context) (hasProgressed bool, _ error) {
	for range min(len(a.singleCopyDerived), stepSegmentCount) {
		if err := a.shard.getDerivedStore().RepairCopies(ctx, a.singleCopyDerived[0]); err != nil {
			return hasProgressed, err
		}
		a.mutex.Lock()
		a.singleCopyDerived, hasProgressed = a.singleCopyDerived[1:], true
		a.mutex.Unlock()
	}
	return hasProgressed, nil
}
