package upgrade

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestFinalizeRefusesWhileAWitnessRunsAnEarlierRelease(t *testing.T) {
	t.Parallel()
	previous := harness.BuildRelease(t, harness.LatestRelease)
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/rtm", "de/ham"}, NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts})
	witnessNode := startSpareNode(t, cluster, "de", previous)
	witness := harness.DecodeLine[struct{ Name, Key, URL string }](t, cluster.MustRun("", "witness", "key", "de", witnessNode.Name))
	cluster.MustRun("", "witness", "add", "nl", witness.Key, witness.URL)
	harness.WaitUntil(t, "the status names the witness and its level", func() bool {
		witnesses := harness.DecodeLine[operator.UpgradeStatus](t, cluster.MustRun("", "upgrade", "status", "nl")).Witnesses
		return len(witnesses) == 1 && witnesses[0].Name == witness.Name && witnesses[0].MaxFeatureLevel == entry.FeatureLevelProvedFacts
	})
	if result := cluster.Run("", "upgrade", "finalize", "nl"); result.ExitCode == 0 || !strings.Contains(result.Stderr, "witness "+witness.Name) {
		t.Fatalf("expected a refusal that names the witness: %s", result)
	}
	witnessNode.Stop()
	witnessNode.Command[0] = harness.GetExecutable(t)
	cluster.MustStart(witnessNode)
	cluster.MustRun("", "upgrade", "finalize", "nl")
}

func TestPreviousReleaseMovesAReplicaToAnUpgradedNode(t *testing.T) {
	t.Parallel()
	previous := harness.BuildRelease(t, harness.LatestRelease)
	cluster := startPreviousCluster(t, previous, harness.LatestRelease)
	spare := startSpareNode(t, cluster, "nl", harness.GetExecutable(t))
	cluster.MustRun("", "status", "--wait")
	command := exec.CommandContext(harness.NewContext(t), previous, "--config", cluster.ConfigPath, "--timeout", harness.Timeout.String(), "shard", "move", "nl/rtm", "--from", "nl-3", "--to", spare.Name)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(harness.NewContext(t)))
	cluster.ReadLog("nl/rtm", "--node", spare.Name)
}
