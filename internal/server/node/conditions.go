package node

import (
	"cmp"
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
	inCountry, err := findLastEvent(ctx, logClient, shards[1], client.Query{Key: key}, lastPosition)
	if err != nil || inCountry.position == 0 {
		return lastPosition, err
	}
	inPort, err := findLastEvent(ctx, logClient, port, client.Query{Key: key, From: lastPosition}, lastPosition)
	if err == nil && inPort.position == 0 && lastPosition != 0 {
		inPort, err = findLastEvent(ctx, logClient, port, client.Query{Key: key}, lastPosition)
	}
	isPortLater := false
	if err == nil && inPort.position != 0 {
		isPortLater, err = isPortEventLater(ctx, logClient, inPort, inCountry)
	}
	if err != nil {
		return 0, err
	}
	latest, other := inCountry, inPort
	if isPortLater {
		latest, other = inPort, inCountry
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
	shard    entry.ShardName
	position uint64
	// hasEventAtCondition reports that this or an earlier selected entry is at the condition's position.
	hasEventAtCondition bool
}

// isPortEventLater compares two events in the order in which custody.Merger selects a shipment's last one. They may be
// in an unreachable object store, so it first bounds their times by a genesis and a checkpoint, which stay local.
func isPortEventLater(ctx context.Context, logClient *client.Client, inPort, inCountry lastEvent) (bool, error) {
	checkpointPosition, err := findNextPosition(ctx, logClient, inCountry.shard, entry.KindCheckpoint, inCountry.position)
	if err != nil {
		return false, err
	}
	maxCountryTimestamp := int64(math.MaxInt64)
	if checkpointPosition != 0 {
		checkpoint, err := logClient.GetRecord(ctx, inCountry.shard, checkpointPosition)
		if err != nil {
			return false, err
		}
		maxCountryTimestamp = checkpoint.Timestamp
	}
	var portRecord client.Record
	for _, position := range []uint64{entry.GenesisPosition, inPort.position} {
		if portRecord, err = logClient.GetRecord(ctx, inPort.shard, position); err != nil || portRecord.Timestamp > maxCountryTimestamp {
			return err == nil, err
		}
	}
	countryRecord, err := logClient.GetRecord(ctx, inCountry.shard, inCountry.position)
	return cmp.Or(cmp.Compare(portRecord.Timestamp, countryRecord.Timestamp), cmp.Compare(inPort.position, inCountry.position)) >= 0, err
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

// findLastEvent reads only position lists, which need no object store.
func findLastEvent(ctx context.Context, logClient *client.Client, shard entry.ShardName, query client.Query, conditionPosition uint64) (last lastEvent, _ error) {
	positions, err := listPositions(ctx, logClient, shard, query)
	if err != nil {
		return lastEvent{}, err
	}
	// The list includes tombstones.
	for _, position := range slices.Backward(positions) {
		if last.position != 0 && position != conditionPosition {
			continue
		}
		tombstonePosition, err := findNextPosition(ctx, logClient, shard, entry.KindTombstone, position)
		if err != nil {
			return lastEvent{}, err
		}
		if tombstonePosition == position {
			continue
		}
		if last.position == 0 {
			last = lastEvent{shard: shard, position: position}
		}
		last.hasEventAtCondition = position == conditionPosition
	}
	return last, nil
}
