package transport

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// Peer is the other end of a connection.
type Peer struct {
	// PublicKey is the Ed25519 key whose possession the handshake proved. It is
	// zero if the peer presented no certificate, or one with another type of key.
	PublicKey entry.PublicKey
	// Certificates is the chain that the peer presented, leaf first and unverified.
	Certificates []*x509.Certificate
	// Address is the remote IP address.
	Address netip.Addr
	// FeatureLevel is the highest that a caller supports. It is 0 for a generic HTTP client that states none.
	FeatureLevel entry.FeatureLevel

	// caller is set if the peer connected to a Server.
	caller *caller
}

func newPeer(state *tls.ConnectionState, remoteAddress string) Peer {
	// The listeners and dialers are TCP, so the address always parses.
	address, _ := netip.ParseAddrPort(remoteAddress)
	peer := Peer{Certificates: state.PeerCertificates, Address: address.Addr().Unmap()}
	if len(peer.Certificates) > 0 {
		if key, ok := peer.Certificates[0].PublicKey.(ed25519.PublicKey); ok {
			peer.PublicKey = entry.PublicKey(key)
		}
	}
	return peer
}

// NewAuthorityPool returns the trust anchors for a registry's CA certificates, in DER. One that does not parse is ignored.
//
// An anchor is a name and a key, trusted for as long as it is listed. So an expired CA can issue the
// certificates with which it is replaced, and any CA can certify its successor.
func NewAuthorityPool(certificates [][]byte) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, encoded := range certificates {
		if certificate, err := x509.ParseCertificate(encoded); err == nil {
			certificate.NotAfter, certificate.MaxPathLen = GetMaxExpiry(), -1
			pool.AddCert(certificate)
		}
	}
	return pool
}

// GetMaxExpiry returns the date that RFC 5280 section 4.1.2.5 reserves for a certificate without an expiry.
func GetMaxExpiry() time.Time { return time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC) }

// VerifyChain checks that the peer's certificate is valid now and chains to one of authorities.
func (p Peer) VerifyChain(authorities *x509.CertPool) error {
	if len(p.Certificates) == 0 {
		return errors.New("the peer presented no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range p.Certificates[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := p.Certificates[0].Verify(x509.VerifyOptions{
		Roots:         authorities,
		Intermediates: intermediates,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	return err
}

type peerContextKey struct{}

// WithPeer returns a context from which GetPeer reads peer.
func WithPeer(ctx context.Context, peer Peer) context.Context {
	return context.WithValue(ctx, peerContextKey{}, peer)
}

// GetPeer returns the caller of the HTTP request whose context is ctx.
func GetPeer(ctx context.Context) Peer {
	peer, _ := ctx.Value(peerContextKey{}).(Peer)
	return peer
}

// NewCertificate returns a self-signed certificate, with which a client or a
// relay proves possession of key. Nothing but the key in it is ever checked.
func NewCertificate(key crypto.Signer) (*tls.Certificate, error) {
	template := newCertificateTemplate()
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create a self-signed certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

func newCertificateTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: "chainlog"},
		NotBefore: time.Unix(0, 0),
		NotAfter:  GetMaxExpiry(),
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
}
