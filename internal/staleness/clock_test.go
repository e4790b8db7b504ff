package staleness

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func shiftClock(offset time.Duration) fault {
	return func(response *api.GetPositionsResponse) bool {
		response.Clock = time.Now().Add(offset).UnixMicro()
		return true
	}
}

func TestTimeFollowsAMajorityOfTheReplicasClocks(t *testing.T) {
	// The local clock is a day behind those that are right.
	const right, ahead, behind = 24 * time.Hour, 48 * time.Hour, time.Hour
	for name, rounds := range map[string][][]fault{
		"one ahead":                 {{shiftClock(ahead), shiftClock(right), shiftClock(right)}},
		"one behind":                {{shiftClock(behind), shiftClock(right), shiftClock(right)}},
		"one ahead and one silent":  {{shiftClock(ahead), shiftClock(right), dropResponse}},
		"one behind and one silent": {{shiftClock(behind), shiftClock(right), shiftClock(right)}, {shiftClock(behind), shiftClock(right), dropResponse}},
		"all corrected":             {{shiftClock(ahead), shiftClock(ahead), shiftClock(ahead)}, {shiftClock(ahead), shiftClock(right), shiftClock(right)}},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := startFixture(t, 1)
				if f.trackers[0].CheckTime() == nil {
					t.Fatal("CheckTime succeeded before any node had reported its clock")
				}
				for _, faults := range rounds {
					f.setFaults(faults...)
					time.Sleep(DefaultLimit)
				}
				if offset := time.Until(time.UnixMicro(f.trackers[0].GetTime())); offset.Round(time.Second) != right {
					t.Fatalf("GetTime is %s ahead of the local clock, expected %s", offset, right)
				}
			})
		})
	}
}

func TestTimeIgnoresOneSlowClockOfTwo(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := startFixture(t, 1)
		f.setFaults(shiftClock(-time.Hour), shiftClock(0), dropResponse)
		time.Sleep(DefaultLimit)
		tracker := f.trackers[0]
		if lag := time.Since(time.UnixMicro(tracker.GetLatestTime())).Round(time.Second); lag != 0 {
			t.Fatalf("GetLatestTime lags by %s", lag)
		}
		expiry := time.Now().Add(-time.Minute).UnixMicro()
		isLiveAt := func(timestamp int64) bool { return timestamp < expiry }
		testutil.RequireCode(t, tracker.CheckExpired(isLiveAt), entry.CodeNotReady)
		f.setFaults(shiftClock(-time.Hour), shiftClock(0), shiftClock(0))
		time.Sleep(DefaultLimit)
		testutil.RequireNoError(t, tracker.CheckExpired(isLiveAt))
	})
}

func TestFastClockRaisesTheLatestTimeOnlyWhileNoMajorityContradictsIt(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := startFixture(t, 1)
		for _, step := range []struct {
			third        fault
			expectedLead time.Duration
		}{{shiftClock(0), 0}, {dropResponse, time.Hour}, {shiftClock(0), 0}} {
			f.setFaults(shiftClock(time.Hour), shiftClock(0), step.third)
			time.Sleep(DefaultLimit)
			if lead := time.Until(time.UnixMicro(f.trackers[0].GetLatestTime())).Round(time.Second); lead != step.expectedLead {
				t.Fatalf("GetLatestTime leads by %s, expected %s", lead, step.expectedLead)
			}
		}
	})
}

func TestRegistryAcceptsNoExpiringGrantBeforeAMajorityReportsItsClocks(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := startFixture(t, 1)
		f.setFaults(shiftClock(0), dropResponse, dropResponse)
		tracker := f.monitor.TrackShard(f.state.GetName(), time.Now(), f.localPosition.Load)
		time.Sleep(DefaultLimit)
		expiry := time.Now().Add(time.Hour).UnixMicro()
		isLiveAt := func(timestamp int64) bool { return timestamp < expiry }
		if isLiveAt(tracker.GetLatestTime()) {
			t.Fatal("the grant is live by the local clock alone")
		}
		testutil.RequireCode(t, tracker.CheckExpired(isLiveAt), entry.CodeNotReady)
		f.setFaults(shiftClock(0), shiftClock(0), dropResponse)
		time.Sleep(DefaultLimit)
		if !isLiveAt(tracker.GetLatestTime()) {
			t.Fatal("the grant is not live although a majority has reported its clocks")
		}
	})
}
