package operator

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestPositionIgnoresAnAbandonedHistory(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c")
	diverged := cluster.reports[3].Shards[0]
	diverged.State, diverged.Position = "stale", 3000
	if status := cluster.getShardStatus(cluster.registry.ListShards()[0]); status.Position != 100 || status.Replicas[2].Lag != 0 {
		t.Errorf("the status is %+v, expected position 100 and no lag", status)
	}
}

func TestStatusReportsTheProblemsOfANodeWithoutReplicas(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "d")
	cluster.reports[4].Problems = []*api.Problem{{Code: "certificate"}}
	if problems := cluster.getShardStatus(cluster.registry.ListShards()[0]).Problems; len(problems) != 1 || problems[0].Code != "certificate" {
		t.Errorf("the problems are %+v, expected that of the certificate of n4", problems)
	}
}

func TestMoveChoosesNoNodeWithAFullDisk(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "d", "e")
	cluster.reports[4].Problems = []*api.Problem{{Code: "disk_full"}}
	shard := cluster.registry.ListShards()[0]
	if members, _, err := cluster.planMembers(shard, Move{Shard: shard.Name, From: "n3"}); err != nil || members[2].Name != "n5" {
		t.Errorf("the members are %v with error %v, expected n5 in place of n3", listNames(members), err)
	}
	_, _, err := cluster.planMembers(shard, Move{Shard: shard.Name, From: "n3", To: "n4"})
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
}

func TestMoveChoosesNoNodeThatTheShardCannotAdd(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "d", "e")
	shard := cluster.registry.ListShards()[0]
	move := Move{Shard: shard.Name, From: "n3", To: "n4"}
	_, _, err := cluster.planMembers(shard, move)
	testutil.RequireNoError(t, err)

	cluster.registry, _ = cluster.registry.ApplyChanges(2, []entry.Change{entry.SetFeatureLevel{Level: entry.LatestFeatureLevel}})
	cluster.reports[5].MaxFeatureLevel = uint32(entry.LatestFeatureLevel)
	_, _, err = cluster.planMembers(shard, move)
	testutil.RequireCode(t, err, entry.CodeUnsupportedVersion)
	if members, _, err := cluster.planMembers(shard, Move{Shard: shard.Name, From: "n3"}); err != nil || members[2].Name != "n5" {
		t.Errorf("the members are %v with error %v, expected n5 in place of n3", listNames(members), err)
	}
	if moves, _, err := cluster.planDrain(testutil.Must(FindNode(cluster.registry, "n3")), ""); err != nil || moves[0].To != "n5" {
		t.Errorf("the drain has moves %v with error %v, expected one to n5", moves, err)
	}
}

func TestMoveChoosesNoNodeWithoutTheObjectStoreOfTheShard(t *testing.T) {
	cluster := newClusterState(t, 1, "a", "b", "c", "d", "e")
	cluster.reports[4].LacksObjectStore = true
	shard, _ := cluster.registry.GetShard("nl/p0")
	findShardReport(cluster.reports[4], shard.Name).Position = 0
	move := Move{Shard: shard.Name, From: "n3", To: "n4"}
	for _, number := range []uint16{1, 2} {
		_, _, err := cluster.planMembers(shard, move)
		testutil.RequireNoError(t, err)
		findShardReport(cluster.reports[number], shard.Name).HasObjects = true
	}
	_, _, err := cluster.planMembers(shard, move)
	testutil.RequireCode(t, err, entry.CodeUnsafeChange)
	if members, _, err := cluster.planMembers(shard, Move{Shard: shard.Name, From: "n3"}); err != nil || members[2].Name != "n5" {
		t.Errorf("the members are %v with error %v, expected n5 in place of n3", listNames(members), err)
	}
}

func TestRebalancePlansNoMoveToANodeWithoutTheObjectStore(t *testing.T) {
	cluster := newClusterState(t, 3, "a", "b", "c", "d")
	cluster.reports[4].LacksObjectStore = true
	for _, shard := range cluster.registry.ListShards() {
		findShardReport(cluster.reports[4], shard.Name).Position = 0
		for _, number := range []uint16{1, 2, 3} {
			findShardReport(cluster.reports[number], shard.Name).HasObjects = true
		}
	}
	if moves := cluster.planRebalance(); len(moves) > 0 {
		t.Fatalf("the plan has the moves %v, expected none to n4", moves)
	}
	cluster.reports[4].LacksObjectStore = false
	if len(cluster.planRebalance()) == 0 {
		t.Fatal("the plan has no move, although n4 has the object store")
	}
}
