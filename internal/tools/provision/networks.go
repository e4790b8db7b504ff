package provision

import (
	"net/netip"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// CheckNetworks refuses an allowlist under which the node could not copy history. It does not check a node
// with a host name, which may resolve differently for its peers.
func (spec NodeSpec) CheckNetworks(networks []netip.Prefix) error {
	address, err := netip.ParseAddrPort(spec.Address)
	if err == nil && len(networks) > 0 && !slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address.Addr().Unmap().WithZone("")) }) {
		return entry.Errorf(entry.CodeUnsafeChange, "node %s at %s is outside the allowed networks, and could not copy history from its peers; add its network", spec.Name, spec.Address)
	}
	return nil
}
