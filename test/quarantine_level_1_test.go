package test

import (
	"os"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestEraseCoversAKeyThatOnlyTheQuarantineHasAtFeatureLevel1(t *testing.T) {
	t.Parallel()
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
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
	testutil.RequireNoError(t, os.RemoveAll(getQuarantinePath(cluster.Nodes[0])))
	cluster.MustRun("", "status", "--wait")
	cluster.Run("", "erase", "nl/rtm", "--key", "unknown").RequireExitCode(t, 3)
}
