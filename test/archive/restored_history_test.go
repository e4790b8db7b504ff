package archive

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRestoredCountryShardBeforeItHasReadItsHistory(t *testing.T) {
	var refusesSegments atomic.Bool
	store := startInterceptedS3Proxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := refusesSegments.Load() && strings.Contains(request.URL.Path, "/shards/")
		if isRefused {
			response.WriteHeader(http.StatusForbidden)
		}
		return isRefused
	})
	cluster := harness.StartCluster(t, devcluster.Options{
		ObjectStore: store, Shards: []entry.ShardName{"nl"}, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	brokerPath, scannerPath := filepath.Join(t.TempDir(), "broker.key"), filepath.Join(t.TempDir(), "scanner.key")
	broker, scanner := entry.GenerateSigner(), entry.GenerateSigner()
	testutil.RequireNoError(t, errors.Join(client.SaveKey(brokerPath, broker), client.SaveKey(scannerPath, scanner)))
	cluster.MustRun("", "grant", "nl", "--public-key", broker.GetPublicKey().String(), "--subject", "broker", "--allow", "append,read,grant")
	cluster.MustRun("", "grant", "nl", "--public-key", scanner.GetPublicKey().String(), "--subject", "scanner", "--allow", "append", "--key-file", brokerPath)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(harness.FormatEvents("filler", segmentRecordCount), "append", "nl")
	cluster.MustRun("", "checkpoint", "nl")
	cluster.MustRun("", "compact", "nl")
	harness.WaitUntil(t, "the first segment of nl is evicted", func() bool {
		return len(testutil.Must(filepath.Glob(cluster.Nodes[0].DataDirectory+"/storage/shards/nl/*/0000000000000001.records"))) == 0
	})
	waitUntilArchived(t, cluster, "nl", "nl/ams", "nl/_registry")
	wipeNodes(t, cluster.Nodes...)
	restoreNodesFromStore(t, cluster, cluster.Nodes...)
	refusesSegments.Store(true)
	cluster.MustStart(cluster.Nodes...)

	// Only the shard's state shows that it has the split of nl/ams.
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	cluster.MustRun(laterEvent, "append", "nl")

	requireOutput(t, cluster.Run("", "shard", "create", "nl/rtm", "--timeout", "20s"), "cannot serve the grants")
	cluster.MustRun(laterEvent, "append", "nl/rtm")

	var appendErr error
	if result := cluster.Run(laterEvent, "append", "nl", "--key-file", scannerPath, "--timeout", "10s"); result.ExitCode != 0 {
		appendErr = errors.New(result.String())
	}
	testutil.ExpectFailure(t, "cannot read the history of the grants", appendErr)
}
