package relay

import (
	"net"
	"net/netip"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fanout/feed"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplicasOfferTheAdvertisedAddress(t *testing.T) {
	listener := transporttest.Listen(t)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	peer := transport.Peer{PublicKey: entry.PublicKey{1}, Address: netip.MustParseAddr("192.0.2.1")}
	for advertised, expected := range map[string]string{"": "192.0.2.1:" + port, ":30500": "192.0.2.1:30500", "10.0.0.5:7": "10.0.0.5:7", "[2001:db8::1]:7": "[2001:db8::1]:7"} {
		options := Options{AdvertisedAddress: testutil.Must(ParseAdvertisedAddress(advertised))}
		offer, _ := (&RelayedShard{relay: &Relay{listener: listener, options: options, tails: feed.NewServer(0)}}).GetOffer()
		if actual := feed.ResolveOffer(offer, peer).GetAddress(); actual != expected {
			t.Errorf("with the advertised address %q, readers get %q, expected %q", advertised, actual, expected)
		}
	}
	for _, advertised := range []string{"7500", "10.0.0.5", "10.0.0.5:", ":0", ":65536", ":http", "host.example:7", "127.0.0.1:7", "0.0.0.0:7", "[fe80::1%eth0]:7"} {
		if _, err := ParseAdvertisedAddress(advertised); entry.GetCode(err) != entry.CodeInvalidArgument {
			t.Errorf("the advertised address %q gives error %v, expected %s", advertised, err, entry.CodeInvalidArgument)
		}
	}
}
