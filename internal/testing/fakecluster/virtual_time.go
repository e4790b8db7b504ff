package fakecluster

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/simnet"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// StartInVirtualTime is Start for a test inside synctest.Test. The nodes listen on a simulated network, so a
// timeout expires only when every goroutine waits, however slow the machine is.
func StartInVirtualTime(t testing.TB, nodeCount int) *Cluster {
	// A write that blocks while it holds a mutex would stop the virtual clock.
	network := &simnet.Network{WindowBytes: math.MaxInt, MaxPacketBytes: 8 << 10}
	clientMachine := network.AddMachine()
	t.Cleanup(clientMachine.Kill)
	c := startNodes(t, nodeCount, func(t testing.TB) net.Listener { return router.addListener(t, clientMachine, network.AddMachine()) })
	c.Log = c.CreateShard(Shard)
	return c
}

// LimitLink sets the rate at which a node of StartInVirtualTime sends to all clients together.
func (n *Node) LimitLink(bytesPerSecond float64) {
	value, _ := router.routes.Load(n.Target.Address)
	value.(route).server.LimitLink(value.(route).client, bytesPerSecond)
}

// LimitNewConnections sets the rate at which each later connection to a node of StartInVirtualTime receives. Unlike
// with LimitLink, packets are small, and the unsent bytes of a closed connection delay no other, as with TCP.
func (n *Node) LimitNewConnections(bytesPerSecond int) {
	value, _ := router.routes.Load(n.Target.Address)
	limited := value.(route)
	limited.connectionBytesPerSecond = bytesPerSecond
	router.routes.Store(n.Target.Address, limited)
}

type throttledConn struct {
	net.Conn
	bytesPerSecond int
	// ctx ends when the connection is closed.
	ctx          context.Context
	cancel       context.CancelFunc
	readDeadline atomic.Pointer[time.Time]
}

// Read implements io.Reader.
func (c *throttledConn) Read(buffer []byte) (int, error) {
	const packetBytes = 1460
	if deadline := c.readDeadline.Load(); deadline != nil && !deadline.IsZero() && time.Now().After(*deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	if !wait.Sleep(c.ctx, time.Duration(count)*time.Second/time.Duration(c.bytesPerSecond)) {
		return 0, net.ErrClosed
	}
	return count, err
}

// SetReadDeadline implements net.Conn.
func (c *throttledConn) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.Store(&deadline)
	return c.Conn.SetReadDeadline(deadline)
}

// Close implements net.Conn.
func (c *throttledConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// networkRouter is a transport.Network that lets tests with simulated and with TCP listeners run in one process.
type networkRouter struct {
	transport.NetworkInterface
	// routes maps the address of a simulated listener to its route.
	routes        sync.Map
	listenerCount atomic.Uint32
}

type route struct {
	client, server *simnet.Machine
	// connectionBytesPerSecond is 0 without a limit.
	connectionBytesPerSecond int
}

var router = &networkRouter{NetworkInterface: transport.Network}

func init() { transport.Network = router }

// Dial implements transport.Network.
func (r *networkRouter) Dial(ctx context.Context, certificate *tls.Certificate, address string) (net.Conn, error) {
	if value, isSimulated := r.routes.Load(address); isSimulated {
		route := value.(route)
		conn, err := route.client.Dial(ctx, route.server.Address)
		if err == nil && route.connectionBytesPerSecond > 0 {
			throttled := &throttledConn{Conn: conn, bytesPerSecond: route.connectionBytesPerSecond}
			throttled.ctx, throttled.cancel = context.WithCancel(context.Background())
			conn = throttled
		}
		return conn, err
	}
	return r.NetworkInterface.Dial(ctx, certificate, address)
}

// addListener returns a listener on server with a loopback address that is unique in the process.
func (r *networkRouter) addListener(t testing.TB, client, server *simnet.Machine) net.Listener {
	number := r.listenerCount.Add(1)
	address := &net.TCPAddr{IP: net.IPv4(127, 254, byte(number>>8), byte(number)), Port: 1}
	r.routes.Store(address.String(), route{client: client, server: server})
	t.Cleanup(server.Kill)
	return routedListener{server.NewListener(), address}
}

type routedListener struct {
	net.Listener
	address net.Addr
}

// Addr implements net.Listener.
func (l routedListener) Addr() net.Addr { return l.address }
