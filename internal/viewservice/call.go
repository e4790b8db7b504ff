package viewservice

import (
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
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// refusalTimeout is how long after its deadline a call still waits for the view's refusal.
const refusalTimeout = 2 * time.Second

// Client calls views, and keeps its connections to them. It is safe for concurrent use.
type Client struct {
	Log *client.Client
	// Timeout bounds a view's wait for a position.
	Timeout time.Duration
	// connections maps a connectionKey to its *viewConnection. Idle connections close by themselves.
	connections sync.Map
	// routes maps a shard's name to its *route.
	routes sync.Map
	// maxRowsBytes, unless 0, replaces maxRowsResponseBytes.
	maxRowsBytes int
}

// Query is a read of one shard.
type Query struct {
	// Addresses lists at least one view.
	Addresses   []string
	Shard       entry.ShardName
	MinPosition uint64
	// History, if not nil, rejects the answer of a view whose history the shard has abandoned.
	History *HistoryCheck
	// onlyIfCurrent is that of api.ViewQuery.
	onlyIfCurrent bool
	// otherShards are further shards that the answer covers, so the view's key must be able to read them too.
	otherShards []entry.ShardName
}

// Call makes one request to a view.
type Call[Response any] func(context.Context, apiconnect.ViewServiceClient, *api.ViewQuery) (*connect.Response[Response], error)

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

func callView[Response any](ctx context.Context, c *Client, address string, query Query, deadline time.Time, call Call[Response]) (*Response, error) {
	callCtx, cancel := transport.WithResponseTimeout(ctx, time.Until(deadline)+refusalTimeout)
	defer cancel(nil)
	var conn atomic.Pointer[net.Conn]
	conn.Store(new(net.Conn))
	callCtx = httptrace.WithClientTrace(callCtx, &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { conn.Store(&info.Conn) }})
	connection := c.getConnection(address, query)
	response, err := callUntilDeadline(callCtx, connection.service, query, deadline, call)
	for index, shard := range append([]entry.ShardName{query.Shard}, query.otherShards...) {
		if err == nil {
			err = query.History.checkView(ctx, c, viewShard{*conn.Load(), shard}, response.Header(), index)
		}
	}
	if coded, isCoded := errors.AsType[*entry.Error](err); isCoded {
		return nil, fmt.Errorf("view %s: %w", address, coded)
	} else if err != nil && errors.Is(context.Cause(callCtx), context.DeadlineExceeded) {
		return nil, entry.Errorf(entry.CodeUnavailable, "no answer from a view at %s within the timeout; it may be paused, overloaded or unreachable", address)
	} else if err != nil {
		return nil, newUnreachableError(address, err)
	}
	if query.onlyIfCurrent {
		connection.renewAuthorization()
	}
	return response.Msg, nil
}

// callUntilDeadline repeats a call that the view refuses after maxWait.
func callUntilDeadline[Response any](ctx context.Context, service apiconnect.ViewServiceClient, query Query, deadline time.Time, call Call[Response]) (*connect.Response[Response], error) {
	for {
		startTime, waitTime := time.Now(), min(max(time.Until(deadline), time.Millisecond), maxWait)
		response, err := call(ctx, service,
			&api.ViewQuery{Shard: string(query.Shard), MinPosition: query.MinPosition, WaitMs: uint32(waitTime.Milliseconds()), OnlyIfCurrent: query.onlyIfCurrent})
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
