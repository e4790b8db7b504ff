package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// ErrNotUploaded means that the object store lacks a local segment, and that its upload failed.
var ErrNotUploaded = errors.New("cannot upload a segment that the object store lacks")

// SetLaterTombstones makes the uploads of a restore apply the tombstones that follow its backup. read passes them
// to add in order. It is called at most once, before the first upload. SetLaterTombstones must precede the backfill.
func (s *ShardStore) SetLaterTombstones(read func(add func(position uint64, _ *entry.Tombstone)) error) {
	s.getLaterErasures = sync.OnceValues(func() (*erasureSet, error) {
		erasures := new(erasureSet)
		return erasures, read(erasures.add)
	})
}

// evictRestoredSegments implements Options.EvictsRestored for the prefix's segments up to position, which
// is synced. The backup is their other copy, so no peer confirms them. The Archiver verifies them after the start.
func (b *backfill) evictRestoredSegments(ctx context.Context, position uint64) error {
	l := b.prefix
	for source := l.getSegment(l.evictedPosition.Load() + 1); !b.keepsRestoredSegments && source.last <= min(position, l.getCompactedPosition()); source = l.getSegment(source.last + 1) {
		object, err := b.shard.provideRestoredObject(ctx, l, source, b.log.base)
		if b.keepsRestoredSegments = errors.Is(err, objectstore.ErrNotOwner); b.keepsRestoredSegments {
			l.store.options.Logger.Warn("the object store has an owner and lacks a segment, so this and all later ones stay on the disk; --upload-missing would upload it", "shard", b.shard.name, "first_position", source.first)
			return nil
		}
		if err == nil {
			_, err = l.setReference(Reference{Object: object})
		}
		if err := errors.Join(err, l.prepareTree(source.last), l.pinRecords(source)); err != nil {
			return err
		}
		err = b.updateState(func(state shardState) error {
			state.Prefix.EvictedPosition = source.last
			return b.shard.writeState(state)
		})
		if err == nil {
			err = l.evictThrough(source.last, source.name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// provideRestoredObject returns an object with the content of source. It uploads one only if the store has
// none, because the backup may hold content that was erased since. l has every tombstone up to lastTombstone applied.
func (s *ShardStore) provideRestoredObject(ctx context.Context, l *recordLog, source segment, lastTombstone uint64) (Object, error) {
	latest := sealed.Name{First: source.first}
	var err error
	if latest.LastChainHash, err = l.getChainHash(source.last); err == nil {
		err = s.checkStoreCountry(ctx)
	}
	scan := func(visit recordVisitor) error { return l.scanLocalSegment(ctx, source, anyTombstone, visit) }
	isStub := map[entry.Target]bool{}
	if err == nil {
		err = scan(func(_ entry.Hash, records []sealed.Record) error {
			l.visitEvents(records, func(target entry.Target, erasedBy uint64) {
				if erasedBy != 0 {
					isStub[target] = true
				}
			})
			return nil
		})
	}
	if err != nil {
		return Object{}, err
	}
	checkObject := func(object *Object) error {
		latest.Generation = max(latest.Generation, object.Generation)
		if err := l.checkUnmarked(ctx, object.Name); err != nil {
			return err
		}
		return l.scanObject(ctx, object, func(_ entry.Hash, records []sealed.Record) (err error) {
			l.visitEvents(records, func(target entry.Target, erasedBy uint64) {
				if erasedBy != 0 && erasedBy <= lastTombstone && !isStub[target] {
					err = newObjectError(object.Name, &uncoveredStubError{target, erasedBy})
				}
			})
			return err
		})
	}
	object, err := l.findObject(ctx, source.first, latest.LastChainHash, checkObject)
	if !isObjectDamage(err) {
		return object, err
	}
	laterErasures := new(erasureSet)
	if s.getLaterErasures != nil {
		if laterErasures, err = s.getLaterErasures(); err != nil {
			return object, fmt.Errorf("read the tombstones that follow the backup: %w", err)
		}
	}
	getPosition := func() (uint64, error) { return l.getPosition(), nil }
	scanErased := func(_ uint64, visit recordVisitor) error {
		return scan(func(previousChainHash entry.Hash, records []sealed.Record) error {
			l.eraseRecords(records, laterErasures)
			return visit(previousChainHash, records)
		})
	}
	if object, err = l.uploadObject(ctx, latest.DeriveSuccessor(s.store.options.DrawNonce()), getPosition, scanErased); err != nil {
		return object, fmt.Errorf("%w: %w", ErrNotUploaded, err)
	}
	err = checkObject(&object)
	return object, err
}
