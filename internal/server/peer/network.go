// Package peer connects the nodes of a country. Each pair of nodes shares one connection, which
// the node with the lower number dials, and which carries the messages of all their shards.
//
// Delivery is in order per group and best effort: a message is dropped, and the loss reported,
// when there is no connection or its group's queue is full.
package peer

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/retry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// silenceTimeout ends a connection that delivers nothing. Nodes ping far more often, and a
	// new connection recovers from a partition sooner than TCP's retransmission backoff does.
	silenceTimeout = 3 * time.Second
	// maxRedialDelay, with its jitter, finds a peer within 100 ms of its return.
	maxRedialDelay = 66 * time.Millisecond
)

// Node is another node of the country.
type Node struct {
	Number    uint16
	Name      string
	Address   string
	PublicKey entry.PublicKey
}

// Handler receives a Network's events. Only CheckHellos may block. For one peer, the calls of
// HandleConnect, HandleMessage and HandleDisconnect never overlap.
type Handler interface {
	// BuildHello returns the first frame of a new connection.
	BuildHello(peer uint16) Hello
	// CheckHellos fails if a new connection must neither carry messages nor replace the current one.
	CheckHellos(ctx context.Context, peer uint16, sent, received Hello) error
	// HandleConnect reports a new connection. Earlier messages in both directions may be lost.
	HandleConnect(peer uint16)
	// HandleMessage delivers one message, and may retain payload. An error ends the connection.
	HandleMessage(peer uint16, frameType transport.FrameType, group uint64, payload []byte) error
	// HandleDisconnect reports the end of a connection.
	HandleDisconnect(peer uint16)
	// HandleOverflow reports that Send dropped a message although a connection exists.
	HandleOverflow(peer uint16)
}

// Network holds a node's connections to its peers. It is safe for concurrent use.
type Network struct {
	// Locator, if set before SetPeers, finds peers that have left their addresses.
	Locator *transport.Locator
	// AllowsGroup, if set before SetPeers, decides whether a group's messages pass to and from a peer whose
	// connection is not with the IP address in Node.Address. The others are dropped without a report.
	AllowsGroup func(group uint64, address netip.Addr) bool

	self           uint16
	getCertificate func() *tls.Certificate
	handler        Handler
	logger         *slog.Logger
	dialers        sync.WaitGroup

	// interruptMutex guards interruption, which ends when Reconnect closes the connections.
	interruptMutex sync.Mutex
	interruption   context.Context
	interrupt      context.CancelFunc
	connections    sync.WaitGroup

	preface     atomic.Pointer[Message]
	authorities atomic.Pointer[x509.CertPool]
	// links is replaced, never changed, so that Send takes no shared lock.
	links atomic.Pointer[map[uint16]*link]
}

// link is the state for one peer, across its connections.
type link struct {
	Node
	// registeredIP is the zero value if Address has a host name.
	registeredIP netip.Addr
	// ctx ends when the peer is removed.
	ctx    context.Context
	cancel context.CancelFunc
	// queue is nil while there is no connection.
	queue atomic.Pointer[sendQueue]
	// newest is the most recent connection, which replaces any earlier one.
	newest atomic.Pointer[transport.Conn]
	// minIncarnation ends a connection whose Hello has a lower one.
	minIncarnation atomic.Uint64
	// connectionMutex is held for the life of a connection.
	connectionMutex sync.Mutex
}

// NewNetwork returns the network of node number self, without peers.
func NewNetwork(self uint16, getCertificate func() *tls.Certificate, handler Handler, logger *slog.Logger) *Network {
	network := &Network{self: self, getCertificate: getCertificate, handler: handler, logger: logger}
	network.interruption, network.interrupt = context.WithCancel(context.Background())
	network.links.Store(&map[uint16]*link{})
	return network
}

// SetPeers replaces the set of peers, and the authorities that must have issued their
// certificates. It must not be called concurrently with itself or Close.
func (n *Network) SetPeers(nodes []Node, authorities *x509.CertPool) {
	n.authorities.Store(authorities)
	previous := *n.links.Load()
	links := make(map[uint16]*link, len(nodes))
	for _, node := range nodes {
		if existing := previous[node.Number]; existing != nil && existing.Node == node {
			links[node.Number] = existing
			continue
		}
		added := &link{Node: node}
		if address, err := netip.ParseAddrPort(node.Address); err == nil {
			added.registeredIP = address.Addr().Unmap()
		}
		added.ctx, added.cancel = context.WithCancel(context.Background())
		links[node.Number] = added
	}
	for number, old := range previous {
		if links[number] != old {
			old.cancel()
			// Waiting for the connection keeps its HandleDisconnect before a successor's HandleConnect.
			old.connectionMutex.Lock()
			old.queue.Store(nil)
			old.connectionMutex.Unlock()
		}
	}
	n.links.Store(&links)
	for number, current := range links {
		if previous[number] != current && n.self < number {
			n.dialers.Go(func() { n.maintainConnection(current) })
		}
	}
}

// SetPreface makes message precede all that is sent later, on each present or future connection that
// accepts it. It replaces an unsent earlier one, and must not be called concurrently with itself.
func (n *Network) SetPreface(message Message) { n.preface.Store(&message) }

// SetMinIncarnation ends the connection with a peer at its next message, if its Hello has a lower incarnation.
func (n *Network) SetMinIncarnation(peer uint16, incarnation uint64) {
	if target := (*n.links.Load())[peer]; target != nil {
		target.minIncarnation.Store(incarnation)
	}
}

// Close ends every connection.
func (n *Network) Close() {
	n.SetPeers(nil, nil)
	n.dialers.Wait()
}

