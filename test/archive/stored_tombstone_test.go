package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestErasureWaitsUntilItsTombstoneIsStoredOrReportsThatItIsNot(t *testing.T) {
	t.Parallel()
	parent := t.TempDir()
	store := filepath.Join(parent, "nl")
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	cluster.MustRun(oldEvents, "append", shard)
	shardID := testutil.Must(cluster.Client.GetShardID(t.Context(), shard))
	const warning = "the object store may lack it"

	result := cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.Nodes[0].Kill()
	position := harness.DecodeLines[harness.ResultLine](t, result)[0].Position
	location := archive.Location{Bucket: testutil.Must(objectstore.Open("file://" + store)), Shard: shard, ShardID: shardID}
	tails, _, err := location.FindTails(t.Context(), position-1, nil)
	// A saturated machine may need more than the 10 s that a node takes for it.
	if testutil.RequireNoError(t, err); len(tails) == 0 && !strings.Contains(result.Stderr, warning) {
		t.Fatalf("the store lacks the tombstone at position %d: %s", position, result)
	}

	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])
	if result := cluster.MustRun("", "erase", shard, "--key", "kept"); !strings.Contains(result.Stderr, warning) {
		t.Fatalf("expected a warning during the outage: %s", result)
	}
	results, err := cluster.Client.Erase(harness.NewContext(t), shard, []byte("other"))
	if len(results) != 1 || results[0].Outcome != client.Saved || entry.GetCode(err) != entry.CodeUnavailable {
		t.Fatalf("Erase returned %+v and %v during the outage, expected a receipt and unavailable", results, err)
	}
}
