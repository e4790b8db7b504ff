package archive

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRestoreUploadsNoContentThatWasErasedSinceItsBackup(t *testing.T) {
	t.Parallel()
	parent, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	process, store := cluster.Nodes[0], filepath.Join(parent, "nl")
	appendSegment(t, cluster)
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", "nl/*")
	restoreLostObject := func() (content string) {
		testutil.RequireNoError(t, process.Wipe())
		testutil.RequireNoError(t, os.RemoveAll(filepath.Join(store, "shards")))
		harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(process), "--upload-missing").RequireExitCode(t, 0)
		if _, content = readOnlyObject(t, store); !strings.Contains(content, "MARKER-kept") {
			t.Fatal("the uploaded object lacks the event that is not erased")
		}
		return content
	}
	if strings.Contains(restoreLostObject(), "MARKER-erased") {
		t.Fatal("the uploaded object has the erased event")
	}
	cluster.MustStart(process)
	recoverCountry(t, cluster, backup)
	cluster.MustRun("", "store", "take-over", "nl/*")
	cluster.MustRun("", "status", "--wait")
	cluster.MustRun("", "compact", shard)
	requireOutput(t, cluster.MustRun("", "history", shard, "kept"), "MARKER-kept")

	// No copy of the tombstone is left.
	process.Stop()
	removeTails(t, cluster)
	var err error
	if strings.Contains(restoreLostObject(), "MARKER-erased") {
		err = errors.New("the uploaded object has the erased event")
	}
	testutil.ExpectFailure(t, "has the erased event", err)
}

func TestRestoreUploadsNoContentWhoseTombstoneOnlyARunningReplicaHas(t *testing.T) {
	checkUploadBesideRunningReplicas(t, 0)
}

func TestRestoreUploadsNoContentWhoseTombstoneOnlyMovedReplicasHave(t *testing.T) {
	checkUploadBesideRunningReplicas(t, 2)
}

// checkUploadBesideRunningReplicas moves movedCount of the shard's three replicas after the backup, and restores another one.
func checkUploadBesideRunningReplicas(t *testing.T, movedCount int) {
	t.Parallel()
	parent, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 3 + movedCount, ObjectStore: "file://" + parent})
	var replicas, others []*devcluster.Process
	nodes := testutil.Must(cluster.Client.GetRegistry(harness.NewContext(t), "nl")).ListReplicaNodes(shard)
	for _, process := range cluster.Nodes {
		if slices.ContainsFunc(nodes, func(node entry.Node) bool { return node.Name == process.Name }) {
			replicas = append(replicas, process)
		} else {
			others = append(others, process)
		}
	}
	restored, running, store, storeURL := replicas[0], slices.Concat(replicas[1:], others), filepath.Join(parent, "nl"), getStoreURL(cluster)
	appendSegment(t, cluster)
	cluster.MustRun("", "backup", "nl/*", backup)
	for i, target := range others {
		cluster.MustRun("", "shard", "move", shard, "--from", replicas[1+i].Name, "--to", target.Name)
	}
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", "nl/*")
	wipeNodes(t, restored)
	// The running replicas must not refill the store before the restore.
	for _, process := range running {
		process.Stop()
		config := strings.Replace(string(testutil.Must(os.ReadFile(getConfigPath(process)))), storeURL, storeURL+"?access=read-only", 1)
		testutil.RequireNoError(t, os.WriteFile(getConfigPath(process), []byte(config), 0o600))
	}
	removeTails(t, cluster)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(store, "shards")))
	cluster.MustStart(running...)
	cluster.MustRun(laterEvent, "append", shard)
	cluster.MustRun("", "history", shard, "erased") // needs a signed head after the tombstone

	harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(restored), "--upload-missing").RequireExitCode(t, 0)
	if _, content := readOnlyObject(t, store); strings.Contains(content, "MARKER-erased") || !strings.Contains(content, "MARKER-kept") {
		t.Fatal("the uploaded object has the erased event, or lacks the other one")
	}
}

func TestRestoreUploadsNoContentWhoseTombstoneFollowsALostSegment(t *testing.T) {
	t.Parallel()
	parent, backup := t.TempDir(), t.TempDir()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ObjectStore: "file://" + parent})
	process, store := cluster.Nodes[0], filepath.Join(parent, "nl")
	appendSegment(t, cluster)
	cluster.MustRun("", "backup", "nl/*", backup)
	cluster.MustRun(harness.FormatEvents("later", segmentRecordCount), "append", shard)
	cluster.MustRun("", "checkpoint", shard)
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun("", "compact", "nl/*")
	harness.WaitUntil(t, "the store has two segments, and no chunk that continues the backup", func() bool {
		chunks := testutil.Must(filepath.Glob(filepath.Join(store, "tails", "nl.rtm-*", "0*")))
		return len(testutil.Must(filepath.Glob(filepath.Join(store, "shards/*/*/*")))) == 2 && len(chunks) > 0 && filepath.Base(chunks[0]) > fmt.Sprintf("%016d", segmentRecordCount+1000)
	})
	testutil.RequireNoError(t, errors.Join(process.Wipe(), os.RemoveAll(filepath.Join(store, "shards"))))
	harness.Run(t, "", "restore", "nl/*", backup, "--config", getConfigPath(process), "--upload-missing").RequireExitCode(t, 0)
	if _, content := readOnlyObject(t, store); strings.Contains(content, "MARKER-erased") || !strings.Contains(content, "MARKER-kept") {
		t.Fatal("the uploaded object has the erased event, or lacks the other one")
	}
	cluster.MustStart(process)
	// The gap ends the recovered history, and status names the erasure that it has lost.
	var acceptance []string
	harness.WaitUntil(t, "recover offers a position", func() bool {
		acceptance = regexp.MustCompile(`nl/rtm=\d+`).FindStringSubmatch(cluster.Run("", "recover", "nl/*", "--head", filepath.Join(backup, "heads")).Stderr)
		return acceptance != nil
	})
	cluster.MustRun("", "recover", "nl/*", "--head", filepath.Join(backup, "heads"), "--accept-loss-after", acceptance[0])
	cluster.MustRun("", "store", "take-over", "nl/*")
	harness.WaitUntil(t, "status names the erasure", func() bool { return strings.Contains(cluster.Run("", "status", shard).Stdout, "`chainlog erase ") })
}
