package promises

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPortIsNotRegisteredWhileOneOfItsNodesIsCutOff(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFixture(t, fixtureOptions{Options: devcluster.Options{Shards: []entry.ShardName{"nl"}}, hasProxies: true})
	isolated := excludeNodes(f.Nodes, f.MustFindLeader("nl"), f.MustFindLeader("nl/_registry"))[0]
	f.network.separateNodes(isolated.Name, listNames(excludeNodes(f.Nodes, isolated))...)
	// On a busy machine, the timeout can end an earlier step.
	harness.WaitUntil(t, "shard create waits for "+isolated.Name, func() bool {
		result := f.Run("", "shard", "create", "nl/ams", "--timeout", "8s")
		if _, isRegistered := testutil.Must(f.Client.GetRegistry(f.newContext(), "nl")).GetShard("nl/ams"); isRegistered {
			t.Fatalf("the port is registered: %s", result)
		}
		return strings.Contains(result.Stderr, "node "+isolated.Name+" to reach a majority")
	})
	f.MustRun(harness.FormatEvents("item", 1), "append", "nl/ams")
	f.network.healLinks()
	f.MustRun("", "shard", "create", "nl/ams")
}
