package client_test

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// startSlowLink returns an address that forwards to target, and passes on each connection's responses at bytesPerSecond.
func startSlowLink(t *testing.T, target string, bytesPerSecond int64) string {
	listener := testutil.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	forwardConnection := func(caller net.Conn) {
		defer caller.Close()
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, caller) // It ends with either connection.
		}()
		for buffer := make([]byte, 8<<10); err == nil; {
			var count int
			if count, err = server.Read(buffer); wait.Sleep(t.Context(), time.Duration(int64(count)*int64(time.Second)/bytesPerSecond)) && err == nil {
				_, err = caller.Write(buffer[:count])
			}
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go forwardConnection(caller)
		}
	}()
	return listener.Addr().String()
}

// newSlowLinkFixture returns one node behind a link of 100 kB/s, and the positions of events that do not compress.
func newSlowLinkFixture(t *testing.T, recordCount, payloadBytes int) (f *fixture, positions []uint64) {
	testutil.SkipIfShort(t)
	f = newFixture(t, 1)
	for range recordCount {
		payload := make([]byte, payloadBytes)
		testutil.Must(rand.Read(payload))
		positions = append(positions, f.Log.Admin.AppendEvent("scan", "key", string(payload)))
	}
	node := f.Country.GetRegistry().ListNodes()[0]
	node.Address = startSlowLink(t, node.Address, 100_000)
	f.Country.Configure(entry.PutNode{Node: node})
	return f, positions
}

func TestRecordsArriveOverALinkThatNeedsLongerThanTheTimeout(t *testing.T) {
	f, positions := newSlowLinkFixture(t, 100, 10_000)
	f.client.SetTimeout(4 * time.Second)
	records, err := f.client.GetRecords(t.Context(), shard, positions...)
	testutil.RequireNoError(t, err)
	requireEqual(t, "number of records", len(records), len(positions))
	f.SetBehavior(fakecluster.Behavior{IsPaused: true})
	_, err = f.client.GetRecords(t.Context(), shard, positions...)
	testutil.RequireCode(t, err, entry.CodeTimeout)
}

func TestConsumerGetsAPageThatTakesSecondsToArrive(t *testing.T) {
	f, _ := newSlowLinkFixture(t, 1, 300_000)
	consumer, _ := f.newConsumer(client.ConsumerOptions{})
	requireRecords(t, consumer, f.Log, 1)
}
