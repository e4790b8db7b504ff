package test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const (
	damagedKey   = "damaged-record"
	damagedEvent = `{"key":"` + damagedKey + `","type":"gate_in"}`
)

// salvageLastReplica stops all nodes, and wipes all but the first. It leaves that one's store of nl/rtm as a start
// does that is killed after the salvage. With damagesRecord, the record of damagedEvent fails its checksum.
func salvageLastReplica(t *testing.T, cluster *harness.Cluster, damagesRecord bool) {
	t.Helper()
	shardID := testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	if damagesRecord {
		corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	}
	salvageStore(t, cluster.Nodes[0], shardID)
}

func salvageStore(t *testing.T, process *devcluster.Process, shardID entry.Hash) {
	t.Helper()
	store := testutil.Must(storage.Open(filepath.Join(process.DataDirectory, "storage"), storage.Options{Logger: slog.New(slog.DiscardHandler)}))
	_, err := store.SalvageShard("nl/rtm", shardID)
	testutil.RequireNoError(t, errors.Join(err, store.Close()))
}

func runShardRestore(cluster *harness.Cluster, process *devcluster.Process, directory string) harness.Result {
	return cluster.Run("", "restore", "nl/rtm", directory, "--config", process.Command[slices.Index(process.Command, "--config")+1])
}

func requireRestoreRefusal(t *testing.T, cluster *harness.Cluster, directory, reason string) {
	t.Helper()
	if result := runShardRestore(cluster, cluster.Nodes[0], directory).RequireExitCode(t, 3); !strings.Contains(result.Stderr, reason) {
		t.Fatalf("expected a refusal with %q: %s", reason, result)
	}
}

func TestRestoreKeepsSalvagedRecordsBeyondTheBackup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts := appendForReceipts(t, cluster, 10)
	salvageLastReplica(t, cluster, false)
	requireRestoreRefusal(t, cluster, directory, "up to position 11")
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=11")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRestoreReplacesASalvagedStoreWhoseLastRecordIsDamaged(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead log
	cluster.MustRun("", "backup", "nl/*", directory)
	shardID := testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	cluster.Nodes[0].Stop()
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	damageStateFiles(t, cluster.Nodes[0])
	salvageStore(t, cluster.Nodes[0], shardID)
	runShardRestore(cluster, cluster.Nodes[0], directory).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--head", filepath.Join(directory, "heads", "nl.rtm.head"))
	if result := cluster.MustRun("", "read", "nl/rtm"); !strings.Contains(result.Stdout, damagedKey) {
		t.Fatalf("the shard lacks the event with key %q: %s", damagedKey, result)
	}
}

func TestRestoreKeepsEntriesOfTheWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	process := cluster.Nodes[0]
	cluster.MustRun("", "backup", "nl/*", directory)
	process.Stop()
	// The periodic wipe of the write-ahead log may precede the kill.
	harness.WaitUntil(t, "the write-ahead log holds the event", func() bool {
		cluster.MustStart(process)
		cluster.MustRun(`{"key":"logged-event","type":"gate_in"}`, "append", "nl/rtm")
		process.Kill()
		return slices.ContainsFunc(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "wal", "*"))), func(path string) bool {
			return bytes.Contains(testutil.Must(os.ReadFile(path)), []byte("logged-event"))
		})
	})
	// A store is empty until its first sync.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm")))
	requireRestoreRefusal(t, cluster, directory, "write-ahead log")
}

