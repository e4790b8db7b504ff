package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestDelayedEndOfAMoveInvalidatesNoHeadOfARecovery(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	spare, shards := addNode(t, cluster), []entry.ShardName{"nl/_registry", "nl/rtm"}
	for _, shard := range shards {
		openMove(t, cluster, shard, 1, "nl-1", "nl-2", spare.Name)
	}
	delayedEnd := entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: harness.AppendAndGetPosition(t, cluster, 1)}
	cluster.GetNode("nl-2").Kill()
	spare.Kill()
	for _, shard := range shards {
		harness.WaitUntil(t, "the shard has no leader", func() bool {
			status, err := operator.GetShardStatus(ctx, cluster.Client, shard)
			return err == nil && status.Leader == ""
		})
	}
	cluster.MustRun("", "recover", "nl/*", "--lost-node", "nl-2,"+spare.Name)
	position := harness.AppendAndGetPosition(t, cluster, 1)
	head := testutil.Must(cluster.Client.GetConfirmedHead(ctx, "nl/rtm", position))
	_, err := cluster.Client.Configure(ctx, "nl", delayedEnd)
	testutil.RequireNoError(t, testutil.Must(cluster.Client.GetRegistry(ctx, "nl")).VerifyHead("nl/rtm", head))
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	cluster.MustRun("", "shard", "move", "nl/rtm")
	harness.AppendAndGetPosition(t, cluster, 1)
	cluster.MustRun("", "audit", "nl/rtm")
}

func TestRecoverCancelsAMoveWhoseNewSetHasAnEmptyReplica(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	spare := addNode(t, cluster)
	openMove(t, cluster, "nl/rtm", 1, "nl-1", "nl-2", spare.Name)
	position := harness.AppendAndGetPosition(t, cluster, 1)
	registryPosition := testutil.Must(cluster.Client.GetConfirmedHead(ctx, "nl/_registry", 0)).Size
	acceptance := fmt.Sprint("nl/_registry=", registryPosition, ",nl/rtm=", position)
	waitForPositionOnFirstNode(t, cluster, "nl/_registry", registryPosition)
	stopLastReplicaAt(t, cluster, position)
	for _, name := range []string{"nl-1", "nl-2", "nl-3"} {
		cluster.MustStart(cluster.GetNode(name))
	}
	harness.WaitUntil(t, "the nodes are connected, and recover succeeds", func() bool {
		return cluster.Run("", "recover", "nl/*", "--lost-node", spare.Name, "--accept-loss-after", acceptance).ExitCode == 0
	})
	_, err := cluster.Client.Configure(ctx, "nl", entry.EndReplicaSet{Shard: "nl/rtm", EndPosition: position})
	testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
}

func TestRecoveryFencesTheDelayedEndOfARollbackAndOfARegistrysMove(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), harness.NewContext(t)
	spare, shards := addNode(t, cluster), []entry.ShardName{"nl/_registry", "nl/rtm"}
	// In both shards, the older open set has nl-1 and nl-3, and the newer one nl-2 and the spare.
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", "nl-3", "--to", spare.Name)
	openMove(t, cluster, "nl/rtm", 1, "nl-1", "nl-2", "nl-3")
	testutil.Must(cluster.Client.Configure(ctx, "nl",
		entry.EndReplicaSet{Shard: "nl/rtm", Index: 1, EndPosition: 1}, entry.AddReplicaSet{Shard: "nl/rtm", Nodes: []uint16{1, 2, 4}, StartPosition: 1}))
	openMove(t, cluster, "nl/_registry", 1, "nl-1", "nl-2", spare.Name)
	harness.WaitUntil(t, "the rollback is active", func() bool {
		status, _ := operator.GetShardStatus(ctx, cluster.Client, "nl/rtm") // A failed query lists no replica.
		return len(status.Replicas) == 4 && status.Replicas[2].State == "learner"
	})
	observedPosition := testutil.Must(cluster.Client.GetConfirmedRegistry(ctx, "nl")).GetPosition()
	delayedEnds := []entry.EndReplicaSet{{Shard: "nl/rtm", Index: 2, EndPosition: harness.AppendAndGetPosition(t, cluster, 1)}, {Shard: "nl/_registry", EndPosition: observedPosition}}
	cluster.GetNode("nl-2").Kill()
	spare.Kill()
	for _, shard := range shards {
		harness.WaitUntil(t, "the shard has no leader", func() bool {
			status, err := operator.GetShardStatus(ctx, cluster.Client, shard)
			return err == nil && status.Leader == ""
		})
	}
	cluster.MustRun("", "recover", "nl/*", "--lost-node", "nl-2,"+spare.Name)
	harness.AppendAndGetPosition(t, cluster, 1)
	for _, end := range delayedEnds {
		head := testutil.Must(cluster.Client.GetConfirmedHead(ctx, end.Shard, 0))
		_, err := cluster.Client.Configure(ctx, "nl", entry.FenceReplicaSets{Shard: end.Shard, ObservedPosition: observedPosition}, end)
		testutil.RequireNoError(t, testutil.Must(cluster.Client.GetRegistry(ctx, "nl")).VerifyHead(end.Shard, head))
		testutil.RequireCode(t, err, entry.CodeInvalidConfiguration)
	}
	if result := cluster.MustRun("", "read", "nl/_registry"); !strings.Contains(result.Stdout, `"fence the replica sets of nl/rtm","end `) {
		t.Errorf("shard move ended a set without a fence: %s", result)
	}
}
