package transport

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/budget"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxHandshakeBytes limits what a client sends before its handshake is complete.
	maxHandshakeBytes = 32 << 10
	// handshakeRate and handshakeBurst apply for each processor. That rate takes about a third of it.
	handshakeRate  = 250
	handshakeBurst = 64
	// idlePollInterval is how often the next handshake of an append stream looks for an idle processor.
	idlePollInterval = 200 * time.Microsecond
	// acceptRetryDelay follows an accept that failed for lack of descriptors or memory.
	acceptRetryDelay = 50 * time.Millisecond
)

// handshakeOwner holds all handshakes. It differs from budget.Anonymous so that only those which
// wait for their client are evicted, not those which wait for a processor.
var handshakeOwner = budget.Owner{1}

// socketListener accepts connections within the budget of handshakes. The others wait in the kernel's backlog.
type socketListener struct {
	listener   net.Listener
	handshakes *budget.Pool
	// A node's handshake does not wait behind those of clients, nor a writer's behind those for calls.
	clientQueue, appendQueue, peerQueue *handshakeQueue
}

func newSocketListener(listener net.Listener, handshakes *budget.Pool) *socketListener {
	clientQueue, appendQueue := newHandshakeQueue(), newHandshakeQueue()
	appendQueue.limiter, appendQueue.isIdle = clientQueue.limiter, isSchedulerIdle
	return &socketListener{listener: listener, handshakes: handshakes, clientQueue: clientQueue, appendQueue: appendQueue, peerQueue: newHandshakeQueue()}
}

// handshakeQueue paces key exchanges. After a failure thousands of writers connect at once, and their
// handshakes would starve the connected writers, which would then reconnect too (journal/decisions/commit-path.md).
type handshakeQueue struct {
	// turn is a first-in, first-out mutex.
	turn    chan struct{}
	limiter *rate.Limiter
	// isIdle, if not nil, admits handshakes beyond the rate while it returns true.
	isIdle func() bool
}

// isSchedulerIdle reports whether no goroutine waits for a processor.
func isSchedulerIdle() bool {
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() == 0
}

func newHandshakeQueue() *handshakeQueue {
	processorCount := runtime.GOMAXPROCS(0)
	return &handshakeQueue{turn: make(chan struct{}, 1), limiter: rate.NewLimiter(rate.Limit(handshakeRate*processorCount), handshakeBurst*processorCount)}
}

// waitForTurn fails, and uses none of the rate, if the client has left meanwhile.
func (q *handshakeQueue) waitForTurn(conn net.Conn) error {
	q.turn <- struct{}{}
	defer func() { <-q.turn }()
	if hasEnded(conn) {
		return io.ErrUnexpectedEOF
	}
	reservation := q.limiter.Reserve()
	for q.isIdle != nil && reservation.Delay() > idlePollInterval {
		// The sleep lets the scheduler find the goroutines whose sockets are ready.
		if time.Sleep(idlePollInterval); q.isIdle() {
			reservation.Cancel()
			return nil
		}
	}
	time.Sleep(reservation.Delay())
	return nil
}

// acceptSocket returns a socket whose handshake field is set.
func (l *socketListener) acceptSocket(ctx context.Context) (*socket, error) {
	conn, err := l.listener.Accept()
	for isTemporaryAcceptError(err) && wait.Sleep(ctx, acceptRetryDelay) {
		conn, err = l.listener.Accept()
	}
	if err != nil {
		return nil, err
	}
	accepted := &socket{Conn: conn}
	gate := &handshakeGate{listener: l, lease: l.handshakes.NewLease(handshakeOwner, handshakeDeadline, func() { _ = accepted.Close() })}
	if err := gate.lease.Acquire(ctx, 1); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	accepted.handshake.Store(gate)
	return accepted, nil
}

func isTemporaryAcceptError(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && (errno.Temporary() || errno == syscall.ENOBUFS || errno == syscall.ENOMEM)
}

// handshakeGate limits one handshake. Only the handshake's goroutine uses it.
type handshakeGate struct {
	listener      *socketListener
	lease         *budget.Lease
	receivedBytes int
	// helloBytes is the size of the first TLS record, and queue is where its key exchange waits.
	helloBytes int
	queue      *handshakeQueue
}

func (g *handshakeGate) readFrom(conn net.Conn, buffer []byte) (int, error) {
	const recordHeaderBytes = 5
	if g.receivedBytes > maxHandshakeBytes {
		return 0, fmt.Errorf("the handshake exceeds %d bytes", maxHandshakeBytes)
	}
	g.lease.ExtendDeadline(0)
	count, err := conn.Read(buffer)
	if g.receivedBytes == 0 {
		if g.queue = g.listener.clientQueue; bytes.Contains(buffer[:count], []byte(ProtocolPeer)) {
			g.queue = g.listener.peerQueue
		} else if bytes.Contains(buffer[:count], []byte(ProtocolAppend)) {
			g.queue = g.listener.appendQueue
		}
		if count >= recordHeaderBytes {
			g.helloBytes = recordHeaderBytes + int(binary.BigEndian.Uint16(buffer[3:]))
		}
	}
	if g.receivedBytes += count; err == nil && g.queue != nil && g.receivedBytes >= g.helloBytes {
		g.lease.StopDeadline()
		err, g.queue = g.queue.waitForTurn(conn), nil
		if g.lease.RestartDeadline(); err != nil {
			return 0, err
		}
	}
	return count, err
}

func (g *handshakeGate) recordWrite() { g.lease.RestartDeadline() }

// channelListener passes connections whose handshake has ended to an http.Server.
type channelListener struct {
	net.Listener
	ctx         context.Context
	connections chan net.Conn
}

// Accept implements net.Listener.
func (l channelListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// passConnection reports whether the http.Server took conn before it stopped.
func (l channelListener) passConnection(conn net.Conn) bool {
	select {
	case l.connections <- conn:
		return true
	case <-l.ctx.Done():
		return false
	}
}
