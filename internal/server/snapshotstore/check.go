package snapshotstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// Check returns the damaged files under the directory of a Store that is not open.
func Check(ctx context.Context, directory string) (damagedPaths []string, _ error) {
	err := filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			err = checkFile(path)
		}
		if isDamage(err) {
			damagedPaths = append(damagedPaths, path)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return ctx.Err()
	})
	return damagedPaths, err
}

// RemoveDamagedChunks verifies a shard's chunk files, and returns the number of damaged ones, which
// the next CopyFrom or upload stores again.
func (s *Store) RemoveDamagedChunks(ctx context.Context, name entry.ShardName, log *storage.ShardStore) (damagedCount int, _ error) {
	shard, err := s.openShard(name)
	if err != nil {
		return 0, err
	}
	shard.mutex.Lock()
	hashes := shard.listChunkHashes()
	shard.mutex.Unlock()
	cited := map[uint64]*snapshot.Erasures{}
	for hash := range hashes {
		chunk, _, err := shard.readChunkFile(hash)
		if err == nil {
			if err = checkCitations(log, chunk, cited); errors.Is(err, snapshot.ErrMalformed) {
				err = errors.Join(err, removeDurably(shard.getChunkPath(hash)))
			}
		}
		if isDamage(err) {
			damagedCount++
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
			return damagedCount, errors.Join(err, ctx.Err())
		}
	}
	return damagedCount, nil
}

// checkCitations fails with snapshot.ErrMalformed unless each stub cites a tombstone that matches its row, which
// no hash shows. cited holds the positions that were read.
func checkCitations(log *storage.ShardStore, chunk *snapshot.Chunk, cited map[uint64]*snapshot.Erasures) error {
	for index := range chunk.Rows {
		row := &chunk.Rows[index]
		if !row.IsStub() {
			continue
		}
		if cited[row.ErasedBy] == nil {
			tombstone := erasureSet{through: row.ErasedBy - 1}
			if row.ErasedBy <= log.GetPosition() {
				if err := tombstone.extend(log, row.ErasedBy); err != nil {
					return err
				}
			}
			cited[row.ErasedBy] = &tombstone.Erasures
		}
		if cited[row.ErasedBy].FindTombstone(row) != row.ErasedBy {
			return fmt.Errorf("%w: row %d of chunk %s cites position %d, which does not erase it", snapshot.ErrMalformed, index, chunk.Hash, row.ErasedBy)
		}
	}
	return nil
}

func checkFile(path string) error {
	hash, err := entry.ParseHash(filepath.Base(path))
	switch {
	case filepath.Base(path) == erasurePointFileName:
		_, err = readErasurePoint(path)
	case err != nil:
		return nil //nolint:nilerr // A temporary file, which the next start removes.
	case filepath.Base(filepath.Dir(path)) == chunkDirectoryName:
		_, _, err = readVerifiedChunk(path, hash)
	case filepath.Base(filepath.Dir(path)) == compositeDirectoryName:
		_, err = readComposite(path)
	default:
		var manifest []byte
		if manifest, err = os.ReadFile(path); err == nil && snapshot.HashManifest(manifest) != hash {
			err = snapshot.ErrMalformed
		}
	}
	return err
}
