package node

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// modelReplica follows branch after forkPosition, and the common history before.
type modelReplica struct {
	branch                 byte
	size                   uint64
	isIntact, isResponding bool
}

const forkPosition = 3

func (r modelReplica) getChainHash(position uint64) (entry.Hash, error) {
	if position == 0 || position > r.size || !r.isResponding {
		return entry.Hash{}, errors.New("the position is unavailable")
	}
	if position <= forkPosition {
		return entry.Hash{byte(position)}, nil
	}
	return entry.Hash{byte(position), 1 + r.branch}, nil
}

func TestOnlyAMajorityOnOneOtherHistoryMakesAReplicaDiverged(t *testing.T) {
	random, foundCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		replicas := make([]modelReplica, 1+random.IntN(7))
		isHealthy := random.IntN(2) == 0
		for i := range replicas {
			replicas[i] = modelReplica{byte(random.IntN(2) * random.IntN(3)), random.Uint64N(8), isHealthy || random.IntN(4) > 0, isHealthy || random.IntN(4) > 0}
			if isHealthy {
				replicas[i].size += forkPosition + 1
			}
		}
		own, requiredCount := replicas[0], len(replicas)/2+1
		var peers []peerHistory
		forkedCounts, intactCounts := map[byte]int{}, map[byte]int{}
		for i, peer := range replicas[1:] {
			status := &api.ShardStatus{HeadPosition: peer.size, FirstPosition: 2}
			if peer.isIntact {
				status.FirstPosition = entry.GenesisPosition
			}
			peers = append(peers, peerHistory{entry.Node{Number: uint16(i + 1)}, status})
			if peer.branch != own.branch && min(own.size, peer.size) > forkPosition {
				if forkedCounts[peer.branch]++; peer.isIntact {
					intactCounts[peer.branch]++
				}
			}
		}
		hasMajority := func(counts map[byte]int) bool { return max(counts[0], counts[1], counts[2]) >= requiredCount }
		found := findDivergence(peers, requiredCount, own.size, own.getChainHash, func(peer entry.Node, position uint64) (entry.Hash, error) {
			return replicas[peer.Number].getChainHash(position)
		})
		if found != nil {
			foundCount++
		}
		isWrong := found != nil && (!hasMajority(forkedCounts) || found.isIntact && !hasMajority(intactCounts))
		if isMissed := isHealthy && hasMajority(forkedCounts) && (found == nil || !found.isIntact); isWrong || isMissed {
			t.Fatalf("findDivergence = %+v for the first of %+v", found, replicas)
		}
	}
	if foundCount == 0 {
		t.Fatal("no case had a divergence")
	}
}

func TestDivergedReplicaStopsVotingWhileAPeerLacksEarlierRecords(t *testing.T) {
	own, majority := modelReplica{branch: 1, size: 8, isResponding: true}, modelReplica{size: 8, isResponding: true}
	peers := []peerHistory{
		{entry.Node{Number: 2}, &api.ShardStatus{HeadPosition: 8, FirstPosition: entry.GenesisPosition}},
		{entry.Node{Number: 3}, &api.ShardStatus{HeadPosition: 8, FirstPosition: 2}},
	}
	found := findDivergence(peers, 2, own.size, own.getChainHash, func(_ entry.Node, position uint64) (entry.Hash, error) { return majority.getChainHash(position) })
	if found == nil {
		t.Fatal("findDivergence found no divergence")
	}
	var err error
	if !found.isIntact {
		err = errors.New("the replica is only reported, and keeps its vote")
	}
	testutil.ExpectFailure(t, "keeps its vote", err)
}
