package viewsource

import (
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxBodyPieceBytes occupies a link of 100 MB/s for a third of a millisecond.
	maxBodyPieceBytes = 32 << 10
	// maxBodyBurstBytes makes up for the late wake-ups of a busy machine.
	maxBodyBurstBytes = 8 * maxBodyPieceBytes
)

// pacedTransport sends each request's body at bytesPerSecond. A whole chunk at once would queue
// ahead of the log's pages on the machine's link.
type pacedTransport struct {
	transport      http.RoundTripper
	bytesPerSecond int64
}

// paceClient returns client itself if bytesPerSecond is 0.
func paceClient(client *http.Client, bytesPerSecond int64) *http.Client {
	if bytesPerSecond == 0 {
		return client
	}
	paced := *client
	paced.Transport = pacedTransport{client.Transport, bytesPerSecond}
	return &paced
}

// RoundTrip implements http.RoundTripper.
func (t pacedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.ContentLength > maxBodyPieceBytes {
		request = request.WithContext(request.Context())
		body := &pacedBody{ReadCloser: request.Body, ctx: request.Context(), limiter: rate.NewLimiter(rate.Limit(t.bytesPerSecond), maxBodyBurstBytes)}
		body.limiter.AllowN(time.Now(), maxBodyBurstBytes)
		request.Body = body
	}
	return t.transport.RoundTrip(request)
}

// pacedBody starts without a burst.
type pacedBody struct {
	io.ReadCloser
	ctx     context.Context
	limiter *rate.Limiter
}

// Read implements io.Reader.
func (b *pacedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), maxBodyPieceBytes)])
	wait.Sleep(b.ctx, b.limiter.ReserveN(time.Now(), count).Delay())
	return count, err
}
