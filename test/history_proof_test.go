package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestHistoryIsProvedAfterMovesAndOnlyWithAMajority(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 5})
	cluster.MustRun(strings.Repeat(`{"key":"A","type":"scanned","payload":1}`+"\n", 3), "append", "nl/rtm")
	path := filepath.Join(t.TempDir(), "history.json")
	requireProof := func() {
		t.Helper()
		cluster.MustRun("", "prove", "nl/rtm", "--key", "A", "--output", path)
		if result := cluster.MustRun("", "verify", path, "--key", "A"); !strings.Contains(result.Stdout, `"event_count":3,`) {
			t.Fatalf("expected 3 events: %s", result)
		}
	}
	members := listReplicaNames(t, cluster, "nl/rtm")
	spares := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(node *devcluster.Process) bool { return slices.Contains(members, node.Name) })
	for i, spare := range spares {
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", members[i], "--to", spare.Name)
		requireProof()
	}
	spares[0].Kill()
	requireProof()
	spares[1].Kill()
	cluster.RequireFailureAtTimeout(5*time.Second, harness.NewRefusal(entry.CodeNoQuorum), "", "prove", "nl/rtm", "--key", "A", "--output", path)
}
