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
