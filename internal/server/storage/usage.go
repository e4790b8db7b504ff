package storage

import (
	"io/fs"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// MeasureShardBytes returns the size of a shard's local files in the store at directory, without
// the indexes, which all shards share. It skips the files that it cannot read or that vanish.
func MeasureShardBytes(directory string, name entry.ShardName) (byteCount int64) {
	_ = filepath.Walk(filepath.Join(directory, getShardDirectory(name)), func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && !info.IsDir() {
			byteCount += info.Size()
		}
		return nil
	})
	return byteCount
}
