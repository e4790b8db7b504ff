package test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoverAfterARebootFromAnOldImageWaitsForTheAbsentNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	rebooted, holder, lagging := cluster.Nodes[0], cluster.Nodes[1], cluster.Nodes[2]
	rebooted.Stop()
	restoreImage := saveImage(t, rebooted.DataDirectory)
	cluster.MustStart(rebooted)
	cluster.MustRun("", "status", "--wait")
	receipts := saveOnTwoNodes(t, cluster)
	restoreImage()
	testutil.RequireNoError(t, rebooted.SimulateReboot())
	cluster.MustStart(rebooted, lagging)
	waitForRecoverRefusal(t, cluster, "--lost-node "+holder.Name, "nl/rtm")
	waitForProblem(t, cluster, "chainlog recover nl/rtm --lost-node "+holder.Name, "nl/rtm")
	cluster.MustStart(holder)
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRegistryRecoveryWithALostReplicaWaitsForEveryCopy(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.SimulateReboot())
	}
	cluster.MustStart(replicas[:2]...)
	waitForRecoverRefusal(t, cluster, "--lost-node "+others[0].Name, "nl/_registry", "--lost-node", replicas[2].Name)
}

func TestRecoverAsksForALossThatAnOldImageAndALostDiskMayHide(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	rebooted, emptied := cluster.Nodes[0], cluster.Nodes[1]
	rebooted.Stop()
	restoreImage := saveImage(t, rebooted.DataDirectory)
	cluster.MustStart(rebooted)
	cluster.MustRun("", "status", "--wait")
	saveOnTwoNodes(t, cluster)
	restoreImage()
	testutil.RequireNoError(t, rebooted.SimulateReboot())
	wipeNodes(t, emptied)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "if one of those disks is an old image", "nl/rtm")
	cluster.RecoverRegistry()
	cluster.RecoverWithLoss("nl/rtm").RequireExitCode(t, 0)
}