func TestRestoreRefusesSalvagedStubsWhoseTombstoneTheBackupLacks(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	cluster.MustRun(`{"key":"erased","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	cluster.MustRun("", "compact", "nl/rtm")
	shardID := testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/rtm"))
	cluster.Nodes[0].Stop()
	const headerBytes, rowBytes = 57, 40
	path := testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl.rtm", "*", "*.table")))[0]
	testutil.RequireNoError(t, os.Truncate(path, headerBytes+2*rowBytes))
	// The salvage would rebuild the tombstone's row from its frame.
	slotEnd := binary.BigEndian.Uint64(testutil.Must(os.ReadFile(path))[headerBytes+2*rowBytes-8:]) >> 24
	testutil.RequireNoError(t, os.Truncate(strings.TrimSuffix(path, ".table")+".records", int64(slotEnd)))
	damageStateFiles(t, cluster.Nodes[0]) // They would show that position 3 existed.
	salvageStore(t, cluster.Nodes[0], shardID)
	requireRestoreRefusal(t, cluster, directory, "tombstone at position 3")
}

func TestRestoreRepairsSalvagedRecordsThatEndWithTheBackup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "backup", "nl/*", directory)
	salvageLastReplica(t, cluster, true)
	runShardRestore(cluster, cluster.Nodes[0], directory).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"))
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverVerifiesTheRecordsOfAnInterruptedSalvage(t *testing.T) {
	t.Parallel()
	cluster, headPath := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), filepath.Join(t.TempDir(), "known.head")
	cluster.MustRun("", "audit", "nl/rtm", "--save-head", headPath)
	receipts := appendForReceipts(t, cluster, 10)
	salvageLastReplica(t, cluster, false)
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--head", headPath)
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRecoverNamesAPeerWithLaterSalvagedRecords(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun(damagedEvent, "append", "nl/rtm") // after the backup, so that no peer can repair it
	appendForReceipts(t, cluster, 10)
	salvageLastReplica(t, cluster, true)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	headPath := filepath.Join(directory, "heads", "nl.rtm.head")
	waitForRecoverRefusal(t, cluster, "node nl-1 holds records of a damaged store up to position 15", "nl/rtm", "--head", headPath)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--head", headPath, "--lost-node", "nl-1")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestErasureReachesTheSalvagedRecordsOfANodeThatIsNamedAsLost(t *testing.T) {
	t.Parallel()
	cluster := eraseBesideSalvagedRecords(t, entry.LatestFeatureLevel, "erased-payload")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
	removeQuarantinedDamage(t, cluster, damagedKey)
	cluster.MustRun("", "status", "nl/rtm", "--wait")
}

func TestErasureReachesTheSalvagedRecordsOfANodeThatIsNamedAsLostAtTheFirstFeatureLevel(t *testing.T) {
	t.Parallel()
	cluster := eraseBesideSalvagedRecords(t, entry.FeatureLevelInitial, "erased-payload")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
}

// eraseBesideSalvagedRecords recovers nl/rtm without the first node's longer, damaged store, and erases an event with payload that this has.
func eraseBesideSalvagedRecords(t *testing.T, level entry.FeatureLevel, payload string) *harness.Cluster {
	cluster, directory := harness.StartCluster(t, devcluster.Options{FeatureLevel: level}), t.TempDir()
	cluster.MustRun(`{"key":"erased","type":"gate_in","payload":"`+payload+`"}`, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	appendForReceipts(t, cluster, 10)
	salvageLastReplica(t, cluster, true)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	headPath := filepath.Join(directory, "heads", "nl.rtm.head")
	waitForRecoverRefusal(t, cluster, "node nl-1 holds records of a damaged store", "nl/rtm", "--head", headPath)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--head", headPath, "--lost-node", "nl-1")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	return cluster
}

func getQuarantinePath(process *devcluster.Process) string {
	return filepath.Join(process.DataDirectory, "storage", storage.QuarantineDirectory)
}

// waitForErasureInQuarantine runs compact until it names the first node's quarantine, which then lacks payload.
func waitForErasureInQuarantine(t *testing.T, cluster *harness.Cluster, payload string) {
	t.Helper()
	quarantine := getQuarantinePath(cluster.Nodes[0])
	waitUntilCompactNames(t, cluster, quarantine, func() bool { return !hasFileWithText(t, quarantine, payload) })
}

// waitUntilCompactNames runs compact, which fails only at its timeout, with a growing one until it names quarantine and isErased holds.
func waitUntilCompactNames(t *testing.T, cluster *harness.Cluster, quarantine string, isErased func() bool) {
	t.Helper()
	timeoutSeconds := 0
	harness.WaitUntil(t, "compact names the quarantine, and has erased its event", func() bool {
		timeoutSeconds += 2
		result := cluster.Run("", "compact", "nl/rtm", "--timeout", fmt.Sprint(timeoutSeconds, "s"))
		return result.ExitCode != 0 && strings.Contains(result.Stderr, quarantine) && isErased()
	})
}

func TestAcceptedLossKeepsTheRecordsAfterADamagedOneInTheQuarantine(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(`{"key":"erased","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	for _, key := range []string{"erased", "kept"} {
		cluster.MustRun(fmt.Sprintf(`{"key":%q,"type":"gate_in","payload":"%[1]s-payload"}`, key), "append", "nl/rtm")
	}
	damageLastReplica(t, cluster)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=2", "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=2")
	quarantine := getQuarantinePath(cluster.Nodes[0])
	if paths := testutil.Must(filepath.Glob(filepath.Join(quarantine, "*"))); len(paths) != 1 || !hasFileWithText(t, quarantine, "erased-payload") {
		t.Fatalf("the quarantine has %v, expected one copy of the records after position 2", paths)
	}
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased")
	waitForErasureInQuarantine(t, cluster, "erased-payload")
	if !hasFileWithText(t, quarantine, "kept-payload") {
		t.Error("the quarantine lacks the event that is not erased")
	}
	// Only the quarantine has an event of this key.
	cluster.MustRun("", "erase", "nl/rtm", "--key", "kept")
	waitForErasureInQuarantine(t, cluster, "kept-payload")

	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", damagedKey)
	waitForErasureInQuarantine(t, cluster, "erased-payload")
	var err error
	if hasFileWithText(t, quarantine, strings.ToUpper(damagedKey)) {
		err = errors.New("the quarantine keeps the damaged record of an erased key")
	}
	testutil.ExpectFailure(t, "keeps the damaged record", err)

	testutil.RequireNoError(t, os.RemoveAll(quarantine))
	cluster.MustRun("", "status", "--wait")
	cluster.Run("", "erase", "nl/rtm", "--key", "unknown").RequireExitCode(t, 3)
}

// corruptRecordsOfKey invalidates the checksum of each record with key on process, which must be stopped.
func corruptRecordsOfKey(t *testing.T, process *devcluster.Process, key string) {
	t.Helper()
	path := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte(key), bytes.ToUpper([]byte(key))), 0o600))
}

