package operator

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestNodeIsDeadOnlyAfterItWasUnreachableForDeadAfter(t *testing.T) {
	controller := Controller{DeadAfter: time.Hour, unreachableSince: map[string]time.Time{"recent": time.Now(), "old": time.Now().Add(-2 * time.Hour)}}
	for name, expected := range map[string]bool{"reachable": false, "recent": false, "old": true} {
		if isDead := controller.isDead(name); isDead != expected {
			t.Errorf("isDead(%q) is %t, expected %t", name, isDead, expected)
		}
	}
}

func TestMoveToAVotingSpareWithAFullDiskEndsOrIsCanceled(t *testing.T) {
	cluster := newClusterState(t, 1, "a", "b", "c", "d", "e")
	cluster.registry, _ = cluster.registry.ApplyChanges(2, []entry.Change{entry.AddReplicaSet{Shard: "nl/p0", Nodes: []uint16{1, 2, 4}, StartPosition: 100}})
	shard, _ := cluster.registry.GetShard("nl/p0")
	delete(cluster.reports, 3)
	for _, report := range cluster.reports {
		findShardReport(report, shard.Name).ActiveSetIndex = shard.ListOpenSets()[1].Index
	}
	// The spare started from a checkpoint, and the earlier records do not fit.
	cluster.reports[4].Problems, findShardReport(cluster.reports[4], shard.Name).FirstPosition = []*api.Problem{{Code: "disk_full"}}, 50
	move, _ := findOpenMove(cluster.registry, shard)
	status := cluster.getShardStatus(shard)
	missingStep := status.findMissingStep(move, shard.ListOpenSets()[1])
	_, err := cluster.planRollback(shard)
	if missingStep == "" {
		err = nil
	}
	testutil.ExpectFailure(t, "on n4 already votes, and n3 does not answer", err)
}
