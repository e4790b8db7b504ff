package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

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
