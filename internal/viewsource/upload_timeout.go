package viewsource

import (
	"context"
	"io"
	"net/http"
	"time"
)

// withUploadTimeout returns a context that ends once the returned copy of client has sent nothing for requestTimeout.
func withUploadTimeout(ctx context.Context, client *http.Client) (context.Context, *http.Client, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
	timed := *client
	timed.Transport = timedTransport{client.Transport, timer}
	return ctx, &timed, func() {
		timer.Stop()
		cancel(nil)
	}
}

// timedTransport restarts timer whenever transport takes a piece of a request's body.
type timedTransport struct {
	transport http.RoundTripper
	timer     *time.Timer
}

// RoundTrip implements http.RoundTripper.
func (t timedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.WithContext(request.Context())
	request.Body = timedBody{request.Body, t.timer}
	return t.transport.RoundTrip(request)
}

type timedBody struct {
	io.ReadCloser
	timer *time.Timer
}

// Read implements io.Reader.
func (b timedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), maxBodyPieceBytes)])
	if count > 0 {
		b.timer.Reset(requestTimeout)
	}
	return count, err
}
