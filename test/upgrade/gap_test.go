package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNodeOfAnEarlierReleaseAcceptsAGapOnlyAfterItsUpgrade(t *testing.T) {
	t.Parallel()
	const marker = "logged-payload"
	cluster := startPreviousCluster(t, harness.BuildRelease(t, level2Release), level2Release)
	cluster.Executable = harness.GetExecutable(t)
	cluster.MustRun(`{"key":"first","type":"gate_in"}`, "append", "nl/rtm")
	cluster.CreateGap(func() {
		cluster.MustRun(`{"key":"logged","type":"gate_in","payload":"`+marker+`"}`, "append", "nl/rtm")
	}, marker)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "recover names the upgrade", func() bool {
		result := cluster.RecoverWithLoss("nl/rtm")
		if result.ExitCode == 0 {
			t.Fatalf("a node of the earlier release has accepted the gap: %s", result)
		}
		return strings.Contains(result.Stderr, "upgrade that node")
	})
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	for _, process := range cluster.Nodes {
		process.Command[0] = harness.GetExecutable(t)
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	harness.WaitUntil(t, "the shard resumes", func() bool { return cluster.RecoverWithLoss("nl/rtm").ExitCode == 0 })
	for _, process := range cluster.Nodes {
		for _, path := range testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "quarantine", "*", "entries"))) {
			if strings.Contains(string(testutil.Must(os.ReadFile(path))), marker) {
				return
			}
		}
	}
	t.Error("the gap is accepted, but no quarantine has the later entries")
}
