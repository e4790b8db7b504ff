package topology

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func getDepth(tree Tree, id uint64) (depth int) {
	for ; id != Source && depth <= len(tree.Parents); depth++ {
		id = tree.Parents[id]
	}
	return depth
}

func TestTreeReachesEveryMemberWithinTheCapacities(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tree Tree
		for range 4 {
			byID := map[uint64]Member{}
			var members []Member
			for _, id := range rapid.SliceOfDistinct(rapid.Uint64Range(1, 60), rapid.ID).Draw(t, "ids") {
				byID[id] = Member{
					ID: id, Machine: fmt.Sprint(id % 40), Capacity: rapid.IntRange(0, 4).Draw(t, "capacity"), Rank: rapid.IntRange(0, 2).Draw(t, "rank"),
				}
				members = append(members, byID[id])
			}
			tree = tree.Rebuild(members, 2)
			sentCounts, receivedCounts := map[uint64]int{}, map[string]int{}
			for _, member := range members {
				parent, isAttached := tree.Parents[member.ID]
				if !isAttached || getDepth(tree, member.ID) > len(members) || parent != Source && byID[parent].Capacity == 0 {
					t.Fatalf("member %d has no path to the source in %v", member.ID, tree.Parents)
				}
				if byID[parent].Machine != member.Machine {
					sentCounts[parent]++
					receivedCounts[member.Machine]++
				}
			}
			for _, member := range members {
				if sentCounts[member.ID] > member.Capacity || member.Capacity > 0 && receivedCounts[member.Machine] != 1 {
					t.Fatalf("%+v feeds %d machines, and its own receives %d streams", member, sentCounts[member.ID], receivedCounts[member.Machine])
				}
			}
		}
	})
}

func TestTreeIsShallowAndADepartureMovesFewEdges(t *testing.T) {
	const capacity = 8
	var members []Member
	var tree Tree
	for id := uint64(1); id <= 1000; id++ {
		members = append(members, Member{ID: id, Machine: fmt.Sprint(id), Capacity: capacity, Rank: int(min(id%6, 1))})
	}
	for tree = tree.Rebuild(members, 2); len(members) > 900; {
		members = slices.Delete(members, 0, 1)
		next, movedCount := tree.Rebuild(members, 2), 0
		for id, parent := range next.Parents {
			if parent != tree.Parents[id] {
				movedCount++
			}
			if depth := getDepth(next, id); depth > 4 || parent%6 != 0 {
				t.Fatalf("member %d has depth %d and parent %d", id, depth, parent)
			}
		}
		if tree = next; movedCount > 2*(capacity+1) {
			t.Fatalf("a departure moved %d edges", movedCount)
		}
	}
}

func TestSilentMembersKeepAParentButNeitherRelayNorUseCapacity(t *testing.T) {
	var members []Member
	for id := range uint64(10) {
		members = append(members, Member{ID: id + 1, Machine: fmt.Sprint(id), Capacity: 3})
	}
	tree := Tree{}.Rebuild(members, 1)
	for index := range members {
		members[index].IsSilent = index < 6
	}
	tree = tree.Rebuild(members, 1)
	for _, member := range members {
		if expected := map[bool]uint64{true: Source, false: 7}[member.ID == 7]; tree.Parents[member.ID] != expected {
			t.Errorf("member %d has parent %d, expected %d", member.ID, tree.Parents[member.ID], expected)
		}
	}
}
