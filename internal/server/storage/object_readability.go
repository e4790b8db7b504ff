package storage

import (
	"context"
	"math/rand/v2"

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
			_, _ = log.fetchRange(ctx, stored.Name, 0, 1)
		}
	}
}

// RetryFailedReads repeats the last failed read of each segment's object, until one fails again. It returns that
// error, and keeps that read and the remaining ones for the next call.
func (s *ShardStore) RetryFailedReads(ctx context.Context) error {
	log, _ := s.getLogs()
	for first, value := range log.failedReads.Range {
		read := value.(*objectRead)
		if _, err := log.fetchRange(ctx, read.name, read.offset, read.length); err != nil {
			if err = newObjectError(read.name, err); !isObjectDamage(err) {
				return err
			}
		}
		log.failedReads.CompareAndDelete(first, read)
	}
	return nil
}
