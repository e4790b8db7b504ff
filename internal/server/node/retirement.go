package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// listRetiredShards returns the running replicas that are in no open replica set.
func (f *registryFollower) listRetiredShards() []*hostedShard {
	return slices.DeleteFunc(f.listShards(), func(hosted *hostedShard) bool {
		definition, _ := f.version.GetShard(hosted.GetName())
		return definition.HasReplicaOn(f.env.Self)
	})
}

// removeReplacedShards deletes each retired replica whose records and snapshots all its successors hold, and
// that they no longer list as a voter or in an open set. Until then it may have the only copy of the history.
func (f *registryFollower) removeReplacedShards(ctx context.Context, retired []*hostedShard) error {
	statuses := map[uint16]*api.GetStatusResponse{}
	for _, hosted := range retired {
		// A retired replica sees no more tombstones, so the erasure deadline ends its wait for a minority
		// and for the copies of its snapshots.
		isOverdue := hosted.GetUnconfirmedDuration() > f.env.ErasureDeadline/2
		isIncomplete := func(node entry.Node) bool {
			if _, isAsked := statuses[node.Number]; !isAsked {
				statuses[node.Number] = f.fetchStatus(ctx, node)
			}
			return !slices.ContainsFunc(statuses[node.Number].GetShards(), func(status *api.ShardStatus) bool {
				return status.Shard == string(hosted.GetName()) && hasIntactHistory(status) && (isOverdue || !status.IsCopyingSnapshots) &&
					status.HeadPosition >= max(1, hosted.GetApplied().Position) && !slices.Contains(status.Voters, f.config.Name) &&
					!slices.ContainsFunc(status.Replicas, func(listed *api.ReplicaStatus) bool { return listed.Name == f.config.Name })
			})
		}
		successors := f.version.ListReplicaNodes(hosted.GetName())
		requiredCount := len(successors)
		if isOverdue {
			requiredCount = len(successors)/2 + 1
		}
		if len(slices.DeleteFunc(slices.Clone(successors), isIncomplete)) < requiredCount {
			continue
		}
		f.logger.Info("deleting a replica that has been replaced", "shard", hosted.GetName())
		f.updateShards(nil, []*hostedShard{hosted})
		if err := errors.Join(f.stopShard(hosted), f.snapshots.RemoveShard(hosted.GetName()), hosted.Remove(ctx)); err != nil {
			return err
		}
	}
	return nil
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
	return n.fetchStatusWithin(ctx, node, recheckInterval)
}

func (n *Node) fetchStatusWithin(ctx context.Context, node entry.Node, timeout time.Duration) *api.GetStatusResponse {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	target := getTarget(node)
	client := transport.NewAdminClient(n.credentials.getHTTPClient(target, false), target.GetURL())
	response, err := client.GetStatus(ctx, connect.NewRequest(&api.GetStatusRequest{}))
	if err != nil {
		return nil
	}
	return response.Msg
}
