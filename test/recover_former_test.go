package test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// moveFixture has nl/rtm on outgoing, current and lagging. None of its four nodes has a replica of the registry.
type moveFixture struct {
	*harness.Cluster
	outgoing, current, lagging, incoming *devcluster.Process
	backupDirectory, headDirectory       string
}

// startMoveFixture takes a backup, and then stops the lagging node.
func startMoveFixture(t *testing.T) *moveFixture {
	t.Helper()
	return startMoveFixtureAtLevel(t, entry.LatestFeatureLevel)
}

func startMoveFixtureAtLevel(t *testing.T, level entry.FeatureLevel) *moveFixture {
	t.Helper()
	return startMoveFixtureAfter(t, level, func(*devcluster.Process) {})
}

// startMoveFixtureAfter calls prepare for the outgoing node before it creates the shard.
func startMoveFixtureAfter(t *testing.T, level entry.FeatureLevel, prepare func(outgoing *devcluster.Process)) *moveFixture {
	t.Helper()
	cluster := startClusterAtLevel(t, devcluster.Options{FeatureLevel: level, NodeCount: 7, Shards: []entry.ShardName{"nl/ams"}})
	_, nodes := partitionNodes(t, cluster, "nl/_registry")
	prepare(nodes[0])
	directory := filepath.Join(t.TempDir(), "backup")
	f := &moveFixture{cluster, nodes[0], nodes[1], nodes[2], nodes[3], directory, filepath.Join(directory, "heads")}
	f.MustRun("", "shard", "create", "nl/rtm", "--nodes", f.outgoing.Name+","+f.current.Name+","+f.lagging.Name)
	appendForReceipts(t, cluster, 10)
	f.waitForFullReplication(t)
	f.MustRun("", "backup", "nl/*", directory)
	f.lagging.Stop()
	return f
}

func (f *moveFixture) waitForFullReplication(t *testing.T) {
	t.Helper()
	harness.WaitUntil(t, "nl/rtm is fully replicated", func() bool {
		status, err := operator.GetShardStatus(harness.NewContext(t), f.Client, "nl/rtm")
		return err == nil && status.IsFullyReplicated()
	})
}

// loseSuccessors leaves the only copy of the returned receipts on the outgoing node, which is in no open
// replica set. The other nodes are stopped, and the current one is restored from the backup.
func (f *moveFixture) loseSuccessors(t *testing.T) []harness.ResultLine {
	t.Helper()
	receipts := appendForReceipts(t, f.Cluster, 20)
	f.MustRun("", "shard", "move", "nl/rtm", "--from", f.outgoing.Name, "--to", f.incoming.Name)
	wipeNodes(t, f.current, f.incoming)
	restoreOnNode(f.Cluster, f.current, f.backupDirectory)
	return receipts
}

func (f *moveFixture) waitForRecovery(t *testing.T, flags ...string) {
	t.Helper()
	harness.WaitUntil(t, "recover succeeds", func() bool {
		result := f.Run("", append([]string{"recover", "nl/rtm"}, flags...)...)
		t.Log(result)
		return result.ExitCode == 0
	})
	f.waitForFullReplication(t)
}

func TestRecoverContinuesFromAFormerReplica(t *testing.T) {
	t.Parallel()
	for name, isLaggingDiskLost := range map[string]bool{"listed by an old membership": false, "listed by no membership": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startMoveFixture(t)
			receipts := f.loseSuccessors(t)
			if isLaggingDiskLost {
				wipeNodes(t, f.lagging)
			}
			f.MustStart(f.current, f.lagging, f.incoming)
			f.waitForRecovery(t, "--head", f.headDirectory)
			requireReceiptsInLog(t, f.Cluster, append(receipts, appendForReceipts(t, f.Cluster, 1)...))
			harness.WaitUntil(t, "the former replica is deleted", func() bool { return strings.Contains(f.outgoing.ReadLogTail(), "deleting a replica") })
		})
	}
}

func TestFormerReplicaKeepsRecordsThatARecoveryLost(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	waitForProblem(t, f.Cluster, "needs_recover", "nl/rtm")
	waitForRecoverRefusal(t, f.Cluster, "--lost-node "+f.outgoing.Name, "nl/rtm", "--head", f.headDirectory)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	appendForReceipts(t, f.Cluster, 30)
	f.MustStart(f.outgoing)
	harness.WaitUntil(t, "the node reports former_replica_fork", func() bool {
		logTail := f.outgoing.ReadLogTail()
		if strings.Contains(logTail, "deleting a replica") {
			t.Fatal("the former replica deleted records that the shard lacks")
		}
		return strings.Contains(logTail, "former_replica_fork")
	})
}

func TestRecoverDoesNotWaitForAFormerVoterWithoutAReplica(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	f.loseSuccessors(t)
	wipeNodes(t, f.outgoing)
	f.MustStart(f.outgoing, f.current, f.lagging, f.incoming)
	waitForProblem(t, f.Cluster, "needs_recover", "nl/rtm")
	f.waitForRecovery(t, "--head", f.headDirectory)
}

