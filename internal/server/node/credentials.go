package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// credentials holds the node's key and its current certificate, and the HTTP clients that use them.
type credentials struct {
	certificateFile, keyFile string
	signer                   *entry.Signer
	certificate              atomic.Pointer[tls.Certificate]
	// authorities holds the registry's CA certificates.
	authorities atomic.Pointer[x509.CertPool]
	locator     *transport.Locator

	mutex   sync.Mutex
	clients map[clientKey]peerClient
}

// clientKey separates bulk transfers from the requests that must not wait behind them.
type clientKey struct {
	target transport.Target
	isBulk bool
}

type peerClient struct {
	*http.Client
	// ctx ends with replaceClient.
	ctx    context.Context
	cancel context.CancelFunc
}

func loadCredentials(config Config) (*credentials, error) {
	c := &credentials{certificateFile: config.CertificateFile, keyFile: config.KeyFile, clients: map[clientKey]peerClient{}}
	certificate, key, err := c.readKeyPair()
	if err != nil {
		return nil, err
	}
	c.signer = entry.NewSigner(key)
	c.certificate.Store(certificate)
	return c, nil
}

func (c *credentials) readKeyPair() (*tls.Certificate, ed25519.PrivateKey, error) {
	certificate, err := fileutil.ReadKeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("load certificate_file %s with key_file %s: %w", c.certificateFile, c.keyFile, err)
	}
	key, ok := certificate.PrivateKey.(ed25519.PrivateKey)
	if !ok {
		return nil, nil, fmt.Errorf("key_file %s holds a %T, expected an Ed25519 key", c.keyFile, certificate.PrivateKey)
	}
	return &certificate, key, nil
}

// reloadCertificate switches new connections to the certificate in the file, if peers will accept it.
func (c *credentials) reloadCertificate() (hasChanged bool, err error) {
	certificate, key, err := c.readKeyPair()
	if err != nil {
		return false, err
	}
	if !key.Equal(c.signer.GetPrivateKey()) {
		return false, fmt.Errorf("key_file %s now holds another key; a node keeps its key for life", c.keyFile)
	}
	if err := c.verifyCertificate(certificate); err != nil {
		return false, fmt.Errorf("certificate_file %s: %w", c.certificateFile, err)
	}
	if bytes.Equal(certificate.Leaf.Raw, c.certificate.Swap(certificate).Leaf.Raw) {
		return false, nil
	}
	c.closeClients()
	return true, nil
}

func (c *credentials) verifyCertificate(certificate *tls.Certificate) error {
	chain, err := x509.ParseCertificates(bytes.Join(certificate.Certificate, nil))
	if err != nil {
		return err
	}
	return transport.Peer{Certificates: chain}.VerifyChain(c.authorities.Load())
}

// setAuthorities trusts the CA certificates of state.
func (c *credentials) setAuthorities(state *registry.State) {
	c.authorities.Store(transport.NewAuthorityPool(state.ListCAs()))
}

// getHTTPClient returns the client for target, which presents the current certificate.
func (c *credentials) getHTTPClient(target transport.Target, isBulk bool) *http.Client {
	return c.getPeerClient(target, isBulk).Client
}

func (c *credentials) getPeerClient(target transport.Target, isBulk bool) peerClient {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := clientKey{target, isBulk}
	if _, exists := c.clients[key]; !exists {
		target.Locator = c.locator
		ctx, cancel := context.WithCancel(context.Background())
		c.clients[key] = peerClient{transport.NewHTTPClient(c.certificate.Load(), target), ctx, cancel}
	}
	return c.clients[key]
}

// replaceClient gives the later requests to target, except bulk transfers, a new connection. After a partition,
// the former one stays in TCP's retransmission backoff for about as long as the partition has lasted.
func (c *credentials) replaceClient(target transport.Target) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if replaced, exists := c.clients[clientKey{target: target}]; exists {
		replaced.cancel()
		go replaced.CloseIdleConnections() // It may wait for a write.
		delete(c.clients, clientKey{target: target})
	}
}

// closeClients releases the clients. Requests in progress finish on their old connections.
func (c *credentials) closeClients() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, client := range c.clients {
		client.CloseIdleConnections()
	}
	clear(c.clients)
}

func getTarget(node entry.Node) transport.Target {
	return transport.Target{Address: node.Address, PublicKey: node.PublicKey}
}

// isRemovedAfter reports whether this node has applied a removal of the node with number that state lacks.
func (n *Node) isRemovedAfter(state *registry.State, number uint16) bool {
	return slices.Contains(n.env.Log.GetRestrictionsAfter(state.GetPosition()).RemovedNodes, number)
}

// authenticateNode fails unless caller has the key of a node of the registry, and a valid
// certificate from the country's CA.
func (n *Node) authenticateNode(caller transport.Peer) error {
	state := n.registry.GetVersion()
	node, found := state.FindNodeByKey(caller.PublicKey)
	if !found || n.isRemovedAfter(state.State, node.Number) {
		return entry.Errorf(entry.CodePermissionDenied, "key %s is not that of a node of country %s", caller.PublicKey, state.GetCountry())
	}
	if err := caller.VerifyChain(n.credentials.authorities.Load()); err != nil {
		return entry.Errorf(entry.CodePermissionDenied, "the certificate of node %s is not valid: %v", node.Name, err)
	}
	return nil
}
