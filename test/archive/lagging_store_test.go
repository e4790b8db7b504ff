package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRestoreKeepsTheReceiptsThatOnlyTheSecondStoreHas(t *testing.T) {
	t.Parallel()
	second, image := t.TempDir(), t.TempDir()
	secondURL := "file://" + second
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), testutil.Must(objectstore.Open(secondURL)), "nl"))
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + t.TempDir(), ConfigureNode: func(config *node.Config) { config.SecondObjectStore = secondURL }})
	first := strings.TrimPrefix(getStoreURL(cluster), "file://")
	cluster.MustRun("", "compact", "nl/*")
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	for _, process := range cluster.Nodes {
		process.Stop()
	}
	testutil.RequireNoError(t, os.CopyFS(image, os.DirFS(first)))
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "shard", "create", "nl/ams")
	position := harness.DecodeLines[harness.ResultLine](t, cluster.MustRun(laterEvent, "append", "nl/ams"))[0].Position
	waitUntilArchived(t, cluster, "nl/ams", "nl/_registry")
	wipeNodes(t, cluster.Nodes...)
	// The first store is as after an outage since the image.
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(first, "tails")))
	testutil.RequireNoError(t, os.Rename(filepath.Join(image, "tails"), filepath.Join(first, "tails")))

	_, _, arguments := prepareNewNodes(t, cluster, getStoreURL(cluster), "new-", "a", "b", "c")
	arguments = append(arguments, "--root-key-file", cluster.RootKeyPaths[1])
	requireRefusal(t, harness.Run(t, "", arguments...), "--second-store")
	requireOutput(t, harness.Run(t, "", append(arguments, "--second-store", secondURL)...).RequireExitCode(t, 0), fmt.Sprint("nl/ams is restored to position ", position))

	restoreNodesFromStore(t, cluster, cluster.Nodes...)
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	requireOutput(t, cluster.MustRun("", "history", "nl/ams", "later"), "MARKER-later")
}
