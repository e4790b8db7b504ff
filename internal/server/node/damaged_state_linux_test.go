package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNodeStartsWithDamagedStateFilesOnAFullDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := testutil.MountSmallDisk(t, diskBytes)
	if disk == "" {
		return
	}
	c := startCluster(t, 1, func(config *Config) {
		config.DataDirectory, config.ReserveBytes = filepath.Join(disk, "data"), 8<<20
	})
	node, writer := c.nodes[0], c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(10))
	c.stopNodes(node)
	paths := requireValue(filepath.Glob(filepath.Join(node.config.DataDirectory, storageDirectory, "shards/*/state")))(t)
	if len(paths) != 3 {
		t.Fatalf("the state files are %v, expected those of two replicas and of the registry's copy", paths)
	}
	for _, path := range paths {
		testutil.RequireNoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	filler := testutil.FillDisk(t, disk)
	c.startNodes(node)
	c.checkReceipts(c.nodes, writer)
	testutil.RequireNoError(t, os.Remove(filler))
}
