package test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoveryWithDeferredEntriesKeepsEveryReceipt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	hasDeferredEntries := func(process *devcluster.Process) bool {
		log := testutil.Must(os.ReadFile(process.LogFile))
		return bytes.Contains(log, []byte("defers_entries=true")) || bytes.Contains(log, []byte(`"defers_entries":true`))
	}
	// A write-ahead log has the commit index of its last entry only if another record follows, or a sync of the store.
	harness.WaitUntil(t, "a recovery has deferred entries", func() bool {
		receipts := appendForReceipts(t, cluster, 10)
		for _, process := range cluster.Nodes {
			testutil.RequireNoError(t, process.Pause())
		}
		for _, process := range cluster.Nodes {
			testutil.RequireNoError(t, process.SimulateReboot())
		}
		cluster.MustStart(cluster.Nodes[:2]...)
		harness.WaitUntil(t, "the country resumes", func() bool {
			return cluster.Run("", "recover", "nl/*", "--lost-node", cluster.Nodes[2].Name).ExitCode == 0
		})
		requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
		cluster.MustStart(cluster.Nodes[2])
		cluster.MustRun("", "status", "nl/*", "--wait")
		return slices.ContainsFunc(cluster.Nodes, hasDeferredEntries)
	})
}
