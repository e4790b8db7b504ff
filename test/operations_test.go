package test

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func listReplicaNames(t *testing.T, cluster *harness.Cluster, shard string) (names []string) {
	t.Helper()
	for _, replica := range harness.DecodeLine[operator.ShardStatus](t, cluster.MustRun("", "status", shard)).Replicas {
		names = append(names, replica.Name)
	}
	return names
}

// requireError ends the test unless the command was refused with code.
func requireError(t *testing.T, result harness.Result, code entry.Code) {
	t.Helper()
	if harness.DecodeLine[entry.Error](t, result.RequireExitCode(t, 3)).Code != code {
		t.Fatalf("expected %s: %s", code, result)
	}
}

// findSpareNode returns a node without a replica of shard.
func findSpareNode(t *testing.T, cluster *harness.Cluster, shard string) *devcluster.Process {
	members := listReplicaNames(t, cluster, shard)
	return cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *devcluster.Process) bool { return !slices.Contains(members, node.Name) })]
}

func TestMovingTheLeadersReplicaFailsNoAppend(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	load := cluster.StartLoad("nl/rtm", 2)
	load.WaitForReceipts(200)
	cluster.MustRun("", "checkpoint", "nl/rtm")
	for range 2 { // The second move returns a replica to the node that gave one up.
		leader, spare := cluster.MustFindLeader("nl/rtm"), findSpareNode(t, cluster, "nl/rtm")
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", leader.Name, "--to", spare.Name)
		if members := listReplicaNames(t, cluster, "nl/rtm"); len(members) != 3 || slices.Contains(members, leader.Name) || !slices.Contains(members, spare.Name) {
			t.Fatalf("after the move from %s to %s, the replicas are %v", leader.Name, spare.Name, members)
		}
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", leader.Name, "--to", spare.Name)
		load.WaitForReceipts(100)
	}
	load.StopAndCheck()
}

func TestInterruptedMoveCanBeFinishedOrCanceled(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4})
	load := cluster.StartLoad("nl/rtm", 2)
	load.WaitForReceipts(100)
	members, spare := listReplicaNames(t, cluster, "nl/rtm"), findSpareNode(t, cluster, "nl/rtm")
	// This is the registry entry that a move leaves behind when its new node and its command die.
	startMove := func() {
		spare.Kill()
		state, err := cluster.Client.GetRegistry(harness.NewContext(t), "nl")
		if err != nil {
			t.Fatal(err)
		}
		addition := entry.AddReplicaSet{Shard: "nl/rtm", StartPosition: uint64(len(cluster.ReadLog("nl/rtm")))}
		for _, name := range []string{members[1], members[2], spare.Name} {
			node, _ := state.FindNodeByName(name)
			addition.Nodes = append(addition.Nodes, node.Number)
		}
		if _, err := cluster.Client.Configure(harness.NewContext(t), "nl", addition); err != nil {
			t.Fatal(err)
		}
		if status := cluster.MustRun("", "status", "nl/rtm"); !strings.Contains(status.Stdout, "move_in_progress") {
			t.Fatalf("status does not report the move: %s", status)
		}
	}
	startMove()
	cluster.MustRun("", "shard", "move", "nl/rtm", "--cancel")
	if actual := listReplicaNames(t, cluster, "nl/rtm"); !slices.Equal(actual, members) {
		t.Fatalf("after --cancel the replicas are %v, expected %v", actual, members)
	}
	startMove()
	cluster.MustStart(spare)
	cluster.MustRun("", "shard", "move", "nl/rtm")
	if actual := listReplicaNames(t, cluster, "nl/rtm"); len(actual) != 3 || slices.Contains(actual, members[0]) {
		t.Fatalf("after finishing the move from %s the replicas are %v", members[0], actual)
	}
	load.WaitForReceipts(100)
	load.StopAndCheck()
}

func TestChangesThatWouldBreakAMajorityAreRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4, Shards: []entry.ShardName{"nl/rtm"}})
	members, spare := listReplicaNames(t, cluster, "nl/rtm"), findSpareNode(t, cluster, "nl/rtm")
	registryLog := cluster.ReadLog("nl/_registry")
	requireError(t, cluster.Run("", "node", "remove", "nl", members[0]), entry.CodeUnsafeChange)
	requireError(t, cluster.Run("", "shard", "move", "nl/rtm", "--from", members[0], "--to", members[1]), entry.CodeUnsafeChange)
	requireError(t, cluster.Run("", "shard", "move", "nl/rtm", "--from", members[0], "--to", "de-1"), entry.CodeNotFound)
	requireError(t, cluster.Run("", "shard", "create", "nl/ams", "--replica-count", "5"), entry.CodeUnsafeChange)
	requireError(t, cluster.Run("", "certificate", "remove-ca", "nl", filepath.Join(cluster.Directory, "nl", "ca.crt")), entry.CodeUnsafeChange)
	spare.Kill()
	requireError(t, cluster.Run("", "shard", "move", "nl/rtm", "--from", members[0], "--to", spare.Name), entry.CodeUnsafeChange)
	requireError(t, cluster.Run("", "node", "drain", "nl", members[0]), entry.CodeUnsafeChange)
	if after := cluster.ReadLog("nl/_registry"); len(after) != len(registryLog) {
		t.Errorf("refused changes left entries in the registry: %+v", after[len(registryLog):])
	}
}

