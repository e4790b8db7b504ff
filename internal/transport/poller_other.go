//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// newPolledConn returns nil: without epoll, each connection's own goroutine reads it.
func newPolledConn(*net.TCPConn) (*polledConn, error) { return nil, nil }

var readDescriptor, writeDescriptor, closeDescriptor = syscall.Read, syscall.Write, syscall.Close
