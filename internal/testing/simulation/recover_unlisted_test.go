package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

func TestRecoverNamesALiveVoterThatTheRegistryGivesNoReplica(t *testing.T) {
	runWithLeader(t, options{replicaCount: 3, spareCount: 1, preferredLeader: 2}, func(s *transcript) {
		earlierPlacement, incoming := s.b.disk.placement, s.getNode(4)
		s.addReplicaSet(2, 3, 4)
		s.waitUntil("node 4 has replaced A", func() bool { return slices.Equal(s.b.getStatus().Voters, []replica.NodeID{2, 3, 4}) })
		s.runFor(time.Second)
		for _, n := range s.nodes {
			if n.cutPower(); n != s.b {
				n.wipeDisk()
			}
			n.disk.placement, n.isRegistryFrozen = earlierPlacement, true
		}
		for _, n := range s.nodes {
			n.start()
		}
		s.runFor(observationPeriod)
		s.requireRecoverRefusal(s.b, nil, entry.CodeUnsafeChange, "add --lost-node nl-4")
		request := acceptLossOfNodes(incoming)
		request.AcceptLossAfter = new(s.checker.getSize())
		s.requireRecoverSuccess(s.b, request)
	})
}
