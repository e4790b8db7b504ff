package relay

import (
	"net/netip"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/api"
	"github.com/ridgeway-exchange/chainlog/internal/transport"
)

func TestChunkTreeHasOneRootAndOneRelayOfEachHost(t *testing.T) {
	trees := NewChunkTrees()
	assignParent := func(hostNumber byte, port uint32) string {
		peer := transport.Peer{PublicKey: entry.PublicKey{1}, Address: netip.AddrFrom4([4]byte{192, 0, 2, hostNumber})}
		if relays := trees.AssignSources("nl/rtm", entry.Hash{}, &api.RelayOffer{Port: port}, peer); len(relays) > 0 {
			return relays[0].Address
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
		{4, 1, "192.0.2.2:1"},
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
