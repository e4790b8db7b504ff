package operator

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
)

func TestNodeIsDeadOnlyAfterItWasUnreachableForDeadAfter(t *testing.T) {
	controller := Controller{DeadAfter: time.Hour, unreachableSince: map[string]time.Time{"recent": time.Now(), "old": time.Now().Add(-2 * time.Hour)}}
	for name, expected := range map[string]bool{"reachable": false, "recent": false, "old": true} {
		if isDead := controller.isDead(name); isDead != expected {
			t.Errorf("isDead(%q) is %t, expected %t", name, isDead, expected)
		}
	}
}

func TestMoveToAVotingSpareIsCanceledOnlyIfItsHistoryDoesNotFit(t *testing.T) {
	cluster := newClusterState(t, 1, "a", "b", "c", "d", "e")
	cluster.registry, _ = cluster.registry.ApplyChanges(2, []entry.Change{entry.AddReplicaSet{Shard: "nl/p0", Nodes: []uint16{1, 2, 4}, StartPosition: 100}})
	shard, _ := cluster.registry.GetShard("nl/p0")
	delete(cluster.reports, 3)
	for _, report := range cluster.reports {
		findShardReport(report, shard.Name).ActiveSetIndex = shard.ListOpenSets()[1].Index
	}
	for _, test := range []struct {
		problemCode   string
		firstPosition uint64
		isCancelable  bool
	}{
		// The spare started from a checkpoint, and the earlier records do not fit.
		{"disk_full", 50, true},
		{"disk_full", entry.GenesisPosition, false},
		// This problem of the node may concern another shard.
		{"replica_not_open", 50, false},
	} {
		cluster.reports[4].Problems, findShardReport(cluster.reports[4], shard.Name).FirstPosition = []*api.Problem{{Code: test.problemCode}}, test.firstPosition
		// The spare has stored new entries since it was first blocked.
		findShardReport(cluster.reports[4], shard.Name).Position = 200
		controller := Controller{DeadAfter: time.Hour, blockedCopies: map[replicaKey]blockedCopy{{shard.Name, "n4"}: {since: time.Now().Add(-2 * time.Hour), position: 100}}}
		_, rollbackErr := cluster.planRollback(shard)
		status := cluster.getShardStatus(shard)
		copyErr := controller.observeCopy(cluster, shard, status.findReplica("n4"))
		if (rollbackErr == nil) != test.isCancelable || (copyErr != nil) != test.isCancelable {
			t.Errorf("%+v: planRollback returned %v, and observeCopy %v", test, rollbackErr, copyErr)
		}
	}
}
