package provision

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

const (
	// DefaultCertificateLifetime is how long a node's certificate is valid.
	DefaultCertificateLifetime = 365 * 24 * time.Hour

	caLifetime = 10 * 365 * 24 * time.Hour
	// maxLifetimeAfterCAExpiry bounds a certificate from an expired CA, which only serves to replace that CA.
	maxLifetimeAfterCAExpiry = 7 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, so that a machine with a slow clock accepts them.
	clockSkewAllowance = 24 * time.Hour

	caKeyFileName   = "ca.key"
	caChainFileName = "chain.crt"
	// CACertificateFileName is the CA's certificate in a CA directory.
	CACertificateFileName = "ca.crt"
)

// CA is a country's certificate authority. It issues the certificates of nodes.
type CA struct {
	Certificate *x509.Certificate
	signer      *entry.Signer
	// chain has, in PEM, the certificate of the CA's key from its predecessor, and then the predecessor's chain. Nodes
	// present it, so that a registry from an older backup accepts them.
	chain []byte
}

// NewCA returns a CA with a new key and a self-signed certificate.
func NewCA(country string) (*CA, error) { return newSuccessorCA(country, nil) }

// newSuccessorCA is NewCA for a CA that predecessor, if not nil, certifies.
func newSuccessorCA(country string, predecessor *CA) (*CA, error) {
	signer := entry.GenerateSigner()
	key := signer.GetPrivateKey()
	template := &x509.Certificate{
		// The key's prefix keeps the names of a country's old and new CA distinct.
		Subject:               pkix.Name{CommonName: fmt.Sprintf("chainlog %s CA %.8s", country, signer.GetPublicKey())},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(caLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	var chain []byte
	if predecessor != nil {
		issuer := predecessor.Certificate
		template.Subject.OrganizationalUnit = append(slices.Clone(issuer.Subject.OrganizationalUnit), issuer.Subject.CommonName)
		crossTemplate := *template
		crossTemplate.NotAfter, crossTemplate.MaxPathLenZero = transport.GetMaxExpiry(), false
		encoded, err := x509.CreateCertificate(rand.Reader, &crossTemplate, issuer, key.Public(), predecessor.signer.GetPrivateKey())
		if err != nil {
			return nil, fmt.Errorf("certify the CA with its predecessor: %w", err)
		}
		chain = append(encodeCertificate(encoded), predecessor.chain...)
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the CA certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	return &CA{certificate, signer, chain}, err
}

// IsPredecessor reports whether the CA of earlier has certified that of later, directly or through others.
func IsPredecessor(earlier, later *x509.Certificate) bool {
	return slices.Contains(later.Subject.OrganizationalUnit, earlier.Subject.CommonName)
}

// LoadCA reads the CA that Save wrote to directory.
func LoadCA(directory string) (*CA, error) {
	pair, err := fileutil.ReadKeyPair(filepath.Join(directory, CACertificateFileName), filepath.Join(directory, caKeyFileName))
	if err != nil {
		return nil, newConfigurationError("read the CA in %s: %v", directory, err)
	}
	key, isEd25519 := pair.PrivateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return nil, newConfigurationError("the CA key in %s is a %T; expected Ed25519", directory, pair.PrivateKey)
	}
	var chain []byte
	if path := filepath.Join(directory, caChainFileName); !isMissing(path) {
		if chain, err = fileutil.ReadText(path); err != nil {
			return nil, newConfigurationError("read the CA in %s: %v", directory, err)
		}
	}
	return &CA{pair.Leaf, entry.NewSigner(key), chain}, nil
}

// LoadOrCreateCA reads the CA in directory, after it has created one if there is no key.
// predecessor, if not nil, certifies a created one.
func LoadOrCreateCA(directory, country string, predecessor *CA) (*CA, error) {
	if !isMissing(filepath.Join(directory, caKeyFileName)) {
		return LoadCA(directory)
	}
	ca, err := newSuccessorCA(country, predecessor)
	if err != nil {
		return nil, err
	}
	return ca, ca.Save(directory)
}

// LoadCertificate reads a certificate in PEM.
func LoadCertificate(path string) (*x509.Certificate, error) {
	data, err := fileutil.ReadFile(path, fileutil.MaxSettingsBytes)
	if err != nil {
		return nil, newConfigurationError("read the certificate: %v", err)
	}
	if block, _ := pem.Decode(data); block != nil {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			return certificate, nil
		}
	}
	return nil, newConfigurationError("%s does not hold a certificate in PEM", path)
}

// Save writes the CA's key and certificate to directory. It never overwrites a key.
func (ca *CA) Save(directory string) error {
	if err := fileutil.CreateDirectory(directory); err != nil {
		return err
	}
	if err := client.SaveKey(filepath.Join(directory, caKeyFileName), ca.signer); err != nil {
		return err
	}
	if ca.chain != nil {
		if err := writeCertificate(filepath.Join(directory, caChainFileName), ca.chain); err != nil {
			return err
		}
	}
	return writeCertificate(filepath.Join(directory, CACertificateFileName), encodeCertificate(ca.Certificate.Raw))
}

// IssueCertificate writes a certificate for node's key and host to path, and returns its expiry,
// which is later than the CA's only if that has passed.
func (ca *CA) IssueCertificate(path string, node entry.Node, lifetime time.Duration) (time.Time, error) {
	if existing, err := LoadCertificate(path); err == nil && existing.Subject.CommonName != node.Name {
		return time.Time{}, entry.Errorf(entry.CodeAlreadyExists, "%s holds the certificate of %q, not of node %s, and was not replaced; choose another path",
			path, existing.Subject.CommonName, node.Name)
	}
	maxLifetime := time.Until(ca.Certificate.NotAfter)
	if maxLifetime <= 0 {
		maxLifetime = maxLifetimeAfterCAExpiry
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name},
		NotBefore:   time.Now().Add(-clockSkewAllowance),
		NotAfter:    time.Now().Add(min(lifetime, maxLifetime)).Truncate(time.Second),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	// chainlog's own clients check the key. The host is for other clients, such as curl.
	host, _, err := net.SplitHostPort(node.Address)
	if err != nil {
		return time.Time{}, err
	}
	if address := net.ParseIP(host); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, ca.Certificate, ed25519.PublicKey(node.PublicKey[:]), ca.signer.GetPrivateKey())
	if err != nil {
		return time.Time{}, fmt.Errorf("create the certificate of node %s: %w", node.Name, err)
	}
	return template.NotAfter, writeCertificate(path, append(encodeCertificate(encoded), ca.chain...))
}

func encodeCertificate(encoded []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
}

// writeCertificate replaces no CA's certificate, nor anything else that fileutil.CheckOutputPath protects.
func writeCertificate(path string, pemText []byte) error {
	isFirstBlock := true
	if err := fileutil.CheckOutputPath(path, func(block *pem.Block) bool {
		// The certificates of its CAs may follow a node's.
		certificate, err := x509.ParseCertificate(block.Bytes)
		isCAFile := isFirstBlock && err == nil && certificate.IsCA
		isFirstBlock = false
		return block.Type == "CERTIFICATE" && !isCAFile
	}); err != nil {
		return err
	}
	return fileutil.WriteFile(path, pemText, 0o644)
}
