package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// Network opens the connections of this package, and a node's listener. Only a simulation replaces it,
// before anything dials.
var Network NetworkInterface = tcpNetwork{}

// NetworkInterface is the type of Network.
type NetworkInterface interface {
	// Dial connects to address. certificate, which may be nil, tells a simulation which machine dials.
	Dial(ctx context.Context, certificate *tls.Certificate, address string) (net.Conn, error)
	Listen(ctx context.Context, address string) (net.Listener, error)
}

type tcpNetwork struct{}

var systemResolver = resolver{lookUp: net.DefaultResolver.LookupNetIP}

// ResolveNames returns once the host names of a majority of addresses have been looked up, or ctx has ended.
// Later dials to those hosts do not wait for a slow nameserver.
func ResolveNames(ctx context.Context, addresses []string) {
	if Network == (tcpNetwork{}) {
		systemResolver.resolveMajority(ctx, addresses)
	}
}

// Dial implements Network.
func (tcpNetwork) Dial(ctx context.Context, _ *tls.Certificate, address string) (net.Conn, error) {
	return systemResolver.dialAddress(ctx, address)
}

// Listen implements Network.
func (tcpNetwork) Listen(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}
