package node

import (
	"context"
	"math"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// conditionService is a Node as an apiconnect.ConditionServiceHandler. It reads under the node's key,
// so a writer needs no permission in the country's shard.
type conditionService Node

// ResolveCondition implements apiconnect.ConditionServiceHandler.
func (s *conditionService) ResolveCondition(ctx context.Context, request *connect.Request[api.ResolveConditionRequest]) (*connect.Response[api.ResolveConditionResponse], error) {
	if _, err := s.reads.AuthorizeCaller(ctx, request.Msg.Shard, entry.PermissionAppend); err != nil {
		return nil, err
	}
	if len(request.Msg.Key) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "key is empty")
	}
	logClient, err := (*Node)(s).getLogClient()
	if err != nil {
		return nil, err
	}
	position, err := resolveCondition(ctx, logClient, entry.ShardName(request.Msg.Shard), request.Msg.Key, request.Msg.IfLastPosition)
	if entry.GetCode(err) == entry.CodeConditionFailed {
		return newResponse(&api.ResolveConditionResponse{Error: transport.EncodeError(err), SupportsSum: true}, nil)
	}
	return newResponse(&api.ResolveConditionResponse{IfLastPosition: position, SupportsSum: true}, err)
}

// resolveCondition returns the result of client.Client.ResolveCondition. Shards have no common order. But a key's last
// position never falls in either, so an earlier read has the present sum only if it has both present positions.
func resolveCondition(ctx context.Context, logClient *client.Client, port entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	shards, err := logClient.AddPredecessors(ctx, []entry.ShardName{port})
	if err != nil || len(shards) == 1 {
		return lastPosition, err
	}
	countryPosition, err := findLastEvent(ctx, logClient, shards[1], client.Query{Key: key})
	if err != nil || countryPosition == 0 {
		return lastPosition, err
	}
	// Replicas can know different events under unlisted spellings. If this node and the one that admits the entry
	// both judged those, they could refuse every position.
	if lastPosition >= countryPosition {
		expected := lastPosition - countryPosition
		listed, err := findLastListedEvent(ctx, logClient, port, client.Query{Key: key, From: expected})
		if err != nil || listed <= expected {
			return expected, err
		}
	}
	portPosition, err := findLastEvent(ctx, logClient, port, client.Query{Key: key})
	if err != nil {
		return 0, err
	}
	failure := entry.Errorf(entry.CodeConditionFailed, "the key's last position is %d in %s and %d in %s; if_last_position is %d, expected their sum",
		countryPosition, shards[1], portPosition, port, lastPosition)
	failure.LastPosition = countryPosition + portPosition
	return 0, failure
}

// findLastEvent returns the position of the last entry with an event of any spelling of query.Key, or 0. It reads
// only position lists, which need no object store.
func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (uint64, error) {
	listed, err := findLastListedEvent(ctx, logClient, shard, query)
	if err != nil {
		return 0, err
	}
	var positions []uint64
	for unlisted, err := range logClient.FindUnlistedPositions(ctx, shard, []string{string(query.Key)}, query) {
		if err != nil {
			return 0, err
		}
		positions = append(positions, unlisted...)
	}
	slices.Sort(positions)
	unlisted, err := selectLastEvent(ctx, logClient, shard, positions)
	return max(listed, unlisted), err
}

// findLastListedEvent is findLastEvent for the spellings of epcis.ListSpellings, on which all replicas agree.
func findLastListedEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (uint64, error) {
	if spellings := epcis.ListSpellings(string(query.Key)); len(spellings) > 1 {
		query.Key = nil
		for _, spelling := range spellings {
			query.Keys = append(query.Keys, []byte(spelling))
		}
	}
	positions, err := listPositions(ctx, logClient, shard, query, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	return selectLastEvent(ctx, logClient, shard, positions)
}

// listPositions returns the matches of query up to at least lastPosition. An old query.To would need the object store for its tree's root.
func listPositions(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query, lastPosition uint64) (positions []uint64, _ error) {
	for list, err := range logClient.FindPositions(ctx, shard, query) {
		if err != nil {
			return nil, err
		}
		if positions = append(positions, list.Positions...); list.LastPosition >= lastPosition {
			break
		}
	}
	return positions, nil
}

// selectLastEvent returns the last of positions, which ascend, that is not a tombstone, or 0. It searches ranges
// of growing length, because the whole range can have very many tombstones of other keys.
func selectLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, positions []uint64) (uint64, error) {
	const growthFactor = 16
	for count := 1; len(positions) > 0; count *= growthFactor {
		startIndex := max(len(positions)-count, 0)
		tombstones, err := listPositions(ctx, logClient, shard, client.Query{Kind: entry.KindTombstone, From: positions[startIndex]}, positions[len(positions)-1])
		if err != nil {
			return 0, err
		}
		for _, position := range slices.Backward(positions[startIndex:]) {
			if _, isTombstone := slices.BinarySearch(tombstones, position); !isTombstone {
				return position, nil
			}
		}
		positions = positions[:startIndex]
	}
	return 0, nil
}
