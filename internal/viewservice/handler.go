// Package viewservice serves the custody view over the API of view.proto, and calls it.
package viewservice

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Limits of ListHoldings.
const (
	DefaultHoldingsLimit = 10_000
	MaxHoldingsLimit     = 100_000
	maxHoldingsBytes     = 3 << 20 // With the keys' framing, below gRPC's default limit of 4 MiB.
)

// maxWait bounds ViewQuery.WaitMs.
const maxWait = time.Minute

// handler implements apiconnect.ViewServiceHandler.
type handler struct {
	client *client.Client
	view   *view.View
	ports  *portReader
}

// NewHandler returns the API of v, a view of custody.NewDefinition that was opened with logClient.
func NewHandler(logClient *client.Client, v *view.View) http.Handler {
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewViewServiceHandler(handler{logClient, v, newPortReader(v)}, transport.HandlerOptions))
	return mux
}

// serveQuery authorizes the caller and calls read with a context that ends after the query's wait.
func serveQuery[Response any](ctx context.Context, h handler, query *api.ViewQuery, read func(context.Context, entry.ShardName) (*Response, error)) (*connect.Response[Response], error) {
	return serveUnreserved(ctx, h, query, reserveFirst(ctx, read))
}

// serveUnreserved is serveQuery for a read that calls transport.ReserveResponse itself. A reservation
// during a long wait, as for an index, would delay the caller's other requests.
func serveUnreserved[Response any](ctx context.Context, h handler, query *api.ViewQuery, read func(context.Context, entry.ShardName) (*Response, error)) (*connect.Response[Response], error) {
	return serveAtPosition(ctx, h, query, func(context.Context, entry.ShardName) (uint64, error) { return query.GetMinPosition(), nil }, read)
}

// reserveFirst returns a read that first reserves memory for the response to the request of ctx.
func reserveFirst[Response any](ctx context.Context, read func(context.Context, entry.ShardName) (*Response, error)) func(context.Context, entry.ShardName) (*Response, error) {
	return func(waitContext context.Context, shard entry.ShardName) (*Response, error) {
		if err := transport.ReserveResponse(ctx); err != nil {
			return nil, err
		}
		return read(waitContext, shard)
	}
}

// newPageRequest returns a request that reserves memory for the response to the request of ctx.
func newPageRequest(ctx context.Context, party string, afterKey []byte, limit int) custody.PageRequest {
	return custody.PageRequest{Party: party, AfterKey: string(afterKey), MaxCount: limit, BeforeListing: func() error { return transport.ReserveResponse(ctx) }}
}

// serveCoveredQuery is serveUnreserved for an answer that also covers the shard's predecessor. key is that of custody.AssignMinPosition.
func serveCoveredQuery[Response any](ctx context.Context, h handler, query *api.ViewQuery, key string, read func(context.Context, entry.ShardName) (*Response, error)) (*connect.Response[Response], error) {
	return serveAtPosition(ctx, h, query, func(ctx context.Context, shard entry.ShardName) (uint64, error) {
		return h.findPortPosition(ctx, shard, key, query)
	}, read)
}

// findPortPosition returns the part of the minimum position of query that shard must reach. Only a caller that may read shard causes a request to the replicas.
func (h handler) findPortPosition(ctx context.Context, shard entry.ShardName, key string, query *api.ViewQuery) (uint64, error) {
	minPosition := query.GetMinPosition()
	// The wait for minPosition, or the check after it, reports these failures.
	row, err := h.view.Get(ctx, shard, nil, 0)
	if mayLowerPosition := err == nil && row.Position < minPosition && h.authorizePeer(ctx, shard, transport.GetPeer(ctx)) == nil; !mayLowerPosition {
		return minPosition, nil
	}
	shards, err := custody.ListCoveredShards(ctx, h.view, shard)
	if err != nil || len(shards) == 1 || h.checkCurrent(query, shard, minPosition) == nil && h.ports.waitForPortReceipt(ctx, shard, shards[1], key, minPosition) {
		return minPosition, err
	}
	queries := []custody.Query{{Shard: shard, MinPosition: minPosition}, {Shard: shards[1], MinPosition: minPosition}}
	err = custody.AssignMinPosition(ctx, h.client, queries, 1, key)
	return queries[0].MinPosition, err
}

