package operator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

// newClusterState returns a healthy country with nodes n1, n2 and so on in domains. Its registry and
// shardCount further shards are on the first three, and n1 leads them.
func newClusterState(t *testing.T, shardCount int, domains ...string) *clusterState {
	t.Helper()
	signer, firstNodes := entry.GenerateSigner(), []uint16{1, 2, 3}
	genesis := entry.Genesis{Name: "nl/_registry", Roots: entry.NewRoots(1, signer.GetPublicKey()), Creator: entry.Grant{Subject: "test", Permissions: entry.AllPermissions}}
	var changes []entry.Change
	for index, domain := range domains {
		changes = append(changes, entry.PutNode{Node: entry.Node{
			Number: uint16(index + 1), Name: fmt.Sprint("n", index+1), FailureDomain: domain, PublicKey: entry.GenerateSigner().GetPublicKey(),
		}})
	}
	for index := range shardCount {
		data, _, err := entry.BuildGenesis(entry.Genesis{Name: entry.ShardName(fmt.Sprint("nl/p", index)), Roots: genesis.Roots, Creator: genesis.Creator}, signer)
		if err != nil {
			t.Fatal(err)
		}
		changes = append(changes, entry.CreateShard{Genesis: data, Nodes: firstNodes})
	}
	changes = append(changes, entry.AddReplicaSet{Shard: genesis.Name, Nodes: firstNodes, StartPosition: 1})
	genesis.Changes = changes
	state, err := registry.NewState(&genesis, nil)
	if err != nil {
		t.Fatal(err)
	}
	result := &clusterState{registry: state, reports: map[uint16]*api.GetStatusResponse{}}
	for _, node := range state.ListNodes() {
		result.reports[node.Number] = &api.GetStatusResponse{}
		for _, shard := range state.ListShards() {
			report := &api.ShardStatus{Shard: string(shard.Name), State: StateFollower, Term: 1, Position: 100, FirstPosition: 1, ChainHash: make([]byte, len(entry.Hash{}))}
			if node.Number == 1 {
				report.State = StateLeader
			}
			result.reports[node.Number].Shards = append(result.reports[node.Number].Shards, report)
		}
	}
	return result
}

func TestStatusNamesNoDeposedOrIsolatedLeader(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c")
	shard := cluster.registry.ListShards()[0]
	successor := cluster.reports[2].Shards[0]
	successor.State, successor.Term, successor.Position = StateLeader, 2, 130
	if status := cluster.getShardStatus(shard); status.Leader != "n2" || status.Position != 130 || status.Replicas[0].Lag != 30 {
		t.Errorf("with a successor in a later term, the status is %+v", status)
	}
	delete(cluster.reports, 1)
	delete(cluster.reports, 3)
	if status := cluster.getShardStatus(shard); status.Leader != "" || status.Problems[0].Code != string(entry.CodeNoQuorum) {
		t.Errorf("with a leader alone, the status is %+v", status)
	}
}

func TestMoveIsRefusedIntoAnOccupiedDomainOrWithoutAMajority(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "a")
	shard := cluster.registry.ListShards()[0]
	requireCode := func(move Move, expected entry.Code) {
		t.Helper()
		if _, _, err := cluster.planMembers(shard, move); entry.GetCode(err) != expected {
			t.Errorf("%+v gave %v, expected code %q", move, err, expected)
		}
	}
	requireCode(Move{From: "n2", To: "n4"}, entry.CodeUnsafeChange)
	requireCode(Move{From: "n2"}, entry.CodeUnsafeChange)
	delete(cluster.reports, 3)
	requireCode(Move{From: "n1"}, "")
	delete(cluster.reports, 2)
	requireCode(Move{From: "n1"}, entry.CodeNoQuorum)
}

func TestOldReplicaIsKeptUntilTheNewOneHoldsTheHistory(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "d")
	state, err := cluster.registry.ApplyChanges(2, []entry.Change{entry.AddReplicaSet{Shard: "nl/_registry", Nodes: []uint16{1, 2, 4}, StartPosition: 100}})
	if err != nil {
		t.Fatal(err)
	}
	cluster.registry = state
	shard := state.ListShards()[0]
	move, _ := findOpenMove(state, shard)
	requireMissing := func(expected string) {
		t.Helper()
		status := cluster.getShardStatus(shard)
		if missing := status.findMissingStep(move, shard.ReplicaSets[1]); !strings.Contains(missing, expected) || (expected == "" && missing != "") {
			t.Errorf("the move waits for %q, expected %q", missing, expected)
		}
	}
	newReplica := cluster.reports[4].Shards[0]
	newReplica.State, newReplica.FirstPosition = "learner", 50
	requireMissing("n1 to sign heads")
	cluster.reports[1].Shards[0].ActiveSetIndex, cluster.reports[2].Shards[0].ActiveSetIndex, newReplica.ActiveSetIndex = 1, 1, 1
	requireMissing("which is learner")
	newReplica.State = StateFollower
	requireMissing("n4 to copy")
	newReplica.FirstPosition = 1
	requireMissing("")
}

