package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func newLibraryCertificate() *tls.Certificate {
	_, key, _ := ed25519.GenerateKey(nil)
	return testutil.Must(NewCertificate(key))
}

// startGatedServer returns the address of a server that sends each append stream's caller to accepted, and holds the stream open.
func startGatedServer(t *testing.T, gate *LevelGate, accepted chan<- Peer) string {
	certificate, listener := newLibraryCertificate(), testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	server := Server{
		GetCertificate: func() *tls.Certificate { return certificate }, LevelGate: gate,
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		Streams: map[Protocol]StreamHandler{ProtocolAppend: func(_ context.Context, conn *Conn) error {
			accepted <- conn.Peer
			_, _, err := conn.ReadHeader()
			return err
		}},
	}
	result := make(chan error)
	go func() { result <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-result) })
	return listener.Addr().String()
}

func TestRequiredLevelEndsOnlyTheStreamsOfOutdatedClients(t *testing.T) {
	var gate LevelGate
	accepted, certificate := make(chan Peer, 1), newLibraryCertificate()
	address := startGatedServer(t, &gate, accepted)
	dialWithoutLevel := func() *tls.Conn {
		config := Target{Unauthenticated: true}.newTLSConfig(certificate)
		config.NextProtos = ProtocolAppend.listVersions()
		conn := testutil.Must(tls.Dial("tcp", address, config))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	outdated := dialWithoutLevel()
	outdatedPeer := <-accepted
	current := testutil.Must(Dial(t.Context(), newLibraryCertificate(), Target{Address: address, Unauthenticated: true}, ProtocolAppend))
	defer current.Close()
	currentPeer := <-accepted
	if clients := gate.ListOutdatedClients(); len(clients) != 1 || clients[0].PublicKey != outdatedPeer.PublicKey {
		t.Errorf("the outdated clients are %v, expected only key %s", clients, outdatedPeer.PublicKey)
	}

	gate.SetRequiredLevel(entry.LatestFeatureLevel)
	if _, err := outdated.Read(make([]byte, 1)); err == nil || currentPeer.caller.ctx.Err() != nil {
		t.Errorf("the outdated stream has error %v and the current one %v, expected only the first to end", err, currentPeer.caller.ctx.Err())
	}
	if frame, _ := io.ReadAll(dialWithoutLevel()); !strings.Contains(string(frame), string(entry.CodeUnsupportedVersion)) {
		t.Errorf("a new outdated stream received %q, expected %s", frame, entry.CodeUnsupportedVersion)
	}
}

func TestRequiredLevelRefusesOnlyTheRequestsOfOutdatedClients(t *testing.T) {
	var gate LevelGate
	gate.SetRequiredLevel(entry.LatestFeatureLevel)
	address := startGatedServer(t, &gate, nil)
	for name, test := range map[string]struct {
		certificate *tls.Certificate
		header      string
		isRefused   bool
	}{
		"generic client":          {},
		"stated earlier level":    {header: "1", isRefused: true},
		"library without a level": {certificate: newLibraryCertificate(), isRefused: true},
		"library with a level":    {certificate: newLibraryCertificate(), header: strconv.Itoa(int(entry.LatestFeatureLevel))},
		"level above a byte":      {certificate: newLibraryCertificate(), header: "257"},
		"level that is no number": {certificate: newLibraryCertificate(), header: "two", isRefused: true},
	} {
		request := testutil.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address, nil))
		request.Header.Set(featureLevelHeader, test.header)
		sender := http.Transport{TLSClientConfig: Target{Unauthenticated: true}.newTLSConfig(test.certificate), DisableKeepAlives: true}
		response, err := sender.RoundTrip(request)
		testutil.RequireNoError(t, err)
		body := testutil.Must(io.ReadAll(response.Body))
		testutil.RequireNoError(t, response.Body.Close())
		if strings.Contains(string(body), string(entry.CodeUnsupportedVersion)) != test.isRefused {
			t.Errorf("%s: the response is %q, expected a refusal: %t", name, body, test.isRefused)
		}
	}
}
