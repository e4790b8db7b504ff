package archive

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestControllerReplacesADeadReplicaWithoutReadingOldHistory(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) {
		config.LocalHistoryBytes, config.MaxReplayedRecords = 1, 1000
	}})
	listMembers := func(name string) (members []string) {
		for _, replica := range harness.DecodeLine[operator.ShardStatus](t, cluster.Run("", "status", name)).Replicas {
			members = append(members, replica.Name)
		}
		return members
	}
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	firstObject, _ := readOnlyObject(t, filepath.Join(store, "nl"))
	appendSegment(t, cluster)
	harness.WaitUntil(t, "the second segment is evicted", func() bool {
		return !slices.ContainsFunc(cluster.Nodes, func(process *devcluster.Process) bool { return hasSegment(process, segmentRecordCount+1) })
	})
	// The replacement must not depend on the first segment.
	hiddenObject := filepath.Join(t.TempDir(), "object")
	testutil.RequireNoError(t, os.Rename(firstObject, hiddenObject))
	before := listMembers(shard)
	spare := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool { return !slices.Contains(before, process.Name) })]
	// With its default window, the spare node would keep the first segment if it copied it.
	restartWithConfig(t, cluster, spare, func(config *node.Config) { config.LocalHistoryBytes = 0 })

	controller := exec.CommandContext(t.Context(), harness.GetExecutable(t), "controller", "nl", "--dead-after", "2s", "--config", cluster.ConfigPath)
	controller.Stdout, controller.Stderr = t.Output(), t.Output()
	testutil.RequireNoError(t, controller.Start())
	t.Cleanup(func() { _ = controller.Wait() })
	load, dead := cluster.StartLoad(shard, 1), cluster.MustFindLeader(shard)
	dead.Kill()
	for _, name := range []string{shard, "nl/_registry"} {
		harness.WaitUntil(t, "the dead replica of "+name+" is replaced", func() bool { return !slices.Contains(listMembers(name), dead.Name) })
	}
	testutil.RequireNoError(t, os.Rename(hiddenObject, firstObject))
	cluster.MustRun("", "status", shard, "--wait")
	load.StopAndCheck()
	if members := listMembers(shard); len(members) != 3 || !slices.Contains(members, spare.Name) || hasFirstSegment(spare) {
		t.Fatalf("the replicas are %v, expected %s among them without the first segment", members, spare.Name)
	}
	requireOutput(t, cluster.MustRun("", "read", shard, "--node", spare.Name), "MARKER-kept")
	cluster.MustRun("", "node", "remove", "nl", dead.Name)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", shard)
	cluster.MustRun("", "audit", shard)
}
