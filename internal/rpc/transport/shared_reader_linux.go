package transport

import (
	"io"
	"iter"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// deferredBytes is how much input a deferred connection collects before it wakes its own goroutine.
	deferredBytes = 512 << 10
	// maxBorrowedBytes bounds the input of one ReadAvailable.
	maxBorrowedBytes = 4 << 20
)

// SharedReader lets any goroutine advance the read loop of a tail stream, so that one wake-up serves many connections.
// The loop is a coroutine that yields when the socket is empty, so the loop and TLS see an ordinary, blocking connection.
type SharedReader struct {
	conn *Conn

	// mutex is held while the loop runs.
	mutex sync.Mutex
	// resume is nil unless the loop can continue.
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	// isBorrowed is set during ReadAvailable, which may still read remainingBytes.
	isBorrowed     bool
	remainingBytes int
	// waitError is the reason for which Run has stopped waiting for input.
	waitError error
}

// NewSharedReader must precede Run on the goroutine that reads c.
func (c *Conn) NewSharedReader() *SharedReader { return &SharedReader{conn: c} }

// Run returns the error of readLoop, after which the connection cannot be read. readLoop must not close the connection.
func (r *SharedReader) Run(readLoop func() error) (loopError error) {
	direct := r.conn.socket.direct.Load()
	if direct == nil {
		return readLoop()
	}
	r.conn.socket.direct.Store(new(net.Conn(&yieldingConn{Conn: *direct, reader: r})))
	r.mutex.Lock()
	// The loop below runs the coroutine to its end.
	r.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		r.yield = yield
		loopError = readLoop()
	})
	r.mutex.Unlock()
	for {
		err := r.conn.rawConn.Read(func(uintptr) (isDone bool) { return r.advanceLoop(nil) })
		if err == nil || r.advanceLoop(err) {
			return loopError
		}
	}
}

// advanceLoop runs the loop on the goroutine of Run.
func (r *SharedReader) advanceLoop(waitError error) (isDone bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.waitError = waitError
	return r.resumeLocked()
}

func (r *SharedReader) resumeLocked() (isDone bool) {
	if r.resume != nil {
		if _, canContinue := r.resume(); !canContinue {
			r.resume = nil
		}
	}
	return r.resume == nil
}

// ReadAvailable runs the loop on the input that has arrived, unless the loop is running. The connection must be deferred.
func (r *SharedReader) ReadAvailable() {
	if !r.mutex.TryLock() {
		return
	}
	defer r.mutex.Unlock()
	if r.resume == nil {
		return
	}
	r.isBorrowed, r.remainingBytes = true, maxBorrowedBytes
	if r.resumeLocked() {
		// This wakes Run. It fails only on a closed connection, which does so too.
		_ = r.conn.SetReadDeadline(time.Now())
	}
	r.isBorrowed = false
}

// IsOnOwnGoroutine tells the loop whether Run advances it, so that blocking delays no other connection.
func (r *SharedReader) IsOnOwnGoroutine() bool { return !r.isBorrowed }

// SetDeferred keeps input of less than deferredBytes from waking Run. Linux reports the unread input when that ends.
func (r *SharedReader) SetDeferred(isDeferred bool) {
	lowWatermark := 1
	if isDeferred {
		lowWatermark = deferredBytes
	}
	if r.conn.rawConn != nil {
		// Both calls fail only on a closed connection.
		_ = r.conn.rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWatermark)
		})
	}
}

// yieldingConn is the connection below TLS while a SharedReader's loop runs.
type yieldingConn struct {
	net.Conn
	reader *SharedReader
}

// Read implements net.Conn.
func (c *yieldingConn) Read(buffer []byte) (int, error) {
	for r := c.reader; ; r.yield(struct{}{}) {
		if r.isBorrowed && r.remainingBytes <= 0 {
			continue
		}
		var count int
		var readError error
		if err := r.conn.rawConn.Control(func(descriptor uintptr) { count, readError = readDescriptor(int(descriptor), buffer) }); err != nil {
			return 0, err
		}
		waitError := r.waitError
		r.waitError = nil
		switch {
		case readError == syscall.EAGAIN && waitError == nil: //nolint:errorlint // It is the system call's own value.
		case readError == syscall.EAGAIN: //nolint:errorlint // As above.
			return 0, waitError
		case readError != nil:
			return 0, &net.OpError{Op: "read", Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError("read", readError)}
		case count == 0 && len(buffer) > 0:
			return 0, io.EOF
		default:
			r.remainingBytes -= count
			return count, nil
		}
	}
}
