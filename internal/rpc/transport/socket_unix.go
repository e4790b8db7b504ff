//go:build unix

package transport

import (
	"errors"
	"syscall"
)

// sendWithoutBlocking writes what the kernel takes at once. A connection without a file descriptor
// takes nothing.
func (c *Conn) sendWithoutBlocking(data []byte) (sentCount int, err error) {
	if polled := c.socket.polled.Load(); polled != nil {
		return polled.writeWithoutBlocking(data)
	}
	if c.rawConn == nil {
		return 0, nil
	}
	var writeError error
	err = c.rawConn.Write(func(descriptor uintptr) bool {
		sentCount, writeError = writeDescriptor(int(descriptor), data)
		return true
	})
	if errors.Is(writeError, syscall.EAGAIN) || errors.Is(writeError, syscall.EINTR) {
		writeError = nil
	}
	return max(sentCount, 0), errors.Join(err, writeError)
}

// HasUnreadInput reports whether the kernel holds bytes of the stream. It is false for an append stream.
func (c *Conn) HasUnreadInput() (hasInput bool) {
	if c.rawConn != nil {
		// A closed connection has no input.
		_ = c.rawConn.Control(func(descriptor uintptr) {
			count, _, _ := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			hasInput = count > 0
		})
	}
	return hasInput
}
