//go:build !linux

package transport

import (
	"errors"
	"net"
	"time"
)

// newPolledConn returns nil: without epoll, each connection's own goroutine reads it.
func newPolledConn(*net.TCPConn) (*polledConn, error) { return nil, nil }

func (*polledConn) closeDescriptor() error    { return errors.ErrUnsupported }
func (*polledConn) enableArrivalTimes()       {}
func readDescriptor(int, []byte) (int, error) { return 0, errors.ErrUnsupported }

// PollStreams does nothing without epoll.
func PollStreams(time.Duration) {}

func hasEnded(net.Conn) bool { return false }
