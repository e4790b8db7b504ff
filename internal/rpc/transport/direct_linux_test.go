package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func connectDirectly(t *testing.T) (direct net.Conn, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	local, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	testutil.RequireNoError(t, err)
	remote, err = listener.AcceptTCP()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	rawConn, err := local.SyscallConn()
	testutil.RequireNoError(t, err)
	return newDirectConn(local, rawConn), remote
}

func TestDirectConnTransfersMoreThanSocketBuffersHold(t *testing.T) {
	direct, remote := connectDirectly(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		defer func() { _ = remote.Close() }()
		received, _ := io.ReadAll(io.LimitReader(remote, int64(len(sent))))
		_, _ = remote.Write(received)
	}()
	if count, err := direct.Write(sent); count != len(sent) || err != nil {
		t.Fatalf("Write = %d, %v; expected %d bytes", count, err, len(sent))
	}
	if echoed, err := io.ReadAll(direct); !bytes.Equal(echoed, sent) || err != nil {
		t.Errorf("read %d bytes with error %v, expected the %d sent bytes", len(echoed), err, len(sent))
	}
}

func TestDirectConnReportsTimeoutResetAndClose(t *testing.T) {
	direct, remote := connectDirectly(t)
	requireReadError := func(expected error) {
		t.Helper()
		if _, err := direct.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Fatalf("Read error = %v, expected %v", err, expected)
		}
	}
	testutil.RequireNoError(t, direct.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	requireReadError(os.ErrDeadlineExceeded)
	testutil.RequireNoError(t, errors.Join(direct.SetReadDeadline(time.Time{}), remote.SetLinger(0), remote.Close()))
	requireReadError(syscall.ECONNRESET)
	testutil.RequireNoError(t, direct.Close())
	requireReadError(net.ErrClosed)
}
