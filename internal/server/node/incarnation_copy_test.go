package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/peer"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestEmptiedPeerRefusesTheOldCopyOfAMovedNodeThatItNeverMet(t *testing.T) {
	c := startCluster(t, 3, nil)
	moved, leader, emptied := c.nodes[0], c.nodes[1], c.nodes[2]
	c.stopNodes(moved)
	formerHost := moved.config
	moved.config.DataDirectory, moved.config.MarkerDirectory = filepath.Join(c.directory, "moved"), filepath.Join(formerHost.MarkerDirectory, "moved")
	testutil.RequireNoError(t, errors.Join(os.CopyFS(moved.config.DataDirectory, os.DirFS(formerHost.DataDirectory)), os.Mkdir(moved.config.MarkerDirectory, 0o700)))
	c.startNodes(moved)
	c.waitUntilReady()
	c.electLeader(leader)

	c.stopNodes(emptied)
	peers := slices.DeleteFunc(listPeers(moved.running.env.GetRegistry(), moved.Number), func(node peer.Node) bool { return node.Number == emptied.Number })
	moved.running.env.Network.SetPeers(peers, moved.running.credentials.authorities.Load())
	testutil.RequireNoError(t, os.RemoveAll(emptied.config.DataDirectory))
	c.startNodes(emptied)
	emptied.waitForStatus(t, "votes", func(status *api.ShardStatus) bool { return status.GetState() == "follower" })
	c.stopNodes(emptied)
	writer := c.writers[testShard]
	testutil.RequireNoError(t, writer.appendEvents(5))
	c.stopNodes(moved, leader)

	moved.config = formerHost
	c.startNodes(moved, emptied)
	moved.waitForStatus(t, "is unconfirmed", func(status *api.ShardStatus) bool {
		if status := emptied.getStatus(testShard); status.GetState() == "leader" {
			t.Fatalf("the old copy elected a leader that lacks receipts: %v", status)
		}
		return status.GetState() == "unconfirmed"
	})
}
