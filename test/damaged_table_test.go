package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRepairRebuildsARowThatIsDamagedOnEverySurvivingReplica(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	appendForReceipts(t, cluster, 8)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	for _, process := range cluster.Nodes[:2] {
		process.Stop()
		corruptRow(t, process, 4)
	}
	wipeNodes(t, cluster.Nodes[2])
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "status", "nl/rtm", "--wait") // The third replica has then copied every record.
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRecoverOffersIntactFramesAfterTheEndOfATruncatedTable(t *testing.T) {
	t.Parallel()
	const headerBytes, rowBytes = 57, 40
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 8)
	damageLastReplica(t, cluster) // no record has damagedKey
	damageStateFiles(t, cluster.Nodes[0])
	path := testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl.rtm", "*", "*.table")))[0]
	testutil.RequireNoError(t, os.Truncate(path, headerBytes+5*rowBytes))
	cluster.MustStart(cluster.Nodes...)
	requireRecoveryThrough(t, cluster, receipts, 1)
}
