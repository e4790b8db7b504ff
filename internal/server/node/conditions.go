package node

import (
	"cmp"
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

// resolveCondition returns the result of client.Client.ResolveCondition.
func resolveCondition(ctx context.Context, logClient *client.Client, port entry.ShardName, key []byte, lastPosition uint64) (uint64, error) {
	shards, err := logClient.AddPredecessors(ctx, []entry.ShardName{port})
	if err != nil || len(shards) == 1 {
		return lastPosition, err
	}
	countryPositions, err := listPositions(ctx, logClient, shards[1], client.Query{Key: key})
	if err != nil || len(countryPositions) == 0 {
		return lastPosition, err
	}
	inPort, err := findLastEvent(ctx, logClient, port, client.Query{Key: key, From: lastPosition}, lastPosition)
	if err == nil && inPort.position == 0 && lastPosition != 0 {
		inPort, err = findLastEvent(ctx, logClient, port, client.Query{Key: key}, lastPosition)
	}
	if err != nil {
		return 0, err
	}
	if inPort.position != 0 && !slices.Contains(countryPositions, lastPosition) {
		// The country's events may be in an unreachable object store, and do not matter if the port's is later.
		isOlder, err := hasCheckpointBetween(ctx, logClient, shards[1], slices.Max(countryPositions), inPort.timestamp)
		if err != nil || isOlder {
			return lastPosition, err
		}
	}
	inCountry, err := readLastEvent(ctx, logClient, shards[1], countryPositions, lastPosition)
	if err != nil || inCountry.position == 0 {
		return lastPosition, err
	}
	// This is the order in which custody.Merger selects a shipment's last event.
	latest, other := inPort, inCountry
	if cmp.Or(cmp.Compare(inCountry.timestamp, inPort.timestamp), cmp.Compare(inCountry.position, inPort.position)) > 0 {
		latest, other = inCountry, inPort
	}
	var failure *entry.Error
	switch {
	case latest.position != lastPosition:
		failure = entry.Errorf(entry.CodeConditionFailed, "the key's latest event is at position %d of %s; if_last_position is %d", latest.position, latest.shard, lastPosition)
	case other.hasEventAtCondition:
		failure = entry.Errorf(entry.CodeConditionFailed, "if_last_position %d is ambiguous, because both %s and %s have an event of the key there; append any event of the key without a condition, and read it again", lastPosition, port, shards[1])
	case latest.shard != port && inPort.position != 0:
		failure = entry.Errorf(entry.CodeConditionFailed, "if_last_position %d is in %s, and does not show whether the key's event at position %d of %s was read; append any event of the key without a condition, and read it again", lastPosition, shards[1], inPort.position, port)
	default:
		return inPort.position, nil
	}
	failure.LastPosition = latest.position
	return 0, failure
}

// lastEvent describes the last entry with events that a query selects. Without one, position is 0.
type lastEvent struct {
	shard     entry.ShardName
	position  uint64
	timestamp int64
	// hasEventAtCondition reports that this or an earlier selected entry is at the condition's position.
	hasEventAtCondition bool
}

// hasCheckpointBetween reports whether shard has a checkpoint after position and before timestamp.
func hasCheckpointBetween(ctx context.Context, logClient *client.Client, shard entry.ShardName, position uint64, timestamp int64) (bool, error) {
	for list, err := range logClient.FindPositions(ctx, shard, client.Query{Kind: entry.KindCheckpoint, From: position}) {
		if err != nil {
			return false, err
		}
		if len(list.Positions) > 0 {
			checkpoint, err := logClient.GetRecord(ctx, shard, list.Positions[0])
			return err == nil && checkpoint.Timestamp < timestamp, err
		}
	}
	return false, nil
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

func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query, conditionPosition uint64) (lastEvent, error) {
	positions, err := listPositions(ctx, logClient, shard, query)
	if err != nil {
		return lastEvent{}, err
	}
	return readLastEvent(ctx, logClient, shard, positions, conditionPosition)
}

func readLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, positions []uint64, conditionPosition uint64) (last lastEvent, _ error) {
	// The list includes tombstones.
	for _, position := range slices.Backward(positions) {
		if last.position != 0 && position != conditionPosition {
			continue
		}
		record, err := logClient.GetRecord(ctx, shard, position)
		if err != nil {
			return lastEvent{}, err
		}
		if record.Entry.Kind != entry.KindEvents {
			continue
		}
		if last.position == 0 {
			last = lastEvent{shard: shard, position: position, timestamp: record.Timestamp}
		}
		last.hasEventAtCondition = position == conditionPosition
	}
	return last, nil
}
