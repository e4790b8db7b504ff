package storage

import (
	"context"
	"math/rand/v2"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
)

// objectRead is a request for a byte range of an object.
type objectRead struct {
	name           sealed.Name
	offset, length int64
}

// recordFailedRead keeps read for RetryFailedReads if err is a failure of the store. A missing or short object is left to the Archiver.
func (l *recordLog) recordFailedRead(read objectRead, err error) {
	if !isObjectDamage(newObjectError(read.name, err)) {
		l.failedReads.Store(read.name.First, &read)
	}
}

// repeatRead fails if a store refuses read. A missing or short object is left to the Archiver.
func (l *recordLog) repeatRead(ctx context.Context, read objectRead) error {
	return objectstore.CheckEachCopy(ctx, l.store.options.Objects, func(ctx context.Context) error {
		if _, err := l.fetchRange(ctx, read.name, read.offset, read.length); err != nil && !isObjectDamage(newObjectError(read.name, err)) {
			return newObjectError(read.name, err)
		}
		return nil
	})
}

// ProbeObjects reads one byte of the objects of the first segment and of a random sealed one, because a listing
// also shows the objects that the store refuses to return. RetryFailedReads reports a failure.
func (s *ShardStore) ProbeObjects(ctx context.Context) {
	log, _ := s.getLogs()
	segmentCount := s.GetSyncedPosition() >> log.segmentHeight
	if segmentCount == 0 || log.base > 0 {
		return
	}
	for _, position := range []uint64{1, 1 + rand.N(segmentCount)<<log.segmentHeight} {
		if stored, _ := log.getReference(log.getSegment(position)); stored != nil {
			_ = log.repeatRead(ctx, objectRead{stored.Name, 0, 1})
		}
	}
}

// RetryFailedReads repeats the last failed read of each segment's object, until one fails again. It returns that
// error, and keeps that read and the remaining ones for the next call. It also invalidates that object's reference,
// which outlasts a restart, so that the Archiver reports the object until it has read it.
func (s *ShardStore) RetryFailedReads(ctx context.Context) error {
	log, _ := s.getLogs()
	for first, value := range log.failedReads.Range {
		read := value.(*objectRead)
		if err := log.repeatRead(ctx, *read); err != nil {
			if ctx.Err() == nil {
				_ = log.invalidateObject(log.getSegment(read.name.First)) // The next call repeats it.
			}
			return err
		}
		log.failedReads.CompareAndDelete(first, read)
	}
	return nil
}