func TestRecoverDoesNotWaitForARemovedNode(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	// A new generation keeps the lagging node from adopting the later memberships.
	testutil.RequireNoError(t, f.current.SimulateReboot())
	f.MustStart(f.current)
	harness.WaitUntil(t, "recover starts a generation", func() bool {
		return strings.Contains(f.Run("", "recover", "nl/rtm", "--lost-node", f.lagging.Name).Stdout, `"recovered":true`)
	})
	harness.WaitUntil(t, "the other shard resumes", func() bool { return f.Run("", "recover", "nl/ams", "--lost-node", f.lagging.Name).ExitCode == 0 })
	receipts := appendForReceipts(t, f.Cluster, 20)
	// These are the steps of `node replace`, which would then wait for the lagging node.
	countryOperator := &operator.Operator{Client: f.Client, Country: "nl"}
	testutil.RequireNoError(t, countryOperator.DrainNode(harness.NewContext(t), f.outgoing.Name, f.incoming.Name))
	testutil.Must(countryOperator.RemoveNode(harness.NewContext(t), f.outgoing.Name))
	f.outgoing.Stop()
	wipeNodes(t, f.current)
	f.MustStart(f.current, f.lagging)
	waitForProblem(t, f.Cluster, "needs_recover", "nl/rtm")
	f.waitForRecovery(t)
	requireReceiptsInLog(t, f.Cluster, receipts)
}

func TestRecoverWaitsForAReplicaThatTheRestoredRegistryDoesNotList(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 4}), filepath.Join(t.TempDir(), "backup")
	replicas, others := partitionNodes(t, cluster, "nl/rtm")
	incoming, heads := others[0], filepath.Join(directory, "heads")
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[0].Name, "--to", incoming.Name)
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "status", "--wait")
	incoming.Stop()
	wipeNodes(t, replicas...)
	for _, process := range replicas {
		restoreOnNode(cluster, process, directory)
	}
	cluster.MustStart(replicas...)
	waitForProblem(t, cluster, "needs_recover", "nl/rtm")
	waitForRecoverRefusal(t, cluster, "--lost-node "+incoming.Name, "nl/rtm", "--head", heads)
	cluster.MustStart(incoming)
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", "recover", "nl/*", "--head", heads).ExitCode == 0 })
	cluster.MustRun("", "status", "--wait")
	requireReceiptsInLog(t, cluster, receipts)
}

func TestFormerReplicaThatIsLongerThanTheRecoveredShardRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	f := startMoveFixture(t)
	f.loseSuccessors(t)
	f.outgoing.Stop()
	wipeNodes(t, f.lagging)
	f.MustStart(f.current, f.lagging, f.incoming)
	f.waitForRecovery(t, "--head", f.headDirectory, "--lost-node", f.outgoing.Name)
	f.MustStart(f.outgoing)
	waitForProblem(t, f.Cluster, "former_replica_fork")
	t.Run("an erasure reaches it", func(t *testing.T) {
		endpoint := testutil.Must(f.Client.GetEndpoint(harness.NewContext(t), "nl", f.outgoing.Name))
		_, err := transport.Call(harness.NewContext(t), transport.NewAdminClient(endpoint.HTTPClient, endpoint.URL).Compact, &api.CompactRequest{Shard: "nl/rtm"})
		testutil.RequireNoError(t, err)
	})
}

func TestNodeRemoveKeepsAFormerReplicaWhoseSuccessorsReportNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 5})
	_, others := partitionNodes(t, cluster, "nl/_registry")
	former, successor := others[0], others[1]
	cluster.MustRun("", "shard", "create", "nl/ams", "--nodes", former.Name)
	cluster.MustRun("", "shard", "move", "nl/ams", "--from", former.Name, "--to", successor.Name)
	cluster.MustRun("", "node", "drain", "nl", former.Name)
	successor.Stop()
	if result := cluster.Run("", "node", "remove", "nl", former.Name); result.ExitCode != 3 || !strings.Contains(result.Stderr, "last copies of nl/ams") {
		t.Fatalf("expected a refusal that names nl/ams: %s", result)
	}
}

func TestRecoverWaitsForANodeThatWasAddedAfterTheBackup(t *testing.T) {
	t.Parallel()
	t.Run("it returns", func(t *testing.T) { recoverWithoutAddedNode(t, false) })
	t.Run("it is lost", func(t *testing.T) { recoverWithoutAddedNode(t, true) })
}

func recoverWithoutAddedNode(t *testing.T, isLost bool) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), filepath.Join(t.TempDir(), "backup")
	replicas, _ := partitionNodes(t, cluster, "nl/rtm")
	heads := filepath.Join(directory, "heads")
	cluster.MustRun("", "backup", "nl/*", directory)
	added := addNode(t, cluster)
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", replicas[2].Name, "--to", added.Name)
	receipts := appendForReceipts(t, cluster, 10)
	cluster.MustRun("", "status", "--wait")
	listed, _ := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).FindNodeByName(added.Name)
	added.Stop()
	wipeNodes(t, replicas...)
	restoreOnNode(cluster, replicas[0], directory)
	cluster.MustStart(replicas...)
	waitForProblem(t, cluster, "needs_recover", "nl/rtm")
	waitForRecoverRefusal(t, cluster, "--lost-node "+listed.Address, "nl/*", "--head", heads)
	if isLost {
		harness.WaitUntil(t, "the country resumes", func() bool {
			return cluster.Run("", "recover", "nl/*", "--head", heads, "--lost-node", listed.Address).ExitCode == 0
		})
		return
	}
	cluster.MustStart(added)
	harness.WaitUntil(t, "the country resumes", func() bool { return cluster.Run("", "recover", "nl/*", "--head", heads).ExitCode == 0 })
	requireReceiptsInLog(t, cluster, receipts)
}
