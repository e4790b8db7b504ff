package relay

import (
	"net/netip"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ridgeway-exchange/chainlog/internal/api"
)

// maxHostCount bounds the machines whose first relay a feed remembers.
const maxHostCount = 4096

// hostRelay is the relay that receives a shard for its machine, wherever it is in the tree.
type hostRelay struct {
	relay *api.Relay
	// from is the first position that it asked for.
	from uint64
}

// findHostRelay returns the relay on candidate's machine that a replica has seen before, if it may
// serve candidate. Otherwise a candidate that relays becomes the machine's relay.
//
// The replica does not learn that a relay has stopped. The next candidate does, and returns with
// it among its failed relays. The caller holds Server.mutex.
func (f *Feed) findHostRelay(candidate *subscriber) *api.Relay {
	set := &f.subscribers
	if !f.isReplica() || !candidate.crossesNetwork() || candidate.refuseRedirect {
		return nil
	}
	if set.hostRelays == nil {
		// New fails only for a size below 1.
		set.hostRelays, _ = lru.New[netip.Addr, hostRelay](maxHostCount)
	}
	known, isKnown := set.hostRelays.Get(candidate.host.address)
	if isKnown && known.from <= candidate.from && !slices.Contains(candidate.failedRelays, known.relay.Address) {
		if known.relay.Address == candidate.relay.GetAddress() {
			// A relay that has restarted on its port may have another key.
			set.hostRelays.Add(candidate.host.address, hostRelay{candidate.relay, known.from})
			return nil
		}
		return known.relay
	}
	if candidate.relay != nil {
		set.hostRelays.Add(candidate.host.address, hostRelay{candidate.relay, candidate.from})
	}
	return nil
}
