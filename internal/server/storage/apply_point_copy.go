package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/ridgeway-exchange/chainlog/verifier"
)

// applyPointCopyName survives SalvageShard, which replaces the state files. No other file depends on it.
const applyPointCopyName = "apply-point"

// ReadApplyPointCopy returns the data of the last WriteApplyPointCopy. The records may have been replaced since.
func (s *ShardStore) ReadApplyPointCopy() ([]byte, error) {
	return readEnvelope(s.store.files, s.directory+"/"+applyPointCopyName, magicApplyPoint)
}

// WriteApplyPointCopy durably stores data apart from the state files. If that fails, it deletes the earlier data.
func (s *ShardStore) WriteApplyPointCopy(data []byte) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if stored, err := s.ReadApplyPointCopy(); err == nil && bytes.Equal(stored, data) {
		return nil
	}
	files, name := s.store.files, s.directory+"/"+applyPointCopyName
	if err := replaceEnvelope(files, name, magicApplyPoint, data); err != nil {
		return errors.Join(err, files.RemoveAll(name+temporarySuffix), removeDurably(files, name))
	}
	return nil
}

// VerifySalvagedRecordsThrough is VerifySalvagedRecords up to position. A StartAt there deletes the later frames,
// so the caller needs another copy of those. It fails if one of them is evicted.
func (s *ShardStore) VerifySalvagedRecordsThrough(ctx context.Context, position uint64) (*verifier.Verifier, error) {
	log, prefix := s.getLogs()
	if prefix == nil || log.base > 0 || position > prefix.getPosition() || position < prefix.evictedPosition.Load() {
		return nil, fmt.Errorf("salvaged records that can end at position %d: %w", position, ErrNotStored)
	}
	return s.replayLog(ctx, prefix, position, position)
}
