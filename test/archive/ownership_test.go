package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func listStoreFiles(t *testing.T, store string) (names []string) {
	t.Helper()
	testutil.RequireNoError(t, fs.WalkDir(os.DirFS(store), ".", func(name string, _ fs.DirEntry, err error) error {
		names = append(names, name)
		return err
	}))
	return names
}

// requireReadOnlyStore checks that an erasure in cluster leaves store with the expected files, and that nothing advises a deletion.
func requireReadOnlyStore(t *testing.T, cluster *harness.Cluster, store string, expected []string) {
	t.Helper()
	cluster.MustRun("", "erase", shard, "--key", "erased")
	compaction := cluster.Run("", "compact", shard)
	if actual := listStoreFiles(t, store); !slices.Equal(actual, expected) {
		t.Fatalf("the store has the files %q, expected %q", actual, expected)
	}
	requireOutput(t, compaction.RequireExitCode(t, 3), "store take-over")
	waitForProblem(t, cluster, "store_not_owned")
	cluster.MustRun("", "status", "--wait")
	cluster.Run("", "status", "--check").RequireExitCode(t, 1)
	if output := compaction.Stdout + cluster.Run("", "status").Stdout; strings.Contains(output, "delete") {
		t.Fatalf("a cluster that does not own the store advises a deletion: %s", output)
	}
}

func TestRestoredCountryChangesTheStoreOnlyAfterAHandover(t *testing.T) {
	t.Parallel()
	store, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	cluster.MustRun("", "backup", "nl/*", backup)
	for _, process := range cluster.Nodes {
		process.Stop()
		testutil.RequireNoError(t, errors.Join(os.Rename(process.DataDirectory, process.DataDirectory+".original"), process.SimulateReboot()))
	}
	originalFiles := listStoreFiles(t, store)

	harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0])).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)
	// The shard runs before the registry has a new epoch.
	cluster.ResumeWithoutRegistry(cluster.Nodes[0], shard, filepath.Join(backup, "heads", "nl.rtm.head"))
	for _, name := range []string{shard, "nl/_registry"} {
		headPath := filepath.Join(backup, "heads", strings.ReplaceAll(name, "/", ".")+".head")
		harness.WaitUntil(t, name+" runs", func() bool { return cluster.Run("", "recover", name, "--head", headPath).ExitCode == 0 })
		waitForProblem(t, cluster, "store_not_owned")
	}
	requireReadOnlyStore(t, cluster, store, originalFiles)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")

	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "compact", shard)
	if _, content := readOnlyObject(t, filepath.Join(store, "nl")); strings.Contains(content, "MARKER-erased") {
		t.Fatal("the new owner's erasure missed the store")
	}
	cluster.MustRun("", "status", "--wait")

	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, errors.Join(process.Wipe(), os.Rename(process.DataDirectory+".original", process.DataDirectory), process.SimulateReboot()))
	}
	handedOverFiles := listStoreFiles(t, store)
	// The former owner accepts entries only until it has read the later epoch.
	ownerRecords := map[string][]byte{}
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(store, "nl", "owners", "*", "*"))) {
		ownerRecords[path] = testutil.Must(os.ReadFile(path))
		testutil.RequireNoError(t, os.Truncate(path, 0))
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "erase", shard, "--key", "kept")
	cluster.Run("", "compact", shard).RequireExitCode(t, 3)
	for path, record := range ownerRecords {
		testutil.RequireNoError(t, os.WriteFile(path, record, 0o600))
	}
	waitUntilSuperseded(t, cluster)
	requireSuperseded(t, cluster)
	requireOutput(t, cluster.Run("", "compact", shard), "does not own the object store")
	if actual := listStoreFiles(t, store); !slices.Equal(actual, handedOverFiles) {
		t.Fatalf("the former owner left the files %q, expected %q", actual, handedOverFiles)
	}
}

func TestSecondClusterOnlyReadsTheStore(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	first := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	first.MustRun("", "compact", shard)
	for _, process := range first.Nodes {
		process.Stop()
	}
	removeTails(t, first)
	second := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	second.MustRun("", "compact", shard) // The store has nothing to erase yet.
	createPartialUpload(t, store, "nl.rtm-0123456789abcdef", 1)
	createPartialUpload(t, store, "nl.ams-0123456789abcdef", 1)
	expected := listStoreFiles(t, store)
	second.MustRun(oldEvents, "append", shard)
	requireReadOnlyStore(t, second, store, expected)
}

