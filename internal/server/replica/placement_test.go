package replica

import (
	"slices"
	"testing"
)

func TestAssignLeadersSpreadsShardsAndKeepsEarlierChoices(t *testing.T) {
	candidates := slices.Repeat([][]NodeID{{1, 2, 3}}, 6)
	candidates = append(candidates, nil, []NodeID{3, 4})
	if leaders, expected := AssignLeaders(candidates), []NodeID{1, 2, 3, 1, 2, 3, 0, 4}; !slices.Equal(leaders, expected) {
		t.Errorf("leaders are %v, expected %v", leaders, expected)
	}
}
