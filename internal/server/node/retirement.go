package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
)

// chainHashTimeout bounds a GetChainHash call, which may read from the object store.
const chainHashTimeout = 5 * time.Second

// listRetiredShards returns the running replicas that are in no open replica set.
func (f *registryFollower) listRetiredShards(state *registry.State) []*hostedShard {
	return slices.DeleteFunc(f.listShards(), func(hosted *hostedShard) bool {
		definition, _ := state.GetShard(hosted.GetName())
		return definition.HasReplicaOn(f.env.Self)
	})
}

// removeReplacedShards deletes each retired replica whose records and snapshots all its successors hold, and
// that they no longer list as a voter or in an open set. Until then it may have the only copy of the history.
func (f *registryFollower) removeReplacedShards(ctx context.Context, state *registry.State, retired []*hostedShard) error {
	statuses := map[uint16]*api.GetStatusResponse{}
	var divergence error
	for _, hosted := range retired {
		applied := hosted.GetApplied()
		recordDivergence := func(err error) {
			divergence = errors.Join(divergence, err)
			if err != nil && !hosted.GetName().IsRegistry() {
				hosted.abandoned.isDiverged.Store(true)
			}
		}
		if hosted.HasAbandonedRecords() {
			recordDivergence(fmt.Errorf("the former replica of %s ends at position %d, which the recovered shard has not reached", hosted.GetName(), applied.Position))
		}
		// A retired replica sees no more tombstones, so the erasure deadline ends its wait for a minority
		// and for the copies of its snapshots.
		isOverdue := hosted.GetUnconfirmedDuration() > f.env.ErasureDeadline/2
		isIncomplete := func(node entry.Node) bool {
			if _, isAsked := statuses[node.Number]; !isAsked {
				statuses[node.Number] = f.fetchStatus(ctx, node)
			}
			return !slices.ContainsFunc(statuses[node.Number].GetShards(), func(status *api.ShardStatus) bool {
				return status.Shard == string(hosted.GetName()) && hasIntactHistory(status) && (isOverdue || !status.IsCopyingSnapshots) &&
					status.HeadPosition >= max(1, applied.Position) && !slices.Contains(status.Voters, f.config.Name) &&
					!slices.ContainsFunc(status.Replicas, func(listed *api.ReplicaStatus) bool { return listed.Name == f.config.Name })
			})
		}
		successors := state.ListReplicaNodes(hosted.GetName())
		requiredCount := len(successors)
		if isOverdue {
			requiredCount = len(successors)/2 + 1
		}
		if successors = slices.DeleteFunc(successors, isIncomplete); len(successors) < requiredCount {
			continue
		}
		matchCount, err := f.countCompleteCopies(ctx, hosted, applied, successors, requiredCount)
		if matchCount < requiredCount || hosted.GetApplied().Position != applied.Position {
			recordDivergence(err)
			continue
		}
		f.logger.Info("deleting a replica that has been replaced", "shard", hosted.GetName())
		f.recordFormerShards(state)
		if err := f.discardShard(hosted, func() error { return hosted.Remove(ctx) }); err != nil {
			return err
		}
		// The replica's space may be in the write-ahead log, which must write before it drops a file.
		if err := f.releaseBallast(ctx); err != nil {
			return err
		}
	}
	f.health.recordProblem(f.logger, problemFormerReplicaFork, divergence)
	return nil
}

// discardShard stops hosted, deletes its snapshots and calls removeRecords. A full disk is no error:
// applyVersion then opens what remains of the replica, which is discarded again.
func (f *registryFollower) discardShard(hosted *hostedShard, removeRecords func() error) error {
	f.updateShards(nil, []*hostedShard{hosted})
	failures := []error{f.stopShard(hosted), f.snapshots.RemoveShard(hosted.GetName()), removeRecords()}
	f.isIncomplete = f.isIncomplete || errors.Join(failures...) != nil
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, storage.ErrNoSpace) })...)
}

