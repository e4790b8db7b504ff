// Package transporttest starts loopback servers and clients that end with their test.
package transporttest

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// NewCertificate returns a self-signed certificate of signer's key.
func NewCertificate(t testing.TB, signer *entry.Signer) *tls.Certificate {
	t.Helper()
	certificate, err := transport.NewCertificate(signer.GetPrivateKey())
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}

// Listen returns a listener on a free loopback port.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

// StartServer serves handler and streams under signer's key.
func StartServer(t testing.TB, signer *entry.Signer, handler http.Handler, streams map[transport.Protocol]transport.StreamHandler) transport.Target {
	t.Helper()
	certificate, listener := NewCertificate(t, signer), Listen(t)
	server := transport.Server{GetCertificate: func() *tls.Certificate { return certificate }, Handler: handler, Streams: streams}
	stopped := make(chan error, 1)
	go func() { stopped <- server.Serve(t.Context(), listener) }()
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Errorf("Serve: %v", err)
		}
	})
	return transport.Target{Address: listener.Addr().String(), PublicKey: signer.GetPublicKey()}
}

// NewHTTPClient returns a client of target that presents signer's key.
func NewHTTPClient(t testing.TB, signer *entry.Signer, target transport.Target) *http.Client {
	t.Helper()
	client := transport.NewHTTPClient(NewCertificate(t, signer), target)
	t.Cleanup(client.CloseIdleConnections)
	return client
}
