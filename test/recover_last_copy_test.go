package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// startClusterAfterLogErasure creates nl/rtm after the wipe of the write-ahead log that follows the first
// node's start. That log then holds the whole shard until the next wipe, 15 minutes later.
func startClusterAfterLogErasure(t *testing.T) *harness.Cluster {
	t.Helper()
	return startClusterAtLevelAfterLogErasure(t, entry.LatestFeatureLevel)
}

func startClusterAtLevelAfterLogErasure(t *testing.T, level entry.FeatureLevel) *harness.Cluster {
	t.Helper()
	cluster := startClusterAtLevel(t, devcluster.Options{Shards: []entry.ShardName{"nl/vli"}, FeatureLevel: level})
	waitForFirstLogErasure(t, cluster.Nodes[0])
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun("", "status", "nl/rtm", "--wait")
	waitForPositionOnFirstNode(t, cluster, "nl/_registry", 2)
	return cluster
}

// startClusterAtLevel uses the latest release at entry.FeatureLevelInitial, where only that release records no epoch.
func startClusterAtLevel(t *testing.T, options devcluster.Options) *harness.Cluster {
	t.Helper()
	if options.FeatureLevel == entry.FeatureLevelInitial {
		return harness.StartReleasedCluster(t, options)
	}
	return harness.StartCluster(t, options)
}

func waitForFirstLogErasure(t *testing.T, process *devcluster.Process) {
	t.Helper()
	harness.WaitUntil(t, process.Name+" has deleted the first file of its write-ahead log", func() bool {
		return len(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "wal", "*-0000000000000001.wal")))) == 0
	})
}

// appendLoggedEvent appends an event with key, and waits for its batch in the first node's write-ahead log, which then takes no later entry.
func appendLoggedEvent(t *testing.T, cluster *harness.Cluster, key string) {
	t.Helper()
	cluster.MustRun(`{"key":"`+key+`","type":"gate_in"}`, "append", "nl/rtm")
	harness.WaitUntil(t, "the write-ahead log holds "+key, func() bool { return len(harness.FindWriteAheadFiles(cluster.Nodes[0], key)) > 0 })
}

// corruptWriteAheadLog invalidates the checksum of the batch with key on process, which must be stopped.
func corruptWriteAheadLog(t *testing.T, process *devcluster.Process, key string) {
	t.Helper()
	paths := harness.FindWriteAheadFiles(process, key)
	if len(paths) == 0 {
		t.Fatalf("the write-ahead log of %s lacks key %q", process.Name, key)
	}
	for _, path := range paths {
		testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte(key), bytes.ToUpper([]byte(key))), 0o600))
	}
}

