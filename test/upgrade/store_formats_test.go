package upgrade

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// requireRefusal fails the test unless executable fails with arguments, and prints expected.
func requireRefusal(t *testing.T, expected, executable string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(harness.NewContext(t), executable, arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("%s returned error %v, expected a refusal with %q: %s", arguments[0], err, expected, output)
	}
}

func TestLevel3ReleaseRefusesALevel4DataDirectoryAndStore(t *testing.T) {
	t.Parallel()
	executable := harness.BuildRelease(t, level3Release)
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts - 1, ObjectStore: "file://" + t.TempDir()})
	process := cluster.Nodes[0]
	configPath := process.Command[slices.Index(process.Command, "--config")+1]
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(harness.FormatEvents("item", 1), "append", "nl/ams")
	for _, shard := range []string{"nl/_registry", "nl/rtm", "nl/ams"} {
		harness.WaitUntil(t, "the store has all of "+shard, func() bool {
			return strings.Contains(harness.ScrapeMetrics(t, process.MonitoringAddress), fmt.Sprintf("shard_archive_age_seconds{shard=%q} 0\n", shard))
		})
	}
	process.Stop()

	harness.Run(t, "", "fsck", "--config", configPath).RequireExitCode(t, 0)
	requireRefusal(t, "format version", executable, "fsck", "--config", configPath)

	restore := []string{"restore", "--from-store", testutil.Must(node.LoadConfig(configPath)).ObjectStore, "--config", configPath}
	for _, earlier := range []string{executable, harness.BuildRelease(t, level2Release)} {
		testutil.RequireNoError(t, process.Wipe())
		requireRefusal(t, "needs-feature-level-5", earlier, restore...)
	}
	testutil.RequireNoError(t, process.Wipe())
	if result := harness.Run(t, "", restore...).RequireExitCode(t, 0); !strings.Contains(result.Stdout, "nl/ams") {
		t.Errorf("this version's restore omits nl/ams: %s", result)
	}
}
