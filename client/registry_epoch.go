package client

import (
	"cmp"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// isBefore orders copies by epoch, and then by size. s may be nil.
func (s *registrySnapshot) isBefore(other *registrySnapshot) bool {
	return s == nil || cmp.Or(cmp.Compare(s.state.GetEpochNumber(), other.state.GetEpochNumber()), cmp.Compare(s.log.Head.Size, other.log.Head.Size)) < 0
}

// contradictsHead reports whether s, which may be nil, reaches head.Size with another root.
func (s *registrySnapshot) contradictsHead(head proof.Head) bool {
	if !s.reaches(head.Size) || head.Root == s.log.Head.Root {
		return false
	}
	var frontier proof.Frontier
	frontier.AppendAll(s.chainHashes[:head.Size])
	return frontier.ComputeRoot() != head.Root
}

// findCopyWithShard returns the latest of s and the copies that it replaced which lists a shard, or else s.
func (s *registrySnapshot) findCopyWithShard(name entry.ShardName, shardID entry.Hash) *registrySnapshot {
	for candidate := s; candidate != nil; candidate = candidate.abandoned {
		if definition, _ := candidate.state.GetShard(name); definition.ID == shardID {
			return candidate
		}
	}
	return s
}

// replaceFrom replaces base, which head contradicts, with endpoint's history up to head if that has a later epoch.
func (c *country) replaceFrom(ctx context.Context, endpoint Endpoint, base *registrySnapshot, head proof.Head) error {
	reader := batch.Reader{ShardID: c.registryID, Source: transport.NewPageSource(endpoint.newReadService(), c.name)}
	later, err := reader.ReadLaterRegistry(ctx, base.state, base.roots, head, c.cluster.trustedSets)
	if err != nil {
		return err
	}
	if later == nil {
		return entry.Errorf(entry.CodeUnavailable, "%s serves a history of %s that the recovery of epoch %d abandoned", endpoint.Node.Address, c.name, base.state.GetEpochNumber())
	}
	c.cluster.logger.Warn("a recovery abandoned entries of the registry", "registry", c.name, "epoch", later.State.GetEpochNumber())
	snapshot := newRegistrySnapshot(base, later.State, head)
	snapshot.abandoned = base
	snapshot.appendRecords(later.Batches)
	c.publish(snapshot, endpoint)
	return nil
}

// reconcileWithHead calls replaceFrom if the copy contradicts head.
func (c *country) reconcileWithHead(ctx context.Context, head proof.Head) (err error) {
	if base := c.current.Load(); base.contradictsHead(head) {
		_, err = callNodes(ctx, c.cluster.root, c.name, c.listSources(), func(ctx context.Context, endpoint Endpoint) (struct{}, error) {
			return struct{}{}, c.replaceFrom(ctx, endpoint, base, head)
		})
	}
	return err
}

// dropLostShards discards the sharedShard of each shard of previous that a recovery has removed or replaced in current.
func (c *cluster) dropLostShards(previous, current *Registry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range previous.ListShards() {
		if successor, _ := current.GetShard(shard.Name); successor.ID != shard.ID {
			delete(c.shards, shard.Name)
		}
	}
}