func TestRebalanceEvensOutEachFailureDomain(t *testing.T) {
	cluster := newClusterState(t, 11, "a", "b", "c", "a", "a", "b")
	counts := map[string]int{"n1": 12, "n2": 12, "n3": 12}
	members := map[entry.ShardName][]entry.Node{}
	for _, shard := range cluster.registry.ListShards() {
		members[shard.Name] = listMembers(cluster.registry, shard)
	}
	for _, move := range cluster.planRebalance() {
		from, _ := FindNode(cluster.registry, move.From)
		to, _ := FindNode(cluster.registry, move.To)
		members[move.Shard] = append(removeNode(members[move.Shard], from), to)
		if len(members[move.Shard]) != 3 || provision.CheckPlacement(members[move.Shard]) != nil {
			t.Fatalf("%+v leaves %v", move, listNames(members[move.Shard]))
		}
		counts[move.From]--
		counts[move.To]++
	}
	actual := []int{counts["n1"], counts["n2"], counts["n3"], counts["n4"], counts["n5"], counts["n6"]}
	if expected := []int{4, 6, 12, 4, 4, 6}; !slices.Equal(actual, expected) {
		t.Errorf("the nodes hold %v replicas, expected %v", actual, expected)
	}
}

func TestStatusListsEveryRangeWithTooFewCopies(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c")
	requireRanges := func(expected string) {
		t.Helper()
		status := cluster.getShardStatus(cluster.registry.ListShards()[0])
		if actual := fmt.Sprint(status.UnderReplicated); actual != expected || len(status.Problems) < len(status.UnderReplicated) {
			t.Errorf("the ranges are %s with problems %v, expected %s", actual, status.Problems, expected)
		}
	}
	requireRanges("[]")
	cluster.reports[2].Shards[0].Position = 90
	requireRanges("[{91 100 [n1 n3]}]")
	cluster.laterReports = map[uint16]*api.GetStatusResponse{2: cluster.reports[3]}
	requireRanges("[]")
	cluster.reports[1].Shards[0].FirstPosition, cluster.reports[2].Shards[0].FirstPosition = 31, 61
	requireRanges("[{1 30 [n3]} {31 60 [n1 n3]}]")
	delete(cluster.reports, 3)
	requireRanges("[{1 30 []} {31 60 [n1]} {61 100 [n1 n2]}]")
}

func TestFormerReplicaIsKeptWhileItsHistoryLacksAMajority(t *testing.T) {
	cluster := newClusterState(t, 0, "a", "b", "c", "d")
	state, err := cluster.registry.ApplyChanges(2, []entry.Change{
		entry.AddReplicaSet{Shard: "nl/_registry", Nodes: []uint16{1, 2, 4}, StartPosition: 50},
		entry.EndReplicaSet{Shard: "nl/_registry", EndPosition: 50},
	})
	if err != nil {
		t.Fatal(err)
	}
	cluster.registry = state
	former, _ := state.GetNode(3)
	cluster.reports[1].Shards[0].FirstPosition = 40
	if err := cluster.checkHistoryOutlives(former); err != nil {
		t.Errorf("with two copies, the removal was refused: %v", err)
	}
	diverged := cluster.reports[4].Shards[0]
	diverged.State, diverged.ChainHash[0] = "stale", 1
	for _, diverged.Position = range []uint64{60, 100, 3000} {
		if err := cluster.checkHistoryOutlives(former); entry.GetCode(err) != entry.CodeUnsafeChange {
			t.Errorf("with one copy and another history of %d positions, the removal gave %v", diverged.Position, err)
		}
	}
	delete(cluster.reports, 4)
	if err := cluster.checkHistoryOutlives(former); entry.GetCode(err) != entry.CodeUnsafeChange {
		t.Errorf("with one copy, the removal gave %v", err)
	}
}
