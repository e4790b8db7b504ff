package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	maxPolledEvents = 1024
	// eventsPerGoroutine is the work, about 0.3 ms, that justifies another goroutine.
	eventsPerGoroutine = 48
)

// poller is the process's epoll instance. It starts with the first polledConn and never stops.
var poller struct {
	mutex      sync.Mutex
	descriptor int
	// connections is keyed by polledConn.id. It is nil until the poller starts.
	connections map[int32]*polledConn
	nextID      int32
}

// newPolledConn moves conn's socket from the Go runtime to the poller, and closes conn.
func newPolledConn(conn *net.TCPConn) (*polledConn, error) {
	defer func() { _ = conn.Close() }() // The socket stays open through its duplicate.
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	polled := &polledConn{Conn: conn, reader: waiter{wakeup: wait.NewSignal()}, writer: waiter{wakeup: wait.NewSignal()}}
	controlError := rawConn.Control(func(descriptor uintptr) { polled.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(controlError, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	if err := registerConn(polled); err != nil {
		return nil, errors.Join(err, unix.Close(polled.descriptor))
	}
	return polled, nil
}

func registerConn(conn *polledConn) (err error) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	if poller.connections == nil {
		if poller.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		poller.connections = map[int32]*polledConn{}
		go runPoller(poller.descriptor)
	}
	// The IDs wrap around.
	for poller.connections[poller.nextID] != nil {
		poller.nextID++
	}
	conn.id = poller.nextID
	poller.nextID++
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: conn.id}
	if err := unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_ADD, conn.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	poller.connections[conn.id] = conn
	return nil
}

func (p *polledConn) closeDescriptor() error {
	poller.mutex.Lock()
	delete(poller.connections, p.id)
	poller.mutex.Unlock()
	// A child process that has not reached exec would keep the socket, and its registration, alive.
	return errors.Join(unix.EpollCtl(poller.descriptor, unix.EPOLL_CTL_DEL, p.descriptor, nil), unix.Close(p.descriptor))
}

func runPoller(descriptor int) {
	events, connections := make([]unix.EpollEvent, maxPolledEvents), make([]*polledConn, maxPolledEvents)
	for {
		count, err := unix.EpollWait(descriptor, events, -1)
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", descriptor, err))
		}
		findConnections(events[:count], connections)
		dispatchEvents(events[:count], connections[:count])
		clear(connections[:count])
		// A blocking system call keeps this thread's runnable goroutines waiting until the runtime notices.
		runtime.Gosched()
	}
}

// findConnections sets connections[i] to the subject of events[i], or to nil if that has been closed.
func findConnections(events []unix.EpollEvent, connections []*polledConn) {
	poller.mutex.Lock()
	defer poller.mutex.Unlock()
	for i, event := range events {
		connections[i] = poller.connections[event.Fd]
	}
}

func dispatchEvents(events []unix.EpollEvent, connections []*polledConn) {
	if half := len(events) / 2; half >= eventsPerGoroutine {
		var other sync.WaitGroup
		other.Go(func() { dispatchEvents(events[half:], connections[half:]) })
		dispatchEvents(events[:half], connections[:half])
		other.Wait()
		return
	}
	for i, event := range events {
		if conn := connections[i]; conn != nil {
			conn.handleReadiness(event.Events&unix.EPOLLIN != 0, event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
		}
	}
}

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return callSocket(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	return callSocket(unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// callSocket does not tell the runtime about the system call, which never blocks. The runtime would
// start another thread for any call that takes over 20 µs.
func callSocket(number uintptr, descriptor int, data []byte, flags uintptr) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

// hasEnded reports whether either side has closed conn.
func hasEnded(conn net.Conn) bool {
	tcpConn, ok := conn.(*net.TCPConn)
	if !ok {
		return false
	}
	rawConn, err := tcpConn.SyscallConn()
	var readyCount int
	return err != nil || rawConn.Control(func(descriptor uintptr) {
		readyCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0) // After an error, the handshake finds out.
	}) != nil || readyCount > 0
}
