package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// connectDelay is how long a TCP connect may take before other addresses are considered.
	connectDelay = 300 * time.Millisecond
	probeTimeout = 2 * time.Second
	// A probe's result is kept, so that a dead node costs the others one handshake a minute from each client at most.
	answeredProbeLifetime = time.Minute
	failedProbeLifetime   = 500 * time.Millisecond
)

// Locator finds a node that has left its registered address, by its key, among a country's seeds.
// The registry cannot record the new address while the nodes cannot reach each other. Seeds that are
// registered addresses cost nothing. It is safe for concurrent use.
type Locator struct {
	seeds     []string
	listNodes func() []entry.Node
	// addresses maps a node's key to the address of the latest connection to it.
	addresses sync.Map

	mutex  sync.Mutex
	probes map[string]*probe
}

// probe is one handshake that learns the key at an address.
type probe struct {
	// settled is closed when the handshake has ended, or the address has been silent for connectDelay.
	settled <-chan struct{}
	// The Locator's mutex guards key, which is zero without an answer, and expiresAt.
	key       entry.PublicKey
	expiresAt time.Time
}

// NewLocator returns a Locator. listNodes returns the nodes of the current registry.
func NewLocator(seeds []string, listNodes func() []entry.Node) *Locator {
	return &Locator{seeds: seeds, listNodes: listNodes, probes: map[string]*probe{}}
}

// GetAddress returns where node last presented its key, or else its registered address.
func (l *Locator) GetAddress(node entry.Node) string {
	if address, found := l.addresses.Load(node.PublicKey); found {
		return address.(string)
	}
	return node.Address
}

// connectTLS returns the error of the registered address unless another has the target's key.
func (l *Locator) connectTLS(ctx context.Context, target Target, client connector) (*tls.Conn, error) {
	connectCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	// An abandoned address often drops packets, so the search does not wait for its failure.
	search := time.AfterFunc(connectDelay, func() {
		if l.findAddress(connectCtx, target, false) != "" {
			cancel()
		}
	})
	conn, err := Network.Dial(connectCtx, client.certificate, target.Address)
	search.Stop()
	var tlsConn *tls.Conn
	if err == nil {
		tlsConn, err = completeHandshake(ctx, client.newClient(conn))
	}
	if err == nil || errors.Is(err, errInvalidCertificate) {
		l.addresses.Store(target.PublicKey, target.Address)
	} else if address := l.findAddress(ctx, target, errors.Is(err, errWrongKey)); address != "" {
		l.addresses.Store(target.PublicKey, address)
		return client.connectToAddress(ctx, address)
	}
	return tlsConn, err
}

// findAddress probes the seeds that the registry lacks, and then the addresses that the nodes found
// there have vacated. isOccupied means that the target's own address has another key.
func (l *Locator) findAddress(ctx context.Context, target Target, isOccupied bool) string {
	nodes := l.listNodes()
	candidates := slices.DeleteFunc(slices.Clone(l.seeds), func(seed string) bool {
		return slices.ContainsFunc(nodes, func(node entry.Node) bool { return node.Address == seed })
	})
	if isOccupied {
		candidates = append(candidates, target.Address)
	}
	var probes []*probe
	for index := 0; index < len(candidates) && ctx.Err() == nil; index++ {
		for _, address := range candidates[len(probes):] {
			probes = append(probes, l.startProbe(address))
		}
		select {
		case <-probes[index].settled:
		case <-ctx.Done():
		}
		l.mutex.Lock()
		key := probes[index].key
		l.mutex.Unlock()
		if key == target.PublicKey && candidates[index] != target.Address {
			return candidates[index]
		}
		for _, node := range nodes {
			if node.PublicKey == key && !slices.Contains(candidates, node.Address) {
				candidates = append(candidates, node.Address)
			}
		}
	}
	return ""
}

func (l *Locator) startProbe(address string) *probe {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if kept := l.probes[address]; kept != nil && time.Now().Before(kept.expiresAt) {
		return kept
	}
	settlement, settle := context.WithCancel(context.Background())
	started := &probe{settled: settlement.Done(), expiresAt: time.Now().Add(probeTimeout)}
	l.probes[address] = started
	go func() {
		defer settle()
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		silence := time.AfterFunc(connectDelay, settle)
		newClient := func(conn net.Conn) *tls.Conn {
			silence.Stop()
			return tls.Client(conn, Target{Unauthenticated: true}.newTLSConfig(nil))
		}
		conn, err := connector{newClient: newClient}.connectToAddress(ctx, address)
		key, lifetime := entry.PublicKey{}, failedProbeLifetime
		if err == nil {
			key, lifetime = newPeer(new(conn.ConnectionState()), "").PublicKey, answeredProbeLifetime
			conn.NetConn().Close()
		}
		l.mutex.Lock()
		defer l.mutex.Unlock()
		started.key, started.expiresAt = key, time.Now().Add(lifetime)
	}()
	return started
}
