package transport_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// silentNetwork completes no dial.
type silentNetwork struct{ dialCount atomic.Int64 }

func (n *silentNetwork) Dial(ctx context.Context, _ *tls.Certificate, _ string) (net.Conn, error) {
	n.dialCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func (*silentNetwork) Listen(context.Context, string) (net.Listener, error) {
	return nil, net.ErrClosed
}

func sendRequest(ctx context.Context, client *http.Client, target transport.Target) error {
	response, err := client.Do(testutil.Must(http.NewRequestWithContext(ctx, http.MethodGet, target.GetURL(), nil)))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestRequestsToASilentServerShareOneDial(t *testing.T) {
	network, original := &silentNetwork{}, transport.Network
	transport.Network = network
	defer func() { transport.Network = original }()
	testutil.RunBubble(t, func(t *testing.T) {
		target := transport.Target{Address: "127.0.0.1:1"}
		client := transport.NewHTTPClient(nil, target)
		for range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			if err := sendRequest(ctx, client, target); err == nil {
				t.Error("the request succeeded, expected a timeout")
			}
			cancel()
		}
		if count := network.dialCount.Load(); count != 1 {
			t.Errorf("the requests started %d dials, expected 1", count)
		}
		time.Sleep(time.Minute)
	})
}

func TestRequestsBeyondTheStreamsOfAConnectionOpenAnother(t *testing.T) {
	// A connection has 1,000 streams.
	const requestCount = 1100
	var arrivals, requests sync.WaitGroup
	arrivals.Add(requestCount)
	target := transporttest.StartServer(t, entry.GenerateSigner(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		arrivals.Done()
		arrivals.Wait()
	}), nil)
	client := transporttest.NewHTTPClient(t, entry.GenerateSigner(), target)
	ctx, cancel := context.WithTimeout(t.Context(), testutil.WaitTimeout)
	defer cancel()
	for range requestCount {
		requests.Go(func() {
			if err := sendRequest(ctx, client, target); err != nil {
				t.Error(err)
			}
		})
	}
	requests.Wait()
}
