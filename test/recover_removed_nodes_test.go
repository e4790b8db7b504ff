package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/recovery"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// removedNodeFixture is a stopped country with empty disks. Its older backup has nl/rtm on the node that its newer one has removed.
type removedNodeFixture struct {
	cluster            *harness.Cluster
	remaining, removed *devcluster.Process
	older, newer       string
	removedNumber      uint16
	lastPosition       uint64
}

func createRemovedNodeFixture(t *testing.T) removedNodeFixture {
	cluster, older, newer := harness.StartCluster(t, devcluster.Options{NodeCount: 2, ReplicaCount: 1}), t.TempDir(), t.TempDir()
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	remaining, removed := replicas[0], others[0]
	if portNodes, _ := partitionNodes(t, cluster, "nl/rtm"); portNodes[0] != removed {
		cluster.MustRun("", "shard", "move", "nl/rtm", "--from", remaining.Name, "--to", removed.Name)
	}
	receipts := appendForReceipts(t, cluster, 3)
	registered, _ := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).FindNodeByName(removed.Name)
	cluster.MustRun("", "backup", "nl/*", older)
	cluster.MustRun("", "node", "drain", "nl", removed.Name)
	cluster.MustRun("", "node", "remove", "nl", removed.Name)
	cluster.MustRun("", "backup", "nl/*", newer)
	wipeNodes(t, cluster.Nodes...)
	return removedNodeFixture{cluster, remaining, removed, older, newer, registered.Number, receipts[2].Position}
}

func TestRecoverPassesARemovedNodeWithoutNewRecords(t *testing.T) {
	t.Parallel()
	f := createRemovedNodeFixture(t)
	restoreOnNode(f.cluster, f.removed, f.older)
	f.cluster.MustStart(f.removed)
	restoreOnNode(f.cluster, f.remaining, f.newer)
	f.cluster.MustStart(f.remaining)
	heads := filepath.Join(f.newer, "heads")
	harness.WaitUntil(t, "the registry resumes", func() bool { return f.cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	refusal := "the removed nodes " + f.removed.Name + " still run"
	testutil.ExpectFailure(t, refusal, waitForRecoverOutcome(t, f.cluster, refusal, "nl/rtm", "--head", heads))
}

// The recovery of the longer registry would make the removed node abandon its own, and stop answering.
func TestRegistryRecoveryNamesARemovedNodeThatFollowsAShorterRegistry(t *testing.T) {
	t.Parallel()
	f := createRemovedNodeFixture(t)
	cluster, heads := f.cluster, filepath.Join(f.newer, "heads")
	for _, process := range cluster.Nodes {
		restoreOnNode(cluster, process, f.older)
	}
	cluster.MustStart(cluster.Nodes...)
	harness.WaitUntil(t, "the older backup resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", filepath.Join(f.older, "heads")).ExitCode == 0
	})
	cluster.MustRun(`{"key":"interim","type":"gate_in"}`, "append", "nl/rtm")
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, "the removed node has copied the epoch", func() bool { return waitForRegistryHead(t, f.removed).Size >= size })

	wipeNodes(t, f.remaining)
	restoreOnNode(cluster, f.remaining, f.newer)
	cluster.MustStart(f.remaining)
	cluster.WaitForNodeRefusal(f.remaining, "nl/_registry", filepath.Join(heads, "nl._registry.head"), "the removed nodes "+f.removed.Name+" still run with a replica of nl/rtm")
	harness.WaitUntil(t, "the country resumes with the named node", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", heads, "--lost-node", fmt.Sprint("#", f.removedNumber)).ExitCode == 0
	})
}

func TestRecoverWithAReadOnlyStoreNamesARemovedNode(t *testing.T) {
	t.Parallel()
	f := createRemovedNodeFixture(t)
	cluster, heads := f.cluster, filepath.Join(f.newer, "heads")
	for _, process := range cluster.Nodes {
		restoreOnNode(cluster, process, f.older)
	}
	cluster.MustStart(cluster.Nodes...)
	cluster.ResumeWithoutRegistry(f.removed, "nl/rtm", filepath.Join(f.older, "heads", "nl.rtm.head"))
	cluster.MustRun(`{"key":"interim","type":"gate_in"}`, "append", "nl/rtm")

	wipeNodes(t, f.remaining)
	path, config := f.remaining.Command[len(f.remaining.Command)-1], map[string]any{}
	testutil.RequireNoError(t, json.Unmarshal(testutil.Must(os.ReadFile(path)), &config))
	store := t.TempDir()
	testutil.RequireNoError(t, errors.Join(os.Mkdir(filepath.Join(store, "country"), 0o700), os.WriteFile(filepath.Join(store, "country", "nl"), nil, 0o600)))
	config["object_store"] = "file://" + store + "?access=read-only"
	testutil.RequireNoError(t, fileutil.WriteJSON(path, config, 0o600))
	restoreOnNode(cluster, f.remaining, f.newer)
	cluster.MustStart(f.remaining)
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	waitForRecoverRefusal(t, cluster, "the removed nodes "+f.removed.Name+" still run", "nl/rtm", "--head", heads)
}