// serveAtPosition is serveUnreserved, which waits for the result of findPosition.
func serveAtPosition[Response any](ctx context.Context, h handler, query *api.ViewQuery, findPosition func(context.Context, entry.ShardName) (uint64, error),
	read func(context.Context, entry.ShardName) (*Response, error),
) (*connect.Response[Response], error) {
	shard, err := entry.ParseShardName(query.GetShard())
	if err != nil {
		return nil, err
	}
	peer := transport.GetPeer(ctx)
	if peer.PublicKey == (entry.PublicKey{}) {
		return nil, entry.Errorf(entry.CodeUnauthenticated, "reading shard %s needs a client certificate of an Ed25519 key with the read permission", shard)
	}
	waitContext, cancel := context.WithTimeout(ctx, cmp.Or(min(time.Duration(query.GetWaitMs())*time.Millisecond, maxWait), view.DefaultReadTimeout))
	defer cancel()
	// findPosition waits for a view that serves no position.
	if err := h.checkCurrent(query, shard, 0); err != nil {
		return nil, err
	}
	position, err := findPosition(waitContext, shard)
	if err == nil {
		err = h.checkCurrent(query, shard, position)
	}
	if err != nil {
		return nil, err
	}
	// The first check follows the wait, so that a caller can wait for its own grant.
	// The second follows the read, so that no answer reflects an entry after a revocation.
	if _, err := h.view.Get(waitContext, shard, nil, position); err != nil {
		return nil, err
	}
	if err := h.authorizePeer(ctx, shard, peer); err != nil {
		return nil, err
	}
	peer.MarkGranted()
	response, err := read(waitContext, shard)
	if err == nil {
		err = h.view.CheckReadPermission(ctx, shard, peer.PublicKey)
	}
	if err != nil {
		return nil, err
	}
	result := connect.NewResponse(response)
	if err := h.addHistoryHeaders(ctx, result.Header(), shard, 0); err != nil {
		return nil, err
	}
	result.Header().Set(versionHeader, strconv.Itoa(custody.Version))
	return result, nil
}

func (h handler) checkCurrent(query *api.ViewQuery, shard entry.ShardName, position uint64) error {
	if !query.GetOnlyIfCurrent() {
		return nil
	}
	return h.view.CheckCurrent(shard, position)
}

// readCoveredShards calls read, whose answer also covers the predecessor of shard, between two checks of the caller's permission there.
func (h handler) readCoveredShards(ctx context.Context, shard entry.ShardName, read func() error) error {
	shards, err := custody.ListCoveredShards(ctx, h.view, shard)
	if err != nil {
		return err
	} else if len(shards) == 1 {
		return read()
	}
	key := transport.GetPeer(ctx).PublicKey
	if err := h.view.CheckReadPermission(ctx, shards[1], key); err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	return h.view.CheckReadPermission(ctx, shards[1], key)
}

func (h handler) authorizePeer(ctx context.Context, shard entry.ShardName, peer transport.Peer) error {
	registry, err := h.client.GetCachedRegistry(ctx, shard.GetCountry())
	if err != nil {
		return err
	}
	if !registry.AllowsAddress(peer.Address) {
		return entry.Errorf(entry.CodeNetworkNotAllowed, "country %s serves no records to address %s", shard.GetCountry(), peer.Address)
	}
	return h.view.CheckReadPermission(ctx, shard, peer.PublicKey)
}

func (h handler) GetShipment(ctx context.Context, request *connect.Request[api.GetShipmentRequest]) (*connect.Response[api.GetShipmentResponse], error) {
	return serveCoveredQuery(ctx, h, request.Msg.Query, request.Msg.Key, reserveFirst(ctx, func(ctx context.Context, shard entry.ShardName) (*api.GetShipmentResponse, error) {
		var shipment *custody.Shipment
		response := &api.GetShipmentResponse{}
		err := h.readCoveredShards(ctx, shard, func() (err error) {
			shipment, response.Position, err = h.ports.getShipment(ctx, shard, request.Msg.Key, request.Msg.Query.MinPosition)
			return err
		})
		if shipment != nil {
			response.Shipment = &api.Shipment{
				Holder: replaceInvalidUTF8(shipment.Holder), CustomsHold: shipment.IsOnCustomsHold, Container: replaceInvalidUTF8(shipment.Container),
				EventCount: shipment.EventCount, LastPosition: shipment.LastPosition, LastType: replaceInvalidUTF8(shipment.LastType), LastPayload: shipment.LastPayload,
				Holds: encodeHolds(shipment),
			}
		}
		return response, err
	}))
}

func encodeHolds(shipment *custody.Shipment) (messages []*api.Hold) {
	for _, hold := range shipment.Holds {
		message := &api.Hold{Name: replaceInvalidUTF8(hold.Name), Key: replaceInvalidUTF8(hold.Key), Position: hold.Position, Shard: string(hold.Shard)}
		if epcis.NormalizeIdentifier(hold.Key) != epcis.NormalizeIdentifier(shipment.Key) {
			message.ReleaseType = replaceInvalidUTF8(hold.FormatInheritedReleaseType())
		}
		for _, grant := range append([]entry.Issuer{{Grant: hold.Grant, Subject: hold.Subject}}, hold.Issuers...) {
			message.Authority = append(message.Authority, &api.GrantSubject{Grant: grant.Grant, Subject: replaceInvalidUTF8(grant.Subject)})
		}
		messages = append(messages, message)
	}
	return messages
}

