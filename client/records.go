package client

import (
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// maxRequestPositions is the server's limit on one GetRecords call.
const maxRequestPositions = 1000

// Record is an entry that a majority-signed head covers. Only a Consumer sets its Subject and Issuers
// and judges the signer's authority, and only a Consumer and GetCheckpoint set its State.
type Record = verifier.Record

// GetRecord returns the record at position, proved into a signed head. It waits for the position.
func (c *Client) GetRecord(ctx context.Context, shard entry.ShardName, position uint64) (Record, error) {
	records, err := c.GetRecords(ctx, shard, position)
	if err != nil {
		return Record{}, err
	}
	return records[0], nil
}

// GetRecords is GetRecord for any number of positions. The result is in their order.
func (c *Client) GetRecords(ctx context.Context, shard entry.ShardName, positions ...uint64) ([]Record, error) {
	return c.getRecords(ctx, shard, positions, true)
}

// getRecords checks the records' stubs only if checkStubs is set.
func (c *Client) getRecords(ctx context.Context, shard entry.ShardName, positions []uint64, checkStubs bool) ([]Record, error) {
	records, minPosition := make([]Record, 0, len(positions)), findMaxPosition(positions)
	for len(records) < len(positions) {
		part, err := c.fetchRecords(ctx, shard, positions[len(records):], minPosition, checkStubs)
		if err != nil {
			return nil, err
		}
		records = append(records, part...)
	}
	return records, nil
}

// findMaxPosition returns 0 if positions is empty.
func findMaxPosition(positions []uint64) uint64 {
	if len(positions) == 0 {
		return 0
	}
	return slices.Max(positions)
}

// fetchRecords returns the records at a non-empty prefix of positions: those that fit in one response.
func (c *Client) fetchRecords(ctx context.Context, shard entry.ShardName, positions []uint64, minPosition uint64, checkStubs bool) ([]Record, error) {
	return CallReplicas(ctx, c, shard, func(ctx context.Context, endpoint Endpoint) ([]Record, error) {
		part, head, err := fetchRecordsFrom(ctx, c, endpoint, shard, positions, minPosition)
		if err == nil && checkStubs {
			err = c.newStubChecker(shard).checkRecords(ctx, part, head.Size)
		}
		return part, err
	})
}

// fetchRecordsFrom is fetchRecords from one replica, without a check of the stubs. It also returns the head that proves the records.
func fetchRecordsFrom(ctx context.Context, c *Client, endpoint Endpoint, shard entry.ShardName, positions []uint64, minPosition uint64) ([]Record, proof.Head, error) {
	request := &api.GetRecordsRequest{Shard: string(shard), Positions: positions[:min(len(positions), maxRequestPositions)], MinPosition: minPosition}
	response, err := endpoint.newReadService().GetRecords(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, proof.Head{}, err
	}
	part, head, err := c.verifyRecords(ctx, shard, response.Msg, response.Msg.GetRecords())
	if err == nil && (len(part) == 0 || !slices.EqualFunc(part, request.Positions[:min(len(part), len(request.Positions))],
		func(record Record, position uint64) bool { return record.Position == position })) {
		return nil, head, entry.Errorf(entry.CodeInvalidProof, "node %s answered with other positions than those requested", endpoint.Node.Name)
	}
	return part, head, err
}

// Checkpoint is a verified starting point.
type Checkpoint struct {
	// Record is the checkpoint entry, with its State.
	Record
	// Verifier is the shard's state after that entry, for ConsumerOptions.Start.
	Verifier *verifier.Verifier
}

// GetCheckpoint returns the latest checkpoint at or below maxPosition, or the latest of all if
// maxPosition is 0. If there is none, the error has entry.CodeNotFound. Unless the checkpoint is at
// maxPosition, a majority must confirm that there is no later one.
func (c *Client) GetCheckpoint(ctx context.Context, shard entry.ShardName, maxPosition uint64) (*Checkpoint, error) {
	checkpoint, err := c.fetchCheckpoint(ctx, shard, 0, maxPosition, nil)
	if err != nil {
		return nil, err
	}
	latestPosition := checkpoint.Position
	for list, err := range c.FindPositions(ctx, shard, Query{Kind: entry.KindCheckpoint, From: latestPosition + 1, To: maxPosition}) {
		if err != nil {
			return nil, err
		}
		latestPosition = slices.Max(append(list.Positions, latestPosition))
	}
	if latestPosition == checkpoint.Position {
		return checkpoint, nil
	}
	return c.fetchCheckpoint(ctx, shard, latestPosition, latestPosition, nil)
}

// GetVerifier returns the shard's verifier state, with all its grants, at or after the head that
// GetHead returns. It verifies the entries since the latest checkpoint.
func (c *Client) GetVerifier(ctx context.Context, shard entry.ShardName) (*verifier.Verifier, error) {
	head, _, err := c.GetHead(ctx, shard, 0)
	if err != nil {
		return nil, err
	}
	state, err := c.restoreVerifier(ctx, shard, head.Size)
	if err != nil {
		return nil, err
	}
	if state.GetPosition() >= head.Size {
		// The checkpoint may be from a lost node's abandoned history.
		if err := c.checkReceiptInHead(ctx, Receipt{Shard: shard, Position: state.GetPosition(), ChainHash: state.GetChainHash()}, head); err != nil {
			return nil, err
		}
		return state, nil
	}
	consumer, err := c.NewConsumer(ctx, shard, ConsumerOptions{Start: state, KnownHead: head})
	if err != nil {
		return nil, err
	}
	defer consumer.Close()
	for state.GetPosition() < head.Size {
		startCount := consumer.GetProgressCount()
		nextCtx, cancel := c.withTimeout(ctx)
		_, err := consumer.Next(nextCtx)
		cancel()
		if _, hasDeadline := ctx.Deadline(); err != nil && (hasDeadline || ctx.Err() != nil || consumer.GetProgressCount() == startCount) {
			return nil, err
		}
	}
	return state, nil
}

// restoreVerifier returns the state at a checkpoint up to maxPosition, which must not be
// 0, or the state before the genesis.
func (c *Client) restoreVerifier(ctx context.Context, shard entry.ShardName, maxPosition uint64) (*verifier.Verifier, error) {
	route, err := c.cluster.resolveShard(ctx, shard)
	if err != nil {
		return nil, err
	}
	// A start from the genesis trusts no replica, so a backfilling one may complete the majority that has no checkpoint.
	searchCtx, endSearch := context.WithCancel(ctx)
	defer endSearch()
	var mutex sync.Mutex
	refusingNodes, hasCompleteHistory := map[string]bool{}, false
	checkpoint, err := c.fetchCheckpoint(searchCtx, shard, 0, maxPosition, func(nodeName string, code entry.Code) {
		mutex.Lock()
		defer mutex.Unlock()
		refusingNodes[nodeName] = code == entry.CodeNotFound || code == entry.CodeRangeUnavailable
		if hasCompleteHistory = hasCompleteHistory || code == entry.CodeNotFound; hasCompleteHistory && route.hasMajority(refusingNodes) {
			endSearch()
		}
	})
	if err == nil {
		return checkpoint.Verifier, nil
	}
	if hasNoCheckpoint := searchCtx.Err() != nil && ctx.Err() == nil; !hasNoCheckpoint && entry.GetCode(err) != entry.CodeNotFound {
		return nil, err
	}
	return verifier.New(route.shardID), nil
}

// headMessage is a response that carries a head.
type headMessage interface {
	GetHead() []byte
	GetRegistryPosition() uint64
}

// verifyRecords checks the head of response, and that each message is proved into it.
func (c *Client) verifyRecords(ctx context.Context, shard entry.ShardName, response headMessage, messages []*api.ProvedRecord) ([]Record, proof.Head, error) {
	head, err := c.VerifyHead(ctx, shard, response.GetHead(), response.GetRegistryPosition())
	if err != nil {
		return nil, head, err
	}
	shardID, err := c.GetShardID(ctx, shard)
	if err != nil {
		return nil, head, err
	}
	proved, err := transport.DecodeProvedRecords(messages)
	if err != nil {
		return nil, head, err
	}
	prepared, chainHashes, err := verifier.CheckInclusions(shardID, proved, head)
	if err != nil {
		return nil, head, err
	}
	records := make([]Record, len(proved))
	for i := range proved {
		records[i] = Record{Record: proved[i].Record, ChainHash: chainHashes[i], Entry: &prepared[i].Entry, Rejected: prepared[i].Err}
	}
	return records, head, nil
}
