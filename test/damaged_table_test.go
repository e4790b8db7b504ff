package test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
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

// killBeforeStoreSync kills a sole replica of nl/rtm whose last receipt is only in its write-ahead log, which lacks the genesis.
func killBeforeStoreSync(t *testing.T) (_ *harness.Cluster, receipts []harness.ResultLine, syncedPosition uint64) {
	t.Helper()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	receipts = appendForReceipts(t, cluster, 8)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead log
	later, syncedPosition := appendAndKillBeforeStoreSync(t, cluster)
	return cluster, append(receipts, later...), syncedPosition
}

// appendAndKillBeforeStoreSync kills the first node once the last receipt of nl/rtm is in its write-ahead log, but not in its store.
func appendAndKillBeforeStoreSync(t *testing.T, cluster *harness.Cluster) (receipts []harness.ResultLine, syncedPosition uint64) {
	t.Helper()
	process, shardID := cluster.Nodes[0], testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	harness.WaitUntil(t, "the node is killed before it syncs its store", func() bool {
		receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
		process.Kill()
		if syncedPosition = removeUnsyncedRecords(t, process, shardID); syncedPosition < receipts[len(receipts)-1].Position {
			return true
		}
		cluster.MustStart(process)
		return false
	})
	return receipts, syncedPosition
}

// removeUnsyncedRecords opens the store of nl/rtm on process, which must be stopped, and returns its synced position.
func removeUnsyncedRecords(t *testing.T, process *devcluster.Process, shardID entry.Hash) uint64 {
	t.Helper()
	store := testutil.Must(storage.Open(filepath.Join(process.DataDirectory, "storage"), storage.Options{Logger: slog.New(slog.DiscardHandler)}))
	shard, err := store.OpenShard("nl/rtm", shardID)
	testutil.RequireNoError(t, errors.Join(err, store.Close()))
	return shard.GetSyncedPosition()
}

func TestDamagedTableLosesNoReceiptOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	for name, isRemoved := range map[string]bool{"last row": false, "removed table": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, receipts, syncedPosition := killBeforeStoreSync(t)
			if process := cluster.Nodes[0]; isRemoved {
				path := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.table")))[0]
				testutil.RequireNoError(t, os.Remove(path))
			} else {
				corruptRow(t, process, int(syncedPosition))
			}
			cluster.MustStart(cluster.Nodes...)
			testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "--accept-loss-after", "nl/rtm"))
			requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
			cluster.MustRun("", "audit", "nl/rtm")
		})
	}
}

func TestDamagedStateFilesLoseNoReceiptOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, receipts, _ := killBeforeStoreSync(t)
	damageStateFiles(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes...)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "--accept-loss-after", "nl/rtm"))
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestInterruptedSalvageLosesNoReceiptOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, receipts, _ := killBeforeStoreSync(t)
	process := cluster.Nodes[0]
	damageStateFiles(t, process)
	// A directory makes the read of the file fail, which ends the start after its salvage.
	path := filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "apply-point")
	testutil.RequireNoError(t, errors.Join(os.Rename(path, path+".saved"), os.Mkdir(path, 0o700)))
	if err := process.Start(harness.NewContext(t)); err == nil || !strings.Contains(err.Error(), "link the salvaged records") {
		t.Fatalf("a start that cannot read %s returned %v, expected an exit", path, err)
	}
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Rename(path+".saved", path)))
	cluster.MustStart(process)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "--accept-loss-after", "nl/rtm"))
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestWriteAheadLogReplacesTheUnsyncedRecordsOfDamagedStateFiles(t *testing.T) {
	t.Parallel()
	const headerBytes, rowBytes = 57, 40
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	process, shardID := cluster.Nodes[0], testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	receipts := appendForReceipts(t, cluster, 8)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead log
	harness.WaitUntil(t, "the node is killed with unsynced rows", func() bool {
		events := strings.Repeat(`{"key":"large","type":"gate_in","payload":"`+harness.GenerateRandomText(8<<10)+`"}`+"\n", 500)
		receipts = append(receipts, harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(events, "append", "nl/rtm"))...)
		process.Kill()
		directory := filepath.Join(process.DataDirectory, "storage")
		table := testutil.Must(os.Stat(testutil.Must(filepath.Glob(filepath.Join(directory, "shards", "nl.rtm", "*", "*.table")))[0]))
		restoreImage := saveImage(t, directory)
		syncedPosition := removeUnsyncedRecords(t, process, shardID)
		if restoreImage(); uint64(table.Size()) > headerBytes+syncedPosition*rowBytes {
			return true
		}
		cluster.MustStart(process)
		return false
	})
	damageStateFiles(t, process)
	cluster.MustStart(process)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "--accept-loss-after", "nl/rtm"))
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestOutdatedApplyPointCopyLinksNoWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, _, _ := killBeforeStoreSync(t)
	process := cluster.Nodes[0]
	path := filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "apply-point")
	outdatedCopy := testutil.Must(os.ReadFile(path))
	cluster.MustStart(process)
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead log
	_, syncedPosition := appendAndKillBeforeStoreSync(t, cluster)
	testutil.RequireNoError(t, os.WriteFile(path, outdatedCopy, 0o600))
	damageStateFiles(t, process)
	cluster.MustStart(process)
	testutil.RequireNoError(t, checkOfferedPosition(t, cluster, syncedPosition))
}

func TestDamagedStateFilesAndApplyPointCopyLoseNoReceiptOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, _, _ := killBeforeStoreSync(t)
	damageStateFiles(t, cluster.Nodes[0])
	testutil.RequireNoError(t, os.Remove(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl.rtm", "apply-point")))
	cluster.MustStart(cluster.Nodes...)
	testutil.ExpectFailure(t, "no node can link them to its records", waitForRecoverOutcome(t, cluster, "--accept-loss-after", "nl/rtm"))
}
