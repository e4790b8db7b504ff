package shard

import (
	"context"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/writerstate"
)

// countryPinsTimeout bounds what a silent country's shard adds to a port's GetWriterState, for which a client waits 1 s.
// After it, the response omits the grants that depend on that shard, and the client repeats the call if it needs one.
const countryPinsTimeout = 500 * time.Millisecond

// ListPins answers a port's request from a state that covers every entry acknowledged before the call.
func (s *Runner) ListPins(ctx context.Context, request *api.ListPinsRequest) ([]*api.Pin, error) {
	if len(request.GetPublicKey()) != len(entry.PublicKey{}) {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "public_key has %d bytes, expected 32", len(request.GetPublicKey()))
	}
	if _, err := s.ConfirmPosition(ctx); err != nil {
		return nil, err
	}
	if s.GetApplied().Position < entry.GenesisPosition {
		return nil, entry.Errorf(entry.CodeNotReady, "this replica of shard %s has not applied its genesis", s.name)
	}
	s.verifierMutex.Lock()
	query, err := writerstate.NewQuery(s.applier.GetVerifier(), entry.PublicKey(request.GetPublicKey()), &api.GetWriterStateRequest{Pins: request.GetPins()})
	s.verifierMutex.Unlock()
	if err != nil {
		return nil, err
	}
	return query.ListPins(writerstate.History{Store: &appliedStore{runner: s}, Index: &s.assignments})
}

// newCountryPinFetcher returns writerstate.History.FetchCountryPins for key and its requested pins.
func (s *Runner) newCountryPinFetcher(ctx context.Context, key entry.PublicKey, pins []*api.Pin) func() ([]*api.Pin, error) {
	country := entry.ShardName(s.name.GetCountry())
	if _, exists := s.env.GetRegistry().GetShard(country); !exists || s.name == country || s.name.IsRegistry() {
		return nil
	}
	return func() ([]*api.Pin, error) {
		request := &api.ListPinsRequest{Shard: string(country), PublicKey: key[:], Pins: pins}
		ctx, cancel := context.WithTimeout(ctx, countryPinsTimeout)
		defer cancel()
		return s.fetchPins(ctx, request)
	}
}

// fetchPins returns the first answer of any replica.
func (s *Runner) fetchPins(ctx context.Context, request *api.ListPinsRequest) ([]*api.Pin, error) {
	nodes := s.env.GetRegistry().ListReplicaNodes(entry.ShardName(request.GetShard()))
	responses := make(chan *api.ListPinsResponse, len(nodes))
	for _, node := range nodes {
		go func() {
			if local := s.env.FindRunner(entry.ShardName(request.GetShard())); local != nil && node.PublicKey == s.env.Signer.GetPublicKey() {
				if pins, err := local.ListPins(ctx, request); err == nil {
					responses <- &api.ListPinsResponse{Pins: pins}
				} else {
					responses <- nil
				}
				return
			}
			response, _ := transport.Call(ctx, s.env.GetPeerClient(node).ListPins, request)
			responses <- response
		}()
	}
	for range nodes {
		if response := <-responses; response != nil {
			return response.GetPins(), nil
		}
	}
	return nil, entry.Errorf(entry.CodeUnavailable, "no replica of shard %s lists the pins", request.GetShard())
}
