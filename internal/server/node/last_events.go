package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/lastevent"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/server/commit"
	"github.com/ridgeway-exchange/chainlog/internal/server/shard"
)

// lastEventTimeout bounds each source of a lastEventFinder. It outlasts an election.
const lastEventTimeout = 2 * time.Second

// lastEventFinder is a Node as the source of keys' last positions in any shard of its country. It tries, in this order:
//
//  1. the node's own replica;
//  2. one request for all keys to each replica, of which a majority must agree on a key;
//  3. for the remaining keys, signed position lists at one confirmed head. Nodes of release 8709d7a4 have only those,
//     and replicas can disagree about a key that has concurrent events.
//
// Every source confirms its state with a majority after the call has begun, and no single other node decides a position.
type lastEventFinder Node

// findLastEvents implements shard.Environment.FindLastEvents. Only mayFetch allows the third source.
func (f *lastEventFinder) findLastEvents(ctx context.Context, name entry.ShardName, keys [][]byte, mayFetch bool) ([]uint64, error) {
	if runner := (*Node)(f).findRunner(name); runner != nil {
		localContext, cancel := context.WithTimeout(ctx, lastEventTimeout)
		defer cancel()
		if positions, err := shard.FindConfirmedLastEvents(localContext, runner, keys, mayFetch); err == nil {
			return positions, nil
		}
	}
	positions, err := f.fetchFromMajority(ctx, &api.FindLastEventsRequest{Shard: string(name), Keys: keys, MayFetch: mayFetch})
	for i := 0; i < len(positions) && err == nil && mayFetch; i++ {
		if positions[i] == commit.UnknownPosition {
			positions[i], err = f.findInPositionLists(ctx, name, keys[i])
		}
	}
	return positions, err
}

// fetchFromMajority returns the positions of the first majority of an open replica set that answers, and commit.UnknownPosition where they differ.
func (f *lastEventFinder) fetchFromMajority(ctx context.Context, request *api.FindLastEventsRequest) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, lastEventTimeout)
	defer cancel()
	type answer struct {
		node      uint16
		positions []uint64
		err       error
	}
	state, name := f.registry.GetVersion().State, entry.ShardName(request.Shard)
	nodes := state.ListReplicaNodes(name)
	answers := make(chan answer, len(nodes))
	for _, node := range nodes {
		go func() {
			positions, err := f.fetchFromReplica(ctx, node, request)
			answers <- answer{node.Number, positions, err}
		}()
	}
	definition, _ := state.GetShard(name)
	positionsByNode, firstErr := map[uint16][]uint64{}, error(nil)
	for range nodes {
		if received := <-answers; received.err == nil {
			positionsByNode[received.node] = received.positions
		} else if firstErr == nil {
			firstErr = received.err
		}
		for _, set := range definition.ListOpenSets() {
			if agreed := mergeMajorityPositions(set, positionsByNode); agreed != nil {
				return agreed, nil
			}
		}
	}
	return nil, entry.Errorf(entry.CodeNoQuorum, "no majority of shard %s has returned the key's last position: %v", name, firstErr)
}

// mergeMajorityPositions returns nil unless a majority of set has answered. A key on which their answers differ gets commit.UnknownPosition.
func mergeMajorityPositions(set registry.ReplicaSet, positionsByNode map[uint16][]uint64) (merged []uint64) {
	answerCount := 0
	for _, number := range set.Nodes {
		positions, hasAnswered := positionsByNode[number]
		if !hasAnswered {
			continue
		}
		if answerCount++; merged == nil {
			merged = slices.Clone(positions)
		}
		for i, position := range positions {
			if merged[i] != position {
				merged[i] = commit.UnknownPosition
			}
		}
	}
	if answerCount <= len(set.Nodes)/2 {
		return nil
	}
	return merged
}

func (f *lastEventFinder) fetchFromReplica(ctx context.Context, node entry.Node, request *api.FindLastEventsRequest) ([]uint64, error) {
	target := getTarget(node)
	response, err := transport.Call(ctx, transport.NewPeerClient(f.credentials.getHTTPClient(target, false), target.GetURL()).FindLastEvents, request)
	switch {
	case connect.CodeOf(err) == connect.CodeUnimplemented:
		return slices.Repeat([]uint64{commit.UnknownPosition}, len(request.Keys)), nil
	case err == nil && len(response.Positions) != len(request.Keys):
		return nil, errors.New("node " + node.Name + " returned a wrong number of positions")
	}
	return response.GetPositions(), err
}

func (f *lastEventFinder) findInPositionLists(ctx context.Context, name entry.ShardName, key []byte) (uint64, error) {
	logClient, err := (*Node)(f).getLogClient()
	if err != nil {
		return 0, err
	}
	requiresAliases := f.registry.GetVersion().MayHaveUnlistedSpellings(name) && epcis.HasUnlistedSpellings(epcis.NormalizeIdentifier(string(key)))
	return lastevent.FindLastEvent(ctx, logClient, name, client.Query{Key: key, RequiresAliases: requiresAliases})
}

// FindLastEvents implements apiconnect.PeerServiceHandler.
func (s *peerService) FindLastEvents(ctx context.Context, request *connect.Request[api.FindLastEventsRequest]) (*connect.Response[api.FindLastEventsResponse], error) {
	hosted, err := s.findReplica(ctx, request.Msg.Shard)
	if err != nil {
		return nil, err
	}
	if keyCount := len(request.Msg.Keys); keyCount > commit.MaxLookupKeys {
		return nil, entry.Errorf(entry.CodeLimitExceeded, "keys has %d elements, expected at most %d", keyCount, commit.MaxLookupKeys)
	}
	positions, err := shard.FindConfirmedLastEvents(ctx, hosted.Runner, request.Msg.Keys, request.Msg.MayFetch)
	return newResponse(&api.FindLastEventsResponse{Positions: positions}, err)
}
