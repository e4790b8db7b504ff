package storage

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
)

// Offload moves one unit of the local data of evicted segments to the object store, and reports whether
// it found any. Earlier releases do not read the result. Calls must not overlap.
func (s *ShardStore) Offload(ctx context.Context) (hasProgressed bool, err error) {
	log, _ := s.getLogs()
	if log.base > 0 || log.evictedPosition.Load() == 0 {
		return false, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(log.lifetime, cancel)()
	hasProgressed, err = s.checkpoints.packs.OffloadPack(ctx, log.evictedPosition.Load())
	if err != nil && log.lifetime.Err() != nil {
		err = ErrClosed
	}
	return hasProgressed, err
}

func (s *Store) getDerivedStore(shardDirectory string, shardID entry.Hash) derived.Store {
	name, prefix := parseObjectPrefix(formatObjectPrefix(shardDirectory, shardID))
	return derived.NewStore(s.options.Objects, name.GetCountry(), prefix)
}
