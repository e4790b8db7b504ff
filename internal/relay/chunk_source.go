package relay

import (
	"context"
	"crypto/tls"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// pingInterval is the age at which a request for a chunk is late, and the least time between two pings of a relay.
	// A late request alone shows no fault, since a relay may be waiting for the relays above it.
	pingInterval = 500 * time.Millisecond
	// pingTimeout is how long a pinged relay may send nothing.
	pingTimeout = 1500 * time.Millisecond
)

// chunkSource is a relay or a replica of one Download.
type chunkSource struct {
	service apiconnect.SnapshotServiceClient
	timeout time.Duration
	// requestCount is the number of open requests.
	requestCount atomic.Int32
	hasFailed    atomic.Bool
	failed       wait.Event

	// httpClient and url are set for a relay.
	httpClient *http.Client
	url        string
	pings      rate.Sometimes
}

func newRelaySource(certificate *tls.Certificate, target transport.Target) *chunkSource {
	// The connection closes by itself once it is idle.
	httpClient := transport.NewHTTPClient(certificate, target)
	return &chunkSource{
		service: transport.NewSnapshotClient(httpClient, target.GetURL()), timeout: relayChunkTimeout,
		httpClient: httpClient, url: target.GetURL(), pings: rate.Sometimes{Interval: pingInterval},
	}
}

// findWorkingSource returns the first of sources that has not failed, or nil.
func findWorkingSource(sources []*chunkSource) *chunkSource {
	for _, source := range sources {
		if !source.hasFailed.Load() {
			return source
		}
	}
	return nil
}

// isRelay accepts nil.
func (s *chunkSource) isRelay() bool { return s != nil && s.httpClient != nil }

func (s *chunkSource) markFailed() {
	s.hasFailed.Store(true)
	s.failed.Fire()
}

func (s *chunkSource) startPingIfDue() {
	if s.isRelay() && !s.hasFailed.Load() {
		s.pings.Do(func() { go s.pingRelay() })
	}
}

// pingRelay accepts any response. On a slow link the answer waits behind chunks, so their bytes count too.
func (s *chunkSource) pingRelay() {
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, s.url, nil)
	if err != nil {
		s.markFailed()
	} else if response, err := s.httpClient.Do(request); err == nil {
		response.Body.Close()
	} else if !transport.HasReceivedSince(s.httpClient, startTime) {
		s.markFailed()
	}
}
