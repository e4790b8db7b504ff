package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestControllerLeavesASpareThatCannotOpenTheShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	blocked, healthy := addNode(t, cluster), addNode(t, cluster)
	// A read of a directory fails, even for root.
	for _, name := range []string{"state", "state.copy"} {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(blocked.DataDirectory, "storage", "shards", "nl.rtm", name, "child"), 0o700))
	}
	cluster.GetNode("nl-1").Kill()
	// The blocked spare is node 4.
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.AddReplicaSet{Shard: "nl/rtm", Nodes: []uint16{2, 3, 4}, StartPosition: 1}))

	controller := exec.CommandContext(t.Context(), harness.GetExecutable(t), "controller", "nl", "--dead-after", "2s", "--config", cluster.ConfigPath)
	controller.Stdout, controller.Stderr = t.Output(), t.Output()
	testutil.RequireNoError(t, controller.Start())
	t.Cleanup(func() { _ = controller.Wait() })
	harness.WaitUntil(t, "the other spare has replaced the dead replica", func() bool {
		status, err := operator.GetShardStatus(t.Context(), cluster.Client, "nl/rtm")
		return err == nil && status.IsFullyReplicated() &&
			slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool { return replica.Name == healthy.Name })
	})
}
