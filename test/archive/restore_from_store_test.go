package archive

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/provision"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// waitUntilArchived returns once the leader of each of shards has stored every signed record.
func waitUntilArchived(t *testing.T, cluster *harness.Cluster, shards ...entry.ShardName) {
	t.Helper()
	for _, name := range shards {
		harness.WaitUntil(t, fmt.Sprintf("the store has all of %s", name), func() bool {
			metrics := harness.ScrapeMetrics(t, cluster.MustFindLeader(name).MonitoringAddress)
			return strings.Contains(metrics, fmt.Sprintf("shard_archive_age_seconds{shard=%q} 0\n", name))
		})
	}
}

func getStoreURL(cluster *harness.Cluster) string {
	return testutil.Must(node.LoadConfig(getConfigPath(cluster.Nodes[0]))).ObjectStore
}

func recoverCountry(t *testing.T, cluster *harness.Cluster, directory string) {
	t.Helper()
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(directory, "heads")).ExitCode == 0
	})
}

func TestRestoreFromS3AppendsBeforeItReadsTheHistory(t *testing.T) {
	var refusesSegments atomic.Bool
	store := startInterceptedS3Proxy(t, func(response http.ResponseWriter, request *http.Request) bool {
		isRefused := refusesSegments.Load() && strings.Contains(request.URL.Path, "/shards/")
		if isRefused {
			response.WriteHeader(http.StatusForbidden)
		}
		return isRefused
	})
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes = 1 }})
	appendSegment(t, cluster)
	cluster.MustRun("", "shard", "create", "nl/ams")
	cluster.MustRun(oldEvents, "append", "nl/ams")
	for _, name := range []string{shard, "nl/ams"} {
		cluster.MustRun("", "erase", name, "--key", "erased")
		cluster.MustRun("", "compact", name)
	}
	cluster.MustRun(`{"key":"last","type":"scanned","payload":"MARKER-last"}`, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/ams", "nl/_registry")

	restore := func(process *devcluster.Process) harness.Result {
		return harness.Run(t, "", "restore", "--from-store", getStoreURL(cluster), "--config", getConfigPath(process))
	}
	if result := restore(cluster.Nodes[0]); !strings.Contains(result.Stderr, "may hold records that the object store lacks") {
		t.Fatalf("expected a refusal for a node with data: %s", result)
	}
	for _, process := range cluster.Nodes {
		testutil.RequireNoError(t, process.Wipe())
	}
	for _, process := range cluster.Nodes {
		restore(process).RequireExitCode(t, 0)
	}
	refusesSegments.Store(true)
	cluster.MustStart(cluster.Nodes...)
	recoverCountry(t, cluster, cluster.Nodes[0].DataDirectory)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun(`{"key":"new","type":"scanned"}`, "append", shard)
	waitUntilArchived(t, cluster, shard, "nl/_registry")

	refusesSegments.Store(false)
	cluster.MustRun("", "status", "--wait")
	requireOutput(t, cluster.MustRun("", "history", shard, "last"), "MARKER-last")
	for _, name := range []string{shard, "nl/ams"} {
		requireOutput(t, cluster.MustRun("", "history", name, "kept"), "MARKER-kept")
		if result := cluster.MustRun("", "history", name, "erased"); strings.Contains(result.Stdout, "MARKER") {
			t.Fatalf("the erased event is served: %s", result)
		}
		cluster.MustRun("", "compact", name)
	}
}

