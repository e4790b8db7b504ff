package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestStatusNamesTheObjectsOfAShardThatTheRegistryLacks(t *testing.T) {
	t.Parallel()
	const directory = "nl.rtm-2-0123456789abcdef"
	store := t.TempDir()
	path := filepath.Join(store, "nl/shards", directory, sealed.Name{First: 1, Generation: 1}.String())
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(oldEvents), 0o600))
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	waitForProblem(t, cluster, "store_not_owned")
	cluster.MustRun("", "store", "take-over", "nl/*")
	waitForProblem(t, cluster, "object_unknown")
	requireOutput(t, cluster.Run("", "status"), directory)
	testutil.RequireNoError(t, os.Remove(path))
	cluster.MustRun("", "status", "--wait")
}

func TestRestoreAndRecoverNameAStoredPortThatTheStoredRegistryLacks(t *testing.T) {
	t.Parallel()
	cluster, earlierTail := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir()}), t.TempDir()
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	tail := testutil.Must(filepath.Glob(filepath.Join(strings.TrimPrefix(getStoreURL(cluster), "file://"), "tails", "nl._registry-*")))[0]
	testutil.RequireNoError(t, os.CopyFS(earlierTail, os.DirFS(tail)))
	cluster.MustStart(cluster.Nodes...)
	position := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(oldEvents, "append", "nl/ams")
	waitUntilArchived(t, cluster, "nl/ams")
	wipeNodes(t, cluster.Nodes...)
	testutil.RequireNoError(t, errors.Join(os.RemoveAll(tail), os.CopyFS(tail, os.DirFS(earlierTail))))

	acceptance := fmt.Sprint("--accept-loss-after=nl/_registry=", position)
	for _, process := range cluster.Nodes {
		arguments := []string{"restore", "--from-store", getStoreURL(cluster), "--config", getConfigPath(process)}
		requireRefusal(t, harness.Run(t, "", arguments...), `the objects in ["tails/nl.ams-`)
		harness.Run(t, "", append(arguments, acceptance)...).RequireExitCode(t, 0)
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, cluster.Nodes[0].DataDirectory, "tails/nl.ams-")
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(cluster.Nodes[0].DataDirectory, "heads"), acceptance).ExitCode == 0
	})
	var err error
	if result := cluster.Run("", "read", "nl/ams"); result.ExitCode != 0 {
		err = fmt.Errorf("the port's stored receipts are not served: %s", result)
	}
	testutil.ExpectFailure(t, "unknown_shard", err)
}