// upgradeAfterBackup returns a migrated cluster that owns store, and its backup of feature level 1.
func upgradeAfterBackup(t *testing.T) (cluster *harness.Cluster, store, backup string) {
	t.Helper()
	store, backup = t.TempDir(), t.TempDir()
	cluster = harness.StartCluster(t, devcluster.Options{
		ObjectStore: "file://" + store, FeatureLevel: entry.FeatureLevelInitial, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun("", "upgrade", "migrate", "nl")
	harness.WaitUntil(t, "the store records the new feature level", func() bool {
		cluster.Run("", "compact", shard)
		return len(testutil.Must(filepath.Glob(filepath.Join(store, "nl", "owners", "registry", "0*2")))) > 0
	})
	return cluster, store, backup
}

func TestRehearsedUpgradeOfAnOldBackupOnlyReadsTheStore(t *testing.T) {
	t.Parallel()
	cluster, store, backup := upgradeAfterBackup(t)
	recoverFromBackup(t, cluster, backup)
	cluster.MustRun("", "upgrade", "migrate", "nl")
	requireReadOnlyStore(t, cluster, store, listStoreFiles(t, store))
}

func TestRehearsedUpgradeOnlyReadsTheStoreThoughItsRecoveryReadNoOwner(t *testing.T) {
	t.Parallel()
	cluster, store, backup := upgradeAfterBackup(t)
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	recordPath := filepath.Join(store, "nl", "owners", "registry", fmt.Sprintf("%020d", 2))
	record, expected := testutil.Must(os.ReadFile(recordPath)), listStoreFiles(t, store)
	// An empty record gives the recovery the same zero owner as a failed or timed out read.
	testutil.RequireNoError(t, os.Truncate(recordPath, 0))
	setStoreURL(t, cluster, getStoreURL(cluster)+readOnlyParameter)
	recoverFromBackup(t, cluster, backup)
	testutil.RequireNoError(t, os.WriteFile(recordPath, record, 0o600))
	setStoreURL(t, cluster, strings.TrimSuffix(getStoreURL(cluster), readOnlyParameter))
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "upgrade", "migrate", "nl")
	requireReadOnlyStore(t, cluster, store, expected)
}

const readOnlyParameter = "?access=read-only"

// setStoreURL stops the nodes, and changes their object_store.
func setStoreURL(t *testing.T, cluster *harness.Cluster, storeURL string) {
	t.Helper()
	previousURL := getStoreURL(cluster)
	for _, process := range cluster.Nodes {
		process.Stop()
		content := string(testutil.Must(os.ReadFile(getConfigPath(process))))
		testutil.RequireNoError(t, os.WriteFile(getConfigPath(process), []byte(strings.Replace(content, previousURL, storeURL, 1)), 0o600))
	}
}

func TestRecoveryAtFeatureLevel1OnlyReadsTheStoreUntilItsTakeOver(t *testing.T) {
	t.Parallel()
	store, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, FeatureLevel: entry.FeatureLevelInitial})
	cluster.MustRun(oldEvents, "append", shard)
	cluster.MustRun("", "backup", "nl/*", backup)
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	wipeNodes(t, cluster.Nodes...)
	expected := listStoreFiles(t, store)
	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]))
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, backup)
	cluster.MustRun("", "upgrade", "migrate", "nl")
	requireReadOnlyStore(t, cluster, store, expected)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "compact", shard)
}

// recoverFromBackup gives up what the store has beyond backup.
func recoverFromBackup(t *testing.T, cluster *harness.Cluster, backup string) {
	t.Helper()
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Wipe())
	}
	harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0])).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)
	// The registry may lose what follows the backup. The shard must keep all that the store has.
	arguments := []string{"recover", "nl/*", "--head", filepath.Join(backup, "heads")}
	registryHead := testutil.Must(proof.ParseHead(testutil.Must(os.ReadFile(filepath.Join(backup, "heads", "nl._registry.head")))))
	shardPosition := testutil.Must(proof.ParseHead(testutil.Must(os.ReadFile(filepath.Join(backup, "heads", "nl.rtm.head"))))).Size
	storePath, _, _ := strings.Cut(strings.TrimPrefix(getStoreURL(cluster), "file://"), "?")
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(storePath, "tails", "nl.rtm-*", "*"))) {
		var first, last uint64
		if _, err := fmt.Sscanf(filepath.Base(path), "%d-%d-", &first, &last); err == nil && !strings.HasSuffix(path, ".partial") {
			shardPosition = max(shardPosition, last)
		}
	}
	arguments = append(arguments, "--accept-loss-after", fmt.Sprintf("nl/_registry=%d,%s=%d", registryHead.Size, shard, shardPosition))
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", arguments...).ExitCode == 0 })
}

func TestRecoveryFollowsTheEpochThatOnlyTheStoreRecords(t *testing.T) {
	t.Parallel()
	const futureEpoch = 1 << 50 // that of a recovery with clocks far ahead
	store, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "backup", "nl/*", backup)
	bucket := testutil.Must(objectstore.Open("file://" + filepath.Join(store, "nl")))
	ownership := testutil.Must(storage.ReadStoreOwnership(t.Context(), bucket))
	ownership.Epoch = futureEpoch
	testutil.Must(ownership.TransferTo(t.Context(), bucket, ownership.Owner))
	recoverFromBackup(t, cluster, backup)
	if actual := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetEpochNumber(); actual <= futureEpoch {
		t.Fatalf("the registry has epoch %d, expected one above %d", actual, futureEpoch)
	}
}
