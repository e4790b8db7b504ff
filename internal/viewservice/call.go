package viewservice

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

const (
	// hedgeDelay is how long CallViews waits for one view before it also asks the next.
	hedgeDelay = 300 * time.Millisecond
	// refusalTimeout is how long after its deadline a call still waits for the view's refusal.
	refusalTimeout = 2 * time.Second
)

// Query is a read of one shard.
type Query struct {
	Shard       entry.ShardName
	MinPosition uint64
	// Deadline ends the view's wait for MinPosition.
	Deadline time.Time
}

// Call makes one request to a view.
type Call[Response any] func(context.Context, apiconnect.ViewServiceClient, *api.ViewQuery) (*connect.Response[Response], error)

// CallViews returns the first answer of the views at addresses, of which there is at
// least one. It adds the next view when one fails or is slow. Answers carry no proof,
// so a view is asked only if its TLS key has the read permission in the shard.
func CallViews[Response any](ctx context.Context, logClient *client.Client, addresses []string, query Query, call Call[Response]) (*Response, error) {
	ctx, cancel := context.WithDeadline(ctx, query.Deadline.Add(refusalTimeout))
	defer cancel()
	type answer struct {
		response *Response
		err      error
	}
	answers := make(chan answer, len(addresses))
	var failure error
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var hedge <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			go func() {
				response, err := callView(ctx, logClient, address, query, call)
				answers <- answer{response, err}
			}()
			startedCount, hedge = startedCount+1, time.After(hedgeDelay)
		}
		select {
		case <-hedge:
		case result := <-answers:
			if result.err == nil {
				return result.response, nil
			}
			if failedCount++; rankFailure(result.err) > rankFailure(failure) {
				failure = result.err
			}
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

func callView[Response any](ctx context.Context, logClient *client.Client, address string, query Query, call Call[Response]) (*Response, error) {
	key, err := authenticateView(ctx, logClient, address, query.Shard)
	if err != nil {
		return nil, err
	}
	target := transport.Target{Address: address, PublicKey: key}
	httpClient := transport.NewHTTPClient(logClient.GetCertificate(), target)
	defer httpClient.CloseIdleConnections()
	waitTime := min(max(time.Until(query.Deadline).Milliseconds(), 1), math.MaxUint32)
	response, err := call(ctx, transport.NewViewClient(httpClient, target.GetURL()),
		&api.ViewQuery{Shard: string(query.Shard), MinPosition: query.MinPosition, WaitMs: uint32(waitTime)})
	if coded, isCoded := errors.AsType[*entry.Error](err); isCoded {
		return nil, fmt.Errorf("view %s: %w", address, coded)
	} else if err != nil {
		return nil, newUnreachableError(address, err)
	}
	return response.Msg, nil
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
