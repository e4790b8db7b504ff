package viewservice

import (
	"context"
	"reflect"
	"slices"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxUpdateKeyCount keeps the keys of one WatchResponse below maxHoldingsBytes.
const maxUpdateKeyCount = maxHoldingsBytes / (2 * entry.MaxKeyBytes)

// watchCall serves one call of Watch.
type watchCall struct {
	handler
	request *api.WatchRequest
	// queries includes the predecessors.
	queries []custody.Query
	// parties are the caller's, and disclosed is the last shipment that it got. Both apply only with request.IsOwn.
	parties   []string
	disclosed *custody.Shipment
}

func (h handler) Watch(ctx context.Context, request *connect.Request[api.WatchRequest], stream *connect.ServerStream[api.WatchResponse]) error {
	return transport.ServeStream(ctx, stream, func(send func(*api.WatchResponse) error) error {
		call := &watchCall{handler: h, request: request.Msg}
		if err := call.admitCaller(ctx); err != nil {
			return err
		}
		return call.sendUpdates(ctx, send)
	})
}

// admitCaller waits for the request's positions, and then checks the caller's permission.
func (c *watchCall) admitCaller(ctx context.Context) error {
	peer := transport.GetPeer(ctx)
	if peer.PublicKey == (entry.PublicKey{}) {
		return entry.Errorf(entry.CodeUnauthenticated, "the call needs a client certificate of an Ed25519 key with the read or read-own permission")
	} else if len(c.request.Queries) == 0 || (c.request.Key == "") == (c.request.Party == "") {
		return entry.Errorf(entry.CodeInvalidArgument, "the request needs queries, and either key or party")
	}
	timeout := getWaitDuration(c.request.Queries[0])
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reader, err := c.newOwnReader(waitContext, c.request.Queries, timeout)
	if err != nil {
		return err
	}
	c.queries = reader.Queries
	if c.parties, err = c.authorizeCaller(ctx); err == nil {
		peer.MarkGranted()
	}
	return err
}

// authorizeCaller returns the caller's parties in ascending order, if the request has IsOwn.
func (c *watchCall) authorizeCaller(ctx context.Context) (parties []string, err error) {
	peer := transport.GetPeer(ctx)
	if !c.request.IsOwn {
		for index := 0; err == nil && index < len(c.queries); index++ {
			err = c.authorizePeer(ctx, c.queries[index].Shard, peer)
		}
		return nil, err
	}
	if parties, err = c.listParties(ctx, c.queries, peer); err == nil && c.request.Party != "" {
		err = checkParty(ctx, parties, c.request.Party)
	}
	slices.Sort(parties)
	return slices.Compact(parties), err
}

func (c *watchCall) sendUpdates(ctx context.Context, send func(*api.WatchResponse) error) error {
	minPositions := view.Positions{}
	for _, query := range c.queries[:len(c.request.Queries)] {
		minPositions[query.Shard] = query.MinPosition
	}
	options := custody.WatchOptions{Key: c.request.Key, Party: c.request.Party, OmitsSelfAssigned: c.request.IsOwn, SendsHeartbeats: true}
	for update, err := range custody.Watch(ctx, c.view, minPositions, options) {
		if err != nil && c.request.IsOwn {
			return redactError(err)
		} else if err != nil {
			return err
		}
		// The check follows the read, so that no update reflects an entry after a revocation.
		if parties, err := c.authorizeCaller(ctx); err != nil {
			return err
		} else if !slices.Equal(parties, c.parties) {
			return entry.Errorf(entry.CodeNotReady, "the parties of key %s have changed; watch again", transport.GetPeer(ctx).PublicKey)
		}
		if c.request.IsOwn && c.request.Key != "" && update.Kind != custody.UpdateHeartbeat {
			// Even an unchanged update would reveal another party's event.
			if update.Shipment = discloseShipment(update.Shipment, c.parties); update.Kind == custody.UpdateChanged && reflect.DeepEqual(update.Shipment, c.disclosed) {
				continue
			}
			c.disclosed = update.Shipment
		}
		if err := sendUpdate(update, send); err != nil {
			return err
		}
	}
	return nil
}

// sendUpdate divides long lists of keys among several responses.
func sendUpdate(update custody.Update, send func(*api.WatchResponse) error) error {
	response := &api.WatchResponse{Shard: string(update.Shard), Positions: map[string]uint64{}, Shipment: encodeShipment(update.Shipment)}
	response.IsHoldUnknown = update.Shipment != nil && update.Shipment.OmitsContainerHolds
	for shard, position := range update.Positions {
		response.Positions[string(shard)] = position
	}
	takeKeys := func(keys *[]string) (taken [][]byte) {
		for ; len(*keys) != 0 && len(taken) < maxUpdateKeyCount/2; *keys = (*keys)[1:] {
			taken = append(taken, []byte((*keys)[0]))
		}
		return taken
	}
	for {
		response.AddedKeys, response.RemovedKeys = takeKeys(&update.AddedKeys), takeKeys(&update.RemovedKeys)
		response.IsPartial = len(update.AddedKeys)+len(update.RemovedKeys) != 0
		if err := send(response); err != nil || !response.IsPartial {
			return err
		}
	}
}
