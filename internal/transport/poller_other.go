//go:build !linux

package transport

import (
	"net"
	"syscall"
)

// newPolledConn returns nil: without epoll, each connection's own goroutine reads it.
func newPolledConn(*net.TCPConn) (*polledConn, error) { return nil, nil }

func (p *polledConn) closeDescriptor() error { return syscall.Close(p.descriptor) }

var readDescriptor, writeDescriptor = syscall.Read, syscall.Write
