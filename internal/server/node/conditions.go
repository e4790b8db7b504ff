package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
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
	hadLevel1, err := logClient.MayHaveUnlistedSpellings(ctx, shards[1])
	if err != nil {
		return 0, err
	}
	requiresAliases := hadLevel1 && epcis.HasUnlistedSpellings(epcis.NormalizeIdentifier(string(key)))
	countryPosition, err := lastevent.FindLastEvent(ctx, logClient, shards[1], client.Query{Key: key, RequiresAliases: requiresAliases})
	if err != nil || countryPosition == 0 {
		return lastPosition, err
	}
	// The replica that admits the entry judges the port's part, unless the condition has failed already.
	if lastPosition >= countryPosition {
		expected := lastPosition - countryPosition
		last, err := lastevent.FindLastEvent(ctx, logClient, port, client.Query{Key: key, From: expected})
		if err != nil || last <= expected {
			return expected, err
		}
	}
	portPosition, err := lastevent.FindLastEvent(ctx, logClient, port, client.Query{Key: key})
	if err != nil {
		return 0, err
	}
	failure := entry.Errorf(entry.CodeConditionFailed, "the key's last position is %d in %s and %d in %s; if_last_position is %d, expected their sum",
		countryPosition, shards[1], portPosition, port, lastPosition)
	failure.LastPosition = countryPosition + portPosition
	return 0, failure
}
