package test

import (
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// quarantineKeyAtFeatureLevel1 returns a cluster in which only the quarantine of the first node has the key "erased".
func quarantineKeyAtFeatureLevel1(t *testing.T) *harness.Cluster {
	t.Helper()
	cluster := harness.StartCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	cluster.MustRun(`{"key":"kept","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"erased-payload"}`, "append", "nl/rtm")
	damageLastReplica(t, cluster)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=2", "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=2")
	if !hasFileWithText(t, getQuarantinePath(cluster.Nodes[0]), "erased-payload") {
		t.Fatal("the quarantine lacks the event after position 2")
	}
	return cluster
}

func TestEraseCoversAKeyThatOnlyTheQuarantineHasAtFeatureLevel1(t *testing.T) {
	t.Parallel()
	cluster := quarantineKeyAtFeatureLevel1(t)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
	testutil.RequireNoError(t, os.RemoveAll(getQuarantinePath(cluster.Nodes[0])))
	cluster.MustRun("", "upgrade", "migrate", "nl")
	cluster.MustRun("", "status", "--wait")
	cluster.Run("", "erase", "nl/rtm", "--key", "unknown").RequireExitCode(t, 3)
}

func TestEraseCoversAKeyThatOnlyAStoppedNodesQuarantineHasAtFeatureLevel1(t *testing.T) {
	t.Parallel()
	cluster := quarantineKeyAtFeatureLevel1(t)
	// The other replicas must vote before the node stops, and status --wait passes only without a quarantine.
	path, temporaryPath := getQuarantinePath(cluster.Nodes[0]), getQuarantinePath(cluster.Nodes[0])+".moved"
	testutil.RequireNoError(t, os.Rename(path, temporaryPath))
	cluster.MustRun("", "upgrade", "migrate", "nl")
	cluster.MustRun("", "status", "--wait")
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(temporaryPath, path))
	cluster.MustRun(`{"key":"later","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
}
