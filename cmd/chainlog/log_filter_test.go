package main

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// lineChannel is an io.Writer that drops the lines that exceed its capacity.
type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	select {
	case c <- string(line):
	default:
	}
	return len(line), nil
}

func TestLogOmitsTheBytesAfterAResponse(t *testing.T) {
	const payload = "consignee"
	lines := make(lineChannel, 1024)
	defer log.SetOutput(log.Writer())
	log.SetOutput(responseLogFilter{lines})
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		if connection, _, err := http.NewResponseController(response).Hijack(); err == nil {
			_, _ = io.WriteString(connection, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"+payload)
			_ = connection.Close()
		}
	}))
	defer server.Close()
	// net/http logs nothing if it does not keep the connection, as after a late report of its write.
	for line := ""; !strings.Contains(line, unsolicitedResponseMessage); {
		response, err := server.Client().Do(testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)))
		if err == nil {
			testutil.RequireNoError(t, response.Body.Close())
		}
		select {
		case line = <-lines:
		case <-time.After(100 * time.Millisecond):
		}
		if strings.Contains(line, payload) {
			t.Fatalf("the log has the payload: %s", line)
		}
	}
}
