package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestCompactNamesALostObjectAfterTheEndOfTheLog(t *testing.T) {
	t.Parallel()
	store, name := t.TempDir(), sealed.Name{First: segmentRecordCount + 1, Generation: 1}.String()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	cluster.MustRun(oldEvents, "append", shard)
	shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), shard))
	path := filepath.Join(store, fmt.Sprintf("nl/shards/nl.rtm-%x", shardID[:8]), name)
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(oldEvents), 0o600))

	cluster.MustRun("", "erase", shard, "--key", "erased")
	requireOutput(t, cluster.Run("", "compact", shard).RequireExitCode(t, 3), name)
	testutil.RequireNoError(t, os.Remove(path))
	cluster.MustRun("", "compact", shard)
}
