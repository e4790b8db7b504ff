package viewservice

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// ownRead is a request of a caller that may have only the read-own permission.
type ownRead struct {
	reader *custody.Reader
	// parties are those for which the caller may read in every shard of reader.
	parties []string
}

// serveOwnQuery is serveQuery for the read-own permission, and for the merged answer of several shards.
func (h handler) serveOwnQuery(ctx context.Context, queries []*api.ViewQuery, read func(context.Context, ownRead) error) (positions []uint64, _ error) {
	peer := transport.GetPeer(ctx)
	if peer.PublicKey == (entry.PublicKey{}) {
		return nil, entry.Errorf(entry.CodeUnauthenticated, "the call needs a client certificate of an Ed25519 key with the read-own permission")
	} else if len(queries) == 0 {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "queries is empty")
	}
	timeout := getWaitDuration(queries[0])
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reader, err := h.newOwnReader(waitContext, queries, timeout)
	if err != nil {
		return nil, err
	}
	parties, err := h.listParties(ctx, reader.Queries, peer)
	if err != nil {
		return nil, err
	}
	peer.MarkGranted()
	if err := transport.ReserveResponse(ctx); err != nil {
		return nil, err
	}
	if err := read(waitContext, ownRead{reader, parties}); err != nil {
		return nil, err
	}
	// The answer may reflect a revocation.
	if remaining, err := h.listParties(ctx, reader.Queries, peer); err != nil {
		return nil, err
	} else if slices.ContainsFunc(parties, func(party string) bool { return !slices.Contains(remaining, party) }) {
		return nil, entry.Errorf(entry.CodePermissionDenied, "a grant of key %s ended during the call", peer.PublicKey)
	}
	for _, query := range reader.Queries[:len(queries)] {
		positions = append(positions, query.MinPosition)
	}
	return positions, nil
}

// newOwnReader waits for the positions of queries, and returns the reader of their shards followed by their predecessors.
func (h handler) newOwnReader(ctx context.Context, queries []*api.ViewQuery, timeout time.Duration) (*custody.Reader, error) {
	reader := &custody.Reader{Source: custody.NewViewSource(h.view), Log: h.client, Timeout: timeout, OmitsSelfAssigned: true}
	var shards []entry.ShardName
	for _, query := range queries {
		shard, err := entry.ParseShardName(query.GetShard())
		if err != nil {
			return nil, err
		} else if slices.Contains(shards, shard) {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "queries names shard %s twice", shard)
		}
		row, err := h.view.Get(ctx, shard, nil, query.GetMinPosition())
		if err != nil {
			return nil, err
		}
		shards, reader.Queries = append(shards, shard), append(reader.Queries, custody.Query{Shard: shard, MinPosition: row.Position})
	}
	for _, shard := range shards {
		covered, err := custody.ListCoveredShards(ctx, h.view, shard)
		if err != nil {
			return nil, err
		}
		if len(covered) > 1 && !slices.Contains(shards, covered[1]) {
			shards, reader.Queries = append(shards, covered[1]), append(reader.Queries, custody.Query{Shard: covered[1]})
		}
	}
	reader.RequiresCurrentRows = len(shards) > 1
	return reader, reader.PrepareQueries(ctx, len(shards), "")
}

// listParties authorizes peer in each shard, and returns the normalized parties that it has in all of them.
func (h handler) listParties(ctx context.Context, queries []custody.Query, peer transport.Peer) (common []string, _ error) {
	for index, query := range queries {
		if err := h.checkNetwork(ctx, query.Shard, peer); err != nil {
			return nil, err
		}
		parties, err := h.view.ListReadOwnParties(ctx, query.Shard, peer.PublicKey)
		if err != nil {
			return nil, err
		}
		for partyIndex, party := range parties {
			parties[partyIndex] = epcis.NormalizeIdentifier(party)
		}
		if index == 0 {
			common = parties
		} else {
			common = slices.DeleteFunc(common, func(party string) bool { return !slices.Contains(parties, party) })
		}
	}
	return common, nil
}

// redactError keeps only the code of err, whose message may name a container or another party's key.
func redactError(err error) error {
	if err == nil {
		return nil
	}
	return entry.Errorf(entry.GetCode(err), "the view could not compute the answer; try again")
}

// discloseShipment returns what parties may read of shipment, or nil. Its OmitsContainerHolds means that IsOnCustomsHold is unknown.
func discloseShipment(shipment *custody.Shipment, parties []string) *custody.Shipment {
	if shipment == nil || !slices.Contains(parties, shipment.Holder) {
		return nil
	}
	return &custody.Shipment{Holder: shipment.Holder, IsOnCustomsHold: shipment.IsOnCustomsHold, OmitsContainerHolds: shipment.OmitsContainerHolds && !shipment.IsOnCustomsHold}
}

// checkParty fails unless party is among the caller's parties.
func checkParty(ctx context.Context, parties []string, party string) error {
	if !slices.Contains(parties, epcis.NormalizeIdentifier(party)) {
		return entry.Errorf(entry.CodePermissionDenied, "key %s needs read, or read-own for party %.200q, in each shard", transport.GetPeer(ctx).PublicKey, party)
	}
	return nil
}

