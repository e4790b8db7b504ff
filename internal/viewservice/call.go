package viewservice

import (
	"context"
	"errors"
	"fmt"
	"sync"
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
	// services maps a viewShard to its authenticated apiconnect.ViewServiceClient. Idle connections close by themselves.
	services sync.Map
	// maxRowsBytes, unless 0, replaces maxRowsResponseBytes.
	maxRowsBytes int
}

type viewShard struct {
	address string
	shard   entry.ShardName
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

func (c *Client) getService(ctx context.Context, address string, shard entry.ShardName) (apiconnect.ViewServiceClient, error) {
	if service, found := c.services.Load(viewShard{address, shard}); found {
		return service.(apiconnect.ViewServiceClient), nil
	}
	key, err := authenticateView(ctx, c.Log, address, shard)
	if err != nil {
		return nil, err
	}
	target := transport.Target{Address: address, PublicKey: key}
	service := newServiceClient(transport.NewHTTPClient(c.Log.GetCertificate(), target), target.GetURL(), c.maxRowsBytes)
	c.services.Store(viewShard{address, shard}, service)
	return service, nil
}

func callView[Response any](ctx context.Context, c *Client, address string, query Query, deadline time.Time, call Call[Response]) (*Response, error) {
	connectCtx, cancelConnect := context.WithDeadline(ctx, deadline.Add(refusalTimeout))
	defer cancelConnect()
	callCtx, cancel := transport.WithResponseTimeout(ctx, time.Until(deadline)+refusalTimeout)
	defer cancel(nil)
	for _, shard := range query.otherShards {
		if _, err := c.getService(connectCtx, address, shard); err != nil {
			return nil, err
		}
	}
	service, err := c.getService(connectCtx, address, query.Shard)
	if err != nil {
		return nil, err
	}
	response, err := callUntilDeadline(callCtx, service, query, deadline, call)
	if err == nil {
		err = query.History.checkView(ctx, c, viewShard{address, query.Shard}, response.Header())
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

// authenticateView returns the TLS key of the server at address, if a replica confirms that it may read the shard.
func authenticateView(ctx context.Context, logClient *client.Client, address string, shard entry.ShardName) (entry.PublicKey, error) {
	conn, err := transport.Dial(ctx, logClient.GetCertificate(), transport.Target{Address: address, Unauthenticated: true}, transport.ProtocolTail)
	if err != nil {
		return entry.PublicKey{}, newUnreachableError(address, err)
	}
	defer conn.Close()
	key := conn.Peer.PublicKey
	request := &api.CheckReadPermissionRequest{Shard: string(shard), PublicKey: key[:], Address: conn.Peer.Address.String()}
	_, err = client.CallReplicas(ctx, logClient, shard, func(ctx context.Context, endpoint client.Endpoint) (any, error) {
		return transport.NewReadClient(endpoint.HTTPClient, endpoint.URL).CheckReadPermission(ctx, connect.NewRequest(request))
	})
	if err != nil {
		return key, fmt.Errorf("check the key of view %s: %w", address, err)
	}
	return key, nil
}
