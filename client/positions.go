package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/migrationmarker"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// SignedPositionList is the matches of a query in one range, with the replicas' verified signatures.
type SignedPositionList struct {
	proof.PositionList
	Signatures []proof.ListSignature
}

// FindPositions yields the positions of all accepted entries that match query, in lists that cover
// its range consecutively. A majority of the replicas has signed each list, so a faulty minority
// can omit nothing; without a majority the error has entry.CodeNoQuorum. An error ends the sequence.
func (c *Client) FindPositions(ctx context.Context, shard entry.ShardName, query Query) iter.Seq2[SignedPositionList, error] {
	return func(yield func(SignedPositionList, error) bool) {
		scope, err := c.resolveQuery(ctx, shard, query)
		// The first list is short, because many callers need only the first matches.
		for limit := uint32(maxRequestPositions); err == nil && scope.FirstPosition <= scope.TreeSize; limit = proof.MaxListPositions {
			var list SignedPositionList
			if list, err = c.findNextPositions(ctx, shard, scope, limit, query); err == nil && !yield(list, nil) {
				return
			}
			scope.FirstPosition = list.LastPosition + 1
		}
		if query.RequiresAliases && entry.GetCode(err) == entry.CodeNotFound {
			err = migrationmarker.NewError(shard)
		}
		if err != nil {
			yield(SignedPositionList{}, err)
		}
	}
}

// resolveQuery returns the fields of query's first list that do not come from a replica.
func (c *Client) resolveQuery(ctx context.Context, shard entry.ShardName, query Query) (proof.PositionList, error) {
	shardID, err := c.GetShardID(ctx, shard)
	scope := proof.PositionList{ShardID: shardID, TreeSize: query.To, Selector: proof.Selector{Kind: query.Kind}, FirstPosition: max(query.From, 1)}
	switch canonical := epcis.NormalizeKey(query.Key); {
	case !query.ExactSpelling && !bytes.Equal(canonical, query.Key):
		err = cmp.Or(err, epcis.CheckQueryKey(string(query.Key)))
		scope.Selector = proof.NewKeySetSelector([]entry.KeyHash{entry.HashKey(shardID, query.Key), entry.HashKey(shardID, canonical)})
	case len(query.Key) > 0:
		scope.Selector = proof.Selector{KeyHash: entry.HashKey(shardID, query.Key)}
	case len(query.KeyHashes) > 0:
		scope.Selector = proof.NewKeySetSelector(query.KeyHashes)
	case len(query.Keys) > proof.MaxSelectorKeys:
		return scope, entry.Errorf(entry.CodeInvalidArgument, "the query has %d keys; the limit is %d", len(query.Keys), proof.MaxSelectorKeys)
	case len(query.Keys) > 0:
		keyHashes := make([]entry.KeyHash, len(query.Keys))
		for index, key := range query.Keys {
			keyHashes[index] = entry.HashKey(shardID, key)
		}
		scope.Selector = proof.NewKeySetSelector(keyHashes)
	}
	if err != nil || query.To != 0 {
		return scope, err
	}
	var head proof.Head
	if query.AllowIncomplete {
		head, _, err = c.GetHead(ctx, shard, 0)
	} else {
		head, err = c.GetConfirmedHead(ctx, shard, 0)
	}
	scope.TreeSize = head.Size
	return scope, err
}

func (c *Client) findNextPositions(ctx context.Context, shard entry.ShardName, scope proof.PositionList, limit uint32, query Query) (SignedPositionList, error) {
	fetch := func(ctx context.Context, endpoint Endpoint) (SignedPositionList, error) {
		return c.fetchPositions(ctx, endpoint, shard, scope, limit, query.RequiresAliases)
	}
	if query.AllowIncomplete {
		return CallReplicas(ctx, c, shard, fetch)
	}
	agreed, err := callMajority(ctx, c, shard, fetch, func(a, b SignedPositionList) bool { return a.ComputeDigest() == b.ComputeDigest() })
	var merged SignedPositionList
	for _, list := range agreed {
		merged.PositionList, merged.Signatures = list.PositionList, append(merged.Signatures, list.Signatures...)
	}
	merged.Positions = slices.Clone(merged.Positions)
	return merged, err
}

// fetchPositions completes list with the answer of endpoint, and verifies that node's signature.
func (c *Client) fetchPositions(ctx context.Context, endpoint Endpoint, shard entry.ShardName, list proof.PositionList, limit uint32, requiresAliases bool) (SignedPositionList, error) {
	request := &api.FindPositionsRequest{Shard: string(shard), FromPosition: list.FirstPosition, ToPosition: list.TreeSize, Limit: limit, RequiresAliases: requiresAliases}
	request.Selector = &api.FindPositionsRequest_Kind{Kind: uint32(list.Selector.Kind)}
	if list.Selector.KeyHash != (entry.KeyHash{}) {
		request.Selector = &api.FindPositionsRequest_KeyHash{KeyHash: list.Selector.KeyHash[:]}
	} else if len(list.Selector.KeyHashes) > 0 {
		request.Selector = &api.FindPositionsRequest_KeyHashes{KeyHashes: encodeKeyHashes(list.Selector)}
	}
	response, err := endpoint.newReadService().FindPositions(ctx, connect.NewRequest(request))
	if err != nil {
		return SignedPositionList{}, err
	}
	list.Positions, list.LastPosition = response.Msg.GetPositions(), response.Msg.GetLastPosition()
	if list.Root, err = transport.DecodeHash("root", response.Msg.GetRoot()); err != nil {
		return SignedPositionList{}, err
	}
	if err := list.CheckBounds(); err != nil {
		return SignedPositionList{}, err
	}
	signature := proof.ListSignature{PublicKey: endpoint.Node.PublicKey, Value: response.Msg.GetSignature()}
	if !signature.IsValidFor(list.ComputeDigest()) {
		return SignedPositionList{}, entry.Errorf(entry.CodeInvalidProof, "the signature of node %s on its position list is invalid", endpoint.Node.Name)
	}
	// The replica set whose majority counts may have changed.
	_, err = c.cluster.getRegistryForHead(ctx, shard, response.Msg.GetRegistryPosition())
	return SignedPositionList{list, []proof.ListSignature{signature}}, err
}

// encodeKeyHashes returns the concatenated key hashes of selector.
func encodeKeyHashes(selector proof.Selector) (encoded []byte) {
	if selector.KeyHash != (entry.KeyHash{}) {
		return selector.KeyHash[:]
	}
	for _, keyHash := range selector.KeyHashes {
		encoded = append(encoded, keyHash[:]...)
	}
	return encoded
}
