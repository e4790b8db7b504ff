package simnet

import (
	"net"
	"net/netip"
	"sync"
)

type listener struct {
	machine   *Machine
	accepted  chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

// NewListener is Listen for code that needs a net.Listener.
func (m *Machine) NewListener() net.Listener {
	created := &listener{machine: m, accepted: make(chan net.Conn), closed: make(chan struct{})}
	m.Listen(func(conn net.Conn, _ *Machine) {
		select {
		case created.accepted <- conn:
		case <-created.closed:
			conn.Close()
		}
	})
	return created
}

// GetListenAddress returns the address and port of the machine's listener.
func (m *Machine) GetListenAddress() netip.AddrPort { return netip.AddrPortFrom(m.Address, 1) }

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *listener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.machine.GetListenAddress()) }