func TestRecoverRepairsSalvagedRecordsFromALaggingPeer(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
	cluster.MustRun(`{"key":"`+damagedKey+`","type":"gate_out"}`, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	salvageLastReplica(t, cluster, true)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	acceptance := fmt.Sprint("nl/rtm=", receipts[len(receipts)-1].Position)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after "+acceptance, "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,"+acceptance)
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRecoverOffersThePrefixOfASalvagedStoreWithDamageBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "checkpoint", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	damageStateFiles(t, cluster.Nodes[0])
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after", "nl/rtm")
	var err error
	if result := cluster.Run("", "recover", "nl/rtm"); !strings.Contains(result.Stderr, "--accept-loss-after nl/rtm=11") {
		err = fmt.Errorf("expected an offer of position 11: %s", result)
	}
	testutil.RequireNoError(t, err)
	acceptLossAfterReceipts(cluster, receipts)
	removeQuarantinedDamage(t, cluster, damagedKey)
	requireHealthAfterRecovery(t, cluster, receipts)
}

func TestRecoverOffersThePrefixOfADamagedLastCopyWhoseStoreOpens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after", "nl/rtm")
	var err error
	if result := cluster.Run("", "recover", "nl/rtm"); !strings.Contains(result.Stderr, "--accept-loss-after nl/rtm=11") {
		err = fmt.Errorf("expected an offer of position 11: %s", result)
	}
	testutil.RequireNoError(t, err)
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=11")
	removeQuarantinedDamage(t, cluster, damagedKey)
	requireHealthAfterRecovery(t, cluster, receipts)
}

func TestRecoverCombinesTheRecordsOfTwoSalvagedStores(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	keys := []string{"first-damaged-key", "second-damaged-key"}
	for _, key := range keys {
		appendForReceipts(t, cluster, 3)
		cluster.MustRun(`{"key":"`+key+`","type":"gate_in"}`, "append", "nl/rtm")
	}
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	for index, key := range keys {
		cluster.Nodes[index].Stop()
		damageStateFiles(t, cluster.Nodes[index])
		corruptRecordsOfKey(t, cluster.Nodes[index], key)
	}
	wipeNodes(t, cluster.Nodes[2])
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "the damaged store on node nl-2", "nl/rtm")
	var err error
	if result := cluster.Run("", "recover", "nl/rtm"); !strings.Contains(result.Stderr, "--accept-loss-after nl/rtm=12") {
		err = fmt.Errorf("expected an offer of position 12: %s", result)
	}
	testutil.RequireNoError(t, err)
	requireRecoveryAfterReceipts(t, cluster, receipts)
}

// requireRecoveryAfterReceipts accepts the loss after receipts, and requires that the shard keeps them and takes appends.
func requireRecoveryAfterReceipts(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine) {
	t.Helper()
	acceptLossAfterReceipts(cluster, receipts)
	requireHealthAfterRecovery(t, cluster, receipts)
}

func acceptLossAfterReceipts(cluster *harness.Cluster, receipts []harness.ResultLine) {
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", fmt.Sprint("nl/_registry=1,nl/rtm=", receipts[len(receipts)-1].Position))
}