// prepareNewNodes returns a topology in directory with a node in each of failureDomains, and the arguments of its restore, with one root key.
func prepareNewNodes(t *testing.T, former *harness.Cluster, storeURL, namePrefix string, failureDomains ...string) (directory string, _ provision.Topology, arguments []string) {
	t.Helper()
	directory, topology := t.TempDir(), provision.Topology{Country: "nl"}
	for i, domain := range failureDomains {
		topology.Nodes = append(topology.Nodes, provision.NodeSpec{Name: fmt.Sprint(namePrefix, i), Address: testutil.Must(former.Ports.AllocateAddress()), FailureDomain: domain})
	}
	topologyPath := filepath.Join(directory, "topology.json")
	testutil.RequireNoError(t, fileutil.WriteJSON(topologyPath, topology, 0o600))
	return directory, topology, []string{
		"restore", "--from-store", storeURL, "--topology", topologyPath, "--directory", directory, "--trust", former.TrustPath, "--root-key-file", former.RootKeyPaths[0],
	}
}

// restoreOntoNewNodes returns a running and recovered country with new node keys.
func restoreOntoNewNodes(t *testing.T, former *harness.Cluster, storeURL, namePrefix string, flags ...string) *harness.Cluster {
	t.Helper()
	directory, topology, arguments := prepareNewNodes(t, former, storeURL, namePrefix, "a", "b", "c")
	arguments = append(arguments, flags...)
	configPath := filepath.Join(directory, "config.json")
	var seeds []string
	if result := harness.Run(t, "", arguments...); !strings.Contains(result.Stderr, "the registry refuses the new nodes") {
		t.Fatalf("expected a refusal of one root key: %s", result)
	}
	harness.Run(t, "", append(arguments, "--root-key-file", former.RootKeyPaths[1])...).RequireExitCode(t, 0)
	for _, spec := range topology.Nodes {
		seeds = append(seeds, spec.Address)
		nodeConfigPath := filepath.Join(provision.GetNodeDirectory(directory, "nl", spec.Name), provision.NodeConfigFileName)
		config := testutil.Must(node.LoadConfig(nodeConfigPath))
		config.MarkerDirectory = t.TempDir()
		testutil.RequireNoError(t, fileutil.WriteJSON(nodeConfigPath, config, 0o600))
		log := testutil.Must(os.Create(filepath.Join(directory, spec.Name+".log")))
		command := exec.CommandContext(t.Context(), harness.GetExecutable(t), "serve", "--config", nodeConfigPath)
		command.Stderr = log
		testutil.RequireNoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Wait(), log.Close() })
	}
	config := testutil.Must(client.LoadConfig(former.ConfigPath))
	config.Countries["nl"] = client.CountryConfig{Seeds: seeds}
	testutil.RequireNoError(t, client.SaveConfig(configPath, config))
	restored := harness.AttachCluster(t, configPath, filepath.Join(directory, "*.log"))
	recoverCountry(t, restored, directory)
	return restored
}

func TestCountryIsRehearsedAndThenRestoredWithoutItsNodeKeys(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	production := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	production.MustRun(oldEvents, "append", shard)
	waitUntilArchived(t, production, shard, "nl/_registry")

	rehearsal := restoreOntoNewNodes(t, production, getStoreURL(production)+"?access=read-only", "rehearsal-")
	requireOutput(t, rehearsal.MustRun("", "history", shard, "kept"), "MARKER-kept")
	requireOutput(t, rehearsal.Run("", "store", "take-over", "nl/*"), "access=read-only")
	rehearsal.MustRun("", "erase", shard, "--key", "kept")
	rehearsal.Run("", "compact", shard).RequireExitCode(t, 3)

	// compact would fail for a store with another owner, or with an object of the rehearsal.
	production.MustRun(`{"key":"last","type":"scanned","payload":"MARKER-last"}`, "append", shard)
	production.MustRun("", "compact", shard)
	waitUntilArchived(t, production, shard)
	_, _, arguments := prepareNewNodes(t, production, getStoreURL(production), "refused-", "a", "b", "c")
	requireRefusal(t, harness.Run(t, "", append(arguments, "--root-key-file", production.RootKeyPaths[1])...), "stop the former nodes first")
	for _, process := range production.Nodes {
		process.Stop()
	}
	restored := restoreOntoNewNodes(t, production, getStoreURL(production), "restored-")
	production.MustStart(production.Nodes...)
	production.MustFindLeader(shard)
	requireRefusal(t, restored.Run("", "store", "take-over", "nl/*"), "stop the former nodes first")
	// Paused nodes stand for those that the new ones cannot reach.
	for _, process := range production.Nodes {
		testutil.RequireNoError(t, process.Pause())
	}
	restored.MustRun("", "store", "take-over", "nl/*")
	for _, process := range production.Nodes {
		testutil.RequireNoError(t, process.Resume())
	}
	restored.MustRun(`{"key":"new","type":"scanned"}`, "append", shard)
	requireOutput(t, restored.MustRun("", "history", shard, "kept"), "MARKER-kept")
	requireOutput(t, restored.MustRun("", "history", shard, "last"), "MARKER-last")
	restored.MustRun("", "audit", shard)

	waitUntilSuperseded(t, production)
	requireSuperseded(t, production)
	requireOutput(t, production.Run("", "compact", shard), "does not own the object store")
	for _, process := range production.Nodes {
		process.Stop()
	}
	production.MustStart(production.Nodes...)
	requireSuperseded(t, production)
	rehearsal.MustRun(`{"key":"rehearsed","type":"scanned"}`, "append", shard)

	// The operator reverses a mistaken handover.
	production.MustRun("", "store", "take-over", "nl/*")
	production.MustRun(`{"key":"resumed","type":"scanned"}`, "append", shard)
}

