package transport

import (
	"net"
	"testing"
	"time"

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

func TestInputAfterPollStreamsArrivesWithTheNextCallOrAfterItsDelay(t *testing.T) {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	receiver := testutil.Must(newPolledConn(testutil.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)))
	defer func() { testutil.RequireNoError(t, receiver.Close()) }()
	sender := testutil.Must(listener.Accept())
	defer sender.Close()
	defer PollStreams(0)
	// An epoll_wait that has begun before PollStreams still reports one arrival, so each delay is used twice.
	for _, maxDelay := range []time.Duration{time.Hour, time.Hour, 0, 0, time.Millisecond, time.Millisecond} {
		PollStreams(maxDelay)
		testutil.Must(sender.Write([]byte{1}))
		for deadline := time.Now().Add(time.Minute); !receiver.mayHaveInput.Load(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("no input was reported with maxDelay %s", maxDelay)
			} else if maxDelay == time.Hour {
				PollStreams(maxDelay)
			}
		}
		testutil.Must(receiver.Read(make([]byte, 2)))
	}
}
