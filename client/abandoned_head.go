package client

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// checkAbandonedHead returns an error if a recovery explains why observed contradicts known: a majority has known's
// history with an epoch, and no replica proves an earlier difference or an equal or later epoch in observed. A lost node that returns
// serves such a head until it learns of the recovery. Without proof of known's epoch, it returns nil, and the conflict stands.
func (c *Consumer) checkAbandonedHead(known, observed proof.Head) error {
	ctx, cancel := context.WithTimeout(c.ctx, DefaultTimeout)
	defer cancel()
	var positions []uint64
	for list, err := range c.client.FindPositions(ctx, c.shard, Query{Kind: entry.KindEpoch, To: known.Size}) {
		if err != nil || list.Root != known.Root {
			return nil
		}
		for _, listed := range list.Positions {
			if listed <= observed.Size {
				positions = append(positions, listed)
			}
		}
	}
	if len(positions) == 0 {
		return nil
	}
	position := positions[len(positions)-1]
	epoch := c.findEpochInHead(ctx, known, func(record Record) bool { return record.Position == position })
	if epoch == nil || c.hasForkBeforeEpoch(known, observed, positions) {
		return nil
	}
	// Replicas that have not reached the size of observed answer only at the deadline.
	ctx, cancel = context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	if c.findEpochInHead(ctx, observed, func(record Record) bool { return record.Entry.Epoch.Number >= epoch.Number }) != nil {
		return nil
	}
	if previous := c.abandonedRoot.Swap(&observed.Root); previous == nil || *previous != observed.Root {
		c.client.cluster.logger.Warn("ignoring a head that a recovery abandoned", "shard", c.shard, "size", observed.Size, "epoch_position", position)
	}
	// No source can deliver the records of observed, so its size is no sign of lag.
	c.subscriber.LimitObservedHead(c.heads.getLatestHead().Size)
	return entry.Errorf(entry.CodeUnavailable, "the epoch at position %d of shard %s abandoned the head of size %d", position, c.shard, observed.Size)
}

// hasForkBeforeEpoch reports whether replicas prove that the histories of known and observed differ before the first
// of known's epochs that observed lacks. positions are those of the epochs, ascending and within both sizes.
func (c *Consumer) hasForkBeforeEpoch(known, observed proof.Head, positions []uint64) bool {
	for _, epochPosition := range positions {
		// A leaf is a chain hash, so it also compares all earlier records.
		for position := max(epochPosition-1, 1); position <= epochPosition; position++ {
			observedHash, err := c.fetchLeafOfHead(observed, position)
			if err != nil {
				return false
			}
			if knownHash, err := c.fetchLeafOfHead(known, position); err != nil || knownHash != observedHash {
				return err == nil && position < epochPosition
			}
		}
	}
	return false
}

// fetchLeafOfHead returns the leaf hash at position that any replica proves into head.
func (c *Consumer) fetchLeafOfHead(head proof.Head, position uint64) (entry.Hash, error) {
	ctx, cancel := context.WithTimeout(c.ctx, compareTimeout)
	defer cancel()
	return CallReplicas(ctx, c.client, c.shard, func(ctx context.Context, endpoint Endpoint) (entry.Hash, error) {
		return fetchLeafHash(ctx, endpoint, c.shard, position, head)
	})
}

// isAbandonedHead reports whether head is the last that checkAbandonedHead has ignored.
func (c *Consumer) isAbandonedHead(head proof.Head) bool {
	root := c.abandonedRoot.Load()
	return root != nil && *root == head.Root
}

// findEpochInHead returns an epoch whose record isSelected, if any replica proves one into head, or else nil.
// It asks each replica for its own epochs, since those of another history answer the same positions with other records.
func (c *Consumer) findEpochInHead(ctx context.Context, head proof.Head, isSelected func(Record) bool) *entry.Epoch {
	epoch, _ := CallReplicas(ctx, c.client, c.shard, func(ctx context.Context, endpoint Endpoint) (*entry.Epoch, error) {
		request := &api.FindRecordsRequest{Shard: string(c.shard), Selector: &api.FindRecordsRequest_Kind{Kind: uint32(entry.KindEpoch)}, FromPosition: 1, ToPosition: head.Size}
		for request.FromPosition != 0 {
			response, err := endpoint.newReadService().FindRecords(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			records, _, err := c.client.verifyRecords(ctx, c.shard, response.Msg, response.Msg.GetRecords())
			if err != nil {
				return nil, err
			}
			for _, record := range records {
				if record.Rejected != nil || record.Entry.Epoch == nil || !isSelected(record) {
					continue
				}
				if leafHash, err := fetchLeafHash(ctx, endpoint, c.shard, record.Position, head); err != nil || leafHash == proof.HashLeaf(record.ChainHash[:]) {
					return record.Entry.Epoch, err
				}
			}
			request.FromPosition = response.Msg.GetNextPosition()
		}
		return nil, entry.Errorf(entry.CodeInvalidProof, "node %s proves no such epoch into the head of size %d", endpoint.Node.Name, head.Size)
	})
	return epoch
}
