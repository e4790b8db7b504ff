package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// handshakeTimeout bounds a TCP connect and a TLS handshake, on both sides.
	handshakeTimeout = 20 * time.Second
	// idleTimeout closes a client's unused HTTP connection; a server waits twice as long.
	idleTimeout = time.Minute
	// pingTimeout is how long an HTTP/2 connection may be silent before a ping, and after it.
	pingTimeout = 5 * time.Second
)

// Target is a server, and how to authenticate it.
type Target struct {
	// Address is a host and port.
	Address string
	// PublicKey is the key that the server must present.
	PublicKey entry.PublicKey
	// Authorities, if set, must also have issued the server's certificate.
	Authorities *x509.CertPool
	// Unauthenticated accepts any server. Use it only to fetch data that is
	// verified afterwards, and never to send a record.
	Unauthenticated bool
}

func (t Target) verifyServer(state tls.ConnectionState) error {
	if t.Unauthenticated {
		return nil
	}
	peer := newPeer(&state, "")
	if peer.PublicKey != t.PublicKey || peer.PublicKey == (entry.PublicKey{}) {
		return fmt.Errorf("the server at %s presented key %s, expected %s", t.Address, peer.PublicKey, t.PublicKey)
	}
	if t.Authorities == nil {
		return nil
	}
	if err := peer.VerifyChain(t.Authorities); err != nil {
		return fmt.Errorf("the certificate of the server at %s: %w", t.Address, err)
	}
	return nil
}

// newTLSConfig returns the client side of a handshake. certificate may be nil.
func (t Target) newTLSConfig(certificate *tls.Certificate) *tls.Config {
	config := &tls.Config{
		MinVersion: tls.VersionTLS13,
		// Servers are identified by key, not by host name; VerifyConnection does the check.
		InsecureSkipVerify:          true,
		VerifyConnection:            t.verifyServer,
		DynamicRecordSizingDisabled: true,
	}
	if certificate != nil {
		config.Certificates = []tls.Certificate{*certificate}
	}
	return config
}

// Dial opens a framed stream to target. ctx bounds only the handshake.
func Dial(ctx context.Context, certificate *tls.Certificate, target Target, protocol Protocol) (*Conn, error) {
	config := target.newTLSConfig(certificate)
	config.NextProtos = []string{string(protocol)}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", target.Address)
	if err != nil {
		return nil, err
	}
	tlsConn := tls.Client(&socket{Conn: conn}, config)
	err = tlsConn.HandshakeContext(ctx)
	if err == nil && tlsConn.ConnectionState().NegotiatedProtocol != string(protocol) {
		err = fmt.Errorf("the server at %s does not offer protocol %s", target.Address, protocol)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return newTLSStream(tlsConn)
}

// NewHTTPClient returns a client with its own HTTP/2 connection to target, for
// requests under target.GetURL(). Release it with CloseIdleConnections.
func NewHTTPClient(certificate *tls.Certificate, target Target) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	return &http.Client{
		Transport: &http.Transport{
			Protocols:           &protocols,
			HTTP2:               &http.HTTP2Config{SendPingTimeout: pingTimeout, PingTimeout: pingTimeout, MaxReadFrameSize: 1 << 20},
			DialContext:         (&net.Dialer{Timeout: handshakeTimeout}).DialContext,
			TLSClientConfig:     target.newTLSConfig(certificate),
			TLSHandshakeTimeout: handshakeTimeout,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// GetURL returns the base URL of the target's HTTP API.
func (t Target) GetURL() string { return "https://" + t.Address }
