package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// A retried or hedged attempt starts after the background update has reached its position.
func TestOvertakenRegistryUpdateDoesNotWaitForAFurtherEntry(t *testing.T) {
	log := logtest.NewCountry(t, "nl", "127.0.0.1:1").Registry
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		t.Error("the update asked for an entry after the requested position")
	}))
	defer server.Close()
	overtaken := &country{name: entry.GetRegistryName("nl"), registryID: log.ID}
	overtaken.current.Store(&registrySnapshot{log: verifier.RegistryLog{Head: log.GetHead()}, verifierState: log.CopyVerifier().EncodeState()})
	testutil.RequireNoError(t, overtaken.updateFrom(t.Context(), Endpoint{HTTPClient: server.Client(), URL: server.URL}, log.GetPosition()))
}

func TestPollOfASilentRegistrySourceEndsWithItsPeriod(t *testing.T) {
	log := logtest.NewCountry(t, "nl", "127.0.0.1:1").Registry
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
		<-request.Context().Done()
	}))
	defer server.Close()
	following := &country{cluster: &cluster{root: &Client{ctx: t.Context()}}, name: entry.GetRegistryName("nl"), registryID: log.ID}
	following.current.Store(&registrySnapshot{log: verifier.RegistryLog{Head: log.GetHead()}})
	source := Endpoint{HTTPClient: server.Client(), URL: server.URL}
	testutil.RequireNoError(t, following.pollSource(source, 5*registryPollInterval))
	if count := requestCount.Load(); count != 1 {
		t.Errorf("the source got %d requests, expected 1", count)
	}
	server.Close()
	if following.pollSource(source, time.Minute) == nil {
		t.Error("the poll of a closed source returned no error")
	}
}
