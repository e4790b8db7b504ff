package archive

import (
	"os"
	"path/filepath"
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
