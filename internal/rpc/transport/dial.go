package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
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
	// pingDelay is how long an HTTP/2 connection may be silent before a ping. It exceeds the default
	// interval of staleness confirmations, whose connections therefore need none.
	pingDelay = 12 * time.Second
	// pingTimeout bounds the wait for the answer.
	pingTimeout = 5 * time.Second
	// maxResponseFrameBytes lets a slow link show progress, since HTTP/2 delivers only whole frames.
	maxResponseFrameBytes = 64 << 10
)

var (
	errWrongKey           = errors.New("wrong key")
	errInvalidCertificate = errors.New("invalid certificate")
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
	// Locator, if set, looks for the server elsewhere when Address fails.
	Locator *Locator
}

func (t Target) verifyServer(state tls.ConnectionState) error {
	if t.Unauthenticated {
		return nil
	}
	return t.VerifyPeer(newPeer(&state, ""))
}

// VerifyPeer checks that the server of a completed handshake has the target's key and a certificate of its authorities.
func (t Target) VerifyPeer(peer Peer) error {
	if peer.PublicKey != t.PublicKey || peer.PublicKey == (entry.PublicKey{}) {
		return fmt.Errorf("%w: the server at %s presented key %s, expected %s", errWrongKey, t.Address, peer.PublicKey, t.PublicKey)
	}
	if t.Authorities == nil {
		return nil
	}
	if err := peer.VerifyChain(t.Authorities); err != nil {
		return fmt.Errorf("%w of the server at %s: %w", errInvalidCertificate, t.Address, err)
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

// connector opens TLS connections for one client.
type connector struct {
	// certificate may be nil.
	certificate *tls.Certificate
	newClient   func(net.Conn) *tls.Conn
}

func (c connector) connectToTarget(ctx context.Context, target Target) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if target.Locator != nil && !target.Unauthenticated {
		return target.Locator.connectTLS(ctx, target, c)
	}
	return c.connectToAddress(ctx, target.Address)
}

func (c connector) connectToAddress(ctx context.Context, address string) (*tls.Conn, error) {
	conn, err := Network.Dial(ctx, c.certificate, address)
	if err != nil {
		return nil, err
	}
	return completeHandshake(ctx, c.newClient(conn))
}

func completeHandshake(ctx context.Context, conn *tls.Conn) (*tls.Conn, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.NetConn().Close()
		return nil, err
	}
	return conn, nil
}

// Dial opens a framed stream to target. ctx bounds only the handshake.
func Dial(ctx context.Context, certificate *tls.Certificate, target Target, protocol Protocol) (*Conn, error) {
	config := target.newTLSConfig(certificate)
	config.NextProtos = append(protocol.listVersions(), ownFeatureLevelName)
	newClient := func(conn net.Conn) *tls.Conn { return tls.Client(&socket{Conn: conn}, config) }
	tlsConn, err := connector{certificate, newClient}.connectToTarget(ctx, target)
	if err != nil {
		return nil, err
	}
	switch negotiated := Protocol(tlsConn.ConnectionState().NegotiatedProtocol); negotiated {
	case protocol:
	case "":
		err = fmt.Errorf("the server at %s does not offer protocol %s", target.Address, protocol)
	default:
		err = newVersionError(protocol, negotiated, target.Address)
	}
	if err != nil {
		tlsConn.NetConn().Close()
		return nil, err
	}
	return newTLSStream(tlsConn)
}

// NewHTTPClient returns a client with its own HTTP/2 connection to target, for
// requests under target.GetURL(). Release it with CloseIdleConnections.
func NewHTTPClient(certificate *tls.Certificate, target Target) *http.Client {
	return newHTTPClient(certificate, target, nil)
}

// NewAuthorizingClient is NewHTTPClient for an address with several possible keys, as behind a load balancer.
// A connection carries no request until authorize has accepted its server.
func NewAuthorizingClient(certificate *tls.Certificate, address string, authorize func(Peer) error) *http.Client {
	return newHTTPClient(certificate, Target{Address: address, Unauthenticated: true}, authorize)
}

func newHTTPClient(certificate *tls.Certificate, target Target, authorize func(Peer) error) *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	config := target.newTLSConfig(certificate)
	config.NextProtos = []string{"h2", ownFeatureLevelName}
	config.ServerName, _, _ = net.SplitHostPort(target.Address) // The dial reports an invalid address.
	newClient := func(conn net.Conn) *tls.Conn { return tls.Client(conn, config) }
	return &http.Client{
		Transport: &observedTransport{Transport: &http.Transport{
			Protocols: &protocols,
			HTTP2:     &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingTimeout, MaxReadFrameSize: maxResponseFrameBytes},
			DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
				conn, err := connector{certificate, newClient}.connectToTarget(ctx, target)
				if err != nil || authorize == nil {
					return conn, err
				}
				if err := authorize(newPeer(new(conn.ConnectionState()), conn.RemoteAddr().String())); err != nil {
					conn.NetConn().Close()
					return nil, err
				}
				return conn, nil
			},
			// A dial outlasts its request, so each request to a paused server would otherwise hold a descriptor for
			// handshakeTimeout. A connection that has ended, or has no free stream, does not count.
			MaxConnsPerHost:    1,
			IdleConnTimeout:    idleTimeout,
			DisableCompression: true,
		}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// GetURL returns the base URL of the target's HTTP API.
func (t Target) GetURL() string { return "https://" + t.Address }
