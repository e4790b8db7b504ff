package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// openMove appends the first registry entry of a move of shard to nodeNames, and waits until the last of them votes.
func openMove(t *testing.T, cluster *harness.Cluster, shard entry.ShardName, startPosition uint64, nodeNames ...string) {
	t.Helper()
	ctx := harness.NewContext(t)
	state, err := cluster.Client.GetRegistry(ctx, "nl")
	testutil.RequireNoError(t, err)
	addition := entry.AddReplicaSet{Shard: shard, StartPosition: startPosition}
	for _, name := range nodeNames {
		node, _ := state.FindNodeByName(name)
		addition.Nodes = append(addition.Nodes, node.Number)
	}
	_, err = cluster.Client.Configure(ctx, "nl", addition)
	testutil.RequireNoError(t, err)
	if shard.IsRegistry() {
		head, err := cluster.Client.GetConfirmedHead(ctx, shard, 0)
		testutil.RequireNoError(t, err)
		_, err = cluster.Client.Configure(ctx, "nl", entry.EndorseRegistry{Root: head.Root, Head: head.Encode()})
		testutil.RequireNoError(t, err)
	}
	harness.WaitUntil(t, "the new replica votes", func() bool {
		status, _ := operator.GetShardStatus(ctx, cluster.Client, shard) // A failed query lists no replica.
		return slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool {
			return replica.Name == nodeNames[len(nodeNames)-1] && (replica.State == operator.StateFollower || replica.State == operator.StateLeader)
		})
	})
}

func TestCancellationAfterTheNewReplicaVotedRestoresTheOldSet(t *testing.T) {
	t.Parallel()
	for _, shard := range []string{"nl/rtm", "nl/_registry"} {
		t.Run(shard, func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			members, spare := listReplicaNames(t, cluster, shard), addNode(t, cluster)
			openMove(t, cluster, entry.ShardName(shard), 1, members[1], members[2], spare.Name)
			spare.Kill()
			for range 2 {
				cluster.MustRun("", "shard", "move", shard, "--cancel")
				if actual := listReplicaNames(t, cluster, shard); !slices.Equal(actual, members) {
					t.Fatalf("after --cancel the replicas are %v, expected %v", actual, members)
				}
			}
			for _, name := range members {
				cluster.MustRun("", "status", "--wait")
				cluster.GetNode(name).Kill()
				_, key := generateKey(t)
				cluster.MustRun("", "grant", shard, "--public-key", key, "--subject", "reader", "--allow", "read")
				cluster.MustRun("", "audit", shard)
				cluster.MustStart(cluster.GetNode(name))
			}
		})
	}
}

func TestDeadNodeIsReplacedAfterItsFirstSuccessorDied(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	first, second := addNode(t, cluster), addNode(t, cluster)
	cluster.GetNode("nl-1").Kill()
	openMove(t, cluster, "nl/rtm", 1, "nl-2", "nl-3", first.Name)
	first.Kill()
	cluster.MustRun("", "node", "replace", "nl", "nl-1", "--with", second.Name)
	cluster.MustRun("", "status", "nl/rtm", "--wait")
	if actual, expected := listReplicaNames(t, cluster, "nl/rtm"), []string{"nl-2", "nl-3", second.Name}; !slices.Equal(actual, expected) {
		t.Errorf("the replicas are %v, expected %v", actual, expected)
	}
}

