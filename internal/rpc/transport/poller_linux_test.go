package transport

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestPendingEventOfAClosedConnectionDoesNotReachTheNextOwnerOfItsDescriptor(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialPolled := func() *polledConn {
		return testutil.Must(newPolledConn(testutil.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)))
	}
	// Descriptors that earlier tests are still releasing can prevent the reuse.
	for range 100 {
		closed := dialPolled()
		descriptor, events := closed.descriptor, []unix.EpollEvent{{Events: unix.EPOLLRDHUP, Fd: closed.id}}
		testutil.RequireNoError(t, closed.Close())
		successor, connections := dialPolled(), make([]*polledConn, len(events))
		findConnections(events, connections)
		dispatchEvents(events, connections)
		isReused, hasEnded := successor.descriptor == descriptor, successor.hasEnded.Load()
		testutil.RequireNoError(t, successor.Close())
		if hasEnded {
			t.Fatalf("the end of the former connection on descriptor %d was reported to an open one", descriptor)
		}
		if isReused {
			return
		}
	}
	t.Fatal("no connection reused the descriptor of its predecessor")
}
