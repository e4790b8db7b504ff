package promises

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
)

// findCaller returns the name of the node that holds the other end of a loopback connection, or clients.
// A failed lookup fails the test, because the connection could then cross a partition.
func findCaller(t *testing.T, conn net.Conn, nodes []*devcluster.Process) string {
	socket, err := findSocket(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		// ENOENT means that the caller has closed the connection.
		if !errors.Is(err, syscall.ENOENT) {
			t.Errorf("find the socket of %s: %v", conn.RemoteAddr(), err)
		}
		return clients
	}
	for _, process := range nodes {
		directory := fmt.Sprintf("/proc/%d/fd/", process.GetPID())
		descriptors, _ := os.ReadDir(directory) // A node that is down has none.
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(directory + descriptor.Name()); target == socket {
				return process.Name
			}
		}
	}
	return clients
}

// findSocket returns the name that /proc gives to the IPv4 TCP socket from local to remote. It asks
// sock_diag(7) for that one socket: reading /proc/net/tcp takes so long that handshakes time out.
func findSocket(local, remote *net.TCPAddr) (string, error) {
	const (
		familyNetlink, protocolSockDiag, typeDiagByFamily, flagRequest = 16, 4, 20, 1
		headerBytes, requestBytes, inodeOffset                         = 16, 72, 84
	)
	request := make([]byte, requestBytes)
	binary.NativeEndian.PutUint32(request, requestBytes)
	binary.NativeEndian.PutUint16(request[4:], typeDiagByFamily)
	binary.NativeEndian.PutUint16(request[6:], flagRequest)
	body := request[headerBytes:] // struct inet_diag_req_v2
	body[0], body[1] = syscall.AF_INET, syscall.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(local.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(remote.Port))
	copy(body[12:], local.IP.To4())
	copy(body[28:], remote.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], 1<<64-1) // no cookie

	descriptor, err := syscall.Socket(familyNetlink, syscall.SOCK_DGRAM, protocolSockDiag)
	if err != nil {
		return "", os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(descriptor), "sock_diag")
	defer file.Close()
	if _, err := file.Write(request); err != nil {
		return "", err
	}
	response := make([]byte, 1024)
	if _, err := file.Read(response); err != nil {
		return "", err
	}
	if binary.NativeEndian.Uint16(response[4:]) != typeDiagByFamily {
		return "", syscall.Errno(-int32(binary.NativeEndian.Uint32(response[headerBytes:])))
	}
	return fmt.Sprintf("socket:[%d]", binary.NativeEndian.Uint32(response[inodeOffset:])), nil
}

// requireSocketLookup ends the test on a kernel on which partitions could not tell nodes from clients.
func requireSocketLookup(t *testing.T, listener net.Listener) {
	_, err := findSocket(listener.Addr().(*net.TCPAddr), &net.TCPAddr{IP: net.IPv4zero})
	testutil.RequirePrerequisite(t, "the kernel's tcp_diag", err)
}
