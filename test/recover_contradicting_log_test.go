package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoverPrefersStoredRecordsToAContradictingUnappliedEntry(t *testing.T) {
	checkRecoveryWithContradictingLog(t, 6)
}

func TestRecoverPrefersStoredRecordsToAContradictingLogOfEqualLength(t *testing.T) {
	checkRecoveryWithContradictingLog(t, 1)
}

func checkRecoveryWithContradictingLog(t *testing.T, receiptCount int) {
	t.Parallel()
	cluster, receipts := buildContradictingLog(t, harness.FormatEvents("key", receiptCount))
	lastPosition := receipts[receiptCount-1].Position
	cluster.MustStart(cluster.Nodes...)
	refusal := fmt.Sprint(waitForRecoverOutcome(t, cluster, "--accept-loss-after nl/rtm=", "nl/rtm"))
	if !strings.Contains(refusal, fmt.Sprintf("verify up to %d and would replace the contradicting entries", lastPosition)) {
		t.Fatalf("recover does not offer the stored records: %s", refusal)
	}
	recoverRegistryAt(t, cluster, 2)
	testutil.RequireNoError(t, waitForRecoverOutcome(t, cluster, "changed during the recovery", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", lastPosition)))
	migrateRecoveredCountry(t, cluster)
	requireResumedShard(t, cluster)
	testutil.RequireNoError(t, checkChainHashes(cluster, receipts))
}

func TestRecoverDoesNotReplaceADamagedRecordByAnUnappliedEntry(t *testing.T) {
	t.Parallel()
	cluster, receipts := buildContradictingLog(t, strings.TrimSpace(damagedEvent)+"\n"+harness.FormatEvents("key", 5))
	corruptRecordsOfKey(t, cluster.Nodes[0], damagedKey)
	cluster.MustStart(cluster.Nodes...)
	offer := fmt.Sprint("nl/rtm=", receipts[0].Position-1)
	waitForRecoverRefusal(t, cluster, "--accept-loss-after "+offer, "nl/rtm")
	waitForRecoverRefusal(t, cluster, "would replace the contradicting entries", "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", receipts[0].Position))
	recoverRegistryAt(t, cluster, 2)
	cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", offer)
	removeQuarantinedDamage(t, cluster, damagedKey)
	migrateRecoveredCountry(t, cluster)
	requireResumedShard(t, cluster)
	if result := cluster.MustRun("", "read", "nl/rtm"); strings.Contains(result.Stdout, loggedKey) {
		t.Fatalf("the shard has the unapplied entry: %s", result)
	}
}

// migrateRecoveredCountry first resumes nl/vli, since the migration needs every shard.
func migrateRecoveredCountry(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "nl/vli resumes", func() bool { return cluster.RecoverWithLoss("nl/vli").ExitCode == 0 })
	cluster.MustRun("", "upgrade", "migrate", "nl")
}

// buildContradictingLog returns a stopped cluster whose first node has the last copy. Its damaged store
// has input from position 7 on, and its write-ahead log has another, unapplied entry for that position.
func buildContradictingLog(t *testing.T, input string) (*harness.Cluster, []harness.ResultLine) {
	// At this level no epoch takes position 7, or tells the two histories apart.
	cluster, backupDirectory := startClusterAtLevelAfterLogErasure(t, entry.FeatureLevelInitial), t.TempDir()
	survivor := cluster.Nodes[0]
	logDirectory, logImage := filepath.Join(survivor.DataDirectory, "wal"), filepath.Join(t.TempDir(), "wal")
	appendForReceipts(t, cluster, 5)
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	// The commit needs the survivor, so it logs the entry with an earlier commit index.
	cluster.Nodes[1].Stop()
	appendLoggedEvent(t, cluster, loggedKey)
	survivor.Kill()
	testutil.RequireNoError(t, os.CopyFS(logImage, os.DirFS(logDirectory)))

	// The image stands for a log that has lost the batch which replaced position 7.
	wipeNodes(t, cluster.Nodes...)
	cluster.MustRun("", "restore", "nl/*", backupDirectory, "--config", survivor.Command[slices.Index(survivor.Command, "--config")+1])
	cluster.MustStart(cluster.Nodes...)
	cluster.RecoverWithLoss("nl/*").RequireExitCode(t, 0)
	receipts := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(input, "append", "nl/rtm"))
	stopLastReplicaAt(t, cluster, receipts[len(receipts)-1].Position)
	cluster.SetExecutable(harness.GetExecutable(t))
	damageStateFiles(t, survivor)
	corruptRow(t, survivor, 3) // The start would rebuild a final row, and resume from the store.
	testutil.RequireNoError(t, os.RemoveAll(logDirectory))
	testutil.RequireNoError(t, os.CopyFS(logDirectory, os.DirFS(logImage)))
	return cluster, receipts
}

func checkChainHashes(cluster *harness.Cluster, receipts []harness.ResultLine) error {
	records := cluster.ReadLog("nl/rtm")
	for _, receipt := range receipts {
		if actual := records[receipt.Position-1].ChainHash; actual != receipt.ChainHash {
			return fmt.Errorf("position %d has chain hash %s, expected %s", receipt.Position, actual, receipt.ChainHash)
		}
	}
	return nil
}
