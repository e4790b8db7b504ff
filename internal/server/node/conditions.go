package node

import (
	"context"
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
		return newResponse(&api.ResolveConditionResponse{Error: transport.EncodeError(err)}, nil)
	}
	return newResponse(&api.ResolveConditionResponse{IfLastPosition: position}, err)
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
	expectedPortPosition := lastPosition - min(lastPosition, countryPosition)
	portPosition, err := findLastEvent(ctx, logClient, port, client.Query{Key: key, From: expectedPortPosition})
	if err == nil && portPosition == 0 && expectedPortPosition != 0 {
		portPosition, err = findLastEvent(ctx, logClient, port, client.Query{Key: key})
	}
	if err != nil || countryPosition+portPosition == lastPosition {
		return portPosition, err
	}
	failure := entry.Errorf(entry.CodeConditionFailed, "the key's last position is %d in %s and %d in %s; if_last_position is %d, expected their sum",
		countryPosition, shards[1], portPosition, port, lastPosition)
	failure.LastPosition = countryPosition + portPosition
	return 0, failure
}

// findNextPosition returns the first position of an entry of kind at or after fromPosition, or 0.
func findNextPosition(ctx context.Context, logClient *client.Client, shard entry.ShardName, kind entry.Kind, fromPosition uint64) (uint64, error) {
	for list, err := range logClient.FindPositions(ctx, shard, client.Query{Kind: kind, From: fromPosition}) {
		if err != nil {
			return 0, err
		}
		if len(list.Positions) > 0 {
			return list.Positions[0], nil
		}
	}
	return 0, nil
}

// listPositions returns the matches of query for each spelling of its Key that a condition covers.
func listPositions(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (positions []uint64, _ error) {
	for unlisted, err := range logClient.FindUnlistedPositions(ctx, shard, []string{string(query.Key)}, query) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, unlisted...)
	}
	if spellings := epcis.ListSpellings(string(query.Key)); len(spellings) > 1 {
		query.Key = nil
		for _, spelling := range spellings {
			query.Keys = append(query.Keys, []byte(spelling))
		}
	}
	for list, err := range logClient.FindPositions(ctx, shard, query) {
		if err != nil {
			return nil, err
		}
		positions = append(positions, list.Positions...)
	}
	slices.Sort(positions)
	return slices.Compact(positions), nil
}

// findLastEvent returns the position of the last entry with events that query selects, or 0. It reads only position
// lists, which need no object store.
func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query) (uint64, error) {
	positions, err := listPositions(ctx, logClient, shard, query)
	if err != nil {
		return 0, err
	}
	// The list includes tombstones.
	for _, position := range slices.Backward(positions) {
		if tombstonePosition, err := findNextPosition(ctx, logClient, shard, entry.KindTombstone, position); err != nil || tombstonePosition != position {
			return position, err
		}
	}
	return 0, nil
}
