package feed

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

var relayPeer = transport.Peer{PublicKey: entry.PublicKey{1}, Address: netip.MustParseAddr("192.0.2.1")}

func TestOfferNamesTheAdvertisedAddressUnlessThatIsNotGlobal(t *testing.T) {
	for advertised, expected := range map[string]string{
		"": "192.0.2.1:7", "10.0.0.5": "10.0.0.5:7", "2001:db8::1": "[2001:db8::1]:7",
		"127.0.0.1": "", "::1": "", "::ffff:127.0.0.1": "", "169.254.1.1": "", "0.0.0.0": "", "224.0.0.1": "",
	} {
		ip, _ := netip.ParseAddr(advertised)
		if actual := ResolveOffer(&api.RelayOffer{Port: 7, IpAddress: ip.AsSlice()}, relayPeer).GetAddress(); actual != expected {
			t.Errorf("an offer of %q resolves to %q, expected %q", advertised, actual, expected)
		}
	}
	if relay := ResolveOffer(&api.RelayOffer{Port: 7, IpAddress: []byte{10, 0, 0}}, relayPeer); relay != nil {
		t.Errorf("an IP address of 3 bytes resolves to %s", relay.Address)
	}
}

func TestOnlyAWholeRoundOfProbesTakesARelayOutOfUse(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		var table relayTable
		relay := table.acquireRelay(&api.TailRequest{AnswersProbes: true, RelayOffer: &api.RelayOffer{Port: 7}}, relayPeer)
		newProber := func(machine string) *member { return &member{machine: machine, probes: make(chan *api.Relay, 1)} }
		local, first, second := newProber(relay.machine), newProber("first"), newProber("second")
		runRound := func(firstResult, secondResult bool) {
			time.Sleep(probeInterval)
			table.startDueProbes([]*member{local, first, second})
			table.recordProbe(&api.RelayProbe{Relay: <-first.probes, IsReached: firstResult}, first)
			table.recordProbe(&api.RelayProbe{Relay: <-second.probes, IsReached: secondResult}, second)
		}
		requireState := func(step string, expected reachability, isNamed bool) {
			t.Helper()
			if actual := relay.getReachability(); actual != expected || slices.Contains(table.listFailedAddresses(), relay.Address) != isNamed {
				t.Fatalf("%s: got state %d and the failed addresses %v; expected state %d, and the relay among them: %t", step, actual, table.listFailedAddresses(), expected, isNamed)
			}
		}
		table.recordProbe(&api.RelayProbe{Relay: relay.Relay, IsReached: true}, local)
		requireState("a result without a request", relayUnknown, false)
		table.recordFailures([]*api.Relay{{Address: relay.Address, PublicKey: make([]byte, len(relay.PublicKey))}})
		requireState("a failure of another key at the address", relayUnknown, false)
		runRound(false, false)
		requireState("two failed probes", relayUnreachable, true)
		time.Sleep(penaltyDuration)
		requireState("no probers", relayUnknown, false)
		runRound(false, true)
		requireState("one successful probe", relayReached, false)
		table.recordFailures([]*api.Relay{relay.Relay})
		requireState("a reader's failure", relayReached, true)
		runRound(false, false)
		requireState("two failed probes after it", relayUnreachable, true)
		runRound(true, false)
		requireState("a repaired port", relayReached, false)
		time.Sleep(probeInterval)
		if table.startDueProbes([]*member{local, first, second}); len(local.probes)+len(first.probes)+len(second.probes) > 0 {
			t.Error("a reached relay is probed again, or by a member on its own machine")
		}
		if table.releaseRelay(relay); len(table.relays) > 0 {
			t.Error("the table keeps a relay that has left")
		}
	})
}

func TestProbesOfNewMembersCountFromTheNextMaintenance(t *testing.T) {
	feed := NewServer(0).AddFeed("nl/rtm", Options{})
	set := &feed.broadcaster.memberSet
	for _, relay := range []*offeredRelay{{isReached: true}, {}, {failedAt: time.Now().Add(time.Hour)}} {
		joined := newMember(relayPeer, &api.RelayOffer{}, 1, nil)
		joined.relay, joined.isNew = relay, true
		set.addMember(joined)
	}
	for _, expected := range [][]reachability{{relayUnknown, relayUnknown, relayUnreachable}, {relayReached, relayUnknown, relayUnreachable}} {
		set.updateReachabilities(0)
		if actual := []reachability{set.members[1].reachability, set.members[2].reachability, set.members[3].reachability}; !slices.Equal(actual, expected) {
			t.Errorf("the members have the states %v, expected %v", actual, expected)
		}
		feed.broadcaster.maintainProbes()
	}
}
