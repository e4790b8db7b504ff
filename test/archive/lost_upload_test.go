package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func createPartialUpload(t *testing.T, store, shardDirectory string, firstPosition uint64) string {
	path := filepath.Join(store, "nl/shards", shardDirectory, sealed.Name{First: firstPosition}.GetSegmentPrefix(), "1.partial")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(t, os.WriteFile(path, []byte(oldEvents), 0o600))
	return path
}

func TestCompactAbortsTheUploadsOfALostHistory(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	appendSegment(t, cluster)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)
	shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), shard))
	// The archived segment, the open one and the next.
	for index := range uint64(3) {
		createPartialUpload(t, store, fmt.Sprintf("nl.rtm-%x", shardID[:8]), index*segmentRecordCount+1)
	}
	createPartialUpload(t, store, "nl.rtm-0123456789abcdef", 1)
	otherShardUpload := createPartialUpload(t, store, "nl.rtm-2-0123456789abcdef", 1)

	cluster.MustRun("", "compact", shard)
	if remaining := testutil.Must(filepath.Glob(store + "/nl/shards/*/*/1.partial")); !slices.Equal(remaining, []string{otherShardUpload}) {
		t.Fatalf("compact left the uploads %q, expected only %s", remaining, otherShardUpload)
	}
}

func TestStatusNamesTheUploadOfAShardThatTheRegistryLacks(t *testing.T) {
	t.Parallel()
	const directory = "nl.rtm-2-0123456789abcdef"
	store := t.TempDir()
	path := createPartialUpload(t, store, directory, 1)
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	waitForProblem(t, cluster, directory)
	testutil.RequireNoError(t, os.Remove(path))
	cluster.MustRun("", "status", "--wait")
}
