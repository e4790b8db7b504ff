package transport

import (
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// flushBytes is how much of one write is encrypted before it is sent, so that the ciphertext is
	// still in the processor's cache and the receiver starts early.
	flushBytes = 128 << 10
	// maxUnsentBytes bounds a socket's buffer. Only a peer that requests TLS key updates and reads
	// nothing can reach it.
	maxUnsentBytes = 2 * MaxMessageBytes
)

var socketBuffers = sync.Pool{New: func() any { return new([]byte) }}

// socket is the connection under TLS. crypto/tls makes one blocking write for each record of
// 16 KiB. On a framed stream the socket collects the records instead, so that one system call sends
// many, and so that a writer can decline to wait.
type socket struct {
	net.Conn
	// polled or direct, once set, replaces Conn.
	polled atomic.Pointer[polledConn]
	direct atomic.Pointer[net.Conn]
	// handshake is set on an accepted connection until its handshake has ended.
	handshake atomic.Pointer[handshakeGate]
	// caller is set on an accepted connection.
	caller *caller
	// hasReceived is set by each Read that returns bytes.
	hasReceived atomic.Bool
	// silenceTimeout, unless 0, renews the read deadline, last at deadlineSetAt. Only the reader uses them.
	silenceTimeout time.Duration
	deadlineSetAt  time.Time
	// onRead, unless nil, is called by each Read that returns bytes. Only the reader uses it.
	onRead func(byteCount int)

	mutex sync.Mutex
	// isBuffered is set when the connection becomes a framed stream.
	isBuffered bool
	// unsent is nil while it would be empty, so an idle connection holds no buffer.
	unsent *[]byte
}

func (s *socket) getConn() net.Conn {
	if polled := s.polled.Load(); polled != nil {
		return polled
	}
	if direct := s.direct.Load(); direct != nil {
		return *direct
	}
	return s.Conn
}

// Read implements net.Conn.
func (s *socket) Read(buffer []byte) (int, error) {
	if gate := s.handshake.Load(); gate != nil {
		return gate.readFrom(s.Conn, buffer)
	}
	// Moving the deadline costs a timer update, so it is not done for every read.
	if s.silenceTimeout > 0 && time.Since(s.deadlineSetAt) > s.silenceTimeout/10 {
		s.deadlineSetAt = time.Now()
		if err := s.SetReadDeadline(s.deadlineSetAt.Add(s.silenceTimeout)); err != nil {
			return 0, err
		}
	}
	count, err := s.getConn().Read(buffer)
	if count > 0 {
		s.hasReceived.Store(true)
		s.caller.recordTraffic()
		if s.onRead != nil {
			s.onRead(count)
		}
	}
	return count, err
}

// Close implements net.Conn.
func (s *socket) Close() error {
	s.caller.releaseConnection()
	return s.getConn().Close()
}

// SetDeadline implements net.Conn.
func (s *socket) SetDeadline(deadline time.Time) error { return s.getConn().SetDeadline(deadline) }

// SetReadDeadline implements net.Conn.
func (s *socket) SetReadDeadline(deadline time.Time) error {
	return s.getConn().SetReadDeadline(deadline)
}

// SetWriteDeadline implements net.Conn.
func (s *socket) SetWriteDeadline(deadline time.Time) error {
	return s.getConn().SetWriteDeadline(deadline)
}

// Write implements net.Conn. On a framed stream it never blocks.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffered {
		s.mutex.Unlock()
		if gate := s.handshake.Load(); gate != nil {
			gate.recordWrite()
		}
		return s.Conn.Write(data)
	}
	defer s.mutex.Unlock()
	if s.unsent == nil {
		s.unsent = socketBuffers.Get().(*[]byte)
	}
	if len(*s.unsent) > maxUnsentBytes {
		return 0, fmt.Errorf("the peer has left %d bytes unread", len(*s.unsent))
	}
	*s.unsent = append(*s.unsent, data...)
	return len(data), nil
}

