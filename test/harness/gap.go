package harness

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// CreateGap stops all nodes. Only the write-ahead logs of the first two then have the entries of appendAfterGap, which include
// markers, and no disk has the entry before those.
func (c *Cluster) CreateGap(appendAfterGap func(), markers ...string) {
	t := c.t
	t.Helper()
	survivors, images := c.Nodes[:2], []string{t.TempDir(), t.TempDir()}
	getShardPath := func(process *devcluster.Process) string {
		return filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm")
	}
	c.MustRun("", "compact", "nl/rtm") // syncs the stores
	for index, process := range survivors {
		process.Stop()
		testutil.RequireNoError(t, os.CopyFS(images[index], os.DirFS(getShardPath(process))))
	}
	// A periodic wipe of a write-ahead log may precede the kill.
	WaitUntil(t, "the write-ahead logs hold the events after the gap", func() bool {
		c.MustStart(survivors...)
		c.MustRun(`{"key":"gap","type":"gate_in"}`, "append", "nl/rtm")
		c.MustRun("", "status", "--wait")
		c.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
		c.Nodes[2].Stop()                  // so that each receipt needs both survivors
		appendAfterGap()
		isLogged := true
		for _, process := range survivors {
			process.Kill()
			for _, marker := range markers {
				isLogged = isLogged && len(FindWriteAheadFiles(process, marker)) > 0
			}
		}
		c.MustStart(c.Nodes[2])
		return isLogged
	})
	testutil.RequireNoError(t, c.Nodes[2].Wipe())
	for index, process := range survivors {
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(getShardPath(process)), os.CopyFS(getShardPath(process), os.DirFS(images[index]))))
	}
}

// FindWriteAheadFiles returns the files of the write-ahead log that contain text. It omits a file that a running process deletes meanwhile.
func FindWriteAheadFiles(process *devcluster.Process, text string) []string {
	return slices.DeleteFunc(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "wal", "*.wal"))), func(path string) bool {
		content, err := os.ReadFile(path)
		return errors.Is(err, os.ErrNotExist) || !bytes.Contains(testutil.Must(content, err), []byte(text))
	})
}
