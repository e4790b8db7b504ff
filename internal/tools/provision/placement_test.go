package provision

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestPlacementSurvivesTheLossOfAnyFailureDomain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replicaCount := rapid.IntRange(3, entry.MaxReplicas).Draw(t, "replicaCount")
		placer := Placer{ReplicaCounts: map[uint16]int{}}
		usableCounts := map[string]int{}
		for index, domain := range rapid.SliceOfN(rapid.IntRange(1, 6), 0, 14).Draw(t, "domains") {
			node := entry.Node{Number: uint16(index + 1), FailureDomain: fmt.Sprint(domain), Draining: rapid.IntRange(0, 5).Draw(t, "draining") == 0}
			placer.Nodes = append(placer.Nodes, node)
			if !node.Draining {
				usableCounts[node.FailureDomain]++
			}
		}
		spareCount, capacity := replicaCount-(replicaCount/2+1), 0
		for _, count := range usableCounts {
			capacity += min(count, spareCount)
		}

		members, err := placer.Place(nil, replicaCount)
		if capacity < replicaCount {
			if entry.GetCode(err) != entry.CodeUnsafeChange {
				t.Fatalf("got %v, %v; expected %s", members, err, entry.CodeUnsafeChange)
			}
			return
		}
		if err != nil || len(slices.Compact(slices.Sorted(slices.Values(ListNodeNumbers(members))))) != replicaCount || CheckPlacement(members) != nil {
			t.Fatalf("got %v, %v; expected %d distinct nodes", members, err, replicaCount)
		}
		for _, lost := range members {
			survivors := slices.DeleteFunc(slices.Clone(members), func(node entry.Node) bool { return node.FailureDomain == lost.FailureDomain })
			if lost.Draining || len(survivors) <= replicaCount/2 {
				t.Fatalf("%v has a draining node, or no majority without domain %s", members, lost.FailureDomain)
			}
		}
	})
}

func TestRespelledFailureDomainsCountAsOne(t *testing.T) {
	for _, respelled := range []string{"Site-A", "site-a "} {
		members := []entry.Node{{FailureDomain: "site-a"}, {FailureDomain: respelled}, {FailureDomain: "site-b"}}
		if err := CheckPlacement(members); entry.GetCode(err) != entry.CodeUnsafeChange {
			t.Errorf("the placement with %q gave %v, expected %s", respelled, err, entry.CodeUnsafeChange)
		}
	}
	if err := (NodeSpec{Name: "nl-1", Address: " 10.0.1.5:7400", FailureDomain: "site-a"}).Validate(); err == nil {
		t.Error("an address with a leading space is valid")
	}
}

func TestPlacementSpreadsReplicasEvenly(t *testing.T) {
	placer := Placer{ReplicaCounts: map[uint16]int{}}
	for index := range 9 {
		placer.Nodes = append(placer.Nodes, entry.Node{Number: uint16(index + 1), FailureDomain: fmt.Sprint(index % 3)})
	}
	for range 30 {
		if _, err := placer.Place(nil, 3); err != nil {
			t.Fatal(err)
		}
	}
	if counts := slices.Collect(maps.Values(placer.ReplicaCounts)); !slices.Equal(counts, slices.Repeat([]int{10}, 9)) {
		t.Errorf("the nodes hold %v replicas, expected 10 each", counts)
	}
}
