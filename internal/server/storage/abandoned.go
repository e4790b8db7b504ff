package storage

import (
	"context"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// foreignTombstone is the position that a stub cites if its tombstone is on another history of the shard.
// No log reaches it, so such a stub passes no reader's check, and any tombstone of its own history replaces it.
const foreignTombstone = anyTombstone - 1

// EraseAbandoned durably replaces every local body that targets name by a stub, at any position. It is for
// a history that a recovery gave up, which gets no more records. targets are those of the recovered
// shard's tombstones after the last common position. The chain hashes and signatures still verify.
func (s *ShardStore) EraseAbandoned(ctx context.Context, targets []entry.Target) error {
	log, err := s.recordForeignStubs()
	if err != nil {
		return err
	}
	var erasures erasureSet
	erasures.insert(pendingTombstone{foreignTombstone, targets})
	return log.eraseBodies(ctx, &erasures, foreignTombstone, new(CompactionStats))
}

// FindLocalBody returns the first position above after of a local, accepted record that has the body of an event with keyHash, or 0.
func (s *ShardStore) FindLocalBody(keyHash entry.KeyHash, after uint64) (uint64, error) {
	for position := max(after, s.GetEvictedPosition()); position < s.GetPosition(); {
		positions, err := s.FindKey(keyHash, position+1, s.GetPosition(), 1)
		if err != nil || len(positions) == 0 {
			return 0, err
		}
		position = positions[0]
		record, err := s.GetRecord(position)
		if err != nil {
			return 0, err
		}
		decoded, err := entry.Decode(record.Data)
		if err != nil {
			return 0, err
		}
		for _, event := range decoded.Events {
			if !event.IsStub() && entry.HashKey(s.id, event.Key) == keyHash {
				return position, nil
			}
		}
	}
	return 0, nil
}

// recordForeignStubs sets HasForeignStubs, and returns the shard's only log.
func (s *ShardStore) recordForeignStubs() (*recordLog, error) {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	state := s.copyState()
	switch {
	case s.log.lifetime.Err() != nil:
		return nil, ErrClosed
	case state.Prefix != nil || len(state.RetainedIDs) > 0:
		return nil, fmt.Errorf("shard %s has records of an unfinished backfill or salvage", s.name)
	}
	state.HasForeignStubs = true
	return s.log, s.writeState(state)
}