// replaceInvalidUTF8 replaces the bytes that a protobuf string cannot hold.
func replaceInvalidUTF8(value string) string { return strings.ToValidUTF8(value, "\uFFFD") }

func (h handler) listKeys(ctx context.Context, shard entry.ShardName, request *api.ListHoldingsRequest, page custody.PageRequest) (holdings custody.Holdings, _ error) {
	if request.ListsCandidates {
		return custody.ListCandidatesAfter(ctx, h.view, shard, page.Party, page.AfterKey, request.Query.MinPosition, page.MaxCount)
	}
	err := h.readCoveredShards(ctx, shard, func() (err error) {
		holdings, err = custody.ListPage(ctx, h.view, shard, request.Query.MinPosition, page)
		return err
	})
	return holdings, err
}

// resolveLimit returns the number of keys that a request's limit selects.
func resolveLimit(limit uint32) (int, error) {
	if limit > MaxHoldingsLimit {
		return 0, entry.Errorf(entry.CodeInvalidArgument, "limit is %d, the maximum is %d", limit, MaxHoldingsLimit)
	}
	return int(cmp.Or(limit, DefaultHoldingsLimit)), nil
}

func (h handler) ListHoldings(ctx context.Context, request *connect.Request[api.ListHoldingsRequest]) (*connect.Response[api.ListHoldingsResponse], error) {
	limit, err := resolveLimit(request.Msg.Limit)
	if err != nil {
		return nil, err
	}
	page := newPageRequest(ctx, request.Msg.Party, request.Msg.Page, limit)
	read := func(ctx context.Context, shard entry.ShardName) (*api.ListHoldingsResponse, error) {
		holdings, err := h.listKeys(ctx, shard, request.Msg, page)
		if errors.Is(err, custody.ErrIndexIncomplete) {
			return &api.ListHoldingsResponse{Position: request.Msg.Query.MinPosition, Truncated: true, NextPage: request.Msg.Page}, nil
		}
		response := &api.ListHoldingsResponse{Position: holdings.Position, Truncated: holdings.IsTruncated}
		byteCount := 0
		for _, key := range holdings.Keys {
			text := replaceInvalidUTF8(key)
			if byteCount += max(len(text), len(key)); byteCount > maxHoldingsBytes {
				response.Truncated = true
				break
			}
			switch response.NextPage = []byte(key); {
			case request.Msg.ListsCandidates:
				response.CandidateKeys = append(response.CandidateKeys, response.NextPage)
			case request.Msg.ListsRawKeys:
				response.RawKeys = append(response.RawKeys, response.NextPage)
			default:
				response.Keys = append(response.Keys, text)
			}
		}
		return response, err
	}
	if request.Msg.ListsCandidates {
		return serveQuery(ctx, h, request.Msg.Query, read)
	}
	return serveCoveredQuery(ctx, h, request.Msg.Query, "", read)
}

func (h handler) GetDigest(ctx context.Context, request *connect.Request[api.GetDigestRequest]) (*connect.Response[api.GetDigestResponse], error) {
	return serveQuery(ctx, h, request.Msg.Query, func(ctx context.Context, shard entry.ShardName) (*api.GetDigestResponse, error) {
		digest, err := h.view.ComputeDigest(ctx, shard, request.Msg.Query.MinPosition)
		response := &api.GetDigestResponse{Position: digest.Position, StateDigest: digest.StateDigest[:], RowCount: uint64(digest.RowCount)}
		for _, status := range h.view.GetStatus() {
			if status.Shard == shard {
				response.RestoredFrom = status.RestoredFrom
			}
		}
		return response, err
	})
}

func (h handler) GetViewStatus(context.Context, *connect.Request[api.GetViewStatusRequest]) (*connect.Response[api.GetViewStatusResponse], error) {
	response := &api.GetViewStatusResponse{}
	for _, status := range h.view.GetStatus() {
		response.Shards = append(response.Shards, &api.ViewShardStatus{
			Shard: string(status.Shard), Phase: string(status.Phase), Description: replaceInvalidUTF8(status.Describe()), Position: status.Position,
			RestoredFrom: status.RestoredFrom, AttestedCheckpoint: status.AttestedCheckpoint, AlarmCount: status.AlarmCount,
		})
	}
	return connect.NewResponse(response), nil
}
