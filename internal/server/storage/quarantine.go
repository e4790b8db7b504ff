package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// QuarantineDirectory is the subdirectory of a Store for the histories that a recovery abandoned. Only an operator deletes them.
const QuarantineDirectory = "quarantine"

// divergenceMarkerName is the empty file that MarkDiverged creates in a shard's directory.
const divergenceMarkerName = "diverged"

// MarkDiverged durably records that a majority has contradicted the shard's records.
func (s *ShardStore) MarkDiverged() error {
	name := s.directory + "/" + divergenceMarkerName
	file, err := s.store.files.OpenForWrite(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), syncParent(s.store.files, name))
}

// IsMarkedDiverged reports whether MarkDiverged was called, also by an earlier process. It is false if the directory cannot be read.
func (s *ShardStore) IsMarkedDiverged() bool {
	exists, _ := hasFile(s.store.files, s.directory+"/"+divergenceMarkerName)
	return exists
}

// QuarantineShard closes a shard, if it is open, and moves its files to QuarantineDirectory, where they have listedName.
func (s *Store) QuarantineShard(name, listedName entry.ShardName) error {
	if err := s.closeShard(name); err != nil {
		return err
	}
	_, err := s.withReservedName(name, func() (*ShardStore, error) {
		directory := getShardDirectory(name)
		ids, err := listLogIDs(s.files, directory)
		if err == nil {
			err = createDirectory(s.files, QuarantineDirectory)
		}
		// After a crash before the rename, the shard rebuilds its indexes.
		for i := 0; i < len(ids) && err == nil; i++ {
			err = s.indexes.RemoveIndex(ids[i])
		}
		if err != nil {
			return nil, err
		}
		target := newQuarantinePath(listedName)
		return nil, errors.Join(s.files.Rename(directory, target), syncParent(s.files, target), syncParent(s.files, directory))
	})
	return err
}

func newQuarantinePath(name entry.ShardName) string {
	return fmt.Sprintf("%s/%s+%016x", QuarantineDirectory, path.Base(getShardDirectory(name)), rand.Uint64())
}

// ListQuarantinedShards maps each subdirectory of QuarantineDirectory to the name of its shard.
func (s *Store) ListQuarantinedShards() (map[string]entry.ShardName, error) {
	directories, err := s.files.List(QuarantineDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	shards := map[string]entry.ShardName{}
	for _, directory := range directories {
		name, _, _ := strings.Cut(directory, "+")
		shards[directory] = entry.ShardName(strings.ReplaceAll(name, ".", "/"))
	}
	return shards, nil
}