func requireHealthAfterRecovery(t *testing.T, cluster *harness.Cluster, receipts []harness.ResultLine) {
	t.Helper()
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRecoverLosesNothingIfAPeerRepairsAllSalvagedRecords(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts = append(receipts, appendForReceipts(t, cluster, 10)...)
	salvageLastReplica(t, cluster, true)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverRegistry()
	harness.WaitUntil(t, "the nodes are connected, and recover succeeds", func() bool {
		return cluster.Run("", "recover", "nl/rtm", "--head", filepath.Join(directory, "heads", "nl.rtm.head")).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
}

func TestRefusedRecoverKeepsTheRecordsAfterTheAcceptedPosition(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts = append(receipts, appendForReceipts(t, cluster, 10)...)
	salvageLastReplica(t, cluster, true)
	restoreOnNode(cluster, cluster.Nodes[2], directory)
	cluster.MustStart(cluster.Nodes[:2]...)
	headPath := filepath.Join(directory, "heads", "nl.rtm.head")
	waitForRecoverRefusal(t, cluster, "--lost-node nl-3", "nl/rtm", "--accept-loss-after", "nl/rtm=4")
	waitForRecoverRefusal(t, cluster, "lacks positions 5 to 5", "nl/rtm", "--accept-loss-after", "nl/rtm=4", "--lost-node", "nl-3", "--head", headPath)
	cluster.MustStart(cluster.Nodes[2])
	cluster.RecoverRegistry()
	harness.WaitUntil(t, "the nodes are connected, and recover succeeds", func() bool {
		return cluster.Run("", "recover", "nl/rtm", "--head", headPath).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
}

// damageLastReplica is salvageLastReplica with a damaged record, but leaves a store that opens.
func damageLastReplica(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
}

func TestRefusedRecoverKeepsADamagedLastCopyForABackupToRepair(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts, headPath := appendForReceipts(t, cluster, 3), filepath.Join(directory, "heads", "nl.rtm.head")
	damageLastReplica(t, cluster)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "lacks positions 2 to 2", "nl/rtm", "--accept-loss-after", "nl/rtm=1", "--head", headPath)
	cluster.Nodes[1].Stop()
	runShardRestore(cluster, cluster.Nodes[1], directory).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes[1])
	cluster.RecoverRegistry()
	harness.WaitUntil(t, "the nodes are connected, and recover succeeds", func() bool {
		return cluster.Run("", "recover", "nl/rtm", "--head", headPath).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, append(receipts, appendForReceipts(t, cluster, 1)...))
}

func TestRecoverCanKeepALongLogWithDamageBeforeItsCheckpoint(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 10 }})
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	damageLastReplica(t, cluster)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "by giving position 16", "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=16")
	if position := appendForReceipts(t, cluster, 1)[0].Position; position != 18 {
		t.Errorf("the next receipt has position %d, expected 18, after the epoch", position)
	}
}

func TestRecoverRepairsTheLastReplicaOfTheRegistryFromTheCopyOfItsNode(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 3)
	damageLastReplica(t, cluster)
	path := testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl._registry", "*", "*.records")))[0]
	testutil.RequireNoError(t, os.WriteFile(path, bytes.Replace(testutil.Must(os.ReadFile(path)), []byte("nl/rtm"), []byte("nl/xxx"), 1), 0o600))
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/_registry=1", "nl/_registry")
	requireRecoveryAfterReceipts(t, cluster, receipts)
}

func TestRecoverRepairsThePrefixOfADamagedLastCopyFromALaggingPeer(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	receipts = append(receipts, appendForReceipts(t, cluster, 3)...)
	cluster.MustRun(`{"key":"`+damagedKey+`","type":"gate_out"}`, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	damageLastReplica(t, cluster)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=8", "nl/rtm")
	acceptLossAfterReceipts(cluster, receipts)
	removeQuarantinedDamage(t, cluster, damagedKey)
	requireHealthAfterRecovery(t, cluster, receipts)
}

func TestRecoverRepairsTheGenesisOfTheLastCopyFromTheRegistry(t *testing.T) {
	t.Parallel()
	for _, isSalvaged := range []bool{false, true} {
		t.Run(fmt.Sprint("isSalvaged=", isSalvaged), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			receipts := appendForReceipts(t, cluster, 3)
			damageLastReplica(t, cluster)
			corruptRecordsOfKey(t, cluster.Nodes[0], "nl/rtm") // only the genesis holds the shard's name
			if isSalvaged {
				damageStateFiles(t, cluster.Nodes[0])
			}
			cluster.MustStart(cluster.Nodes...)
			waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=4", "nl/rtm")
			requireRecoveryAfterReceipts(t, cluster, receipts)
		})
	}
}

