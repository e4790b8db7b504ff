package transport

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// timeoutHeader is where the Connect protocol tells a server the caller's deadline.
const timeoutHeader = "Connect-Timeout-Ms"

// responseTimeout is the state of one WithResponseTimeout.
type responseTimeout struct {
	deadline time.Time
	// openBodies has an *observedBody as each key.
	openBodies sync.Map
	// closedAt is when the latest of those was closed.
	closedAt atomic.Pointer[time.Time]
}

type responseTimeoutKey struct{}

// WithResponseTimeout returns a context that ends after timeout, with context.DeadlineExceeded as its cause. If the
// response to a request of a NewHTTPClient is then still arriving, it ends once that connection has delivered nothing for timeout.
func WithResponseTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelCauseFunc) {
	state := &responseTimeout{deadline: time.Now().Add(timeout)}
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, responseTimeoutKey{}, state))
	timer := time.AfterFunc(timeout, func() {
		for remaining := timeout; remaining > 0 && ctx.Err() == nil; wait.Sleep(ctx, remaining) {
			remaining = time.Until(state.getProgressTime().Add(timeout))
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func(cause error) {
		timer.Stop()
		cancel(cause)
	}
}

// getProgressTime returns when a response that outlasts the deadline last advanced, or the zero time.
func (t *responseTimeout) getProgressTime() (latest time.Time) {
	for body := range t.openBodies.Range {
		if readAt := *body.(*observedBody).transport.readAt.Load(); readAt.After(latest) {
			latest = readAt
		}
	}
	if closedAt := t.closedAt.Load(); closedAt != nil && closedAt.After(t.deadline) && closedAt.After(latest) {
		latest = *closedAt
	}
	return latest
}

// observedTransport records the progress of its connection, on which a response can wait behind others.
type observedTransport struct {
	*http.Transport
	readAt atomic.Pointer[time.Time]
}

// HasReceivedSince reports whether any response to a NewHTTPClient has made progress after since.
func HasReceivedSince(client *http.Client, since time.Time) bool {
	readAt := client.Transport.(*observedTransport).readAt.Load()
	return readAt != nil && readAt.After(since)
}

// RoundTrip implements http.RoundTripper.
func (t *observedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	timeout, _ := request.Context().Value(responseTimeoutKey{}).(*responseTimeout)
	// A request after the deadline must not extend it, or a caller that retries would never end.
	isTimed := timeout != nil && time.Now().Before(timeout.deadline)
	if deadline, hasDeadline := request.Context().Deadline(); isTimed && (!hasDeadline || deadline.After(timeout.deadline)) {
		request = request.Clone(request.Context())
		request.Header.Set(timeoutHeader, strconv.FormatInt(max(time.Until(timeout.deadline).Milliseconds(), 1), 10))
	}
	response, err := t.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	body := &observedBody{ReadCloser: response.Body, transport: t}
	if t.readAt.Store(new(time.Now())); isTimed && response.StatusCode == http.StatusOK {
		body.timeout = timeout
		timeout.openBodies.Store(body, nil)
	}
	response.Body = body
	return response, nil
}

type observedBody struct {
	io.ReadCloser
	transport *observedTransport
	// timeout is nil unless the body extends one.
	timeout *responseTimeout
}

// Read implements io.Reader.
func (b *observedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.transport.readAt.Store(new(time.Now()))
	}
	return count, err
}

// Close implements io.Closer.
func (b *observedBody) Close() error {
	if b.timeout != nil {
		b.timeout.closedAt.Store(new(time.Now()))
		b.timeout.openBodies.Delete(b)
	}
	return b.ReadCloser.Close()
}