func (h handler) GetOwnShipment(ctx context.Context, request *connect.Request[api.GetOwnShipmentRequest]) (_ *connect.Response[api.GetOwnShipmentResponse], err error) {
	response := &api.GetOwnShipmentResponse{}
	response.Positions, err = h.serveOwnQuery(ctx, request.Msg.Queries, func(ctx context.Context, own ownRead) error {
		if len(own.parties) == 0 {
			return nil
		}
		shipment, err := own.reader.GetShipment(ctx, request.Msg.Key)
		if disclosed := discloseShipment(shipment, own.parties); disclosed != nil {
			response.Holder, response.CustomsHold, response.IsHoldUnknown = disclosed.Holder, disclosed.IsOnCustomsHold, disclosed.OmitsContainerHolds
		}
		return redactError(err)
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

func (h handler) ListOwnHoldings(ctx context.Context, request *connect.Request[api.ListOwnHoldingsRequest]) (_ *connect.Response[api.ListOwnHoldingsResponse], err error) {
	limit := int(cmp.Or(request.Msg.Limit, DefaultHoldingsLimit))
	if limit > MaxHoldingsLimit {
		return nil, entry.Errorf(entry.CodeInvalidArgument, "limit is %d, the maximum is %d", limit, MaxHoldingsLimit)
	}
	response := &api.ListOwnHoldingsResponse{}
	response.Positions, err = h.serveOwnQuery(ctx, request.Msg.Queries, func(ctx context.Context, own ownRead) error {
		if err := checkParty(ctx, own.parties, request.Msg.Party); err != nil {
			return err
		}
		holdings, err := own.reader.ListHoldings(ctx, request.Msg.Party, string(request.Msg.AfterKey), limit)
		if errors.Is(err, custody.ErrIndexIncomplete) {
			response.Truncated = true
			return nil
		}
		byteCount := 0
		for _, key := range holdings.Keys {
			if byteCount += len(key); byteCount > maxHoldingsBytes {
				break
			}
			response.Keys = append(response.Keys, []byte(key))
		}
		response.Truncated = holdings.IsTruncated || len(response.Keys) < len(holdings.Keys)
		return redactError(err)
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}

// ownResponse is the response of a call with several queries.
type ownResponse[Response any] interface {
	*Response
	GetPositions() []uint64
}

// callOwn asks a view that holds the shards of all queries, and sets each MinPosition to the position that its answer reflects.
func callOwn[Response any, Pointer ownResponse[Response]](ctx context.Context, s Source, queries []custody.Query,
	call func(context.Context, apiconnect.ViewServiceClient, []*api.ViewQuery) (*connect.Response[Response], error),
) (*Response, error) {
	first, requested := Query{Addresses: s.Addresses[queries[0].Shard], Shard: queries[0].Shard}, slices.Clone(queries)
	for _, query := range queries[1:] {
		if query.Shard.GetCountry() != first.Shard.GetCountry() {
			return nil, entry.Errorf(entry.CodeInvalidArgument, "merging shards %s and %s needs the read permission; with read-own, query one country at a time", first.Shard, query.Shard)
		}
		first.otherShards = append(first.otherShards, query.Shard)
	}
	response, err := CallViews(ctx, s.Client, first, func(ctx context.Context, service apiconnect.ViewServiceClient, template *api.ViewQuery) (*connect.Response[Response], error) {
		var messages []*api.ViewQuery
		for _, query := range requested {
			messages = append(messages, &api.ViewQuery{Shard: string(query.Shard), MinPosition: query.MinPosition, WaitMs: template.WaitMs})
		}
		return call(ctx, service, messages)
	})
	if err != nil {
		return nil, err
	}
	positions := Pointer(response).GetPositions()
	if len(positions) != len(queries) {
		return nil, entry.Errorf(entry.CodeMalformedFrame, "the view answered with %d positions, expected %d", len(positions), len(queries))
	}
	for index, position := range positions {
		queries[index].MinPosition = position
	}
	return response, nil
}

// GetOwnShipment returns the holder of key and whether a hold is open, if a party of the caller holds it. isOnHold is nil if that
// depends on a container whose holds the party may not read. It raises each MinPosition of queries.
func (s Source) GetOwnShipment(ctx context.Context, queries []custody.Query, key string) (holder string, isOnHold *bool, _ error) {
	response, err := callOwn(ctx, s, queries, func(ctx context.Context, service apiconnect.ViewServiceClient, queries []*api.ViewQuery) (*connect.Response[api.GetOwnShipmentResponse], error) {
		return service.GetOwnShipment(ctx, connect.NewRequest(&api.GetOwnShipmentRequest{Queries: queries, Key: key}))
	})
	if response.GetHolder() != "" && !response.GetIsHoldUnknown() {
		isOnHold = new(response.GetCustomsHold())
	}
	return response.GetHolder(), isOnHold, err
}

// ListOwnHoldings is custody.Reader.ListHoldings for a party of the caller. It raises each MinPosition of queries to that of the last page.
func (s Source) ListOwnHoldings(ctx context.Context, queries []custody.Query, party, afterKey string, maxCount int) (custody.Holdings, error) {
	holdings, maxCount := custody.Holdings{IsTruncated: true}, cmp.Or(maxCount, math.MaxInt)
	for holdings.IsTruncated && len(holdings.Keys) < maxCount {
		limit, after := uint32(min(maxCount-len(holdings.Keys), MaxHoldingsLimit)), []byte(afterKey)
		page, err := callOwn(ctx, s, queries, func(ctx context.Context, service apiconnect.ViewServiceClient, queries []*api.ViewQuery) (*connect.Response[api.ListOwnHoldingsResponse], error) {
			return service.ListOwnHoldings(ctx, connect.NewRequest(&api.ListOwnHoldingsRequest{Queries: queries, Party: party, Limit: limit, AfterKey: after}))
		})
		if err != nil {
			return custody.Holdings{}, err
		}
		for _, key := range page.Keys {
			afterKey = string(key)
			holdings.Keys = append(holdings.Keys, afterKey)
		}
		holdings.IsTruncated = page.Truncated
	}
	return holdings, nil
}
