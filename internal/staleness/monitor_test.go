package staleness

import (
	"context"
	"fmt"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/registry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const initialPosition = 10

// fault alters an honest node's response. The node is silent if it returns false.
type fault func(*api.GetPositionsResponse) bool

func dropResponse(*api.GetPositionsResponse) bool { return false }

func reportPosition(position uint64) fault {
	return func(response *api.GetPositionsResponse) bool {
		response.Positions[0] = position
		return true
	}
}

// fixture is a running Monitor and three nodes in virtual time.
type fixture struct {
	restrictionPosition atomic.Uint64
	monitor             *Monitor
	trackers            []*Tracker
	state               *registry.State
	// faults maps a node number to its fault.
	faults                       sync.Map
	shardPosition, localPosition atomic.Uint64
	requestCount, byteCount      atomic.Int64
}

func startFixture(t *testing.T, shardCount int) *fixture {
	f, country := &fixture{}, logtest.NewCountry(t, "nl", "a:1", "b:1", "c:1")
	f.monitor = NewMonitor(f)
	f.shardPosition.Store(initialPosition)
	f.localPosition.Store(initialPosition)
	for index := range shardCount {
		log := country.CreateShard(entry.ShardName(fmt.Sprintf("nl/a%c%c", 'a'+index/26, 'a'+index%26)))
		f.trackers = append(f.trackers, f.monitor.TrackShard(log.Name, time.Now().Add(-DefaultLimit), f.localPosition.Load))
	}
	f.state = country.GetRegistry()
	go f.monitor.Run(t.Context())
	synctest.Wait()
	testutil.RequireNoError(t, f.trackers[0].CheckServing())
	return f
}

func (f *fixture) GetRegistry(context.Context, string) (*registry.State, error) { return f.state, nil }

func (f *fixture) GetPositions(ctx context.Context, _ string, node entry.Node, request *api.GetPositionsRequest) (*api.GetPositionsResponse, error) {
	response := &api.GetPositionsResponse{Nonce: request.Nonce, ErasureDeadlineMs: uint64((20 * time.Minute).Milliseconds())}
	for range request.ShardIdPrefixes {
		response.Positions = append(response.Positions, f.shardPosition.Load())
		response.RestrictionPositions = append(response.RestrictionPositions, f.restrictionPosition.Load())
	}
	f.requestCount.Add(1)
	f.byteCount.Add(int64(proto.Size(request) + proto.Size(response)))
	if alter, found := f.faults.Load(int(node.Number)); found && !alter.(fault)(response) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return response, nil
}

func (f *fixture) setFaults(faults ...fault) {
	f.faults.Clear()
	for index, injected := range faults {
		f.faults.Store(index+1, injected)
	}
}

func TestOnlyAFreshMajorityAtAReachedPositionConfirms(t *testing.T) {
	replayNonce := func(response *api.GetPositionsResponse) bool {
		response.Nonce = []byte("an earlier nonce")
		return true
	}
	addPosition := func(response *api.GetPositionsResponse) bool {
		response.Positions = append(response.Positions, 1)
		return true
	}
	reportRestrictions := func(restrictions registry.Restrictions) fault {
		return func(response *api.GetPositionsResponse) bool {
			response.RegistryRestrictionsHash = restrictions.ComputeHash()
			return true
		}
	}
	sameRestrictions, otherRemovals := reportRestrictions(registry.Restrictions{}), reportRestrictions(registry.Restrictions{RemovedNodes: []uint16{4}})
	otherAllowlist := reportRestrictions(registry.Restrictions{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
	for name, test := range map[string]struct {
		faults    []fault
		lag       uint64
		isServing bool
	}{
		"idle shard":                    {isServing: true},
		"one silent node":               {faults: []fault{dropResponse}, isServing: true},
		"one node overstates":           {faults: []fault{reportPosition(math.MaxUint64)}, isServing: true},
		"two silent nodes":              {faults: []fault{dropResponse, dropResponse}},
		"two nodes without a leader":    {faults: []fault{reportPosition(0), reportPosition(0)}},
		"replayed response":             {faults: []fault{dropResponse, replayNonce}},
		"malformed response":            {faults: []fault{dropResponse, addPosition}},
		"another allowlist on one node": {faults: []fault{otherAllowlist, sameRestrictions, sameRestrictions}, isServing: true},
		"another allowlist on two":      {faults: []fault{otherAllowlist, otherAllowlist, sameRestrictions}},
		"a removal and a silent node":   {faults: []fault{otherRemovals, dropResponse, sameRestrictions}},
		"withheld entry":                {lag: 1},
		"withheld entry and a low node": {faults: []fault{reportPosition(initialPosition)}, lag: 1},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := startFixture(t, 1)
				f.setFaults(test.faults...)
				f.shardPosition.Add(test.lag)
				for elapsed := time.Duration(0); elapsed < 5*DefaultLimit; elapsed += time.Second {
					if err, expected := f.trackers[0].CheckServing(), test.isServing || elapsed < DefaultLimit; (err == nil) != expected {
						t.Fatalf("CheckServing after %s = %v, expected success: %t", elapsed, err, expected)
					}
					time.Sleep(time.Second)
				}
				f.setFaults()
				f.localPosition.Add(test.lag)
				time.Sleep(maxRetryDelay)
				testutil.RequireNoError(t, f.trackers[0].CheckServing())
			})
		})
	}
}

