package test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRecoverPrefersStoredRecordsToAContradictingUnappliedEntry(t *testing.T) {
	t.Parallel()
	cluster, backupDirectory := startClusterAfterLogErasure(t), t.TempDir()
	survivor := cluster.Nodes[0]
	logDirectory, logImage := filepath.Join(survivor.DataDirectory, "wal"), filepath.Join(t.TempDir(), "wal")
	appendForReceipts(t, cluster, 1)
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	appendLoggedEvent(t, cluster, loggedKey)
	stopLastReplicaAt(t, cluster, 3)
	testutil.RequireNoError(t, os.CopyFS(logImage, os.DirFS(logDirectory)))

	// The image stands for a log that has lost the batch which replaced position 3.
	wipeNodes(t, survivor)
	cluster.MustRun("", "restore", "nl/*", backupDirectory, "--config", survivor.Command[slices.Index(survivor.Command, "--config")+1])
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverWithLoss("nl/*").RequireExitCode(t, 0)
	receipts := appendForReceipts(t, cluster, 6)
	stopLastReplicaAt(t, cluster, 8)
	damageStateFiles(t, survivor)
	corruptRow(t, survivor, 6)
	testutil.RequireNoError(t, os.RemoveAll(logDirectory))
	testutil.RequireNoError(t, os.CopyFS(logDirectory, os.DirFS(logImage)))
	cluster.MustStart(cluster.Nodes...)

	waitForRecoverRefusal(t, cluster, "the contradicting entries of its write-ahead log", "nl/rtm")
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "--accept-loss-after nl/rtm=3", "nl/rtm", "--accept-loss-after", "nl/rtm=8"))
	requireResumedShardWithRegistryAt(t, cluster, 2)
	records := cluster.ReadLog("nl/rtm")
	for _, receipt := range receipts {
		if actual := records[receipt.Position-1].ChainHash; actual != receipt.ChainHash {
			t.Errorf("position %d has chain hash %s, expected %s", receipt.Position, actual, receipt.ChainHash)
		}
	}
}
