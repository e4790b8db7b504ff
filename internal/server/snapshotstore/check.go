package snapshotstore

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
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
func (s *Store) RemoveDamagedChunks(ctx context.Context, name entry.ShardName) (damagedCount int, _ error) {
	shard, err := s.openShard(name)
	if err != nil {
		return 0, err
	}
	shard.mutex.Lock()
	hashes := shard.listChunkHashes()
	shard.mutex.Unlock()
	for hash := range hashes {
		if _, _, err := shard.readChunkFile(hash); isDamage(err) {
			damagedCount++
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) || ctx.Err() != nil {
			return damagedCount, errors.Join(err, ctx.Err())
		}
	}
	return damagedCount, nil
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