// ListPeers returns the peers' numbers.
func (n *Network) ListPeers() iter.Seq[uint16] { return maps.Keys(*n.links.Load()) }

// PollInput is transport.Conn.PollInput for the connection with a peer.
func (n *Network) PollInput(peer uint16) bool {
	if target := (*n.links.Load())[peer]; target != nil {
		if queue := target.queue.Load(); queue != nil {
			return queue.conn.PollInput()
		}
	}
	return false
}

// Send queues message for a peer without blocking.
func (n *Network) Send(peer uint16, message Message) {
	if target := (*n.links.Load())[peer]; target != nil {
		if queue := target.queue.Load(); queue != nil && n.isAllowed(target, queue.conn, message.Group) && !queue.add(message) {
			n.handler.HandleOverflow(peer)
		}
	}
}

// FindRefusedAddress returns the address of peer's connection if AllowsGroup keeps the messages of group from it.
func (n *Network) FindRefusedAddress(peer uint16, group uint64) (netip.Addr, bool) {
	if target := (*n.links.Load())[peer]; target != nil {
		if queue := target.queue.Load(); queue != nil && !n.isAllowed(target, queue.conn, group) {
			return queue.conn.Peer.Address, true
		}
	}
	return netip.Addr{}, false
}

func (n *Network) isAllowed(target *link, conn *transport.Conn, group uint64) bool {
	return n.AllowsGroup == nil || conn.Peer.Address.Unmap() == target.registeredIP || n.AllowsGroup(group, conn.Peer.Address)
}

// Flush sends the deferred messages without blocking.
func (n *Network) Flush() {
	for _, target := range *n.links.Load() {
		if queue := target.queue.Load(); queue != nil && queue.hasDeferred.Swap(false) {
			queue.flushMessages()
		}
	}
}

// ServeStream is the transport.StreamHandler of transport.ProtocolPeer.
func (n *Network) ServeStream(_ context.Context, conn *transport.Conn) error {
	for _, candidate := range *n.links.Load() {
		if candidate.PublicKey != conn.Peer.PublicKey {
			continue
		}
		if err := conn.Peer.VerifyChain(n.authorities.Load()); err != nil {
			return entry.Errorf(entry.CodePermissionDenied, "the certificate of node %s is not valid: %v", candidate.Name, err)
		}
		return n.serveConnection(candidate, conn)
	}
	return entry.Errorf(entry.CodePermissionDenied, "key %s is not that of a node which shares a shard with this one", conn.Peer.PublicKey)
}

// maintainConnection dials target until it is removed.
func (n *Network) maintainConnection(target *link) {
	backoff, lastFailure := retry.Backoff{MaxDelay: maxRedialDelay}, ""
	for target.ctx.Err() == nil {
		startTime := time.Now()
		dialContext, cancel := context.WithTimeout(target.ctx, silenceTimeout)
		conn, err := transport.Dial(dialContext, n.getCertificate(), transport.Target{
			Address: target.Address, PublicKey: target.PublicKey, Authorities: n.authorities.Load(), Locator: n.Locator,
		}, transport.ProtocolPeer)
		cancel()
		if err == nil {
			err = n.serveConnection(target, conn)
		}
		if failure := err.Error(); failure != lastFailure && target.ctx.Err() == nil {
			lastFailure = failure
			n.logger.Warn("no connection to peer", "peer", target.Name, "error", err)
		}
		if time.Since(startTime) > silenceTimeout {
			backoff.Reset()
		}
		wait.Sleep(target.ctx, backoff.GetNextDelay(nil))
	}
}

// serveConnection carries messages until conn fails, and returns the reason.
func (n *Network) serveConnection(target *link, conn *transport.Conn) error {
	defer conn.Close()
	defer n.registerConnection(conn)()
	ctx, cancel := context.WithCancel(target.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	sent := n.handler.BuildHello(target.Number)
	received, err := exchangeHellos(conn, sent)
	if err == nil {
		err = n.handler.CheckHellos(ctx, target.Number, sent, received)
	}
	if err != nil {
		return err
	}
	if replaced := target.newest.Swap(conn); replaced != nil {
		replaced.Close()
	}
	target.connectionMutex.Lock()
	defer target.connectionMutex.Unlock()
	if err := target.ctx.Err(); err != nil {
		return err
	}
	queue := newSendQueue(conn, !conn.Peer.Address.IsLoopback())
	if received.AcceptsPreface {
		queue.preface = &n.preface
	}
	target.queue.Store(queue)
	n.handler.HandleConnect(target.Number)

	var writer sync.WaitGroup
	writer.Go(func() {
		defer cancel()
		queue.runWriter(ctx)
	})
	err = n.readMessages(target, conn, received.Incarnation)
	target.queue.Store(nil)
	cancel()
	writer.Wait()
	n.handler.HandleDisconnect(target.Number)
	return err
}

func (n *Network) readMessages(target *link, conn *transport.Conn, incarnation uint64) error {
	conn.SetSilenceTimeout(silenceTimeout)
	for {
		frameType, payload, err := conn.ReadOwnedFrame()
		if err != nil {
			return err
		}
		if minIncarnation := target.minIncarnation.Load(); incarnation < minIncarnation {
			return fmt.Errorf("the peer's data_directory has incarnation %d, but another node has recorded %d", incarnation, minIncarnation)
		}
		if len(payload) < groupBytes {
			return entry.Errorf(entry.CodeMalformedFrame, "peer frame payload has %d bytes, expected at least %d", len(payload), groupBytes)
		}
		group := binary.BigEndian.Uint64(payload)
		if !n.isAllowed(target, conn, group) {
			continue
		}
		if err := n.handler.HandleMessage(target.Number, frameType, group, payload[groupBytes:]); err != nil {
			return err
		}
	}
}
