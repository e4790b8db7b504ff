package client

import (
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// fetchCheckpoint returns the checkpoint that one replica claims to be the latest up to maxPosition.
// minPosition is that of a known checkpoint, or 0.
// onFailure, if not nil, receives each replica's failure, possibly from several goroutines.
func (c *Client) fetchCheckpoint(ctx context.Context, shard entry.ShardName, minPosition, maxPosition uint64, onFailure func(nodeName string, code entry.Code)) (*Checkpoint, error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	checkpoint, err := CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) (_ *Checkpoint, err error) {
		defer func() {
			if err != nil && onFailure != nil {
				onFailure(endpoint.Node.Name, retry.ConvertError(err).Code)
			}
		}()
		response, err := fetchStatePart(ctx, endpoint, shard, maxPosition, 0)
		if err != nil {
			return nil, err
		}
		if response.GetRecord() == nil {
			return nil, entry.Errorf(entry.CodeNotFound, "shard %s has no such checkpoint; 'chainlog checkpoints' lists them", shard)
		}
		records, _, err := c.verifyRecords(ctx, shard, response, []*api.ProvedRecord{response.GetRecord()})
		if err != nil {
			return nil, err
		}
		checkpoint := &Checkpoint{Record: records[0]}
		switch {
		case checkpoint.Position < minPosition:
			return nil, entry.Errorf(entry.CodeInvalidProof, "node %s omits the checkpoint at position %d", endpoint.Node.Name, minPosition)
		case checkpoint.Entry.Kind != entry.KindCheckpoint || maxPosition != 0 && checkpoint.Position > maxPosition:
			return nil, entry.Errorf(entry.CodeInvalidState, "position %d is not a checkpoint at or below position %d", checkpoint.Position, maxPosition)
		case response.GetStateBytes() > uint64(len(response.GetState())):
			// A long transfer continues outside this call, which would repeat it on every replica.
			return checkpoint, nil
		}
		return checkpoint, checkpoint.restoreState(route.shardID, response.GetState())
	})
	if err != nil || checkpoint.Verifier != nil {
		return checkpoint, err
	}
	for _, replica := range c.endpoints.sortByPreference(shard, shuffleNodes(route.listReplicas())) {
		if err = c.downloadState(ctx, route, replica, checkpoint); err == nil {
			return checkpoint, nil
		} else if ctx.Err() != nil {
			break
		}
		c.cluster.logger.Warn("a node did not supply a checkpoint's state", "shard", shard, "node", replica.Name, "error", err)
	}
	return nil, err
}

// downloadState takes every part from one replica, which is then the one at fault if the hash
// differs. Options.Timeout applies to each part.
func (c *Client) downloadState(ctx context.Context, route route, replica node, checkpoint *Checkpoint) error {
	fetchPart := func(offset uint64) (transport.StatePart, error) {
		ctx, cancel := c.withResponseTimeout(ctx)
		defer cancel()
		return callNodes(ctx, c, route.shard, []node{replica}, func(ctx context.Context, endpoint Endpoint) (*api.GetCheckpointResponse, error) {
			return fetchStatePart(ctx, endpoint, route.shard, checkpoint.Position, offset)
		})
	}
	first, err := fetchPart(0)
	if err != nil {
		return err
	}
	state, err := transport.AssembleState(first, verifier.ComputeMaxStateBytes(checkpoint.Entry.Checkpoint.GrantCount), fetchPart)
	if err != nil {
		return err
	}
	return checkpoint.restoreState(route.shardID, state)
}

func fetchStatePart(ctx context.Context, endpoint Endpoint, shard entry.ShardName, maxPosition, offset uint64) (*api.GetCheckpointResponse, error) {
	return transport.Call(ctx, endpoint.newReadService().GetCheckpoint, &api.GetCheckpointRequest{Shard: string(shard), MaxPosition: maxPosition, StateOffset: &offset})
}

// restoreState sets State and Verifier if state is the one that the checkpoint's proved record hashes.
func (c *Checkpoint) restoreState(shardID entry.Hash, state []byte) error {
	restored, err := verifier.RestoreAtCheckpoint(shardID, state, c.Record.Record)
	if err != nil {
		return err
	}
	if restored.GetChainHash() != c.ChainHash {
		return entry.Errorf(entry.CodeInvalidState, "the state of the checkpoint at position %d has another chain hash", c.Position)
	}
	c.State, c.Verifier = state, restored
	return nil
}
