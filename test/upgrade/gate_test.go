package upgrade

import (
	"crypto/sha256"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if hashes[path] = [sha256.Size]byte{}; err == nil && file.Type().IsRegular() {
			hashes[path] = sha256.Sum256(testutil.Must(os.ReadFile(path)))
		}
		return err
	}))
	return hashes
}

// requireStartRefused stops process, and starts it again after this commit's binary has refused its data directory.
func requireStartRefused(t *testing.T, cluster *harness.Cluster, process *devcluster.Process) {
	t.Helper()
	process.Stop()
	expected := hashFiles(t, process.DataDirectory)
	output, err := exec.CommandContext(harness.NewContext(t), harness.GetExecutable(t), process.Command[1:]...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "chainlog upgrade migrate nl") {
		t.Fatalf("the node ended with %v, expected a refusal that names the migration: %s", err, output)
	}
	if !maps.Equal(hashFiles(t, process.DataDirectory), expected) {
		t.Fatalf("the refused start has changed %s", process.DataDirectory)
	}
	cluster.MustStart(process)
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(harness.NewContext(t)))
}

func TestNodeRefusesARunningCountryOfAnEarlierRelease(t *testing.T) {
	for _, commit := range []string{previousRelease, level2Release, level3Release} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			cluster := startPreviousCluster(t, harness.BuildRelease(t, commit), commit)
			requireStartRefused(t, cluster, cluster.Nodes[0])
		})
	}
}

func TestNodeRefusesAFinalizedCountryOfLevel1UntilItsMigration(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial})
	cluster.MustRun("", "upgrade", "finalize", "nl")
	requireStartRefused(t, cluster, cluster.Nodes[0])

	// A node that is down during the migration learns of it from its peers.
	spare := startSpareNode(t, cluster, "nl", cluster.Executable)
	cluster.MustRun("", "status", "--wait")
	spare.Stop()
	cluster.SetExecutable(harness.GetExecutable(t))
	cluster.MustRun("", "upgrade", "migrate", "nl")
	cluster.MustStart(spare)
	cluster.MustRun("", "status", "--wait")
}

func TestCountryThatNeverHadLevel1NeedsOnlyTheFinalizeOfTheLatestRelease(t *testing.T) {
	t.Parallel()
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelRecordedFacts})
	requireStartRefused(t, cluster, cluster.Nodes[0])
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.UpgradeProcesses()
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "upgrade", "finalize", "nl")
}

// requireOnlyOperatorsServed checks each replica of nl/ams. A client repeats a request that gets not_ready, so this uses the API.
func requireOnlyOperatorsServed(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx := harness.NewContext(t)
	harness.WaitUntil(t, "status names the migration", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, migrationmarker.ProblemCode) })
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(ctx))
	cluster.ReadLog("nl/ams")
	signer := testutil.Must(client.LoadKey(getKeyPath(cluster, "revoked-scanner")))
	scanner := testutil.Must(cluster.Client.WithKey(signer))
	defer scanner.Close()
	copied := testutil.Must(cluster.Client.GetConfirmedVerifier(ctx, "nl/ams")).ListGrantsOf(signer.GetPublicKey())[0]
	signed := entry.Entry{Kind: entry.KindEvents, Grant: copied.Position, Sequence: copied.GetStream(0).LastSequence + 1, Events: []entry.Event{entry.NewEvent("scanned", []byte("box"), nil)}}
	signed.Sign(testutil.Must(cluster.Client.GetShardID(ctx, "nl/ams")), signer)
	for _, endpoint := range testutil.Must(scanner.ListEndpoints(ctx, "nl/ams")) {
		harness.WaitUntil(t, endpoint.Node.Name+" names the migration", func() bool {
			_, readErr := transport.Call(ctx, transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).GetRecords, &api.GetRecordsRequest{Shard: "nl/ams", Positions: []uint64{1}})
			response, err := transport.Call(ctx, transport.NewAppendClient(endpoint.HTTPClient, endpoint.URL).Append, &api.AppendRequest{Shard: "nl/ams", Entries: [][]byte{signed.Encode()}})
			if readErr == nil || err == nil && response.GetResults()[0].GetOutcome() == api.Outcome_OUTCOME_SAVED {
				t.Fatalf("%s answered the revoked scanner's read with %v and its append with %v, expected two refusals", endpoint.Node.Name, readErr, response)
			}
			return err == nil && strings.Contains(readErr.Error(), "upgrade migrate nl") && strings.Contains(response.GetResults()[0].GetError().GetMessage(), "upgrade migrate nl")
		})
	}
}

func stopViews(cluster *harness.Cluster) {
	for _, view := range cluster.Views {
		view.Stop()
	}
}

func TestStoppedDataWithARevokedCopyServesOnlyAfterItsMigration(t *testing.T) {
	t.Parallel()
	cluster := startFlattenedCountry(t)
	stopViews(cluster)
	cluster.UpgradeStoppedCountry()
	requireOnlyOperatorsServed(t, cluster)
	cluster.MustRun("", "upgrade", "migrate", "nl", "--adopt-holders")
	requireOnlyKeptScannerAppends(t, cluster)
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "audit", "nl/*")
}

func TestBackupWithARevokedCopyServesOnlyAfterAnotherMigration(t *testing.T) {
	t.Parallel()
	cluster, earlierBackup, laterBackup := startFlattenedCountry(t), t.TempDir(), t.TempDir()
	stopViews(cluster)
	cluster.MustRun("", "backup", "nl/*", earlierBackup)
	cluster.UpgradeStoppedCountry()
	cluster.MustRun("", "upgrade", "migrate", "nl", "--adopt-holders")
	cluster.MustRun("", "backup", "nl/*", laterBackup)

	// The first restore loses only the marker of nl/ams, and the second every trace of the migration.
	for _, otherShardsBackup := range []string{laterBackup, earlierBackup} {
		for _, process := range cluster.Nodes {
			process.Stop()
			testutil.RequireNoError(t, process.Wipe())
		}
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(cluster.Directory, "objects", "nl")))
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(cluster.Directory, "objects", "nl"), 0o700))
		backups := map[string]string{"nl/_registry": otherShardsBackup, "nl": otherShardsBackup, "nl/rtm": otherShardsBackup, "nl/ams": earlierBackup}
		shards := []string{"nl/_registry", "nl", "nl/rtm", "nl/ams"}
		for _, shard := range shards {
			harness.Run(t, "", "restore", shard, backups[shard], "--config", cluster.Nodes[0].Command[3]).RequireExitCode(t, 0)
		}
		cluster.MustStart(cluster.Nodes...)
		for _, shard := range shards {
			harness.WaitUntil(t, shard+" resumes", func() bool { return cluster.RecoverWithLoss(shard).ExitCode == 0 })
		}
		requireOnlyOperatorsServed(t, cluster)
		cluster.MustRun("", "upgrade", "migrate", "nl", "--adopt-holders")
		requireOnlyKeptScannerAppends(t, cluster)
	}
}