func TestControllerFinishesAnOpenMoveAndReplacesADeadReplicaBesideAStalledMove(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	ctx, stop := context.WithCancel(harness.NewContext(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	controller := operator.Controller{Operator: &operator.Operator{Client: cluster.Client, Country: "nl"}, DeadAfter: 2 * time.Second, OnError: func(err error) { t.Log(err) }}

	// The rollback of nl/ams cannot end, because a draining node takes no leadership.
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", "nl-3")
	added := addNode(t, cluster)
	openMove(t, cluster, "nl/ams", 1, added.Name)
	harness.WaitUntil(t, "the new replica leads", func() bool { return cluster.MustFindLeader("nl/ams") == added })
	testutil.RequireNoError(t, controller.SetDraining(ctx, "nl-3", true))
	_, err := cluster.Client.Configure(ctx, "nl", entry.EndReplicaSet{Shard: "nl/ams", EndPosition: 1}, entry.AddReplicaSet{Shard: "nl/ams", Nodes: []uint16{3}, StartPosition: 1})
	testutil.RequireNoError(t, err)

	openMove(t, cluster, "nl/rtm", 1, "nl-2", "nl-3", added.Name)
	cluster.GetNode("nl-2").Kill()
	running.Go(func() {
		if err := controller.Run(ctx, func() error { return nil }); err != nil {
			t.Error(err)
		}
	})
	harness.WaitUntil(t, "the dead replica is replaced", func() bool {
		return slices.Equal(listReplicaNames(t, cluster, "nl/rtm"), []string{"nl-1", "nl-3", added.Name})
	})
}

func TestConcurrentMovesOfOneShardBothTakeEffect(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 5})
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", "nl-1,nl-2,nl-3")
	var commands sync.WaitGroup
	for from, to := range map[string]string{"nl-1": "nl-4", "nl-2": "nl-5"} {
		commands.Go(func() {
			if result := cluster.Run("", "shard", "move", "nl/ams", "--from", from, "--to", to); result.ExitCode != 0 {
				t.Errorf("the move failed: %s", result)
			}
		})
	}
	commands.Wait()
	if actual, expected := listReplicaNames(t, cluster, "nl/ams"), []string{"nl-3", "nl-4", "nl-5"}; !slices.Equal(actual, expected) {
		t.Errorf("the replicas are %v, expected %v", actual, expected)
	}
}

// The registry of this test is that of a shard which was restored to a position before its last move.
func TestShardBeforeTheStartOfItsSetIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	const startPosition = 1000
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
	openMove(t, cluster, "nl/rtm", startPosition, findSpareNode(t, cluster, "nl/rtm").Name)
	_, err := cluster.Client.Configure(harness.NewContext(t), "nl", entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: startPosition})
	testutil.RequireNoError(t, err)
	harness.WaitUntil(t, "status names the problems", func() bool {
		cluster.Run(harness.FormatEvents("unsigned", 1), "append", "nl/rtm", "--timeout", "3s")
		status := cluster.Run("", "status", "nl/rtm").Stdout
		return strings.Contains(status, "position_not_covered") && strings.Contains(status, "head_stalled")
	})
	cluster.MustRun("", "shard", "move", "nl/rtm")
	cluster.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
	cluster.MustRun("", "status", "nl/rtm", "--wait")
	cluster.MustRun("", "audit", "nl/rtm")
}

// addNode registers and starts a node that the genesis does not list.
func addNode(t *testing.T, cluster *harness.Cluster) *devcluster.Process {
	t.Helper()
	name := fmt.Sprint("nl-", len(cluster.Nodes)+1)
	directory := filepath.Join(cluster.Directory, "nl", name)
	configPath := filepath.Join(directory, provision.NodeConfigFileName)
	cluster.MustRun("", "node", "add", "nl", name, "--address", testutil.Must(cluster.Ports.AllocateAddress()), "--failure-domain", name)
	var settings map[string]any
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(configPath)), &settings))
	settings["marker_directory"] = filepath.Join(cluster.MarkerDirectory, name)
	testutil.RequireNoError(t, os.WriteFile(configPath, testutil.Must(json.Marshal(settings)), 0o600))
	added := &devcluster.Process{
		Name: name, Command: []string{harness.GetExecutable(t), "serve", "--config", configPath},
		DataDirectory: filepath.Join(directory, provision.DataDirectoryName), LogFile: filepath.Join(directory, "node.log"),
	}
	cluster.Nodes = append(cluster.Nodes, added)
	cluster.MustStart(added)
	return added
}

func TestEmptiedNodeRejoinsAfterItsFirstPeersWereReplaced(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	replaceNode := func(name string) *devcluster.Process {
		added := addNode(t, cluster)
		cluster.MustRun("", "node", "replace", "nl", name, "--with", added.Name)
		cluster.GetNode(name).Kill()
		return added
	}
	replaceDisk := func(process *devcluster.Process) {
		process.Kill()
		testutil.RequireNoError(t, process.Wipe())
		cluster.MustStart(process)
		cluster.MustRun("", "status", "--wait")
	}
	// The genesis does not list this node, and its seeds are the first three.
	fourth := replaceNode("nl-1")
	replaceNode("nl-3")
	replaceDisk(cluster.GetNode("nl-2"))
	replaceNode("nl-2")
	replaceDisk(fourth)
}
