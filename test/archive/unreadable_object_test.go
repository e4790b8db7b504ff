package archive

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestStatusReportsAListedObjectThatCannotBeRead(t *testing.T) {
	var isUnreadable atomic.Bool
	store := startInterceptedS3Proxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := isUnreadable.Load() && request.Method == http.MethodGet && strings.Contains(request.URL.Path, "/shards/")
		if isRefused {
			http.Error(response, "<Error><Code>InvalidObjectState</Code><Message>the object is archived</Message></Error>", http.StatusForbidden)
		}
		return isRefused
	})
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	cluster.MustRun("", "status", shard, "--wait")

	isUnreadable.Store(true)
	harness.WaitUntil(t, "a failed read makes status report object_unreadable", func() bool {
		cluster.Run("", "history", shard, "kept", "--timeout", "2s")
		return strings.Contains(cluster.Run("", "status", shard).Stdout, "object_unreadable")
	})
	requireOutput(t, cluster.Run("", "status", shard), "the object is archived")

	// The problem ends without another read by a client.
	isUnreadable.Store(false)
	cluster.MustRun("", "status", shard, "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")
}
