package simnet

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const defaultWindowBytes = 2 << 20

type packet struct {
	data      []byte
	arrivesAt time.Time
}

// conn is one end of a reliable, ordered connection.
type conn struct {
	machine *Machine
	peer    *conn
	// changed wakes the readers of this end, and the writers of the other.
	changed                     sync.Cond
	packets                     []packet
	unreadBytes                 int
	readDeadline, writeDeadline time.Time
	// delayedUntil is when this end next receives anything.
	delayedUntil time.Time
	isClosed     bool
}

func newConn(machine *Machine) *conn {
	created := &conn{machine: machine}
	created.changed.L = &machine.network.mutex
	machine.conns[created] = struct{}{}
	return created
}

// waitForChange also returns at the earliest of times that is still to come.
func (c *conn) waitForChange(times ...time.Time) {
	for _, at := range times {
		if delay := time.Until(at); delay > 0 {
			defer time.AfterFunc(delay, func() { c.update(func() {}) }).Stop()
		}
	}
	c.changed.Wait()
}

func (c *conn) update(change func()) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	change()
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

func hasPassed(at time.Time) bool { return !time.Now().Before(at) }

// Read implements net.Conn.
func (c *conn) Read(buffer []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		readyAt := getLatest(getLatest(c.delayedUntil, c.machine.stalledUntil), c.peer.machine.getLink(c.machine).partitionedUntil)
		if len(c.packets) > 0 {
			readyAt = getLatest(readyAt, c.packets[0].arrivesAt)
		}
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case hasPassed(readyAt) && len(c.packets) > 0:
			count := copy(buffer, c.packets[0].data)
			if c.packets[0].data = c.packets[0].data[count:]; len(c.packets[0].data) == 0 {
				c.packets[0], c.packets = packet{}, c.packets[1:]
			}
			c.unreadBytes -= count
			c.changed.Broadcast()
			return count, nil
		case hasPassed(readyAt) && c.peer.isClosed:
			return 0, io.EOF
		case !c.readDeadline.IsZero() && hasPassed(c.readDeadline):
			return 0, os.ErrDeadlineExceeded
		}
		c.waitForChange(readyAt, c.readDeadline)
	}
}

// Write implements net.Conn.
func (c *conn) Write(data []byte) (int, error) {
	c.changed.L.Lock()
	defer c.changed.L.Unlock()
	for {
		switch {
		case c.isClosed:
			return 0, net.ErrClosed
		case c.peer.isClosed:
			return 0, syscall.EPIPE
		case !c.writeDeadline.IsZero() && hasPassed(c.writeDeadline):
			return 0, os.ErrDeadlineExceeded
		case hasPassed(c.machine.stalledUntil) && c.peer.unreadBytes*max(1, c.machine.network.ByteScale) < cmp.Or(c.machine.network.WindowBytes, defaultWindowBytes):
			for part := range slices.Chunk(bytes.Clone(data), cmp.Or(c.machine.network.MaxPacketBytes, math.MaxInt)) {
				c.peer.packets = append(c.peer.packets, packet{part, c.machine.scheduleArrival(c.peer.machine, len(part))})
			}
			c.peer.unreadBytes += len(data)
			c.peer.changed.Broadcast()
			return len(data), nil
		}
		c.peer.waitForChange(c.machine.stalledUntil, c.writeDeadline)
	}
}

// Close implements net.Conn.
func (c *conn) Close() error {
	c.update(c.closeLocked)
	return nil
}

func (c *conn) closeLocked() {
	c.isClosed, c.packets = true, nil
	delete(c.machine.conns, c)
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

// LocalAddr implements net.Conn.
func (c *conn) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(c.machine.GetListenAddress())
}

// RemoteAddr implements net.Conn.
func (c *conn) RemoteAddr() net.Addr { return c.peer.LocalAddr() }

// SetDeadline implements net.Conn.
func (c *conn) SetDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline, c.writeDeadline = deadline, deadline })
	return nil
}

// SetReadDeadline implements net.Conn.
func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.update(func() { c.readDeadline = deadline })
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.update(func() { c.writeDeadline = deadline })
	return nil
}
