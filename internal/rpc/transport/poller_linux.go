package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"time"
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
	// resumeTime is when runPoller takes over from the callers of PollStreams. resumed wakes it earlier.
	resumeTime time.Time
	resumed    wait.Signal
}

// pollBuffer holds the events of one epoll_wait, and their connections.
type pollBuffer struct {
	events      [maxPolledEvents]unix.EpollEvent
	connections [maxPolledEvents]*polledConn
}

var pollBuffers = sync.Pool{New: func() any { return new(pollBuffer) }}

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
		poller.connections, poller.resumed = map[int32]*polledConn{}, wait.NewSignal()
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

// PollStreams reads the append streams that have input. Later input waits for the next call, but at most for
// maxDelay. A caller that takes requests periodically thus saves the wakeup for each arrival.
func PollStreams(maxDelay time.Duration) {
	poller.mutex.Lock()
	descriptor, isStarted := poller.descriptor, poller.connections != nil
	if isStarted {
		poller.resumeTime = time.Now().Add(maxDelay)
	}
	poller.mutex.Unlock()
	if isStarted && maxDelay <= 0 {
		poller.resumed.Notify()
	} else if isStarted && pollEvents(descriptor, false) == maxPolledEvents {
		PollStreams(0) // More streams are ready than one call reads.
	}
}

func runPoller(descriptor int) {
	for {
		poller.mutex.Lock()
		delay := time.Until(poller.resumeTime)
		poller.mutex.Unlock()
		if delay > 0 {
			select {
			case <-poller.resumed:
			case <-time.After(delay):
			}
			continue
		}
		pollEvents(descriptor, true)
		// A blocking system call keeps this thread's runnable goroutines waiting until the runtime notices.
		runtime.Gosched()
	}
}

// pollEvents dispatches the events of one epoll_wait, and returns their number.
func pollEvents(descriptor int, shouldWait bool) int {
	buffer := pollBuffers.Get().(*pollBuffer)
	defer pollBuffers.Put(buffer)
	timeout := 0
	if shouldWait {
		timeout = -1
	}
	count, err := unix.EpollWait(descriptor, buffer.events[:], timeout)
	if errors.Is(err, unix.EINTR) {
		return 0
	} else if err != nil {
		panic(fmt.Sprintf("epoll_wait on descriptor %d: %v", descriptor, err))
	}
	events, connections := buffer.events[:count], buffer.connections[:count]
	findConnections(events, connections)
	dispatchEvents(events, connections)
	clear(connections)
	return count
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
