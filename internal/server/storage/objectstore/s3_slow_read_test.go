package objectstore

import (
	"context"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// slowTransport answers in memory, with one byte after each interval.
type slowTransport struct{ interval time.Duration }

func (s slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	return &http.Response{StatusCode: http.StatusPartialContent, Header: header, Body: slowBody{request.Context(), s.interval}, Request: request}, nil
}

type slowBody struct {
	ctx      context.Context
	interval time.Duration
}

func (b slowBody) Read(buffer []byte) (int, error) {
	if !wait.Sleep(b.ctx, b.interval) {
		return 0, context.Cause(b.ctx)
	}
	return copy(buffer, "x"), nil
}

func (slowBody) Close() error { return nil }

func TestReadTimesOutOnlyWithoutProgress(t *testing.T) {
	setEnvironmentKey(t, "test-key", "test-secret")
	for _, interval := range []time.Duration{requestTimeout / 2, 2 * requestTimeout} {
		testutil.RunBubble(t, func(t *testing.T) {
			bucket := testutil.Must(newS3Bucket(testutil.Must(url.Parse("s3://bucket/archive?endpoint=https://store.invalid&region=nl")), slowTransport{interval}))
			data, err := bucket.ReadRange(t.Context(), "a/object", 0, 5)
			if isExpected := interval < requestTimeout; (err == nil && string(data) == "xxxxx") != isExpected {
				t.Errorf("with a byte every %s, the read returns %q and error %v; success is expected: %t", interval, data, err, isExpected)
			}
		})
	}
}
