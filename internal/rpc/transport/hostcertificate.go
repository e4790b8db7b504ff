package transport

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"slices"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// NewAnchorCertificate returns a self-signed CA certificate of key. A standard TLS client that
// trusts it accepts the server that holds key, under any host name.
func NewAnchorCertificate(key crypto.Signer) ([]byte, error) {
	template := newAnchorTemplate(key)
	return x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
}

func newAnchorTemplate(key crypto.Signer) *x509.Certificate {
	publicKey := entry.PublicKey(key.Public().(ed25519.PublicKey))
	template := newCertificateTemplate()
	// The anchors in one trust store need distinct names.
	template.Subject, template.SubjectKeyId = pkix.Name{CommonName: publicKey.String()}, publicKey[:]
	template.IsCA, template.BasicConstraintsValid, template.MaxPathLenZero = true, true, true
	template.KeyUsage |= x509.KeyUsageCertSign
	return template
}

// selectCertificate returns the server's own certificate if the client can verify it, and otherwise
// one for the host that the client dialed, under the server's anchor.
func (s *Server) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	own := s.GetCertificate()
	// BoringSSL verifies Ed25519 in a certificate, but does not offer it for the handshake.
	supportsEd25519 := slices.Contains(hello.SignatureSchemes, tls.Ed25519)
	ownKey, isEd25519 := own.PrivateKey.(crypto.Signer)
	if isEd25519 {
		_, isEd25519 = ownKey.Public().(ed25519.PublicKey)
	}
	isFramed := len(hello.SupportedProtos) > 0 && strings.HasPrefix(hello.SupportedProtos[0], "chainlog-")
	if !isEd25519 || isFramed || supportsEd25519 && !s.IsSelfSigned {
		return own, nil
	}
	key := ownKey
	if !supportsEd25519 {
		var err error
		if key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader); err != nil {
			return nil, err
		}
	}
	template := newCertificateTemplate()
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	if address, isTCP := hello.Conn.LocalAddr().(*net.TCPAddr); isTCP {
		template.IPAddresses = []net.IP{address.IP}
	}
	if hello.ServerName != "" {
		template.DNSNames = []string{hello.ServerName}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, newAnchorTemplate(ownKey), key.Public(), ownKey)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}
