package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// ReplaceRecords replaces the local records after start through end by those of source, which must lead from
// the one's chain hash to the other's. It erases the bodies that tombstones up to lastTombstone cover. Each
// segment is written under a temporary name and then renamed, and keeps its other intact frames.
func (l *StoredLog) ReplaceRecords(ctx context.Context, start, end batch.Anchor, lastTombstone uint64, source batch.PageSource) error {
	r, err := l.shard.newRepair(l.log, l.log, source)
	if err != nil {
		return err
	}
	r.lastTombstone, r.skipsEarlierDamage = lastTombstone, true
	if err := r.runExclusively(func() error { return r.replaceBetween(ctx, start, end) }); err != nil {
		return err
	}
	if err := l.shard.reloadBacklog(l.log); !isDamage(err) {
		return err
	}
	return nil
}

// ResumeAt makes the log's records through end the shard's, with applyPoint, by one replacement of the state
// file. It deletes its later records and the shard's other open log. It fails unless the log has end's chain hash.
func (l *StoredLog) ResumeAt(end batch.Anchor, applyPoint []byte) error {
	actual, err := l.log.getChainHash(end.Position)
	if end.Position >= l.GetLocalRange().From {
		// Unlike getChainHash, this reads the row that the next open checks.
		var hashes []entry.Hash
		if hashes, err = l.log.readChainHashes(end.Position, end.Position); err == nil {
			actual = hashes[0]
		}
	}
	if err == nil && actual != end.ChainHash {
		err = entry.Errorf(entry.CodeChainMismatch, "the stored chain hash at position %d is %s, expected %s", end.Position, actual, end.ChainHash)
	}
	if err != nil {
		return err
	}
	return l.resume(applyPoint, func(state *logState) {
		state.Position, state.ChainHash, state.CompactedPosition = end.Position, end.ChainHash, min(state.CompactedPosition, end.Position)
	})
}

// resume makes the log, with update applied to its state, the shard's only open one.
func (l *StoredLog) resume(applyPoint []byte, update func(*logState)) error {
	s := l.shard
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if l.log.lifetime.Err() != nil {
		return ErrClosed
	}
	state := s.copyState()
	resumed := *state.findLog(l.log.id)
	if err := l.log.sync(&resumed, l.log.getPosition()); err != nil {
		return s.setSpaceError(err)
	}
	update(&resumed)
	resumed.HasDamagedEnd = false
	state.Log, state.Prefix, state.ApplyPoint = resumed, nil, slices.Clone(applyPoint)
	return s.reopenLogs(state)
}

// ProvideObjects returns an object for each local segment before position first. It reads each, and uploads those that the store lacks.
func (l *StoredLog) ProvideObjects(ctx context.Context, first uint64) (objects []Object, _ error) {
	for next := l.GetLocalRange().From; next < first; next = l.log.getSegment(next).last + 1 {
		object, err := l.shard.provideRestoredObject(ctx, l.log, l.log.getSegment(next), first-1)
		if err != nil {
			return nil, fmt.Errorf("provide the object of the segment from position %d: %w", next, err)
		}
		objects = append(objects, object)
	}
	return objects, nil
}

// AdoptObjects is ResumeAt for the end of objects, and evicts every segment. objects are the result of
// ProvideObjects, and then those that have passed ScanObject and continue the log's chain.
func (l *StoredLog) AdoptObjects(objects []Object, applyPoint []byte) error {
	last := objects[len(objects)-1]
	for _, object := range objects {
		if _, err := l.log.setReference(Reference{Object: object}); err != nil {
			return err
		}
	}
	end := l.log.getSegment(last.First).last
	return l.resume(applyPoint, func(state *logState) {
		state.Position, state.ChainHash, state.CompactedPosition, state.EvictedPosition, state.AdoptedPosition = end, last.LastChainHash, end, end, end
		state.HasCheckedErasures = true
	})
}

// IndexAdoptedObjects derives what a replica keeps locally of the objects of AdoptObjects, and deletes their
// segments' files. If it is interrupted, lookups, the scrub and the Archiver do the same.
func (s *ShardStore) IndexAdoptedObjects(ctx context.Context) error {
	log, _ := s.getLogs()
	if err := errors.Join(log.removeEvictedFiles(), log.pinEvictedRecords(ctx, 1)); err != nil {
		return err
	}
	return s.visitMissingStates(log, allPositions, nil, func(position uint64, _ entry.Hash) error {
		// Applying the checkpoint again stores its state.
		_, err := s.replayLog(ctx, log, position-1, position)
		return err
	})
}
