package viewservice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// refusalTimeout is how long after its deadline a call still waits for the view's refusal.
const refusalTimeout = 2 * time.Second

// Client calls views, and keeps its connections to them. It is safe for concurrent use.
type Client struct {
	Log *client.Client
	// Timeout bounds a view's wait for a position.
	Timeout time.Duration
	// services maps a serviceKey to its apiconnect.ViewServiceClient. Idle connections close by themselves.
	services sync.Map
	// maxRowsBytes, unless 0, replaces maxRowsResponseBytes.
	maxRowsBytes int
}

// serviceKey has an address, and the shards that the key of each server at that address must be able to read.
type serviceKey struct{ address, shards string }

func newServiceKey(address string, shards ...entry.ShardName) serviceKey {
	key := serviceKey{address: address}
	for _, shard := range shards {
		key.shards += " " + string(shard)
	}
	return key
}

// Query is a read of one shard.
type Query struct {
	// Addresses lists at least one view.
	Addresses   []string
	Shard       entry.ShardName
	MinPosition uint64
	// History, if not nil, rejects the answer of a view whose history the shard has abandoned.
	History *HistoryCheck
	// otherShards are further shards that the answer covers, so the view's key must be able to read them too.
	otherShards []entry.ShardName
}

// Call makes one request to a view.
type Call[Response any] func(context.Context, apiconnect.ViewServiceClient, *api.ViewQuery) (*connect.Response[Response], error)

// CallViews returns the first answer of the query's views. It adds the next view when one fails or is
// slow. Answers carry no proof, so a view is asked only if its TLS key has the read permission in the shard.
func CallViews[Response any](ctx context.Context, c *Client, query Query, call Call[Response]) (*Response, error) {
	addresses, deadline := query.Addresses, time.Now().Add(c.Timeout)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := func(_ context.Context, index int, send func(*Response, error)) {
		send(callView(ctx, c, addresses[index], query, deadline, call))
	}
	var failure error
	// The loop outlasts ctx, because each call then ends with an error that names its view.
	for answer := range retry.Hedge(context.WithoutCancel(ctx), len(addresses), 1, ask) {
		if answer.Err == nil {
			return answer.Value, nil
		}
		if rankFailure(answer.Err) > rankFailure(failure) {
			failure = answer.Err
		}
	}
	return nil, failure
}

// rankFailure orders errors by how much they tell the caller.
func rankFailure(err error) int {
	switch entry.GetCode(err) {
	case "":
		return 0
	case entry.CodeUnknownShard:
		return 1
	case entry.CodeUnavailable:
		return 2
	case entry.CodeNotReady:
		return 3
	default:
		return 4
	}
}

// getService returns a client whose connections lead only to views that may read each of shards.
func (c *Client) getService(address string, shards ...entry.ShardName) apiconnect.ViewServiceClient {
	key := newServiceKey(address, shards...)
	service, found := c.services.Load(key)
	if !found {
		httpClient := transport.NewAuthorizingClient(c.Log.GetCertificate(), address, func(view transport.Peer) error {
			return cmp.Or(client.MapShards(shards, func(shard entry.ShardName) error { return authorizeView(c.Log, view, shard) })...)
		})
		service, _ = c.services.LoadOrStore(key, newServiceClient(httpClient, transport.Target{Address: address}.GetURL(), c.maxRowsBytes))
	}
	return service.(apiconnect.ViewServiceClient)
}

func callView[Response any](ctx context.Context, c *Client, address string, query Query, deadline time.Time, call Call[Response]) (*Response, error) {
	callCtx, cancel := transport.WithResponseTimeout(ctx, time.Until(deadline)+refusalTimeout)
	defer cancel(nil)
	var conn atomic.Pointer[net.Conn]
	conn.Store(new(net.Conn))
	callCtx = httptrace.WithClientTrace(callCtx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn.Store(&info.Conn) }})
	response, err := callUntilDeadline(callCtx, c.getService(address, append([]entry.ShardName{query.Shard}, query.otherShards...)...), query, deadline, call)
	if err == nil {
		err = query.History.checkView(ctx, c, viewShard{*conn.Load(), query.Shard}, response.Header())
	}
	if coded, isCoded := errors.AsType[*entry.Error](err); isCoded {
		return nil, fmt.Errorf("view %s: %w", address, coded)
	} else if err != nil {
		return nil, newUnreachableError(address, err)
	}
	return response.Msg, nil
}

// callUntilDeadline repeats a call that the view refuses after maxWait.
func callUntilDeadline[Response any](ctx context.Context, service apiconnect.ViewServiceClient, query Query, deadline time.Time, call Call[Response]) (*connect.Response[Response], error) {
	for {
		startTime, waitTime := time.Now(), min(max(time.Until(deadline), time.Millisecond), maxWait)
		response, err := call(ctx, service,
			&api.ViewQuery{Shard: string(query.Shard), MinPosition: query.MinPosition, WaitMs: uint32(waitTime.Milliseconds())})
		code := entry.GetCode(err)
		// A view that is stale refuses without waiting.
		if code != entry.CodePositionNotReached && code != entry.CodeNotReady || waitTime < maxWait || time.Since(startTime) < maxWait/2 {
			return response, err
		}
	}
}

func newUnreachableError(address string, cause error) error {
	return entry.Errorf(entry.CodeUnavailable, "no answer from a view at %s (%v); start one with 'chainlog view'", address, cause)
}

// authorizeView fails unless a replica confirms that the TLS key of view may read the shard.
func authorizeView(logClient *client.Client, view transport.Peer, shard entry.ShardName) error {
	request := &api.CheckReadPermissionRequest{Shard: string(shard), PublicKey: view.PublicKey[:], Address: view.Address.String()}
	// A dial serves every waiting request, so only the client's timeout ends it.
	_, err := client.CallReplicas(context.Background(), logClient, shard, func(ctx context.Context, endpoint client.Endpoint) (any, error) {
		return transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).CheckReadPermission(ctx, connect.NewRequest(request))
	})
	if err != nil {
		refusal := entry.AsError(err)
		return entry.Errorf(refusal.Code, "check the key of the view: %s", refusal.Message)
	}
	return nil
}
