package transport

import (
	"net"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestInputDelayCoversTheTimeInTheSocket(t *testing.T) {
	const delay = 5 * time.Millisecond
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	receiver := testutil.Must(newPolledConn(testutil.Must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)))
	conn := NewConn(receiver, Peer{})
	conn.socket.polled.Store(receiver)
	defer conn.Close()
	sender := testutil.Must(listener.Accept())
	defer sender.Close()
	if actual := conn.MeasureInputDelay(); actual != 0 {
		t.Fatalf("the first call returned %s, expected 0", actual)
	}
	// The kernel begins to stamp packets shortly after the first socket has asked for it.
	for range 1000 {
		sendTime := time.Now()
		testutil.Must(sender.Write([]byte{1}))
		for !receiver.mayHaveInput.Load() {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(delay)
		testutil.Must(receiver.Read(make([]byte, 2)))
		if actual := conn.MeasureInputDelay(); actual > time.Since(sendTime.Round(0)) {
			t.Fatalf("got %s, which is longer than the time since the write", actual)
		} else if actual >= delay {
			return
		}
	}
	t.Fatalf("no read had a delay of %s", delay)
}