// countCompleteCopies is countMatchingReplicas for all records of hosted, including those that a salvage has set aside.
// It also reports a divergence if fewer than requiredCount nodes are shown to hold these.
func (n *Node) countCompleteCopies(ctx context.Context, hosted *hostedShard, applied shard.Receipt, nodes []entry.Node, requiredCount int) (matchCount int, divergence error) {
	matchCount, divergence = n.countMatchingReplicas(ctx, hosted.GetName(), applied, nodes)
	for _, end := range hosted.GetStore().ListSalvagedEnds() {
		if matchCount < requiredCount {
			break
		}
		count, err := n.countMatchingReplicas(ctx, hosted.GetName(), shard.Receipt{Position: end.Position, ChainHash: end.ChainHash}, nodes)
		if matchCount = min(matchCount, count); count < requiredCount {
			divergence = errors.Join(fmt.Errorf("the former replica of %s has set aside records up to position %d, which its successors may lack", hosted.GetName(), end.Position), err)
		}
	}
	return matchCount, divergence
}

// countMatchingReplicas returns how many of nodes have applied.ChainHash at applied.Position. divergence
// names one with another hash, as after a recovery without this node.
func (n *Node) countMatchingReplicas(ctx context.Context, name entry.ShardName, applied shard.Receipt, nodes []entry.Node) (matchCount int, divergence error) {
	if applied.Position == 0 {
		return len(nodes), nil
	}
	for _, node := range nodes {
		chainHash, err := n.fetchChainHash(ctx, node, name, applied.Position)
		if bytes.Equal(chainHash, applied.ChainHash[:]) {
			matchCount++
		} else if err == nil {
			divergence = fmt.Errorf("the former replica of %s has chain hash %s at position %d, but node %s has %x", name, applied.ChainHash, applied.Position, node.Name, chainHash)
		}
	}
	return matchCount, divergence
}

func (n *Node) fetchChainHash(ctx context.Context, node entry.Node, name entry.ShardName, position uint64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, chainHashTimeout)
	defer cancel()
	target := getTarget(node)
	client := transport.NewPeerClient(n.credentials.getHTTPClient(target, false), target.GetURL())
	response, err := transport.Call(ctx, client.GetChainHash, &api.GetChainHashRequest{Shard: string(name), Position: position})
	return response.GetChainHash(), err
}

// GetChainHash implements apiconnect.PeerServiceHandler.
func (s *peerService) GetChainHash(ctx context.Context, request *connect.Request[api.GetChainHashRequest]) (*connect.Response[api.GetChainHashResponse], error) {
	hosted, _, err := s.findRange(ctx, request.Msg.Shard, request.Msg.Position, request.Msg.Position)
	if err != nil {
		return nil, err
	}
	chainHash, err := hosted.GetStore().GetChainHash(request.Msg.Position)
	hosted.ReportError(err)
	return newResponse(&api.GetChainHashResponse{ChainHash: chainHash[:]}, err)
}

// hasIntactHistory reports whether a replica holds every position from the genesis on, without known damage.
func hasIntactHistory(status *api.ShardStatus) bool {
	return status.FirstPosition == entry.GenesisPosition &&
		!slices.ContainsFunc(status.Problems, func(problem *api.Problem) bool {
			return problem.Code == "corrupt_data" || problem.Code == "object_lost"
		})
}

// fetchStatus returns another node's status, or nil if it does not answer.
func (n *Node) fetchStatus(ctx context.Context, node entry.Node) *api.GetStatusResponse {
	return n.fetchStatusWithin(ctx, node, &api.GetStatusRequest{}, recheckInterval)
}

func (n *Node) fetchStatusWithin(ctx context.Context, node entry.Node, request *api.GetStatusRequest, timeout time.Duration) *api.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target := getTarget(node)
	client := transport.NewAdminClient(n.credentials.getHTTPClient(target, false), target.GetURL())
	response, err := client.GetStatus(ctx, connect.NewRequest(request))
	if err != nil {
		return nil
	}
	return response.Msg
}