func TestRestoreRefusesATopologyThatPutsAMajorityInOneFailureDomain(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 4, ObjectStore: "file://" + t.TempDir()})
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	_, _, arguments := prepareNewNodes(t, cluster, getStoreURL(cluster)+"?access=read-only", "new-", "a", "a", "b", "c")
	requireRefusal(t, harness.Run(t, "", append(arguments, "--root-key-file", cluster.RootKeyPaths[1])...), "failure domain a would hold 2 of 3 replicas")
}

func requireRefusal(t *testing.T, result harness.Result, expected string) {
	t.Helper()
	if !strings.Contains(result.RequireExitCode(t, 3).Stderr, expected) {
		t.Fatalf("expected a refusal with %q: %s", expected, result)
	}
}

func waitUntilSuperseded(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, process := range cluster.Nodes {
		harness.WaitUntil(t, process.Name+" has read the later epoch", func() bool {
			return strings.Contains(harness.ScrapeMetrics(t, process.MonitoringAddress), "history_superseded")
		})
	}
}

// requireSuperseded checks that cluster gives no receipt and serves no event.
func requireSuperseded(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	for _, arguments := range [][]string{{"append", shard}, {"history", shard, "kept"}} {
		harness.WaitUntil(t, arguments[0]+" names the later epoch", func() bool {
			result := cluster.Run(`{"key":"abandoned","type":"scanned"}`, append(arguments, "--timeout", "1s")...)
			if result.ExitCode == 0 {
				t.Fatalf("expected a refusal from a superseded history: %s", result)
			}
			return strings.Contains(result.Stdout+result.Stderr, "has superseded")
		})
	}
}

func TestShardStopsForALaterEpochOfItsOwn(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store})
	cluster.MustRun("", "shard", "create", "nl/ams")
	waitUntilArchived(t, cluster, shard, "nl/_registry")
	definition, _ := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetShard(shard)
	bucket := testutil.Must(objectstore.Open(getStoreURL(cluster)))
	ownership := testutil.Must(objectstore.ReadOwnership(t.Context(), bucket, storage.FormatShardScope(shard, definition.ID)))
	testutil.Must(ownership.TransferTo(t.Context(), bucket, objectstore.Owner{ShardID: definition.ID, Epoch: 1}))
	cluster.Run(oldEvents, "append", shard, "--timeout", "10s") // Their upload reads the shard's owner.
	waitUntilSuperseded(t, cluster)
	requireSuperseded(t, cluster)
	cluster.MustRun(`{"key":"other","type":"scanned"}`, "append", "nl/ams")
}
