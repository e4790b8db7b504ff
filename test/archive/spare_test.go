package archive

import (
	"os/exec"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestControllerAbandonsASpareWithoutTheObjectStore(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 5, ObjectStore: "file://" + t.TempDir()})
	appendSegment(t, cluster)
	state := testutil.Must(cluster.Client.GetRegistry(t.Context(), "nl"))
	definition, _ := state.GetShard(shard)
	members := state.ListReplicaNodes(shard)
	spares := slices.DeleteFunc(state.ListNodes(), func(listed entry.Node) bool { return definition.HasReplicaOn(listed.Number) })
	findProcess := func(listed entry.Node) *devcluster.Process {
		return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool { return process.Name == listed.Name })]
	}
	restartWithConfig(t, cluster, findProcess(spares[0]), func(config *node.Config) { config.ObjectStore, config.LocalHistoryBytes = "", 0 })

	// This is the state after a move that was planned just before the shard's first upload.
	position := testutil.Must(operator.GetShardStatus(t.Context(), cluster.Client, shard)).Position
	testutil.Must(cluster.Client.Configure(t.Context(), "nl", entry.AddReplicaSet{
		Shard: shard, Nodes: slices.Sorted(slices.Values([]uint16{members[0].Number, members[1].Number, spares[0].Number})), StartPosition: position,
	}))
	waitForProblem(t, cluster, "this node has no object_store")
	findProcess(members[2]).Kill()

	controller := exec.CommandContext(t.Context(), harness.GetExecutable(t), "controller", "nl", "--dead-after", "2s", "--config", cluster.ConfigPath)
	controller.Stdout, controller.Stderr = t.Output(), t.Output()
	testutil.RequireNoError(t, controller.Start())
	t.Cleanup(func() { _ = controller.Wait() })
	harness.WaitUntil(t, "the spare with the object store has replaced the dead replica", func() bool {
		status, err := operator.GetShardStatus(t.Context(), cluster.Client, shard)
		return err == nil && status.IsFullyReplicated() &&
			slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool { return replica.Name == spares[1].Name })
	})
}
