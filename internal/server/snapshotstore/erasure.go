package snapshotstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// errUnreadableTombstones reports that the chunks may have rows whose tombstones the replica cannot read.
var errUnreadableTombstones = errors.New("the tombstones are unreadable")

// erasureSet holds the targets of the tombstones in a range of positions that ends at through.
type erasureSet struct {
	snapshot.Erasures
	through uint64
}

// extend adds the next batch of tombstones, up to position.
func (e *erasureSet) extend(log Log, position uint64) (err error) {
	e.through, err = visitEntries(log, entry.KindTombstone, e.through, position, func(position uint64, decoded *entry.Entry) {
		e.AddTombstone(position, decoded.Tombstone)
	})
	return err
}

// loadUploadErasures returns every tombstone since the manifest's checkpoint. The caller holds m.uploadMutex.
func (m *storedManifest) loadUploadErasures(log Log) (*erasureSet, error) {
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
func (m *storedManifest) checkStubs(log Log, chunk *snapshot.Chunk) error {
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
func (m *storedManifest) stubUpload(log Log, chunk []byte) ([]byte, error) {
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

// isIn reports whether the tombstones of log up to p.Position are those that p stands for. After an error, that is unknown.
func (p erasurePoint) isIn(log Log) (bool, error) {
	chainHash, err := log.GetChainHash(p.Position)
	if err == nil || errors.Is(err, storage.ErrNotStored) {
		return err == nil && chainHash == p.ChainHash, nil
	}
	if positions, findErr := log.FindKind(entry.KindTombstone, 1, p.Position, 1); findErr == nil && len(positions) == 0 {
		return true, nil
	}
	return false, fmt.Errorf("check the snapshots' erasure point at position %d: %w", p.Position, err)
}

func readErasurePoint(path string) (point erasurePoint, _ error) {
	data, err := os.ReadFile(path)
	if err == nil && fileutil.DecodeCheckedJSON(data, &point) != nil {
		return erasurePoint{}, snapshot.ErrMalformed
	}
	return point, err
}

// applyTombstones stubs the stored rows that the tombstones after s.erased match. If that point is
// not in log, it applies every tombstone again. If it cannot be checked, it stays for a later call.
func (s *shardStore) applyTombstones(ctx context.Context, name entry.ShardName, log Log) error {
	position := log.GetPosition()
	if len(s.manifests) == 0 && s.initialFiles == nil {
		chainHash, err := log.GetChainHash(position)
		if err == nil {
			s.setErasurePoint(erasurePoint{position, chainHash})
		}
		return err
	}
	isInLog, checkErr := s.erased.isIn(log)
	if !isInLog && checkErr == nil {
		s.setErasurePoint(erasurePoint{})
	}
	for through := s.erased.Position; through < position; {
		erasures := erasureSet{through: through}
		if err := erasures.extend(log, position); err != nil {
			return fmt.Errorf("%w after position %d: %w", errUnreadableTombstones, through, err)
		}
		if !erasures.IsEmpty() {
			if err := s.stubChunks(ctx, name, log, &erasures.Erasures); err != nil {
				return err
			}
		}
		if through = erasures.through; checkErr != nil {
			continue
		}
		chainHash, err := log.GetChainHash(through)
		if err != nil {
			return err
		}
		// Without new tombstones an earlier point is valid too, but after a restart its lookup could need the object store.
		point := erasurePoint{through, chainHash}
		if err := s.writeErasurePoint(point); err != nil && !erasures.IsEmpty() {
			return err
		}
		s.setErasurePoint(point)
	}
	return checkErr
}

// stubChunks applies erasures to every chunk.
func (s *shardStore) stubChunks(ctx context.Context, name entry.ShardName, log Log, erasures *snapshot.Erasures) error {
	if err := s.removeUnreadableMetadata(); err != nil {
		return err
	}
	// A tombstone matches only earlier rows, so it would miss those of a history that log lacks.
	err := s.removeManifests(func(manifest *storedManifest) bool {
		return entry.GetCode(checkManifest(name, log, manifest.Manifest)) == entry.CodeInvalidArgument
	})
	if err != nil {
		return err
	}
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
	return nil
}

func (s *shardStore) writeErasurePoint(point erasurePoint) error {
	data, err := fileutil.EncodeCheckedJSON(point)
	if err != nil {
		return err
	}
	return fileutil.WriteOwnFile(filepath.Join(s.directory, erasurePointFileName), data, 0o600)
}
