package test

import (
	"context"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const abandonedPayload = "payload-of-the-abandoned-history"

// restoreBeforeMove restores a country to before a move of nl/rtm to the returned node, which is stopped and keeps its disk.
func restoreBeforeMove(t *testing.T) (*harness.Cluster, *devcluster.Process) {
	t.Helper()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4}), filepath.Join(t.TempDir(), "backup")
	replicas, others := partitionNodes(t, cluster, "nl/rtm")
	lost := others[0]
	cluster.MustRun(harness.FormatEvents("before-backup", 1), "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[0].Name, "--to", lost.Name)
	cluster.MustRun(`{"key":"erased-key","type":"gate_in","payload":"`+abandonedPayload+`"}`, "append", "nl/rtm")
	cluster.MustRun("", "status", "--wait")
	lost.Stop()
	wipeNodes(t, replicas...)
	for _, process := range replicas {
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(replicas...)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads"), "--lost-node", lost.Name).ExitCode == 0
	})
	return cluster, lost
}

func TestErasureReachesAReplicaThatTheRegistryDoesNotList(t *testing.T) {
	t.Parallel()
	cluster, lost := restoreBeforeMove(t)
	cluster.MustRun(`{"key":"erased-key","type":"gate_in"}`, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "erased-key")

	ctx, cancel := context.WithCancel(harness.NewContext(t))
	defer cancel()
	err := operator.CompactShard(ctx, openNewClient(t, cluster), "nl/rtm", 1, func(remaining []string) {
		if slices.Equal(remaining, []string{lost.Name}) {
			cancel()
		}
	})
	if err == nil || !strings.Contains(err.Error(), "replica "+lost.Name) {
		t.Fatalf("CompactShard returned %v, expected it to wait for the stopped node %s", err, lost.Name)
	}
	if !hasFileWithText(t, lost.DataDirectory, abandonedPayload) {
		t.Fatalf("node %s does not hold the abandoned event", lost.Name)
	}
	cluster.MustStart(lost)
	cluster.MustRun("", "compact", "nl/rtm")
	if hasFileWithText(t, lost.DataDirectory, abandonedPayload) {
		t.Fatalf("node %s holds the erased payload", lost.Name)
	}
}
