package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/verifier"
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

func TestVerifyRefusesAHistoryWithAnotherKey(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(`{"key":"A","type":"customs_hold"}`+"\n"+`{"key":"B","type":"customs_release"}`, "append", "nl/rtm")
	source := &audit.ClusterSource{Client: cluster.Client, Shard: "nl/rtm", Trust: verifier.Trust{
		RegistryIDs: map[string]entry.Hash{"nl": testutil.Must(cluster.Client.GetShardID(harness.NewContext(t), "nl/_registry"))},
	}}
	path := filepath.Join(t.TempDir(), "history.json")
	for _, omitContent := range []bool{false, true} {
		file, _, err := audit.BuildHistoryProof(harness.NewContext(t), source, [][]byte{[]byte("A"), []byte("B")}, omitContent)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, fileutil.WriteJSON(path, file, 0o600))
		cluster.MustRun("", "verify", path)
		cluster.Run("", "verify", path, "--key", "A").RequireExitCode(t, 5)
	}
	cluster.MustRun("", "prove", "nl/rtm", "--key", "https://example.com/00/106141412345678908", "--output", path)
	cluster.MustRun("", "verify", path, "--key", "https://id.gs1.org/00/106141412345678908")
}
