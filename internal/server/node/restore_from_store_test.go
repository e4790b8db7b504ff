package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRestoreFromTheStoreReplacesOnlyTheDataOfAnInterruptedOne(t *testing.T) {
	c := startCluster(t, 1, nil)
	c.stopNodes(c.nodes...)
	config, logger := c.nodes[0].config, slog.New(slog.DiscardHandler)
	requireRefusal := func(cause string) {
		t.Helper()
		if _, err := OpenEmptyDisk(config, nil, logger); entry.GetCode(err) != entry.CodeAlreadyExists {
			t.Fatalf("OpenEmptyDisk returned %v despite %s, expected already_exists", err, cause)
		}
	}
	releaseAsIfKilled := func(disk *EmptyDisk) { testutil.RequireNoError(t, errors.Join(disk.store.Close(), disk.lock.Close())) }
	logPath, writtenPath := filepath.Join(config.DataDirectory, walDirectory), filepath.Join(config.DataDirectory, storageDirectory, "written")
	testutil.RequireNoError(t, os.RemoveAll(config.DataDirectory))

	disk := testutil.Must(OpenEmptyDisk(config, nil, logger))
	testutil.RequireNoError(t, os.WriteFile(writtenPath, nil, 0o600))
	requireRefusal("a running restore")
	releaseAsIfKilled(disk)
	releaseAsIfKilled(testutil.Must(OpenEmptyDisk(config, nil, logger)))
	if _, err := os.Stat(writtenPath); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the repeated restore has kept a file of the interrupted one: %v", err)
	}

	testutil.RequireNoError(t, os.Mkdir(logPath, 0o700))
	requireRefusal("a write-ahead log")
	testutil.RequireNoError(t, os.Remove(logPath))

	c.startNodes(c.nodes...)
	c.stopNodes(c.nodes...)
	testutil.RequireNoError(t, os.RemoveAll(logPath))
	requireRefusal("a start of the node")
}
