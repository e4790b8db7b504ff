package test

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

// measureSnapshotFiles returns the size of all nodes' chunks and composites.
func (c viewCluster) measureSnapshotFiles() (byteCount int64) {
	// A temporary file can vanish during the walk.
	_ = filepath.WalkDir(c.Directory, func(path string, file fs.DirEntry, _ error) error {
		if kind := filepath.Base(filepath.Dir(path)); kind == "chunks" || kind == "composites" {
			if info, err := file.Info(); err == nil {
				byteCount += info.Size()
			}
		}
		return nil
	})
	return byteCount
}

func TestViewRestoresFromABaseAndItsDeltas(t *testing.T) {
	c := startViewCluster(t)
	c.MustRun(harness.FormatEvents("key", 1000), "append", "nl/rtm")
	c.createSnapshot()
	baseBytes := c.measureSnapshotFiles()
	var checkpoint uint64
	for _, key := range []string{"erased-key", "kept-key"} {
		c.appendEvent(key, "loaded", `{}`)
		checkpoint = c.createSnapshot().Checkpoint
	}
	// baseBytes may cover only two of the three replicas.
	if totalBytes := c.measureSnapshotFiles(); totalBytes >= 2*baseBytes {
		t.Errorf("three snapshots have %d bytes, and the first had %d", totalBytes, baseBytes)
	}
	c.MustRun("", "erase", "nl/rtm", "--key", "erased-key")
	c.MustRun("", "compact", "nl/rtm")
	c.requireRestored(checkpoint, c.openView(c.newReader(), view.Options{}))
}
