package test

import (
	"fmt"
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
