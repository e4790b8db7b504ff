package archive

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// addBroker returns a function that runs a command with a new key that has append and read-own.
func addBroker(t *testing.T, cluster *harness.Cluster) func(stdin string, arguments ...string) harness.Result {
	keyPath := filepath.Join(t.TempDir(), "broker.key")
	cluster.MustRun("", "key", "generate", keyPath)
	cluster.MustRun("", "grant", shard, "--public-key", testutil.Must(client.LoadKey(keyPath)).GetPublicKey().String(), "--subject", "broker", "--allow", "append,read-own")
	return func(stdin string, arguments ...string) harness.Result {
		return cluster.Run(stdin, append(arguments, "--key-file", keyPath)...)
	}
}

func TestOwnEntriesInEvictedHistory(t *testing.T) {
	t.Parallel()
	store := filepath.Join(t.TempDir(), "store")
	cluster := harness.StartCluster(t, devcluster.Options{
		ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 },
	})
	runAsBroker := addBroker(t, cluster)
	runAsBroker(`{"key":"kept","type":"evicted"}`, "append", shard).RequireExitCode(t, 0)
	appendSegment(t, cluster)
	cursor := harness.DecodeLine[client.Cursor](t, runAsBroker(`{"key":"other","type":"first"}`, "append", shard))
	runAsBroker(`{"key":"kept","type":"local"}`, "append", shard).RequireExitCode(t, 0)
	waitUntilEvicted(t, cluster.Nodes...)
	cluster.Nodes[0].Stop()
	testutil.RequireNoError(t, os.Rename(store, store+".offline"))
	cluster.MustStart(cluster.Nodes[0])

	requireOutput(t, runAsBroker("", "read", shard, "--own", "--after", cursor.String()), `"type":"local"`)
	if result := runAsBroker("", "read", shard, "--own", "--timeout", "1s"); result.ExitCode == 0 {
		t.Errorf("the read omitted the evicted entry: %s", result)
	}
	testutil.RequireNoError(t, os.Rename(store+".offline", store))
	for _, arguments := range [][]string{{"read", shard, "--own"}, {"history", shard, "kept", "--own"}} {
		if result := runAsBroker("", arguments...); !strings.Contains(result.Stdout, "evicted") || !strings.Contains(result.Stdout, "local") || strings.Contains(result.Stdout, "MARKER") {
			t.Errorf("expected only the broker's entries: %s", result)
		}
	}
}

func TestOwnReaderNoticesARestore(t *testing.T) {
	t.Parallel()
	cluster, backup, cursorPath := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1}), t.TempDir(), filepath.Join(t.TempDir(), "cursor")
	runAsBroker := addBroker(t, cluster)
	runAsBroker(`{"key":"box","type":"kept"}`, "append", shard).RequireExitCode(t, 0)
	cluster.MustRun("", "backup", "nl/*", backup)
	// The restore loses none of the broker's entries, but its next one takes a position that it has searched.
	cluster.MustRun(harness.FormatEvents("lost", 5), "append", shard)
	runAsBroker("", "read", shard, "--own", "--cursor-file", cursorPath).RequireExitCode(t, 0)
	wipeNodes(t, cluster.Nodes...)
	cluster.MustRun("", "restore", "nl/*", backup, "--config", getConfigPath(cluster.Nodes[0]))
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.RecoverWithLoss("nl/*").ExitCode == 0 })
	runAsBroker(`{"key":"box","type":"later"}`, "append", shard).RequireExitCode(t, 0)
	for range 2 {
		requireOutput(t, runAsBroker("", "read", shard, "--own", "--follow", "--cursor-file", cursorPath), string(entry.CodeChainMismatch))
		cluster.MustRun(harness.FormatEvents("foreign", 10), "append", shard)
	}
	if result := runAsBroker("", "read", shard, "--own"); strings.Count(result.Stdout, "\n") != 2 || !strings.Contains(result.Stdout, "later") {
		t.Errorf("expected the broker's two entries: %s", result)
	}
}
