package transport

import (
	"io"
	"net"
	"os"
	"syscall"
)

// directConn is a TCP connection that waits in the Go runtime's poller, but makes its system calls
// with callSocket. After each idle period, an ordinary call would also wake the runtime's monitor
// thread, which then polls every 20 µs. See journal/decisions/view-cost.md.
type directConn struct {
	net.Conn
	rawConn syscall.RawConn
}

func newDirectConn(conn net.Conn, rawConn syscall.RawConn) net.Conn {
	return &directConn{Conn: conn, rawConn: rawConn}
}

// Read implements net.Conn.
func (c *directConn) Read(buffer []byte) (int, error) {
	count, err := c.transferBytes("read", c.rawConn.Read, readDescriptor, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn. Calls must not overlap.
func (c *directConn) Write(data []byte) (sentCount int, err error) {
	for err == nil && sentCount < len(data) {
		var count int
		count, err = c.transferBytes("write", c.rawConn.Write, writeDescriptor, data[sentCount:])
		sentCount += count
	}
	return sentCount, err
}

// transferBytes repeats call, which does not block, until the socket is ready for it.
func (c *directConn) transferBytes(operation string, callWhenReady func(func(uintptr) bool) error, call func(int, []byte) (int, error), data []byte) (int, error) {
	var result struct {
		count int
		err   error
	}
	err := callWhenReady(func(descriptor uintptr) bool {
		result.count, result.err = call(int(descriptor), data)
		return result.err != syscall.EAGAIN //nolint:errorlint // It is the system call's own value.
	})
	if err == nil && result.err != nil {
		err = &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(operation, result.err)}
	}
	return result.count, err
}
