package node

import (
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
)

func TestNoSingleReplicaDecidesALastPosition(t *testing.T) {
	t.Parallel()
	set := registry.ReplicaSet{Nodes: []uint16{1, 2, 3}}
	if merged := mergeMajorityPositions(set, map[uint16][]uint64{1: {5, 0}, 4: {5, 0}}); merged != nil {
		t.Errorf("one member and a node outside the set gave %v, expected nil", merged)
	}
	if merged, expected := mergeMajorityPositions(set, map[uint16][]uint64{1: {5, 0}, 3: {5, 9}}), []uint64{5, commit.UnknownPosition}; !slices.Equal(merged, expected) {
		t.Errorf("two members gave %v, expected %v", merged, expected)
	}
}
