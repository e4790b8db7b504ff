package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestNoCommandRegistersANodeOutsideTheAllowlist(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1}), t.TempDir()
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
	_, rootKey := generateKey(t)
	topologyPath := filepath.Join(directory, "topology.json")
	testutil.RequireNoError(t, os.WriteFile(topologyPath, []byte(`{"country": "be", "shards": ["be"], "replica_count": 1, "networks": ["127.0.0.1/32"],
		"nodes": [{"name": "be-1", "address": "127.0.0.2:7400", "failure_domain": "a"}]}`), 0o600))
	outsideAddress := strings.Replace(cluster.Nodes[0].Address, "127.0.0.1", "127.0.0.2", 1)
	for _, arguments := range [][]string{
		{"init", topologyPath, "--directory", directory, "--root-keys", rootKey, "--threshold", "1"},
		{"node", "add", "nl", "nl-2", "--address", outsideAddress, "--failure-domain", "b"},
		{"node", "set-address", "nl", "nl-1", outsideAddress},
	} {
		if result := cluster.Run("", arguments...); result.ExitCode != 3 || !strings.Contains(result.Stderr, "outside the allowed networks") {
			t.Errorf("expected a refusal of the address: %s", result)
		}
	}
}

func TestAllowlistAndRemovalFailUntilTheShardsReplicasApplyThem(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 6})
	state := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl"))
	var others []string
	for _, node := range state.ListNodes() {
		if !slices.Contains(state.ListReplicaNodes("nl/_registry"), node) {
			others = append(others, node.Name)
		}
	}
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", strings.Join(others, ","))
	cluster.MustRun("", "node", "add", "nl", "nl-7", "--address", testutil.Must(cluster.Ports.AllocateAddress()), "--failure-domain", "g", "--directory", t.TempDir())
	requireFailure := func(expectedText string, arguments ...string) {
		t.Helper()
		cluster.RequireFailureAtTimeout(15*time.Second, harness.Failure{ExitCode: 1, Texts: []string{expectedText}}, "", arguments...)
	}

	cluster.GetNode(others[0]).Kill()
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	requireFailure(fmt.Sprintf("the removal is saved, but nodes %v", others[:1]), "node", "remove", "nl", "nl-7")
	cluster.GetNode(others[1]).Kill()
	requireFailure(fmt.Sprintf("the allowlist is saved, but nodes %v", others[:2]), "network", "set", "nl", "127.0.0.1/32")
	cluster.MustStart(cluster.GetNode(others[0]), cluster.GetNode(others[1]))
	cluster.MustRun("", "node", "remove", "nl", "nl-7")
	requireError(t, cluster.Run("", "node", "remove", "nl", "nl-8"), entry.CodeNotFound)
	cluster.MustRun("", "network", "set", "nl", "127.0.0.1/32")
}
