package operator

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const maxConcurrentComparisons = 32

// historyMatch says whether a replica's records are those of the history that ends at ShardStatus.ChainHash.
type historyMatch uint8

const (
	historyUnknown historyMatch = iota
	historyEqual
	historyDiverged
)

func newHistoryMatch(isEqual bool) historyMatch {
	if isEqual {
		return historyEqual
	}
	return historyDiverged
}

// getHistoryMatch needs compareHistories only for a replica at another position that does not vote under a leader.
func (s *clusterState) getHistoryMatch(status *ShardStatus, replica ReplicaStatus) historyMatch {
	switch {
	case replica.report.GetPosition() == 0:
		return historyEqual
	case replica.report.Position == status.Position:
		return newHistoryMatch(bytes.Equal(replica.report.ChainHash, status.ChainHash[:]))
	case status.Leader != "" && replica.isVoting():
		return historyEqual
	}
	return s.historyMatches[replica.report]
}

// compareHistories is fetchHistoryMatches. If a voter's history differs from that of a longer stale replica, it
// selects the voters' as the shard's, and compares again. That applies only if no epoch orders the two.
func (s *clusterState) compareHistories(ctx context.Context, logClient *client.Client, shards ...registry.ShardDefinition) {
	s.fetchHistoryMatches(ctx, logClient, shards...)
	s.hasDivergedVoter = map[entry.ShardName]bool{}
	for _, shard := range shards {
		status := s.getShardStatus(shard)
		for _, replica := range status.Replicas {
			if replica.history == historyDiverged && replica.report.GetEpoch() == status.Epoch && !s.isWithheld(shard, replica) &&
				(replica.isVoting() || replica.State == stateCandidate || replica.State == stateUnconfirmed) {
				s.hasDivergedVoter[shard.Name] = true
			}
		}
	}
	if len(s.hasDivergedVoter) > 0 {
		s.historyMatches = nil
		s.fetchHistoryMatches(ctx, logClient, shards...)
	}
}

// fetchHistoryMatches resolves historyUnknown for the replicas of shards, as far as their peers answer within replicationTimeout.
func (s *clusterState) fetchHistoryMatches(ctx context.Context, logClient *client.Client, shards ...registry.ShardDefinition) {
	ctx, cancel := context.WithTimeout(ctx, replicationTimeout)
	defer cancel()
	matches := map[*api.ShardStatus]historyMatch{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentComparisons)
	for _, shard := range shards {
		status := s.getShardStatus(shard)
		for _, replica := range status.Replicas {
			if replica.history == historyUnknown {
				group.Go(func() error {
					match := status.fetchHistoryMatch(ctx, logClient, replica)
					mutex.Lock()
					defer mutex.Unlock()
					matches[replica.report] = match
					return nil
				})
			}
		}
	}
	_ = group.Wait() // No function returns an error.
	s.historyMatches = matches
}

// fetchHistoryMatch compares replica with a peer that has historyEqual, at the last position of the shorter one.
func (s *ShardStatus) fetchHistoryMatch(ctx context.Context, logClient *client.Client, replica ReplicaStatus) historyMatch {
	for _, peer := range s.Replicas {
		if peer.history != historyEqual || peer.report.GetPosition() < max(entry.GenesisPosition, min(replica.report.Position, s.Position)) {
			continue
		}
		shorter, longer := replica, peer
		if replica.report.Position > peer.report.Position {
			shorter, longer = peer, replica
		}
		service, err := getAdminService(ctx, logClient, s.Shard.GetCountry(), longer.Name)
		if err != nil {
			continue
		}
		request := &api.CompareChainHashRequest{Shard: string(s.Shard), Position: shorter.report.Position, ChainHash: shorter.report.ChainHash}
		if response, err := transport.Call(ctx, service.CompareChainHash, request); err == nil {
			return newHistoryMatch(response.IsEqual)
		}
	}
	return historyUnknown
}

// listDivergenceProblems names each replica with historyDiverged.
func (s *ShardStatus) listDivergenceProblems() (problems []Problem) {
	for _, replica := range s.Replicas {
		if replica.history != historyDiverged {
			continue
		}
		remedy := "if it does not rejoin by itself, save its disk and replace it once the other replicas hold every position"
		if replica.report.Epoch < s.Epoch {
			remedy = fmt.Sprintf("the recovery of epoch %d abandoned that history; the node quarantines it and rejoins once a majority runs without it", s.Epoch)
		} else if s.Leader == "" || replica.isVoting() || replica.report.Epoch > s.Epoch {
			remedy = "either history may hold the valid receipts; copy those disks before you run 'chainlog recover' or replace one"
		}
		problems = append(problems, Problem{"diverged_replica", fmt.Sprintf("the replica of %s on %s ends at position %d of another history than that on nodes %v, and counts as no copy of it",
			s.Shard, replica.Name, replica.report.Position, s.listHolders(s.Position, s.Position, historyEqual)), remedy})
	}
	return problems
}
