package viewsource

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// echoTransport answers with the request's body.
type echoTransport struct{}

func (echoTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: request.Body}, nil
}

func TestPacedClientSendsABodyUnchangedAtItsRate(t *testing.T) {
	body := bytes.Repeat([]byte("0123456789abcdef"), 1<<16)
	for bytesPerSecond, expected := range map[int64]time.Duration{0: 0, 1 << 20: time.Second} {
		testutil.RunBubble(t, func(t *testing.T) {
			start, request := time.Now(), testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://replica.invalid", bytes.NewReader(body)))
			response, err := paceClient(&http.Client{Transport: echoTransport{}}, bytesPerSecond).Do(request)
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			if sent := testutil.Must(io.ReadAll(response.Body)); !bytes.Equal(sent, body) || (time.Since(start)-expected).Abs() > expected/20 {
				t.Errorf("at %d bytes/s, %d bytes took %s; expected %d in %s", bytesPerSecond, len(sent), time.Since(start), len(body), expected)
			}
		})
	}
}
