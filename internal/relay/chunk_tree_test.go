package relay

import (
	"net/netip"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
)

func TestChunkTreeHasOneRootAndOneRelayOfEachHost(t *testing.T) {
	trees := NewChunkTrees()
	assignParent := func(hostNumber byte, port uint32) string {
		peer := transport.Peer{PublicKey: entry.PublicKey{1}, Address: netip.AddrFrom4([4]byte{192, 0, 2, hostNumber})}
		if stripes := trees.AssignSources("nl/rtm", entry.Hash{}, &api.RelayOffer{Port: port}, peer); len(stripes) > 0 && len(stripes[0].Relays) > 0 {
			return stripes[0].Relays[0].Address
		}
		return "replica"
	}
	for _, step := range []struct {
		hostNumber byte
		port       uint32
		expected   string
	}{
		{9, 0, "replica"},
		{1, 1, "replica"},
		{2, 1, "192.0.2.1:1"},
		{3, 1, "192.0.2.1:1"},
		{4, 1, "192.0.2.1:1"},
		{5, 1, "192.0.2.1:1"},
		{6, 1, "192.0.2.5:1"},
		{4, 2, "192.0.2.4:1"},
		{4, 0, "192.0.2.4:1"},
		// A relay that asks again keeps its parent.
		{2, 1, "192.0.2.1:1"},
		{1, 1, "replica"},
	} {
		if parent := assignParent(step.hostNumber, step.port); parent != step.expected {
			t.Fatalf("host %d, port %d: got parent %s, expected %s", step.hostNumber, step.port, parent, step.expected)
		}
	}
	if relays := trees.AssignSources("nl/ams", entry.Hash{}, nil, transport.Peer{}); len(relays) > 0 {
		t.Errorf("a reader of another shard got the relays %v", relays)
	}
}

func TestEveryMachineSendsAboutOneCopyOfASnapshot(t *testing.T) {
	const hostCount = 96
	trees, sentCopies := NewChunkTrees(), map[string]float64{}
	for hostNumber := range byte(hostCount) {
		peer := transport.Peer{PublicKey: entry.PublicKey{1}, Address: netip.AddrFrom4([4]byte{192, 0, 2, hostNumber})}
		parents := map[string]bool{}
		for _, stripe := range trees.AssignSources("nl/rtm", entry.Hash{}, &api.RelayOffer{Port: 1}, peer) {
			parent := append(stripe.Relays, &api.Relay{Address: "replica"})[0].Address
			parents[parent] = true
			sentCopies[parent] += 1.0 / chunkStripeCount
		}
		if hostNumber >= chunkStripeCount && len(parents) != chunkStripeCount {
			t.Errorf("host %d has the parents %v, expected %d", hostNumber, parents, chunkStripeCount)
		}
	}
	for address, copyCount := range sentCopies {
		limit := 1.25
		if address == "replica" {
			limit = 2.5
		}
		if copyCount > limit {
			t.Errorf("%s sends %.2f copies, expected at most %.2f", address, copyCount, limit)
		}
	}
	if len(sentCopies) != hostCount {
		t.Errorf("%d sources send, expected the replica and every host but the last", len(sentCopies))
	}
}