// corruptRow flips a bit in the row of position in nl/rtm on process, which must be stopped.
func corruptRow(t *testing.T, process *devcluster.Process, position int) {
	t.Helper()
	const headerBytes, rowBytes = 57, 40
	path := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.table")))[0]
	content := testutil.Must(os.ReadFile(path))
	content[headerBytes+(position-1)*rowBytes+3] ^= 4
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

// checkOfferedPosition fails unless the first position of nl/rtm that recover offers is expected.
func checkOfferedPosition(t *testing.T, cluster *harness.Cluster, expected uint64) error {
	t.Helper()
	const offer = "--accept-loss-after nl/rtm="
	err := waitForRecoverOutcome(t, cluster, offer, "nl/rtm")
	if err == nil || !regexp.MustCompile(fmt.Sprint(offer, expected, `\b`)).MatchString(err.Error()) {
		return fmt.Errorf("expected an offer of position %d: %w", expected, err)
	}
	return nil
}

// requireRecoveryThrough requires that recover offers the position of the last of receipts, and that nl/rtm resumes with them.
func requireRecoveryThrough(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine, registryPosition int) {
	t.Helper()
	position := receipts[len(receipts)-1].Position
	testutil.RequireNoError(t, checkOfferedPosition(t, cluster, position))
	recoverRegistryAt(t, cluster, registryPosition)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "accept the loss", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", position)))
	requireResumedShard(t, cluster)
	requireReceiptsInLog(t, cluster, receipts)
	cluster.MustRun("", "compact", "nl/rtm")
}

func TestRecoverRebuildsASalvagedRowBesideAShorterWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster := startClusterAfterLogErasure(t)
	var receipts []harness.ResultLine
	for range 3 { // Each batch of the write-ahead log commits the previous one, so the start applies some records.
		receipts = append(receipts, appendForReceipts(t, cluster, 1)...)
	}
	appendLoggedEvent(t, cluster, loggedKey)
	cluster.MustRun(`{"key":"erased","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
	stopLastReplicaAt(t, cluster, 10)
	damageStateFiles(t, cluster.Nodes[0])
	corruptWriteAheadLog(t, cluster.Nodes[0], loggedKey)
	corruptRow(t, cluster.Nodes[0], 7) // the tombstone
	cluster.MustStart(cluster.Nodes...)
	requireRecoveryThrough(t, cluster, receipts, 2)
}

func TestRecoverRebuildsTheGenesisAndItsRow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 8)
	damageLastReplica(t, cluster) // no record has damagedKey
	corruptRecordsOfKey(t, cluster.Nodes[0], "nl/rtm")
	corruptRow(t, cluster.Nodes[0], 1)
	cluster.MustStart(cluster.Nodes...)
	requireRecoveryThrough(t, cluster, receipts, 1)
}

func TestRecoverKeepsTheRecordOfADamagedLastRow(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 8)
	damageLastReplica(t, cluster) // no record has damagedKey
	corruptRow(t, cluster.Nodes[0], 9)
	cluster.MustStart(cluster.Nodes...)
	requireRecoveryThrough(t, cluster, receipts, 1)
}

// damageLoggedRecord stops the last replica, and damages position 3, which its write-ahead log holds. That log lacks the genesis.
func damageLoggedRecord(t *testing.T) (*harness.Cluster, []harness.ResultLine) {
	t.Helper()
	cluster := startClusterAfterLogErasure(t)
	receipts := appendForReceipts(t, cluster, 1)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	appendLoggedEvent(t, cluster, damagedKey)
	receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
	stopLastReplicaAt(t, cluster, 6)
	if len(harness.FindWriteAheadFiles(cluster.Nodes[0], damagedKey)) == 0 {
		t.Fatalf("the write-ahead log lacks key %q", damagedKey)
	}
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	return cluster, receipts
}

func TestRecoverRepairsTheLastCopyFromItsWriteAheadLog(t *testing.T) {
	t.Parallel()
	for _, isSalvaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isSalvaged=", isSalvaged), func(t *testing.T) {
			t.Parallel()
			cluster, receipts := damageLoggedRecord(t)
			if isSalvaged {
				damageStateFiles(t, cluster.Nodes[0])
			}
			cluster.MustStart(cluster.Nodes...)
			requireRecoveryThrough(t, cluster, receipts, 2)
		})
	}
}

func TestRepairFromTheWriteAheadLogSurvivesASecondStart(t *testing.T) {
	t.Parallel()
	cluster, receipts := damageLoggedRecord(t)
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the first node has wiped its write-ahead log", func() bool { return len(harness.FindWriteAheadFiles(cluster.Nodes[0], damagedKey)) == 0 })
	cluster.Nodes[0].Stop()
	cluster.MustStart(cluster.Nodes[0])
	requireRecoveryThrough(t, cluster, receipts, 2)
}

func TestRecoverCombinesADamagedStoreAndADamagedWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster := startClusterAfterLogErasure(t)
	receipts := appendForReceipts(t, cluster, 1)
	appendLoggedEvent(t, cluster, loggedKey)
	appendLoggedEvent(t, cluster, damagedKey)
	receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
	stopLastReplicaAt(t, cluster, 7)
	damageStateFiles(t, cluster.Nodes[0])
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	corruptWriteAheadLog(t, cluster.Nodes[0], loggedKey)
	cluster.MustStart(cluster.Nodes...)
	requireRecoveryThrough(t, cluster, receipts, 2)
}
