package client

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testutil"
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
