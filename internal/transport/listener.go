package transport

import (
	"net"
	"runtime"
	"sync/atomic"
)

// socketListener wraps each accepted connection in a socket.
//
// It also lets at most half of the processors compute key exchanges. After a failover thousands of
// writers connect at once, and the replicas' goroutines would wait behind all their handshakes for
// long enough to cause the next failover (journal/connections.md).
type socketListener struct {
	net.Listener
	slots chan struct{}
}

func newSocketListener(listener net.Listener) socketListener {
	return socketListener{Listener: listener, slots: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

// Accept implements net.Listener.
func (l socketListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &socket{Conn: conn}
	accepted.handshake.Store(&handshakeGate{slots: l.slots})
	return accepted, nil
}

// handshakeGate holds a slot from the end of each read of the client's hello until the next read or
// write, so never while it waits for the network. The methods of a nil gate do nothing.
type handshakeGate struct {
	slots   chan struct{}
	hasSlot atomic.Bool
}

func (g *handshakeGate) acquireSlot() {
	if g != nil {
		g.slots <- struct{}{}
		g.hasSlot.Store(true)
	}
}

func (g *handshakeGate) releaseSlot() {
	if g != nil && g.hasSlot.Swap(false) {
		<-g.slots
	}
}
