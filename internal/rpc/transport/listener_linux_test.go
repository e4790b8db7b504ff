package transport

import (
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestHandshakesArePacedAndAbandonedOnesCostNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, listener.Close()) }()
	clientEnd, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	serverEnd, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer serverEnd.Close()
	requireDuration := func(expected time.Duration) {
		testutil.RunBubble(t, func(t *testing.T) {
			queue, startTime := newHandshakeQueue(), time.Now()
			for range queue.limiter.Burst() + int(queue.limiter.Limit()) {
				if err := queue.waitForTurn(serverEnd); (err != nil) != (expected == 0) {
					t.Fatalf("waitForTurn returned %v", err)
				}
			}
			if elapsed := time.Since(startTime).Round(time.Millisecond); elapsed != expected {
				t.Errorf("the handshakes took %s, expected %s", elapsed, expected)
			}
		})
	}
	requireDuration(time.Second)
	testutil.RequireNoError(t, clientEnd.Close())
	testutil.WaitUntil(t, "the server sees the end of the connection", func() bool { return hasEnded(serverEnd) })
	requireDuration(0)
}

func TestHandshakesExceedTheRateOnlyWhileTheSchedulerIsIdle(t *testing.T) {
	for _, isIdle := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			conn, _ := net.Pipe()
			queue, startTime := newHandshakeQueue(), time.Now()
			queue.limiter, queue.isIdle = rate.NewLimiter(handshakeRate, 1), func() bool { return isIdle }
			for range 1 + handshakeRate {
				testutil.RequireNoError(t, queue.waitForTurn(conn))
			}
			if elapsed := time.Since(startTime).Round(time.Millisecond); isIdle && elapsed > time.Second/10 || !isIdle && elapsed != time.Second {
				t.Errorf("with isIdle %t, the handshakes of one second took %s", isIdle, elapsed)
			}
		})
	}
}
