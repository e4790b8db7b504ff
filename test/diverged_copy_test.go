package test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// checkCopiesOfRestoredReplicas recovers a cluster at level, which appends epochCount records, and checks the status
// with each of three backups on its second node.
func checkCopiesOfRestoredReplicas(t *testing.T, level entry.FeatureLevel, epochCount uint64) (cluster *harness.Cluster, abandonedBackup, currentBackup string) {
	t.Helper()
	cluster = startClusterAtLevel(t, devcluster.Options{FeatureLevel: level})
	shortAbandonedBackup, abandonedBackup, currentBackup := t.TempDir(), t.TempDir(), t.TempDir()
	appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", shortAbandonedBackup)
	appendForReceipts(t, cluster, 9)
	cluster.MustRun("", "backup", "nl/*", abandonedBackup)
	wipeNodes(t, cluster.Nodes...)
	cluster.MustRun("", "restore", "nl/_registry", abandonedBackup, "--config", cluster.Nodes[0].Command[slices.Index(cluster.Nodes[0].Command, "--config")+1])
	cluster.MustStart(cluster.Nodes...)
	for _, shard := range []string{"nl/_registry", "nl/rtm"} {
		harness.WaitUntil(t, shard+" resumes", func() bool { return cluster.RecoverWithLoss(shard).ExitCode == 0 })
	}
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun(harness.FormatEvents("first", 3), "append", "nl/rtm")
	cluster.MustRun("", "backup", "nl/*", currentBackup)
	cluster.MustRun(harness.FormatEvents("second", 3), "append", "nl/rtm")
	stopLastReplicaAt(t, cluster, 7+epochCount)
	cluster.SetExecutable(harness.GetExecutable(t))
	cluster.MustStart(cluster.Nodes[0])

	oneCopy, twoCopies := fmt.Sprintf("[{1 %d [nl-1]}]", 7+epochCount), fmt.Sprintf("[{1 %d [nl-1 nl-2]} {%d %d [nl-1]}]", 4+epochCount, 5+epochCount, 7+epochCount)
	for directory, expected := range map[string]string{shortAbandonedBackup: oneCopy, abandonedBackup: oneCopy, currentBackup: twoCopies} {
		wipeNodes(t, cluster.Nodes[1])
		restoreOnNode(cluster, cluster.Nodes[1], directory)
		cluster.MustStart(cluster.Nodes[1])
		harness.WaitUntil(t, "status reports the copies "+expected, func() bool {
			status, err := operator.GetShardStatus(harness.NewContext(t), cluster.Client, "nl/rtm")
			isDiverged := slices.ContainsFunc(status.Problems, func(problem operator.Problem) bool { return problem.Code == "diverged_replica" })
			return err == nil && fmt.Sprint(status.UnderReplicated) == expected && isDiverged == (directory != currentBackup)
		})
	}
	return cluster, abandonedBackup, currentBackup
}

func TestStatusCountsARestoredReplicaOnlyOnTheSameHistoryWithoutAnEpoch(t *testing.T) {
	t.Parallel()
	checkCopiesOfRestoredReplicas(t, entry.FeatureLevelInitial, 0)
}

func TestStatusCountsARestoredReplicaOnlyOnTheSameHistory(t *testing.T) {
	t.Parallel()
	cluster, abandonedBackup, currentBackup := checkCopiesOfRestoredReplicas(t, entry.LatestFeatureLevel, 1)

	// Neither of two restored replicas votes, and the abandoned history is the longer one.
	wipeNodes(t, cluster.Nodes...)
	restoreOnNode(cluster, cluster.Nodes[0], abandonedBackup)
	restoreOnNode(cluster, cluster.Nodes[1], currentBackup)
	cluster.MustStart(cluster.Nodes[:2]...)
	var diverged []operator.Problem
	harness.WaitUntil(t, "status reports a diverged replica", func() bool {
		status, _ := operator.GetShardStatus(harness.NewContext(t), cluster.Client, "nl/rtm")
		diverged = slices.DeleteFunc(status.Problems, func(problem operator.Problem) bool { return problem.Code != "diverged_replica" })
		return len(diverged) > 0
	})
	if len(diverged) != 1 || !strings.Contains(diverged[0].Message, "on nl-1 ends at position 13") || !strings.Contains(diverged[0].Remedy, "abandoned that history") {
		t.Fatalf("status reports %v, expected only the abandoned replica on nl-1", diverged)
	}
}
