package erasure

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/backup"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

func TestBackupWithoutAShardOrAValidHeadFailsItsCheck(t *testing.T) {
	t.Parallel()
	cluster, intact := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	cluster.MustRun(harness.FormatEvents("event", 3), "append", "nl/rtm")
	backUp(t, cluster, intact)
	cluster.MustRun("", "fsck", "--backup", intact)
	cluster.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
	const headPath, recordsPath = "heads/nl.rtm.head", "storage/shards/nl.rtm"
	removePaths := func(paths ...string) func(string) error {
		return func(directory string) (err error) {
			for _, path := range paths {
				err = errors.Join(err, os.RemoveAll(filepath.Join(directory, path)))
			}
			return err
		}
	}
	alterHead := func(alter func(*proof.Head)) func(string) error {
		return func(directory string) error {
			head := testutil.Must(proof.ParseHead(testutil.Must(os.ReadFile(filepath.Join(directory, headPath)))))
			alter(&head)
			return os.WriteFile(filepath.Join(directory, headPath), head.Encode(), 0o600)
		}
	}
	for name, damage := range map[string]func(directory string) error{
		"missing records":          removePaths(recordsPath),
		"missing head":             removePaths(headPath),
		"missing records and head": removePaths(recordsPath, headPath),
		"missing storage":          removePaths("storage"),
		"unparsable head":          func(directory string) error { return os.Truncate(filepath.Join(directory, headPath), 20) },
		"another root":             alterHead(func(head *proof.Head) { head.Root[0] ^= 1 }),
		"minority of signatures":   alterHead(func(head *proof.Head) { head.Signatures = head.Signatures[:1] }),
		"records behind the head": func(directory string) error {
			cluster.MustRun("", "audit", "nl/rtm", "--save-head", filepath.Join(directory, headPath))
			return nil
		},
	} {
		directory := filepath.Join(t.TempDir(), "backup")
		testutil.RequireNoError(t, errors.Join(os.CopyFS(directory, os.DirFS(intact)), damage(directory)))
		if result := cluster.Run("", "fsck", "--backup", directory); result.ExitCode != 5 {
			t.Errorf("with %s, fsck gave %s", name, result)
		}
		backUp(t, cluster, directory, "--scrub")
		cluster.MustRun("", "fsck", "--backup", directory)
	}
}

// restoreCountry wipes every node, restores pattern from directory on one of them, and starts them all.
func restoreCountry(t *testing.T, cluster *harness.Cluster, pattern, directory string) {
	t.Helper()
	wipeProcesses(t, cluster.Nodes...)
	runOnNode(t, cluster.Nodes[0], "restore", pattern, directory).RequireExitCode(t, 0)
	cluster.MustStart(cluster.Nodes...)
}

func TestShardCreatedAfterTheBackupIsReportedAsLost(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	backupDirectory, lostHead := filepath.Join(directory, "backup"), filepath.Join(directory, "vli.head")
	backupHeads := filepath.Join(backupDirectory, backup.HeadsDirectory)
	backUp(t, cluster, backupDirectory)
	cluster.MustRun("", "shard", "create", "nl/vli")
	cluster.MustRun(harness.FormatEvents("lost", 1), "append", "nl/vli")
	cluster.MustRun("", "audit", "nl/vli", "--save-head", lostHead)
	openView := func(shard entry.ShardName) (*view.View, error) {
		options := view.Options{FollowedCountries: []string{"nl"}, CacheDirectory: filepath.Join(directory, "cache")}
		opened, err := view.Open(t.Context(), newClient(t, cluster), custody.NewDefinition(), []entry.ShardName{shard}, options)
		if err == nil {
			t.Cleanup(func() { _ = opened.Close() })
		}
		return opened, err
	}
	running := testutil.Must(openView("nl/vli"))
	testutil.Must(running.Get(harness.NewContext(t), "nl/vli", []byte("lost-0"), 2))
	requireLossIsReported := func(commands ...[]string) {
		t.Helper()
		for _, command := range commands {
			if result := cluster.RunBeforeTimeout("", append(command, "--head", lostHead)...); result.ExitCode != 5 || !strings.Contains(result.Stderr, "nl/vli") {
				t.Errorf("with the head of the lost shard, %v gave %s", command, result)
			}
		}
	}
	recoverAll, auditAll := []string{"recover", "nl/*", "--head", backupHeads}, []string{"audit", "nl/*", "--head", backupHeads}

	restoreCountry(t, cluster, "nl/*", backupDirectory)
	requireLossIsReported(recoverAll)
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", recoverAll...).ExitCode == 0 })
	requireLossIsReported(auditAll, []string{"audit", "nl/vli"})

	cluster.MustRun("", "shard", "create", "nl/vli")
	cluster.MustRun(harness.FormatEvents("new", 1), "append", "nl/vli")
	requireLossIsReported(recoverAll, auditAll, []string{"audit", "nl/vli"})
	harness.WaitUntil(t, "the view stops", func() bool {
		_, err := running.Get(harness.NewContext(t), "nl/vli", []byte("lost-0"), 2)
		return entry.GetCode(err).IsIntegrityFailure()
	})
	_ = running.Close() // It reports the same failure.
	for _, shard := range []entry.ShardName{"nl/vli", "nl/rtm"} {
		if _, err := openView(shard); entry.GetCode(err) != entry.CodeTruncated {
			t.Errorf("with the lost shard's head in its cache, a view of %s started with error %v", shard, err)
		}
	}
	cluster.MustRun("", auditAll...)
}

func newClient(t *testing.T, cluster *harness.Cluster) *client.Client {
	created := testutil.Must(client.New(testutil.Must(client.LoadOptions(testutil.Must(client.LoadConfig(cluster.ConfigPath))))))
	t.Cleanup(created.Close)
	return created
}

func TestRecoverChecksHeadsOfShardsThatWereNotRestored(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	heads := filepath.Join(directory, backup.HeadsDirectory)
	cluster.MustRun(harness.FormatEvents("lost", 3), "append", "nl/rtm")
	backUp(t, cluster, directory)
	restoreCountry(t, cluster, "nl/_registry", directory)
	harness.WaitUntil(t, "recover refuses the empty shard", func() bool {
		result := cluster.Run("", "recover", "nl/*", "--head", heads)
		if result.ExitCode == 0 || strings.Contains(result.Stderr, "runs, but") {
			t.Fatalf("the shard resumed behind a known head: %s", result)
		}
		return result.ExitCode == 5
	})
	cluster.Run("", "recover", "nl/rtm").RequireExitCode(t, 3)
	cluster.RecoverRegistry()
	cluster.MustRun("", "recover", "nl/rtm", "--accept-loss-after", "nl/rtm=0")
	cluster.Run("", "recover", "nl/rtm", "--head", heads).RequireExitCode(t, 5)
}
