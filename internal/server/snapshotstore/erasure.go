package snapshotstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// erasureSet holds the targets of the tombstones in a range of positions that ends at through.
type erasureSet struct {
	snapshot.Erasures
	through uint64
}

// extend adds the next batch of tombstones, up to position.
func (e *erasureSet) extend(log *storage.ShardStore, position uint64) (err error) {
	e.through, err = visitEntries(log, entry.KindTombstone, e.through, position, func(position uint64, decoded *entry.Entry) {
		e.AddTombstone(position, decoded.Tombstone)
	})
	return err
}

// loadUploadErasures returns every tombstone since the manifest's checkpoint. The caller holds m.uploadMutex.
func (m *storedManifest) loadUploadErasures(log *storage.ShardStore) (*erasureSet, error) {
	erasures := &m.uploadErasures
	erasures.through = max(erasures.through, m.Checkpoint)
	for position := log.GetPosition(); erasures.through < position; {
		if err := erasures.extend(log, position); err != nil {
			return nil, err
		}
	}
	return erasures, nil
}

// checkStubs fails unless each stub of chunk cites the first tombstone since the manifest's checkpoint that matches its row.
func (m *storedManifest) checkStubs(log *storage.ShardStore, chunk *snapshot.Chunk) error {
	if chunk == nil || chunk.StubCount == 0 {
		return nil
	}
	m.uploadMutex.Lock()
	defer m.uploadMutex.Unlock()
	erasures, err := m.loadUploadErasures(log)
	for index := 0; index < len(chunk.Rows) && err == nil; index++ {
		if row := &chunk.Rows[index]; row.ErasedBy > erasures.through {
			err = entry.Errorf(entry.CodePositionNotReached, "row %d is a stub that cites position %d, but this replica is at position %d", index, row.ErasedBy, erasures.through)
		} else if row.IsStub() && erasures.FindTombstone(row) != row.ErasedBy {
			err = entry.Errorf(entry.CodeInvalidStub, "row %d is a stub that cites position %d, which is not its first tombstone after the checkpoint at %d", index, row.ErasedBy, m.Checkpoint)
		}
	}
	return err
}

// stubUpload applies to an uploaded chunk every tombstone since the manifest's checkpoint.
func (m *storedManifest) stubUpload(log *storage.ShardStore, chunk []byte) ([]byte, error) {
	m.uploadMutex.Lock()
	defer m.uploadMutex.Unlock()
	erasures, err := m.loadUploadErasures(log)
	if err != nil {
		return nil, err
	}
	if erasures.IsEmpty() {
		return chunk, nil
	}
	stubbed, _, err := snapshot.StubChunk(chunk, &erasures.Erasures)
	return stubbed, err
}

// erasurePoint is the position up to which every tombstone was applied to the chunks. Its chain hash
// keeps it from counting for another history, after a recovery that lost entries.
type erasurePoint struct {
	Position  uint64     `json:"position"`
	ChainHash entry.Hash `json:"chain_hash"`
}

// isIn reports whether log is known to have the history up to p.
func (p erasurePoint) isIn(log *storage.ShardStore) bool {
	chainHash, err := log.GetChainHash(p.Position)
	return err == nil && chainHash == p.ChainHash
}

func readErasurePoint(path string) (point erasurePoint, _ error) {
	data, err := os.ReadFile(path)
	if err == nil && fileutil.DecodeCheckedJSON(data, &point) != nil {
		return erasurePoint{}, snapshot.ErrMalformed
	}
	return point, err
}

// applyTombstones stubs the stored rows that the tombstones after s.erased match. If that point is
// not in log, it applies every tombstone again.
func (s *shardStore) applyTombstones(ctx context.Context, name entry.ShardName, log *storage.ShardStore) error {
	position := log.GetPosition()
	if !s.erased.isIn(log) {
		s.setErasurePoint(erasurePoint{})
	}
	for s.erased.Position < position {
		erasures := erasureSet{through: s.erased.Position}
		if len(s.manifests) == 0 && s.initialFiles == nil {
			erasures.through = position
		} else if err := erasures.extend(log, position); err != nil {
			return err
		}
		chainHash, err := log.GetChainHash(erasures.through)
		point := erasurePoint{erasures.through, chainHash}
		if err == nil && !erasures.IsEmpty() {
			if err := s.removeUnreadableMetadata(); err != nil {
				return err
			}
			// A tombstone matches only earlier rows, so it would miss those of a history that log lacks.
			err = s.removeManifests(func(manifest *storedManifest) bool {
				return entry.GetCode(checkManifest(name, log, manifest.Manifest)) == entry.CodeInvalidArgument
			})
			if err == nil {
				err = s.stubChunks(ctx, &erasures.Erasures, point)
			}
		} else if err == nil && len(s.manifests) != 0 {
			// An earlier point is valid too, but after a restart its lookup could need the object store.
			_ = s.writeErasurePoint(point)
		}
		if err != nil {
			return err
		}
		s.setErasurePoint(point)
	}
	return nil
}

// stubChunks applies erasures to every chunk, and then stores point.
func (s *shardStore) stubChunks(ctx context.Context, erasures *snapshot.Erasures, point erasurePoint) error {
	// A chunk that was stored again after damage leaves layers that no snapshot lists.
	if err := s.removeUnreferencedChunks(); err != nil {
		return err
	}
	for hash := range s.listChunkHashes() {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := s.stubChunkFile(hash, erasures); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return s.writeErasurePoint(point)
}

func (s *shardStore) writeErasurePoint(point erasurePoint) error {
	data, err := fileutil.EncodeCheckedJSON(point)
	if err != nil {
		return err
	}
	return fileutil.WriteOwnFile(filepath.Join(s.directory, erasurePointFileName), data, 0o600)
}
