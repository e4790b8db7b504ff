package commands

import (
	"math"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestAppendStopsAtTheFirstTimeoutOnAFullDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	process := cluster.Nodes[0]
	configPath := process.Command[len(process.Command)-1]
	config := testutil.Must(node.LoadConfig(configPath))
	config.ReserveBytes = math.MaxInt64
	process.Stop()
	testutil.RequireNoError(t, fileutil.WriteJSON(configPath, config, 0o600))
	cluster.MustStart(process)
	harness.WaitUntil(t, "status reports disk_full", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "disk_full") })
	cluster.MustRun("", "read", "nl/rtm")
	// The input fills several send windows.
	result := cluster.Run(harness.FormatEvents("scan", 400), "append", "nl/rtm", "--timeout", "5s")
	if result.ExitCode == 0 || !strings.Contains(result.Stdout, "not sent, because nl/rtm did not save line 1 in time") {
		t.Fatalf("append exited with %d, expected it to stop at line 1: %s", result.ExitCode, result.Stderr)
	}
}