// sendBuffered passes the buffered bytes to send, and keeps those that it did not take. It reports
// whether it took all. Calls must not overlap.
func (s *socket) sendBuffered(send func([]byte) (int, error)) (isEmpty bool, err error) {
	s.mutex.Lock()
	buffer := s.unsent
	s.unsent = nil
	s.mutex.Unlock()
	if buffer == nil {
		return true, nil
	}
	sentCount, err := send(*buffer)
	if *buffer = append((*buffer)[:0], (*buffer)[sentCount:]...); len(*buffer) == 0 {
		socketBuffers.Put(buffer)
		return true, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unsent != nil {
		*buffer = append(*buffer, *s.unsent...)
	}
	s.unsent = buffer
	return false, err
}

// SetSilenceTimeout replaces the read deadline. A read then fails once no byte has arrived for about timeout,
// however long its frame takes. Only the reading goroutine may call it.
func (c *Conn) SetSilenceTimeout(timeout time.Duration) { c.socket.silenceTimeout = timeout }

// ObserveReads calls onRead, in the reading goroutine, for the bytes that arrive below TLS. Read returns none of them
// before their record of up to 16 KiB is complete, which takes 1 s at 128 kbit/s. Only the reading goroutine may call it.
func (c *Conn) ObserveReads(onRead func(byteCount int)) { c.socket.onRead = onRead }

// PollInput reports whether bytes have arrived since its last call, or wait for this process to read them.
func (c *Conn) PollInput() bool { return c.socket.hasReceived.Swap(false) || c.HasUnreadInput() }

// Write sends encoded frames, after any that TryWrite left unsent. Write(nil) sends only those.
func (c *Conn) Write(frames []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	defer c.chargeUnsentBytes(0)
	if len(frames) > MaxPolledBytes {
		c.chargeUnsentBytes(len(frames))
	}
	for sentCount := 0; ; {
		chunk := frames[sentCount:min(len(frames), sentCount+flushBytes)]
		_, err := c.Conn.Write(chunk)
		if err == nil {
			_, err = c.socket.sendBuffered(c.socket.getConn().Write)
		}
		if err != nil {
			// The stream may end inside a frame, so nothing can follow.
			c.Close()
			return sentCount, err
		}
		c.Peer.caller.recordTraffic()
		c.sending.ExtendDeadline(len(chunk))
		if sentCount += len(chunk); sentCount == len(frames) {
			return sentCount, nil
		}
	}
}

// TryWrite is Write without waiting for the network, for a goroutine that serves many connections.
// It takes all of frames, and reports whether they were sent. If not, the next TryWrite or
// Write sends them first. It waits for a Write that is in progress, but not for a Flush.
func (c *Conn) TryWrite(frames []byte) (isSent bool, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if _, err := c.Conn.Write(frames); err != nil {
		return false, err
	}
	if c.flushingBytes == 0 {
		isSent, err = c.socket.sendBuffered(c.sendWithoutBlocking)
	}
	if isSent || err != nil {
		c.chargeUnsentBytes(0)
	} else {
		c.chargeUnsentBytes(c.flushingBytes + c.socket.countUnsentBytes())
	}
	return isSent, err
}

// Flush sends what earlier calls of TryWrite left unsent, and closes the connection if it fails. A TryWrite
// during it only buffers its frames. It must not overlap a Write or another Flush.
func (c *Conn) Flush() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	_, err := c.socket.sendBuffered(func(data []byte) (int, error) {
		c.flushingBytes = len(data)
		c.writeMutex.Unlock()
		defer c.writeMutex.Lock()
		return c.socket.getConn().Write(data)
	})
	if c.flushingBytes = 0; err != nil {
		c.chargeUnsentBytes(0)
		c.Close()
		return
	}
	c.Peer.caller.recordTraffic()
	c.chargeUnsentBytes(c.socket.countUnsentBytes())
}

// Close closes the TCP connection. It sends no TLS close alert: frames carry their length, so
// truncation still shows.
func (c *Conn) Close() error { return c.socket.Close() }
