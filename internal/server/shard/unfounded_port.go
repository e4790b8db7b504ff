package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// neverJoinedTimeout bounds how long silent peers delay the refusal of a replica that has never joined.
const neverJoinedTimeout = time.Second

// HasNeverJoined reports whether the replica can have acknowledged nothing in its shard.
func (s *Runner) HasNeverJoined() bool {
	return s.status.Load().HasNeverJoined && s.store.GetSalvagedPosition() == 0
}

// confirmPositionOrPending is ConfirmPosition, but fails with entry.CodePortPending for a port that no majority has ever joined.
// Its founding needs each of its nodes, and its country's shard takes its events meanwhile.
func (s *Runner) confirmPositionOrPending(ctx context.Context) error {
	if s.isPending.Load() && s.HasNeverJoined() && s.completesNeverJoinedMajority(ctx) {
		if err := s.checkOpen(); err != nil {
			return err
		}
	}
	_, err := s.ConfirmPosition(ctx)
	return err
}

// completesNeverJoinedMajority reports whether this replica and the peers that answer that they have never joined
// are a majority of the shard's only replica set. If this replica has never joined either, nothing was committed before the call.
func (d peerDirectory) completesNeverJoinedMajority(ctx context.Context) bool {
	state := d.env.GetRegistry()
	if definition, _ := state.GetShard(d.name); len(definition.ReplicaSets) != 1 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, neverJoinedTimeout)
	defer cancel()
	nodes := state.ListReplicaNodes(d.name)
	answers := make(chan bool, len(nodes))
	for _, node := range nodes {
		go func() { answers <- node.Number == d.env.Self || d.fetchHasNeverJoined(ctx, node) }()
	}
	neverJoinedCount := 0
	for range nodes {
		if <-answers {
			if neverJoinedCount++; neverJoinedCount > len(nodes)/2 {
				return true
			}
		}
	}
	return false
}

// fetchHasNeverJoined returns false if node fails or runs an earlier release.
func (d peerDirectory) fetchHasNeverJoined(ctx context.Context, node entry.Node) bool {
	response, _ := transport.Call(ctx, d.env.GetPeerClient(node).FetchHead, &api.FetchHeadRequest{Shard: string(d.name)})
	return response.GetHasNeverJoined()
}
