package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestClockThatIsSetBackIsNoPingDelay(t *testing.T) {
	var link linkDelay
	receivePing := func(sendTime, arrivalTime, expected time.Duration) {
		t.Helper()
		if link.recordPing(Time{Monotonic: arrivalTime}, sendTime.Microseconds()); link.ping.queueTime != expected {
			t.Errorf("the ping delay is %s, expected %s", link.ping.queueTime, expected)
		}
	}
	receivePing(time.Hour, 0, 0)
	receivePing(time.Minute, PingInterval, 0)
	receivePing(time.Minute+PingInterval, 2*PingInterval+time.Second, time.Second)
}

func TestLinkReportsGiveTheRoundTripWhateverTheClockOffset(t *testing.T) {
	const oneWayDelay = 25 * time.Millisecond
	var now time.Duration
	newMonitor := func(node NodeID, offset time.Duration) *Monitor {
		return NewMonitor(node, func() Time { return Time{Monotonic: now, Wall: (now + offset).Microseconds()} })
	}
	first, second := newMonitor(1, 100*time.Hour), newMonitor(2, time.Minute)
	for range 2 {
		toSecond, toFirst := first.EncodePing(2), second.EncodePing(1)
		now += oneWayDelay
		testutil.RequireNoError(t, errors.Join(second.ReceivePing(1, toSecond), first.ReceivePing(2, toFirst)))
		first.Tick()
		second.Tick()
	}
	if roundTrip := first.peers[2].link.getRoundTrip(); roundTrip != 2*oneWayDelay {
		t.Errorf("the round trip is %s, expected %s", roundTrip, 2*oneWayDelay)
	}
}

func TestPingToAnEarlierReleaseHasNoLinkReport(t *testing.T) {
	monitor := NewMonitor(1, func() Time { return Time{} })
	testutil.RequireNoError(t, monitor.ReceivePing(2, NewMonitor(2, monitor.clock).EncodePing(1)))
	testutil.RequireNoError(t, monitor.ReceivePing(2, appendNumbers([]byte{formatVersion, reservedFlagMask}, 0, 0)))
	d := newDecoder(monitor.EncodePing(2))
	for range 3 { // the flags, the wall time and the stream count
		d.ReadUvarint()
	}
	testutil.RequireNoError(t, d.Finish())
}

func FuzzReceivePing(f *testing.F) {
	report := linkReport{sample: linkSample{pingTimes{-time.Hour, time.Second}, time.Second}, links: []reportedLink{{3, 0, deadLinkDelay}}}
	f.Add(report.appendTo(appendNumbers([]byte{formatVersion, reservedFlagMask}, 0, 0, 0)))
	f.Fuzz(func(t *testing.T, ping []byte) {
		monitor := NewMonitor(1, func() Time { return Time{} })
		if monitor.listVerdicts([]NodeID{1, 2, 3}); monitor.ReceivePing(2, ping) == nil {
			monitor.Tick()
			testutil.RequireNoError(t, NewMonitor(2, monitor.clock).ReceivePing(1, monitor.EncodePing(2)))
		}
	})
}
