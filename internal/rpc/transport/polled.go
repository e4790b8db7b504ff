package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// polledConn is a TCP connection whose readiness comes from the poller of this package, not from
// the Go runtime's. That lets one goroutine read many connections, with one system call for each
// arrival. The embedded connection is closed, and supplies only the addresses.
type polledConn struct {
	net.Conn
	// id names the connection in the poller's events. The descriptor cannot, because a new connection
	// may take it over while an event of the old one is pending.
	id int32

	// descriptorMutex is held for reading during a system call, so that Close cannot free the
	// descriptor for reuse meanwhile. descriptor is -1 after Close.
	descriptorMutex sync.RWMutex
	descriptor      int

	// mayHaveInput is false only if a read would block. hasEnded makes it stay true.
	mayHaveInput, hasEnded atomic.Bool
	isWriteBlocked         atomic.Bool
	// isNonBlocking makes Read fail with syscall.EAGAIN in place of waiting. crypto/tls keeps a
	// partial record after such a temporary error. It belongs to the reader.
	isNonBlocking bool
	// readWithArrivalTime, once set, replaces readDescriptor. It sets arrivalTime to when the kernel received the
	// last bytes that it read, or to zero. Both belong to the reader.
	readWithArrivalTime func(int, []byte) (int, error)
	arrivalTime         time.Time

	// stepMutex is held while the poller calls step, which is nil unless the reader is in waitForInput.
	stepMutex sync.Mutex
	step      func() (isWaiting bool)

	reader, writer waiter
}

// waiter blocks one direction of a polledConn.
type waiter struct {
	wakeup   wait.Signal
	deadline atomic.Pointer[time.Time]
}

// waitForWakeup may return early, so the caller checks its condition again.
func (w *waiter) waitForWakeup() error {
	var expired <-chan time.Time
	if deadline := w.deadline.Load(); deadline != nil && !deadline.IsZero() {
		expired = time.After(time.Until(*deadline))
	}
	select {
	case <-w.wakeup:
		return nil
	case <-expired:
		return os.ErrDeadlineExceeded
	}
}

func (w *waiter) setDeadline(deadline time.Time) error {
	w.deadline.Store(&deadline)
	w.wakeup.Notify()
	return nil
}

// handleReadiness is called by the poller. A spurious hasInput is harmless. A spurious hasEnded
// would make the reader spin.
func (p *polledConn) handleReadiness(hasInput, hasEnded bool) {
	if p.isWriteBlocked.Load() {
		p.writer.wakeup.Notify()
	}
	if hasEnded {
		p.hasEnded.Store(true)
	} else if !hasInput {
		return
	}
	p.mayHaveInput.Store(true)
	p.stepMutex.Lock()
	defer p.stepMutex.Unlock()
	if p.step == nil || !p.step() {
		p.step = nil
		p.reader.wakeup.Notify()
	}
}

// waitForInput lets the poller call step after each arrival, until step returns false. It may
// return earlier. step does not run after it has returned.
func (p *polledConn) waitForInput(step func() (isWaiting bool)) error {
	p.stepMutex.Lock()
	defer p.stepMutex.Unlock()
	if p.mayHaveInput.Load() || p.hasEnded.Load() {
		return nil
	}
	p.step = step
	p.stepMutex.Unlock()
	err := p.reader.waitForWakeup()
	p.stepMutex.Lock()
	p.step = nil
	return err
}

// transferBytes makes one read or write system call, which does not block.
func (p *polledConn) transferBytes(call func(int, []byte) (int, error), data []byte) (int, error) {
	p.descriptorMutex.RLock()
	defer p.descriptorMutex.RUnlock()
	if p.descriptor < 0 {
		return 0, net.ErrClosed
	}
	return call(p.descriptor, data)
}

// Read implements net.Conn.
func (p *polledConn) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if p.mayHaveInput.Swap(false) || p.hasEnded.Load() {
			read := readDescriptor
			if p.readWithArrivalTime != nil {
				read = p.readWithArrivalTime
			}
			count, err := p.transferBytes(read, buffer)
			switch {
			case err == syscall.EAGAIN: //nolint:errorlint // It is the system call's own value.
			case err != nil:
				return 0, err
			case count == 0:
				return 0, io.EOF
			default:
				// A short read has emptied a stream socket, and the next arrival is a new edge (epoll(7)).
				if count == len(buffer) {
					p.mayHaveInput.Store(true)
				}
				return count, nil
			}
		}
		if p.isNonBlocking {
			return 0, syscall.EAGAIN
		}
		if err := p.waitForInput(nil); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// MeasureInputDelay returns how long ago the kernel received the bytes of an append stream that were read last.
// It returns 0 without Linux, and for bytes that preceded its first call. Only the reader may call it.
func (c *Conn) MeasureInputDelay() time.Duration {
	polled := c.socket.polled.Load()
	if polled != nil && polled.readWithArrivalTime == nil {
		polled.enableArrivalTimes()
	}
	if polled == nil || polled.arrivalTime.IsZero() {
		return 0
	}
	return max(0, time.Since(polled.arrivalTime))
}

// writeWithoutBlocking writes what the kernel takes at once.
func (p *polledConn) writeWithoutBlocking(data []byte) (int, error) {
	count, err := p.transferBytes(writeDescriptor, data)
	if err == syscall.EAGAIN { //nolint:errorlint // It is the system call's own value.
		return 0, nil
	}
	return count, err
}

// Write implements net.Conn. Calls must not overlap.
func (p *polledConn) Write(data []byte) (sentCount int, err error) {
	p.isWriteBlocked.Store(true)
	defer p.isWriteBlocked.Store(false)
	for err == nil && sentCount < len(data) {
		var count int
		if count, err = p.writeWithoutBlocking(data[sentCount:]); count == 0 && err == nil {
			err = p.writer.waitForWakeup()
		}
		sentCount += count
	}
	return sentCount, err
}

// Close implements net.Conn.
func (p *polledConn) Close() error {
	p.descriptorMutex.Lock()
	defer p.descriptorMutex.Unlock()
	if p.descriptor < 0 {
		return net.ErrClosed
	}
	err := p.closeDescriptor()
	p.descriptor = -1
	p.hasEnded.Store(true)
	p.reader.wakeup.Notify()
	p.writer.wakeup.Notify()
	return err
}

// SetDeadline implements net.Conn.
func (p *polledConn) SetDeadline(deadline time.Time) error {
	_ = p.reader.setDeadline(deadline) // It never fails.
	return p.writer.setDeadline(deadline)
}

// SetReadDeadline implements net.Conn. It ends only a read that has to wait.
func (p *polledConn) SetReadDeadline(deadline time.Time) error { return p.reader.setDeadline(deadline) }

// SetWriteDeadline implements net.Conn. It ends only a write that has to wait.
func (p *polledConn) SetWriteDeadline(deadline time.Time) error {
	return p.writer.setDeadline(deadline)
}
