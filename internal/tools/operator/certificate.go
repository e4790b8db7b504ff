package operator

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
)

func hasCA(state *registry.State, certificate *x509.Certificate) bool {
	return slices.ContainsFunc(state.ListCAs(), func(listed []byte) bool { return bytes.Equal(listed, certificate.Raw) })
}

func checkRegisteredCA(state *registry.State, ca *provision.CA) error {
	if !hasCA(state, ca.Certificate) {
		return newUnsafeChangeError("%q is not in the registry of %s, so nodes would refuse its certificates; run 'chainlog certificate add-ca' first",
			ca.Certificate.Subject.CommonName, state.GetCountry())
	}
	return nil
}

// RenewCertificate writes a new certificate for the named node's key to path, and returns its expiry.
func (o *Operator) RenewCertificate(ctx context.Context, name string, ca *provision.CA, path string, lifetime time.Duration) (time.Time, error) {
	state, node, err := o.findNodeWithoutMajority(ctx, name)
	if err != nil {
		return time.Time{}, err
	}
	if err := checkRegisteredCA(state, ca); err != nil {
		return time.Time{}, err
	}
	return ca.IssueCertificate(path, node, lifetime)
}

// CheckPredecessorCA fails unless the registry lists ca, so that a present backup accepts a successor that it certifies.
func (o *Operator) CheckPredecessorCA(ctx context.Context, ca *provision.CA) error {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil || hasCA(state, ca.Certificate) {
		return err
	}
	return newUnsafeChangeError("%q is not in the registry of %s, so backups would refuse a CA that it certifies; give the present CA with --ca-directory or, if its key is lost, move the unlisted CA's ca.key elsewhere",
		ca.Certificate.Subject.CommonName, o.Country)
}

// AddCA adds a certificate authority to the registry, unless it is there.
func (o *Operator) AddCA(ctx context.Context, certificate *x509.Certificate) error {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil || hasCA(state, certificate) {
		return err
	}
	_, err = o.Client.Configure(ctx, o.Country, entry.AddCA{Certificate: certificate.Raw})
	return err
}

// RemoveCA removes a certificate authority from the registry, if it is there. It refuses unless
// every node presents a certificate from another one, and no listed CA is its predecessor.
func (o *Operator) RemoveCA(ctx context.Context, certificate *x509.Certificate) error {
	state, err := o.Client.GetRegistry(ctx, o.Country)
	if err != nil || !hasCA(state, certificate) {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(state.ListCAs()), func(listed []byte) bool { return bytes.Equal(listed, certificate.Raw) })
	for _, encoded := range others {
		if other, err := x509.ParseCertificate(encoded); err == nil && provision.IsPredecessor(other, certificate) {
			return newUnsafeChangeError("%q has certified %q, whose certificates would therefore stay valid; remove it first", other.Subject.CommonName, certificate.Subject.CommonName)
		}
	}
	remaining := transport.NewAuthorityPool(others)
	for _, node := range state.ListNodes() {
		if err := checkNodeCertificate(ctx, node, remaining); err != nil {
			return newUnsafeChangeError("node %s would be cut off; start it with a certificate from another CA first (%v)", node.Name, err)
		}
	}
	_, err = o.Client.Configure(ctx, o.Country, entry.RemoveCA{Certificate: certificate.Raw})
	return err
}

func checkNodeCertificate(ctx context.Context, node entry.Node, authorities *x509.CertPool) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	target := transport.Target{Address: node.Address, PublicKey: node.PublicKey, Authorities: authorities}
	connection, err := transport.Dial(ctx, nil, target, transport.ProtocolTail)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", node.Address, err)
	}
	connection.Close()
	return nil
}
