package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (n *testNode) requireNoFounding(t *testing.T, name entry.ShardName) {
	t.Helper()
	testutil.WaitUntil(t, "the replica needs a recovery", func() bool {
		status := n.getStatus(name)
		if status.GetLeader() != "" {
			t.Fatalf("shard %s was founded again: %v", name, status)
		}
		return hasProblem(status.GetProblems(), "needs_recover")
	})
}

func TestEmptiedNodeWithASlowClockDoesNotFoundItsShardAgain(t *testing.T) {
	c := startCluster(t, 1, nil)
	emptied := c.addNode()
	c.changeRegistry(entry.CreateShard{Genesis: c.buildGenesis("nl/ams", nil), Nodes: []uint16{emptied.Number}})
	testutil.RequireNoError(t, c.writers["nl/ams"].appendEvents(3))
	c.stopNodes(emptied)
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))

	// This is the log that a start on an empty disk leaves if the clock shows 1970.
	emptied.config.MarkerDirectory = t.TempDir()
	log, _, err := wal.Open(filepath.Join(emptied.config.DataDirectory, walDirectory), wal.Options{MarkerPath: filepath.Join(t.TempDir(), "marker")}, nil)
	testutil.RequireNoError(t, err)
	log.Append([]wal.Record{{Data: []byte(`{"version":1,"created_at":1}`)}}, false, nil)
	testutil.RequireNoError(t, log.Close())
	c.startNodes(emptied)
	emptied.requireNoFounding(t, "nl/ams")
}

func TestNodeThatLostItsRegistryCopyDoesNotFoundAFormerShardAgain(t *testing.T) {
	c := startCluster(t, 1, nil)
	former, successor := c.nodes[0], c.addNode()
	c.moveShard(former, successor)
	c.moveShard(successor)
	former.waitUntilDeleted(t)
	c.stopNodes(successor)
	testutil.RequireNoError(t, former.running.env.Log.Erase(t.Context()))
	c.stopNodes(former)
	for _, name := range []string{"zz.registry-copy", "nl._registry"} {
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(former.config.DataDirectory, storageDirectory, "shards", name)))
	}
	c.startNodes(former)
	former.requireNoFounding(t, testShard)
}

func TestEmptiedNodeReportsThatItAwaitsTheRegistry(t *testing.T) {
	c := startCluster(t, 3, nil)
	emptied := c.nodes[0]
	c.stopNodes(c.nodes...)
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))
	c.startNodes(emptied)
	isAwaitingRegistry := func() bool {
		return requireValue(call(emptied, c.admin, apiconnect.NewAdminServiceClient, apiconnect.AdminServiceClient.GetStatus, &api.GetStatusRequest{}))(t).IsAwaitingRegistry
	}
	if !isAwaitingRegistry() {
		t.Fatal("is_awaiting_registry is false without a majority of the registry")
	}
	c.startNodes(c.nodes[1:]...)
	testutil.WaitUntil(t, "the node may found shards", func() bool { return !isAwaitingRegistry() })
}

func TestShardWithoutItsStorageDirectoryIsNotFoundedAtALaterStart(t *testing.T) {
	c := startCluster(t, 1, nil)
	node := c.nodes[0]
	c.wipeWriteAheadLogs()
	c.stopNodes(node)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(node.config.DataDirectory, storageDirectory, "shards", "nl.rtm")))
	for range 2 {
		c.startNodes(node)
		node.requireNoFounding(t, testShard)
		c.stopNodes(node)
	}
}