func TestRecoverRefillsASalvagedStoreFromItsWriteAheadLog(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	receipts := appendForReceipts(t, cluster, 3)
	stopLastReplicaAt(t, cluster, 4)
	damageStateFiles(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=4", "nl/rtm")
	requireRecoveryAfterReceipts(t, cluster, receipts)
}

func waitForPositionOnFirstNode(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, position uint64) {
	t.Helper()
	harness.WaitUntil(t, "the first node has applied the position", func() bool {
		status, err := operator.GetShardStatus(harness.NewContext(t), cluster.Client, shard)
		return err == nil && status.Position == position && slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool {
			return replica.Name == cluster.Nodes[0].Name && replica.Lag == 0 && (replica.State == operator.StateLeader || replica.State == operator.StateFollower)
		})
	})
}

// stopLastReplicaAt stops the first node once it has applied position of nl/rtm, and wipes the others.
func stopLastReplicaAt(t *testing.T, cluster *harness.Cluster, position uint64) {
	t.Helper()
	waitForPositionOnFirstNode(t, cluster, "nl/rtm", position)
	cluster.Nodes[0].Stop()
	wipeNodes(t, cluster.Nodes[1:]...)
}

// destroyGenesis zeroes the timestamp of nl/rtm's first record on process, so that the registry's entry cannot repair it.
func destroyGenesis(t *testing.T, process *devcluster.Process) {
	t.Helper()
	const headerBytes, maxTimestampEnd = 57, 18
	path := testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records")))[0]
	content := testutil.Must(os.ReadFile(path))
	clear(content[headerBytes:][:maxTimestampEnd])
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
}

func TestCompactFinishesAfterARecoveryAtPositionZero(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	appendForReceipts(t, cluster, 10)
	damageLastReplica(t, cluster)
	destroyGenesis(t, cluster.Nodes[0])
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after nl/rtm=0", "nl/rtm")
	cluster.MustRun("", "recover", "nl/*", "--accept-loss-after", "nl/_registry=1,nl/rtm=0")
	appendForReceipts(t, cluster, 1)
	removeQuarantinedDamage(t, cluster, damagedKey)
	requireNoSalvagedRecords(t, cluster)
	// After a crash between these two steps in the other order, no command would delete the records.
	beforeResumption, _, isFound := strings.Cut(string(testutil.Must(os.ReadFile(cluster.Nodes[0].LogFile))), "deleting the salvaged records")
	if _, afterRequest, _ := strings.Cut(beforeResumption, "an operator requested recovery"); !isFound || strings.Contains(afterRequest, `"starting a generation" shard=nl/rtm`) {
		t.Errorf("the node resumed the shard before it deleted the salvaged records:\n%s", afterRequest)
	}
}

// removeQuarantinedDamage deletes the first node's quarantine, which must have a record that corruptRecordsOfKey has damaged for key.
func removeQuarantinedDamage(t *testing.T, cluster *harness.Cluster, key string) {
	t.Helper()
	if !hasFileWithText(t, getQuarantinePath(cluster.Nodes[0]), strings.ToUpper(key)) {
		t.Fatal("the quarantine lacks the damaged record")
	}
	testutil.RequireNoError(t, os.RemoveAll(getQuarantinePath(cluster.Nodes[0])))
}

// requireNoSalvagedRecords requires that the first node's replica lacks the record that corruptRecordsOfKey made of damagedEvent, and that compact finishes.
func requireNoSalvagedRecords(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[0].DataDirectory, "storage", "shards", "nl.rtm", "*", "*.records"))) {
		if bytes.Contains(testutil.Must(os.ReadFile(path)), bytes.ToUpper([]byte(damagedKey))) {
			t.Fatalf("%s still holds the damaged record", path)
		}
	}
	cluster.MustRun("", "compact", "nl/rtm")
}

func TestReplicasWithADamagedRecordAndADamagedPublicKeyRepairEachOther(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	appendForReceipts(t, cluster, 3)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "compact", "nl/rtm") // wipes the write-ahead logs
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	wipeNodes(t, cluster.Nodes[2])
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	path := testutil.Must(filepath.Glob(filepath.Join(cluster.Nodes[1].DataDirectory, "storage", "shards", "nl.rtm", "*", "*.signers")))[0]
	signers := testutil.Must(os.ReadFile(path))
	signers[0] ^= 4
	testutil.RequireNoError(t, os.WriteFile(path, signers, 0o600))
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "status", "nl/rtm", "--wait") // The third replica has then copied every record.
	cluster.MustRun("", "audit", "nl/rtm")
}
