package transport_test

import (
	"context"
	"net"
	"net/http"
	"syscall"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// listenWithFullBacklog returns an address that drops every connection request.
func listenWithFullBacklog(t *testing.T) string {
	listener := transporttest.Listen(t)
	t.Cleanup(func() { listener.Close() })
	testutil.RequireNoError(t, testutil.Must(listener.(*net.TCPListener).SyscallConn()).Control(func(descriptor uintptr) {
		testutil.RequireNoError(t, syscall.Listen(int(descriptor), 0))
	}))
	queued := testutil.Must(new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()))
	t.Cleanup(func() { queued.Close() })
	return listener.Addr().String()
}

func TestLocatorFindsANodeWhoseAddressDropsPackets(t *testing.T) {
	startServer := func() transport.Target {
		return transporttest.StartServer(t, entry.GenerateSigner(), http.NotFoundHandler(), map[transport.Protocol]transport.StreamHandler{
			transport.ProtocolTail: func(context.Context, *transport.Conn) error { return nil },
		})
	}
	moved, other := startServer(), startServer()
	node := entry.Node{Address: listenWithFullBacklog(t), PublicKey: moved.PublicKey}
	locator := transport.NewLocator([]string{listenWithFullBacklog(t), other.Address, moved.Address}, func() []entry.Node { return []entry.Node{node} })
	conn, err := transport.Dial(t.Context(), nil, transport.Target{Address: node.Address, PublicKey: node.PublicKey, Locator: locator}, transport.ProtocolTail)
	testutil.RequireNoError(t, err)
	defer conn.Close()
	if address := locator.GetAddress(node); conn.Peer.PublicKey != node.PublicKey || address != moved.Address {
		t.Errorf("reached key %s at %s, expected %s at %s", conn.Peer.PublicKey, address, node.PublicKey, moved.Address)
	}
}
