//go:build !linux

package transport

import (
	"net"
	"syscall"
)

func newDirectConn(conn net.Conn, _ syscall.RawConn) net.Conn { return conn }
