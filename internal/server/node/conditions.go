package node

import (
	"context"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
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
	port, err := entry.ParseShardName(request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if len(request.Msg.Key) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "key is empty")
	}
	position, err := (*lastEventFinder)(s).resolveCondition(ctx, port, request.Msg.Key, request.Msg.IfLastPosition)
	if entry.GetCode(err) == entry.CodeConditionFailed {
		return newResponse(&api.ResolveConditionResponse{Error: transport.EncodeError(err), SupportsSum: true}, nil)
	}
	return newResponse(&api.ResolveConditionResponse{IfLastPosition: position, SupportsSum: true}, err)
}

// resolveCondition returns the result of client.Client.ResolveCondition.
func (f *lastEventFinder) resolveCondition(ctx context.Context, port entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	predecessor, hasPredecessor := f.registry.GetVersion().FindPredecessor(port)
	if !hasPredecessor {
		return lastPosition, nil
	}
	inCountry, err := f.findLastEvents(ctx, predecessor, [][]byte{key}, true)
	if err != nil || inCountry[0] == 0 {
		return lastPosition, err
	}
	inPort, err := f.findLastEvents(ctx, port, [][]byte{key}, true)
	if err != nil {
		return 0, err
	}
	// The replica that admits the entry judges the port's part, unless the condition has failed already.
	if sum := inCountry[0] + inPort[0]; lastPosition < sum {
		failure := entry.Errorf(entry.CodeConditionFailed, "the key's last position is %d in %s and %d in %s; if_last_position is %d, expected their sum",
			inCountry[0], predecessor, inPort[0], port, lastPosition)
		failure.LastPosition = sum
		return 0, failure
	}
	return lastPosition - inCountry[0], nil
}
