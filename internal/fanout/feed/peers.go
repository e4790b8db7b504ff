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

// ResolveOffer returns how others reach the relay that peer offers, or nil without a usable offer. Readers require
// peer's key there, so an offer can make them start a handshake with another machine, but send it no request.
func ResolveOffer(offer *api.RelayOffer, peer transport.Peer) *api.Relay {
	if offer.GetPort() == 0 || offer.GetPort() > math.MaxUint16 || peer.PublicKey == (entry.PublicKey{}) {
		return nil
	}
	address := peer.Address
	if len(offer.IpAddress) > 0 {
		// A loopback or link-local address would name a different host for each reader.
		if address, _ = netip.AddrFromSlice(offer.IpAddress); !address.IsGlobalUnicast() {
			return nil
		}
	}
	return &api.Relay{Address: netip.AddrPortFrom(address, uint16(offer.Port)).String(), PublicKey: peer.PublicKey[:]}
}