func TestRecoverNamesARemovedNodeThatHasResumedItsShard(t *testing.T) {
	t.Parallel()
	f := createRemovedNodeFixture(t)
	cluster, remaining, removed, older, newer := f.cluster, f.remaining, f.removed, f.older, f.newer
	for _, process := range cluster.Nodes {
		restoreOnNode(cluster, process, older)
	}
	cluster.MustStart(cluster.Nodes...)
	waitForRecoverRefusal(t, cluster, recovery.StaleRegistryReason, "nl/rtm", "--head", filepath.Join(older, "heads"))
	waitForRecoverRefusal(t, cluster, recovery.StaleRegistryReason, "nl/rtm", "--accept-loss-after", fmt.Sprint("nl/rtm=", f.lastPosition))
	cluster.ResumeWithoutRegistry(removed, "nl/rtm", filepath.Join(older, "heads", "nl.rtm.head"))
	cluster.MustRun(`{"key":"interim","type":"gate_in"}`, "append", "nl/rtm")

	wipeNodes(t, remaining)
	restoreOnNode(cluster, remaining, newer)
	cluster.MustStart(remaining)
	heads, number := filepath.Join(newer, "heads"), fmt.Sprint("#", f.removedNumber)
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	harness.WaitUntil(t, "recover names the removed node", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--head", heads)
		if strings.Contains(result.Stdout, `"recovered":true`) {
			t.Fatalf("expected a refusal: %s", result)
		}
		return strings.Contains(result.Stderr, "the removed nodes "+removed.Name+" still run")
	})
	harness.WaitUntil(t, "a dry run prints that refusal with its plan", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--head", heads, "--dry-run")
		return result.ExitCode == 0 && strings.Contains(result.Stdout, "the removed nodes "+removed.Name+" still run")
	})
	harness.WaitUntil(t, "the named node ends the refusal", func() bool {
		result := cluster.Run("", "recover", "nl/rtm", "--head", heads, "--lost-node", number, "--dry-run")
		return result.ExitCode == 0 && !strings.Contains(result.Stdout, `"refusal"`)
	})

	removed.Stop()
	waitForRecoverRefusal(t, cluster, "the removed nodes "+removed.Name+" do not answer", "nl/rtm", "--head", heads)
	harness.WaitUntil(t, "the country resumes with the named node", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", heads, "--lost-node", number).ExitCode == 0
	})
}

// Only a damaged copy of the registry has the move of the port, and the removal of the node that the backup names for it.
func TestPortResumesAfterAMoveThatFollowsItsOnlyBackup(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{NodeCount: 3, ReplicaCount: 1, Shards: []entry.ShardName{"nl/ams"}}), t.TempDir()
	replicas, others := partitionNodes(t, cluster, "nl/_registry")
	remaining, removed, survivor := replicas[0], others[1], others[0]
	if firstPort, _ := partitionNodes(t, cluster, "nl/ams"); firstPort[0] != remaining {
		cluster.MustRun("", "shard", "move", "nl/ams", "--from", firstPort[0].Name, "--to", remaining.Name)
	}
	cluster.MustRun("", "shard", "create", "nl/rtm", "--nodes", removed.Name)
	receipts := appendForReceipts(t, cluster, 3)
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun("", "shard", "move", "nl/rtm", "--from", removed.Name, "--to", remaining.Name)
	registered, _ := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).FindNodeByName(removed.Name)
	removedNumber := fmt.Sprint("#", registered.Number)
	cluster.MustRun("", "node", "drain", "nl", removed.Name)
	cluster.MustRun("", "node", "remove", "nl", removed.Name)
	size := testutil.Must(cluster.Client.GetConfirmedRegistry(harness.NewContext(t), "nl")).GetPosition()
	harness.WaitUntil(t, "the survivor has copied the registry", func() bool { return waitForRegistryHead(t, survivor).Size >= size })
	survivor.Stop()
	wipeNodes(t, remaining, removed)
	damageCopyState(t, filepath.Join(survivor.DataDirectory, "storage", "shards", "zz.registry-copy"))
	restoreOnNode(cluster, remaining, directory)
	restoreOnNode(cluster, removed, directory)
	cluster.MustStart(cluster.Nodes...)
	heads := filepath.Join(directory, "heads")

	var preview harness.Result
	harness.WaitUntil(t, "the dry run has a plan for the other shards", func() bool {
		preview = cluster.Run("", "recover", "nl/*", "--head", heads, "--dry-run")
		// Each refusal ends once the nodes have connected.
		return strings.Contains(preview.Stdout, `"shard":"nl/_registry"`) && strings.Contains(preview.Stdout, `"shard":"nl/ams"`) && !strings.Contains(preview.Stdout, `"refusal"`)
	})
	if strings.Contains(preview.Stdout, `"shard":"nl/rtm"`) || !strings.Contains(preview.Stderr, "shard nl/rtm has no plan yet") {
		t.Errorf("expected no plan for the port on its former node: %s", preview)
	}
	harness.WaitUntil(t, "the registry resumes", func() bool { return cluster.Run("", "recover", "nl/_registry", "--head", heads).ExitCode == 0 })
	removed.Stop()
	refusal := waitForRecoverOutcome(t, cluster, "restore a newer backup", "nl/rtm", "--head", heads, "--lost-node", removedNumber)
	testutil.ExpectFailure(t, "restore a newer backup", refusal)

	cluster.MustRun("", "backup", "nl/_registry", directory)
	wipeNodes(t, remaining)
	restoreOnNode(cluster, remaining, directory)
	cluster.MustStart(remaining)
	harness.WaitUntil(t, "the country resumes", func() bool {
		return cluster.Run("", "recover", "nl/*", "--head", heads, "--lost-node", removedNumber).ExitCode == 0
	})
	requireReceiptsInLog(t, cluster, receipts)
}
