package test

import (
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestWildcardAndPortRoutingFailWithoutAConfirmedRegistry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1, Shards: []entry.ShardName{"nl"}})
	registryNode, otherNode := cluster.MustFindLeader("nl/_registry"), findSpareNode(t, cluster, "nl/_registry")
	cluster.MustRun("", "shard", "move", "nl", "--from", registryNode.Name, "--to", otherNode.Name)
	stolenKeyFile, stolenKey := generateKey(t)
	cluster.MustRun("", "grant", "nl", "--public-key", stolenKey, "--subject", "scanner", "--allow", "append")
	otherNode.Stop()
	cluster.CreatePortWithoutSplit(cluster.Client, "nl/ams")
	headPath := filepath.Join(t.TempDir(), "ams.head")
	cluster.MustRun("", "audit", "nl/ams", "--save-head", headPath)
	registryNode.Stop()
	cluster.MustStart(otherNode)

	events := harness.FormatEvents("key", 1)
	cluster.MustRun(events, "append", "nl")
	var group sync.WaitGroup
	for _, arguments := range [][]string{
		{"erase", "nl/*", "--key", "person"}, {"audit", "nl/*"}, {"history", "nl/*", "person"}, {"compact", "nl/*"}, {"grants", "nl/*"},
		{"backup", "nl/*", t.TempDir()}, {"revoke", "nl/*", "--public-key", stolenKey}, {"append", "NLAMS"}, {"read", "nl/ams"},
		{"audit", "nl/ams", "--head", headPath}, {"status", "nl/ams"}, {"status", "nl/*", "--check"}, {"network", "show", "nl"}, {"witness", "list", "nl"},
	} {
		group.Go(func() {
			expected := "it is unknown whether shard nl/ams exists"
			if arguments[1] == "nl/*" {
				expected = "nl/* may have shards"
			} else if arguments[len(arguments)-1] == "nl" {
				expected = "no majority of registry nl/_registry"
			}
			result := cluster.Run(events, slices.Concat(arguments, []string{"--timeout", "10s"})...)
			if result.ExitCode == 0 || !strings.Contains(result.Stderr, expected) {
				t.Errorf("expected a failure with %q: %s", expected, result)
			}
		})
	}
	group.Wait()
	// The revocation must not wait for the registry in the shards that are known.
	cluster.Run(events, "append", "nl", "--key-file", stolenKeyFile).RequireExitCode(t, 3)
}

func TestShardCreationFailsWithoutAMajorityOfTheRegistry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
	otherNode := findSpareNode(t, cluster, "nl/_registry")
	cluster.MustFindLeader("nl/_registry").Kill()
	// Without --timeout the operation may last for days, but no request may.
	result := harness.Run(t, "", "shard", "create", "nl/ams", "--nodes", otherNode.Name, "--grants-from", "none", "--config", cluster.ConfigPath)
	if result.ExitCode <= 0 || result.Stderr == "" {
		t.Fatalf("expected an error: %s", result)
	}
}

func TestShardMoveReportsNoSuccessFromAnUnconfirmedRegistry(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1})
	spare := findSpareNode(t, cluster, "nl/rtm")
	cluster.MustFindLeader("nl/_registry").Kill()
	var group sync.WaitGroup
	for _, flags := range [][]string{nil, {"--cancel"}, {"--from", spare.Name}} {
		group.Go(func() {
			if result := cluster.Run("", append([]string{"shard", "move", "nl/rtm", "--timeout", "10s"}, flags...)...); result.ExitCode == 0 {
				t.Errorf("expected a failure: %s", result)
			}
		})
	}
	group.Wait()
}
