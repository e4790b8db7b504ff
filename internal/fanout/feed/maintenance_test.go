package feed

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/code"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/stripe"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/simnet"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// simulatedKey is the key of every subscriber of runWithMaintenance.
var simulatedKey = entry.PublicKey{1}

// runWithMaintenance runs test in virtual time, beside Server.Run. Subscriber n has the address 198.18.0.n.
func runWithMaintenance(t *testing.T, budget int64, options Options, test func(*testing.T, *testSource)) {
	testutil.RunBubble(t, func(t *testing.T) {
		var network simnet.Network
		source, machine := newSource(t, budget, options), network.AddMachine()
		t.Cleanup(machine.Kill)
		machine.Listen(func(accepted net.Conn, from *simnet.Machine) {
			conn := transport.NewConn(accepted, transport.Peer{PublicKey: simulatedKey, Address: from.Address})
			if err := source.serveTail(t.Context(), conn); err != nil {
				_ = conn.WriteError(err) // The subscriber may have left.
			}
		})
		source.dial = func(ctx context.Context) (*transport.Conn, error) {
			return transport.NewConn(testutil.Must(network.AddMachine().Dial(ctx, machine.Address)), transport.Peer{}), nil
		}
		go source.server.Run(t.Context())
		test(t, source)
	})
}

func TestRelayDropsPagesBySizeAndAge(t *testing.T) {
	runWithMaintenance(t, 0, Options{RetentionBytes: 300}, func(_ *testing.T, source *testSource) {
		expiryTime := time.Now().Add(MaxPageAge)
		source.publish(1, 10, false)
		source.publish(11, 20, false)
		source.subscribe(&api.TailRequest{FromPosition: 1}).expectError(entry.CodeRangeUnavailable)
		time.Sleep(time.Until(expiryTime) - maintenanceInterval)
		source.subscribe(&api.TailRequest{FromPosition: 11}).expectRecordsThrough(20, "body")
		time.Sleep(time.Until(expiryTime) + maintenanceInterval)
		source.subscribe(&api.TailRequest{FromPosition: 11}).expectError(entry.CodeRangeUnavailable)
	})
}

func TestIdleStripeDropsItsFragmentsWithinMaxPageAge(t *testing.T) {
	runWithMaintenance(t, 0, Options{}, func(t *testing.T, source *testSource) {
		var buffer stripe.Buffer
		defer source.server.Stripes.AddBuffer(stripe.Key{Shard: "nl/rtm", TreeID: 1}, &buffer)()
		buffer.SetChildren(0, []*api.TreeChild{{PublicKey: simulatedKey[:], FirstPosition: 1}})
		buffer.AddFragment(&code.Fragment{First: 1, Last: 1})
		readFragment := func() error {
			_, err := source.subscribe(&api.TailRequest{TreeId: 1}).conn.ReadExpectedFrame(transport.FrameFragment)
			return err
		}
		testutil.RequireNoError(t, readFragment())
		time.Sleep(MaxPageAge)
		if err := readFragment(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("after %s, a new child's read returned %v, expected no fragment before its deadline", MaxPageAge, err)
		}
	})
}

// Each stream decides when its status is due, so the first two to subscribe leave, and the last two remain.
func TestSourceOverBudgetRedirectsToItsRelays(t *testing.T) {
	runWithMaintenance(t, 1000, Options{RetentionBytes: 1 << 20}, func(t *testing.T, source *testSource) {
		var subscribers []*testSubscriber
		for range 2 + minFullStreams {
			subscribers = append(subscribers, source.subscribe(buildRelayRequest(1)).expectAccepted())
		}
		source.publish(1, 100, false)
		for _, subscriber := range subscribers {
			subscriber.expectRecordsThrough(100, "body")
		}
		addresses := []string{"198.18.0.1:1", "198.18.0.2:1", "198.18.0.3:1", "198.18.0.4:1"}
		for index, subscriber := range subscribers[:2] {
			if address := subscriber.expectRedirect(); !slices.Contains(addresses[index+1:], address) {
				t.Fatalf("subscriber %d was redirected to %s, expected one of the remaining relays %v", index, address, addresses[index+1:])
			}
		}
		time.Sleep(transport.MinStatusInterval / 2)
		source.publish(101, 101, false)
		for _, subscriber := range subscribers[2:] {
			subscriber.expectRecordsThrough(101, "body")
		}
		if address := source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: addresses[2:3]}).expectRedirect(); address != addresses[3] {
			t.Fatalf("redirected to %s, expected the relay that has not failed", address)
		}
		source.subscribe(&api.TailRequest{FromPosition: 1, RefuseRedirect: true}).expectRecordsThrough(100, "body")
		source.subscribe(&api.TailRequest{FromPosition: 1, FailedRelays: addresses[2:]}).expectRecordsThrough(100, "body")
	})
}
