package test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// requireNewReadersAccept runs commands, each of which verifies the registry from its genesis.
func requireNewReadersAccept(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	proofPath, backupDirectory := filepath.Join(t.TempDir(), "proof"), t.TempDir()
	cluster.MustRun("", "prove", "nl/rtm", "1", "--output", proofPath)
	cluster.MustRun("", "verify", proofPath)
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	cluster.MustRun("", "fsck", "--backup", backupDirectory)
}

func TestReadersFollowARegistryThatLeavesAllItsFirstNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1})
	from := listReplicaNames(t, cluster, "nl/_registry")[0]
	for _, node := range slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Process) bool { return node.Name == from }) {
		cluster.MustRun("", "shard", "move", "nl/_registry", "--from", from, "--to", node.Name)
		from = node.Name
		requireNewReadersAccept(t, cluster)
	}
}

func TestRegistryKeepsItsOldSetUntilTheNewOneIsEndorsed(t *testing.T) {
	t.Parallel()
	for _, isCanceled := range []bool{false, true} {
		t.Run(fmt.Sprint("canceled=", isCanceled), func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
			expected, spare := listReplicaNames(t, cluster, "nl/_registry"), findSpareNode(t, cluster, "nl/_registry")
			node, _ := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).FindNodeByName(spare.Name)
			// This is what a move leaves behind if its command dies before the endorsement.
			testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.AddReplicaSet{Shard: "nl/_registry", Nodes: []uint16{node.Number}, StartPosition: 1}))
			// Each iteration gives the leader a caught-up learner that it could promote.
			for range 5 {
				testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.SetNetworks{}))
				harness.WaitUntil(t, "the new replica is a learner with every entry", func() bool {
					replicas := harness.DecodeLine[operator.ShardStatus](t, cluster.MustRun("", "status", "nl/_registry")).Replicas
					return slices.ContainsFunc(replicas, func(replica operator.ReplicaStatus) bool {
						return replica.Name == spare.Name && replica.State == "learner" && replica.Lag == 0
					})
				})
			}
			requireNewReadersAccept(t, cluster)

			if cluster.MustRun("", "shard", "move", "nl/_registry", fmt.Sprint("--cancel=", isCanceled)); !isCanceled {
				expected = []string{spare.Name}
			}
			if actual := listReplicaNames(t, cluster, "nl/_registry"); !slices.Equal(actual, expected) {
				t.Fatalf("the registry's replicas are %v, expected %v", actual, expected)
			}
			requireNewReadersAccept(t, cluster)
		})
	}
}

func TestMovedRegistryIsRestoredFromABackup(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	members, spare := listReplicaNames(t, cluster, "nl/_registry"), findSpareNode(t, cluster, "nl/_registry")
	state := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl"))
	addition := entry.AddReplicaSet{Shard: "nl/_registry", StartPosition: 1}
	for _, name := range []string{members[1], members[2], spare.Name} {
		node, _ := state.FindNodeByName(name)
		addition.Nodes = append(addition.Nodes, node.Number)
	}
	// The first move is canceled while its new node is down.
	spare.Stop()
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", addition))
	cluster.MustRun("", "shard", "move", "nl/_registry", "--cancel")
	requireNewReadersAccept(t, cluster)
	cluster.MustStart(spare)
	cluster.MustRun("", "shard", "move", "nl/_registry", "--from", members[1], "--to", spare.Name)

	backupDirectory := t.TempDir()
	cluster.MustRun("", "backup", "nl/*", backupDirectory)
	for _, node := range cluster.Nodes {
		node.Kill()
		testutil.RequireNoError(t, node.Wipe())
		harness.Run(t, "", "restore", "nl/*", backupDirectory, "--config", filepath.Join(cluster.Directory, "nl", node.Name, "node.json")).RequireExitCode(t, 0)
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(backupDirectory, "heads"))
	cluster.MustRun("", "network", "clear", "nl")
	requireNewReadersAccept(t, cluster)
}
