package feed

import (
	"math"
	"net/netip"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

// IdentifyMachine returns a name for peer's machine. On loopback, where a whole cluster shares one
// address, each key stands for a machine of its own.
func IdentifyMachine(peer transport.Peer) string {
	if peer.Address.IsLoopback() {
		return peer.PublicKey.String()
	}
	return peer.Address.String()
}

// ResolveOffer returns how others reach the relay that peer offers, or nil without a usable offer. The
// host is always the one that peer connects from, so that an offer cannot point subscribers at another machine.
func ResolveOffer(offer *api.RelayOffer, peer transport.Peer) *api.Relay {
	if offer.GetPort() == 0 || offer.GetPort() > math.MaxUint16 || peer.PublicKey == (entry.PublicKey{}) {
		return nil
	}
	return &api.Relay{Address: netip.AddrPortFrom(peer.Address, uint16(offer.Port)).String(), PublicKey: peer.PublicKey[:]}
}
