package promises

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestConditionOfPortWithFastClocksCoversLaterEventInCountryShard(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 3, ReplicaCount: 1})
	registry := testutil.Must(cluster.Client.GetCachedRegistry(harness.NewContext(t), "nl"))
	usedNodes := slices.Concat(registry.ListReplicaNodes("nl"), registry.ListReplicaNodes(entry.GetRegistryName("nl")))
	portNode := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool {
		return !slices.ContainsFunc(usedNodes, func(used entry.Node) bool { return used.Name == process.Name })
	})]
	portNode.Kill()
	portNode.Command = slices.Concat([]string{"env", "DEFECT=clocks-ahead", getInstrumentedExecutable(t)}, portNode.Command[1:])
	cluster.MustStart(portNode)
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", portNode.Name)

	cluster.MustRun(harness.FormatEvents("early", 20), "append", "nl")
	scan := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"gate_in"}`, "append", "nl/ams"))
	cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "nl")
	result := cluster.Run(fmt.Sprintf(`{"key":"box","type":"customs_release","if_last_position":%d}`, scan.Position), "append", "nl/ams")
	if line := harness.DecodeLine[harness.ResultLine](t, result); line.Code != entry.CodeConditionFailed {
		t.Errorf("the outcome is %s with code %q, expected condition_failed", line.Outcome, line.Code)
	}
}

func TestReleaseInPortWithFastClocksLeavesLaterHoldInCountryShard(t *testing.T) {
	checkReleaseWithFastClocks(t, false)
}

func TestReleaseInEarlierPortWithFastClocksLeavesHoldAfterItsSplit(t *testing.T) {
	checkReleaseWithFastClocks(t, true)
}

func checkReleaseWithFastClocks(t *testing.T, opensBeforeSplit bool) {
	testutil.SkipIfShort(t)
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, NodeCount: 3, ReplicaCount: 1, ViewCount: 1})
	registry := testutil.Must(cluster.Client.GetCachedRegistry(harness.NewContext(t), "nl"))
	name := registry.ListReplicaNodes(entry.GetRegistryName("nl"))[0].Name
	if name == registry.ListReplicaNodes("nl")[0].Name {
		t.Fatalf("node %s has both the registry and nl", name)
	}
	portNode := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(process *devcluster.Process) bool { return process.Name == name })]
	portNode.Kill()
	portNode.Command = slices.Concat([]string{"env", "DEFECT=clocks-ahead", getInstrumentedExecutable(t)}, portNode.Command[1:])
	cluster.MustStart(portNode)
	if opensBeforeSplit {
		cluster.CreatePortWithoutSplit(cluster.Client, "nl/ams")
		cluster.MustRun("", "shard", "copy-grants", "nl/ams", "--from", "nl")
	}
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", name)

	cluster.MustRun(`{"key":"box","type":"customs_release"}`, "append", "nl/ams")
	cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "nl")
	if answer := cluster.MustRun("", "get", "nl/ams", "box").Stdout; !strings.Contains(answer, `"customs_hold":true`) {
		t.Errorf("get printed %s, expected an open hold", answer)
	}
}
