package test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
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

// hasChunkWith reports whether a node's chunk file contains text.
func (c viewCluster) hasChunkWith(text string) (found bool) {
	_ = filepath.WalkDir(c.Directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(filepath.Dir(path)) == "chunks" {
			data, _ := os.ReadFile(path)
			found = found || bytes.Contains(data, []byte(text))
		}
		return nil
	})
	return found
}

func TestErasureReachesThePayloadPartOfASnapshot(t *testing.T) {
	c := startViewCluster(t)
	erased, kept := harness.GenerateRandomText(500), harness.GenerateRandomText(500)
	c.appendEvent("erased-key", "loaded", `"`+erased+`"`)
	c.appendEvent("kept-key", "loaded", `"`+kept+`"`)
	c.createSnapshot()
	const name = "custody/payloads"
	if !c.hasChunkWith(erased) || !strings.Contains(c.MustRun("", "snapshots", "nl/rtm", "--view-name", name).Stdout, name) {
		t.Fatal("the replicas have no payload part with the payload before its erasure")
	}
	c.MustRun("", "erase", "nl/rtm", "--key", "erased-key")
	c.MustRun("", "compact", "nl/rtm")
	if c.hasChunkWith(erased) || !c.hasChunkWith(kept) {
		t.Error("the erasure missed the payload part, or removed another payload")
	}
}