func TestCopyThatAlwaysTrailsABusyShardIsAsStaleAsItsLag(t *testing.T) {
	for _, lag := range []time.Duration{30 * time.Second, 5 * time.Minute} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := startFixture(t, 1)
			for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += time.Second {
				if f.shardPosition.Add(1); elapsed >= lag {
					f.localPosition.Add(1)
				}
				time.Sleep(time.Second)
			}
			if actual := f.trackers[0].GetStaleness(); actual < lag || actual > lag+12*time.Second {
				t.Errorf("GetStaleness = %s at a lag of %s", actual, lag)
			}
		})
	}
}

func TestRelayThatTrailsServesUntilItLacksARestriction(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := startFixture(t, 2)
		relay, view := f.trackers[0], f.trackers[1]
		relay.RequireOnlyRestrictions()
		f.restrictionPosition.Store(f.localPosition.Load())
		f.shardPosition.Add(100)
		time.Sleep(2 * DefaultLimit)
		testutil.RequireNoError(t, relay.CheckServing())
		testutil.RequireCode(t, view.CheckServing(), entry.CodeNotReady)

		f.restrictionPosition.Add(1)
		time.Sleep(DefaultLimit)
		testutil.RequireCode(t, relay.CheckServing(), entry.CodeNotReady)
		f.localPosition.Add(1)
		testutil.RequireNoError(t, relay.CheckServing())
	})
}

func TestLocalReadsStopAtTheNodesErasureDeadlineUnlessTheLimitIsRaised(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := startFixture(t, 1)
		f.setFaults(dropResponse, dropResponse)
		time.Sleep(20*time.Minute - time.Second)
		testutil.RequireNoError(t, f.trackers[0].CheckLocalRead())
		time.Sleep(time.Second)
		testutil.RequireCode(t, f.trackers[0].CheckLocalRead(), entry.CodeNotReady)
		f.monitor.SetLimit(time.Hour)
		testutil.RequireNoError(t, f.trackers[0].CheckLocalRead())
		testutil.RequireNoError(t, f.trackers[0].CheckServing())
		f.monitor.SetLimit(0)
		testutil.RequireCode(t, f.trackers[0].CheckServing(), entry.CodeNotReady)
	})
}

func TestStoredConfirmationFromTheFutureCountsForNothing(t *testing.T) {
	tracker := NewMonitor(nil).TrackShard("nl/rtm", time.Now().Add(time.Hour), func() uint64 { return 1 })
	testutil.RequireCode(t, tracker.CheckServing(), entry.CodeNotReady)
}

func TestRequestCountDoesNotDependOnTheShardCount(t *testing.T) {
	for _, shardCount := range []int{1, 200} {
		testutil.RunBubble(t, func(t *testing.T) {
			f := startFixture(t, shardCount)
			time.Sleep(DefaultLimit - time.Second)
			requestCount := f.requestCount.Load()
			t.Logf("%d shards: %d requests a minute, %d bytes each with the response", shardCount, requestCount, f.byteCount.Load()/requestCount)
			if requestCount != 3*roundsPerLimit {
				t.Errorf("%d requests for %d shards, expected %d", requestCount, shardCount, 3*roundsPerLimit)
			}
		})
	}
}

func BenchmarkCheckServing(b *testing.B) {
	tracker := NewMonitor(nil).TrackShard("nl/rtm", time.Now(), func() uint64 { return 1 })
	for b.Loop() {
		if err := tracker.CheckServing(); err != nil {
			b.Fatal(err)
		}
	}
}
