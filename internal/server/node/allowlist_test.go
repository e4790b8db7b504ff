package node

import (
	"net/netip"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReplicaOutsideTheAllowlistAndItsRegisteredAddressGetsNoRecords(t *testing.T) {
	otherAddress := reserveAddress(t)
	c := startCluster(t, 3, func(config *Config) { config.SeedAddresses = []string{otherAddress} })
	outside, writer := c.nodes[2], c.writers[testShard]
	// Every node dials from 127.0.0.1, but the last is only dialed, and is found among the seeds.
	allowlist := entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}
	c.changeRegistry(allowlist)
	c.stopNodes(outside)
	outside.Address, outside.config.ListenAddress = otherAddress, otherAddress
	testutil.RequireNoError(t, writer.appendEvents(3))
	leader, _ := c.findLeader()
	position := leader.getStatus(testShard).GetPosition()

	c.startNodes(outside)
	// The registry's messages share the connections that would carry the records.
	registryPosition := leader.getStatus("nl/_registry").GetPosition()
	c.changeRegistry(allowlist)
	testutil.WaitUntil(t, "the registry's replica catches up", func() bool { return outside.getStatus("nl/_registry").GetPosition() > registryPosition })
	for range 10 {
		testutil.RequireNoError(t, writer.appendEvents(1))
		c.changeRegistry(allowlist)
	}
	if received := outside.getStatus(testShard).GetPosition(); received >= position {
		t.Fatalf("the replica outside the allowlist is at position %d, expected less than %d", received, position)
	}
	hasProblem := func() bool { return leader.running.health.hasProblem("network_not_allowed") }
	testutil.WaitUntil(t, "the leader reports the allowlist", hasProblem)
	c.changeRegistry(entry.SetNetworks{})
	testutil.WaitUntil(t, "the problem is resolved", func() bool { return !hasProblem() })
	outside.waitForStatus(t, "the replica catches up", func(status *api.ShardStatus) bool { return status.GetPosition() >= position+10 })
}
