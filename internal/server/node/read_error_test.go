package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRunningNodeRetriesAReplicaWhoseStateIsUnreadable(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	directory := filepath.Join(node.config.DataDirectory, storageDirectory, "shards", "nl.ams")
	for _, name := range []string{"state", "state.copy"} {
		// A read of a directory fails, even for root.
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(directory, name, "child"), 0o700))
	}
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{node.Number}})
	waitUntil(t, "the node reports the replica", func() error {
		if !node.running.health.hasProblem(problemReplicaNotOpen) {
			return errors.New("it has no such problem")
		}
		return nil
	})
	testutil.RequireNoError(t, c.writers[testShard].appendEvents(3))
	testutil.RequireNoError(t, os.Rename(directory, filepath.Join(c.directory, "unreadable")))
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))
}
