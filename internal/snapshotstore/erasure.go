package snapshotstore

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/storage"
)

// erasureSet holds the targets of the tombstones in a range of positions that ends at through.
type erasureSet struct {
	snapshot.Erasures
	through uint64
}

// extend adds the next batch of tombstones, up to position.
func (e *erasureSet) extend(log *storage.Shard, position uint64) (err error) {
	e.through, err = visitEntries(log, entry.KindTombstone, e.through, position, func(position uint64, decoded *entry.Entry) {
		e.AddTombstone(position, decoded.Tombstone)
	})
	return err
}

// stubUpload applies to an uploaded chunk every tombstone since the manifest's checkpoint.
func (m *storedManifest) stubUpload(log *storage.Shard, chunk []byte) ([]byte, error) {
	m.uploadMutex.Lock()
	defer m.uploadMutex.Unlock()
	erasures := &m.uploadErasures
	erasures.through = max(erasures.through, m.Checkpoint)
	for position := log.GetPosition(); erasures.through < position; {
		if err := erasures.extend(log, position); err != nil {
			return nil, err
		}
	}
	if erasures.IsEmpty() {
		return chunk, nil
	}
	stubbed, _, err := snapshot.StubChunk(chunk, &erasures.Erasures)
	return stubbed, err
}

// applyTombstones stubs the stored rows that the tombstones after erasedThrough match.
func (s *shardStore) applyTombstones(ctx context.Context, log *storage.Shard) error {
	position := log.GetPosition()
	s.erasedThrough = max(s.erasedThrough, s.getOldestCheckpoint(position))
	for s.erasedThrough < position {
		erasures := erasureSet{through: s.erasedThrough}
		if err := erasures.extend(log, position); err != nil {
			return err
		}
		if !erasures.IsEmpty() {
			if err := s.stubChunks(ctx, &erasures); err != nil {
				return err
			}
		}
		s.erasedThrough = erasures.through
	}
	return nil
}

func (s *shardStore) stubChunks(ctx context.Context, erasures *erasureSet) error {
	for hash := range s.listChunkHashes() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := stubChunkFile(s.getChunkPath(hash), &erasures.Erasures); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fileutil.WriteFile(filepath.Join(s.directory, erasedThroughFileName), strconv.AppendUint(nil, erasures.through, 10), 0o600)
}
