package client_test

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSeedCannotServeABranchThatVouchesForItself(t *testing.T) {
	runInVirtualTime(t, 3, func(t *testing.T, f *fixture) {
		forger := f.StartUnregisteredNode("nl-99")
		forger.SetBehavior(fakecluster.Behavior{Log: f.Country.BranchRegistry(forger.Target.Address).Registry})
		_, err := f.newClientWithSeeds(forger).GetCachedRegistry(t.Context(), "nl")
		testutil.RequireCode(t, err, entry.CodeInvalidHead)
		for range 10 {
			_, isListed := testutil.Must(f.newClientWithSeeds(forger, f.Nodes[0]).GetCachedRegistry(t.Context(), "nl")).FindNodeByName("nl-99")
			requireEqual(t, "whether the registry lists the forger's node", isListed, false)
		}
	})
}
