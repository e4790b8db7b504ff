package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLeaderThatReturnsWithALostOrOldDiskFailsNoAppend(t *testing.T) {
	t.Parallel()
	const shard = "nl/rtm"
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad(shard, 4)
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	// rollBack takes an image of the node, lets it acknowledge more entries, and restores the image.
	rollBack := func(node *devcluster.Process) {
		image := filepath.Join(t.TempDir(), "image")
		node.Kill()
		require(os.CopyFS(image, os.DirFS(node.DataDirectory)))
		cluster.MustStart(node)
		require(cluster.WaitUntilHealthy(harness.NewContext(t)))
		load.WaitForReceipts(100)
		require(node.Wipe())
		require(os.Rename(image, node.DataDirectory))
	}
	for _, damage := range []func(*devcluster.Process){
		func(node *devcluster.Process) { require(node.Wipe()) },
		rollBack,
		func(node *devcluster.Process) { rollBack(node); require(node.SimulateReboot()) },
		func(node *devcluster.Process) { require(node.Wipe()); require(node.SimulateReboot()) },
	} {
		load.WaitForReceipts(100)
		leader := cluster.MustFindLeader(shard)
		damage(leader)
		load.WaitForReceipts(100)
		cluster.MustStart(leader)
		require(cluster.WaitUntilHealthy(harness.NewContext(t)))
	}
	for _, node := range cluster.Nodes {
		require(node.SimulateReboot())
	}
	cluster.MustStart(cluster.Nodes...)
	load.WaitForReceipts(100)
	load.StopAndCheck()
}
