package transport

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// enableArrivalTimes makes the kernel stamp each packet of the connection, and later reads set arrivalTime.
func (p *polledConn) enableArrivalTimes() {
	// After an error no read finds a timestamp, so arrivalTime stays unknown.
	_, _ = p.transferBytes(func(descriptor int, _ []byte) (int, error) {
		return 0, unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	}, nil)
	p.readWithArrivalTime = func(descriptor int, buffer []byte) (int, error) {
		var control struct {
			header unix.Cmsghdr
			time   unix.Timespec
		}
		vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
		vector.SetLen(len(buffer))
		message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
		message.SetControllen(int(unsafe.Sizeof(control)))
		// The call is raw for the reason of callSocket.
		count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&message)), 0)
		if errno != 0 {
			return 0, errno
		}
		if p.arrivalTime = (time.Time{}); control.header.Type == unix.SCM_TIMESTAMPNS {
			p.arrivalTime = time.Unix(control.time.Unix())
		}
		return int(count), nil
	}
}