func TestAppendsToAPortSucceedWhileItsShardOpens(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}})
	brokerKeyFile, brokerKey := generateKey(t)
	scannerKeyFile, scannerKey := generateKey(t)
	cluster.MustRun("", "grant", "nl", "--public-key", brokerKey, "--subject", "broker", "--allow", "append,read,grant")
	cluster.MustRun("", "grant", "nl", "--public-key", scannerKey, "--subject", "scanner", "--allow", "append", "--key-file", brokerKeyFile)

	isOpen := make(chan struct{})
	var writers sync.WaitGroup
	for index := range 3 {
		writers.Go(func() {
			for isLast := false; !isLast; {
				select {
				case <-isOpen:
					isLast = true
				default:
				}
				result := cluster.Run(harness.FormatEvents(fmt.Sprint(index), 1), "append", "NLAMS", "--key-file", scannerKeyFile)
				if result.ExitCode != 0 || (isLast && !strings.Contains(result.Stdout, `"nl/ams"`)) {
					t.Errorf("an append failed, or missed the open port: %s", result)
				}
			}
		})
	}
	created := cluster.Run("", "shard", "create", "NLAMS")
	close(isOpen)
	writers.Wait()
	created.RequireExitCode(t, 0)

	cluster.MustRun(harness.FormatEvents("scan", 1), "append", "nl/ams", "--key-file", scannerKeyFile)
	cluster.MustRun("", "revoke", "nl/*", "--public-key", brokerKey)
	cluster.Run(harness.FormatEvents("scan", 1), "append", "nl/ams", "--key-file", scannerKeyFile).RequireExitCode(t, 3)
}

func TestRecoverResumesAShardAfterARebootWithANodeGone(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.MustRun(harness.FormatEvents("before", 10), "append", "nl/rtm")
	for _, node := range cluster.Nodes {
		cluster.ReadLog("nl/rtm", "--node", node.Name)
	}
	before := cluster.MustRun("", "read", "nl/rtm").Stdout
	for _, node := range cluster.Nodes {
		if err := node.SimulateReboot(); err != nil {
			t.Fatal(err)
		}
	}
	cluster.MustStart(cluster.Nodes[:2]...)
	harness.WaitUntil(t, "status names recover", func() bool { return strings.Contains(cluster.Run("", "status").Stdout, "chainlog recover") })
	cluster.Run("", "recover", "nl/*").RequireExitCode(t, 3)
	cluster.MustRun("", "recover", "nl/*", "--lost-node", cluster.Nodes[2].Name)
	cluster.MustRun(harness.FormatEvents("after", 1), "append", "nl/rtm")
	if after := cluster.MustRun("", "read", "nl/rtm").Stdout; !strings.HasPrefix(after, before) {
		t.Errorf("the log before the reboot was\n%s\nand is now\n%s", before, after)
	}
}

func TestAllowlistLimitsRecordsButNotItsOwnRepair(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Run("", "network", "set", "nl", "192.0.2.0/24").RequireExitCode(t, 3)
	testutil.Must(cluster.Client.Configure(harness.NewContext(t), "nl", entry.SetNetworks{Networks: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}))
	harness.WaitUntil(t, "reading is refused", func() bool {
		result := cluster.Run("", "read", "nl/rtm")
		return result.ExitCode == 3 && strings.Contains(result.Stdout, string(entry.CodeNetworkNotAllowed))
	})
	cluster.MustRun("", "network", "set", "nl", "127.0.0.0/8")
	harness.WaitUntil(t, "reading is allowed", func() bool { return cluster.Run("", "read", "nl/rtm").ExitCode == 0 })
}

func TestCountryWideRevocationFinishesWhenRunAgain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 6, Shards: []entry.ShardName{"nl/ams", "nl/rtm"}})
	keyFile, publicKey := generateKey(t)
	cluster.MustRun("", "grant", "nl/*", "--public-key", publicKey, "--subject", "scanner", "--allow", "append")
	var stopped []*devcluster.Process
	for _, name := range listReplicaNames(t, cluster, "nl/ams")[:2] {
		stopped = append(stopped, cluster.GetNode(name))
		cluster.GetNode(name).Kill()
	}
	partial := cluster.Run("", "revoke", "nl/*", "--public-key", publicKey, "--timeout", "5s")
	if lines := harness.DecodeLines[harness.ResultLine](t, partial); partial.ExitCode == 0 || len(lines) != 2 || lines[0].Outcome == "saved" || lines[1].Shard != "nl/rtm" {
		t.Fatalf("expected a failure for nl/ams, and a line for nl/rtm: %s", partial)
	}
	cluster.MustStart(stopped...)
	for _, line := range harness.DecodeLines[harness.ResultLine](t, cluster.MustRun("", "revoke", "nl/*", "--public-key", publicKey)) {
		if line.Outcome != "saved" {
			t.Errorf("the second run reports %+v", line)
		}
		cluster.Run(harness.FormatEvents("stolen", 1), "append", string(line.Shard), "--key-file", keyFile).RequireExitCode(t, 3)
	}
}
