package upgrade

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestVoterThatAnEarlierReleaseForkedQuarantinesItsRecordsAndRejoins(t *testing.T) {
	t.Parallel()
	r := extractArchive(t, "testdata/"+level2Release+"-diverged.zip")
	r.MustStart(r.Nodes...)
	listQuarantine := func(name string) []string {
		return testutil.Must(filepath.Glob(filepath.Join(r.GetNode(name).DataDirectory, "storage", "quarantine", "*")))
	}
	// The shards are idle, so no new head reveals the divergence.
	harness.WaitUntil(t, "nl-1 has quarantined nl/rtm and the registry", func() bool { return len(listQuarantine("nl-1")) == 2 })
	for _, path := range listQuarantine("nl-1") {
		harness.WaitUntil(t, "status names "+path, func() bool {
			output := r.Run("", "status").Stdout
			return strings.Contains(output, "records_quarantined") && strings.Contains(output, filepath.Base(path))
		})
		if strings.Contains(path, "nl.rtm") && len(listFilesWithText(t, path, "kept-9")) == 0 {
			t.Errorf("%s lacks the replica's last event", path)
		}
		testutil.RequireNoError(t, os.RemoveAll(path))
	}
	r.migrate()
	r.MustRun("", "status", "--wait")
	r.requireReceiptsOnEveryNode(1 << 32)
	for _, name := range []string{"nl-2", "nl-3"} {
		if paths := listQuarantine(name); len(paths) > 0 {
			t.Errorf("%s, of the majority, has quarantined %v", name, paths)
		}
	}
	r.GetNode("nl-2").Stop()
	r.MustRun(harness.FormatEvents("later", 1), "append", "nl/rtm")
	r.MustRun("", "network", "set", "nl", "127.0.0.0/16")
}

func TestQuarantineThatWasInterruptedAfterTheRemovalOfTheRaftLogIsRepeated(t *testing.T) {
	t.Parallel()
	r := extractArchive(t, "testdata/"+level2Release+"-diverged.zip")
	diverged := r.GetNode("nl-1")
	quarantine := filepath.Join(diverged.DataDirectory, "storage", "quarantine")
	// The link prevents the directory's creation, which ends the process between the two steps.
	testutil.RequireNoError(t, os.Symlink("missing/quarantine", quarantine))
	r.MustStart(r.Nodes...)
	harness.WaitUntil(t, "nl-1 has exited", func() bool { return diverged.GetPID() == 0 })
	testutil.RequireNoError(t, os.Remove(quarantine))
	r.MustStart(diverged)
	harness.WaitUntil(t, "nl-1 has quarantined nl/rtm and the registry", func() bool { return len(testutil.Must(filepath.Glob(quarantine+"/*"))) == 2 })
	if len(listFilesWithText(t, quarantine, "kept-9")) == 0 {
		t.Error("the quarantine lacks the replica's last event")
	}
	testutil.RequireNoError(t, os.RemoveAll(quarantine))
	r.migrate()
	r.MustRun("", "status", "--wait")
	r.requireReceiptsOnEveryNode(1 << 32)
}

// startDivergedWithFullDisk starts a country whose node nl-1 has diverged, and is below its reserve.
func startDivergedWithFullDisk(t *testing.T) release {
	r := extractArchive(t, "testdata/"+level2Release+"-diverged.zip")
	configPath := r.getNodePath(r.GetNode("nl-1"), "node.json")
	config := testutil.Must(node.LoadConfig(configPath))
	config.ReserveBytes = math.MaxInt64
	testutil.RequireNoError(t, fileutil.WriteJSON(configPath, config, 0o600))
	r.MustStart(r.Nodes...)
	return r
}

func TestDivergedReplicaBelowItsReserveIsQuarantinedAndRejoins(t *testing.T) {
	t.Parallel()
	r := startDivergedWithFullDisk(t)
	pattern := filepath.Join(r.GetNode("nl-1").DataDirectory, "storage", "quarantine", "*")
	harness.WaitUntil(t, "nl-1 has quarantined nl/rtm and the registry", func() bool { return len(testutil.Must(filepath.Glob(pattern))) == 2 })
	if len(listFilesWithText(t, filepath.Dir(pattern), "kept-9")) == 0 {
		t.Error("the quarantine lacks the replica's last event")
	}
	for _, shard := range []string{"nl/rtm", "nl/_registry"} {
		harness.WaitUntil(t, "nl-1 votes with the majority's history of "+shard, func() bool {
			result := r.Run("", "status", shard)
			if result.Stdout == "" || strings.Contains(result.Stdout, "diverged_replica") {
				return false
			}
			status := harness.DecodeLine[operator.ShardStatus](t, result)
			return slices.ContainsFunc(status.Replicas, func(replica operator.ReplicaStatus) bool {
				return replica.Name == "nl-1" && replica.State == operator.StateFollower
			})
		})
	}
	r.GetNode("nl-2").Stop()
	// Below the reserve, the shard takes no events.
	r.MustRun("", "grant", "nl/rtm", "--public-key", entry.GenerateSigner().GetPublicKey().String(), "--subject", "later", "--allow", "read")
}

func TestCompactFailsForADivergedReplica(t *testing.T) {
	t.Parallel()
	r := startDivergedWithFullDisk(t)
	harness.WaitUntil(t, "compact reports the history of nl-1", func() bool {
		result := r.Run("", "compact", "nl/rtm", "--timeout", "3s")
		if result.ExitCode == 0 {
			t.Fatalf("compact has succeeded: %s", result)
		}
		return strings.Contains(result.Stderr, "has another history") || strings.Contains(result.Stderr, "keeps an abandoned history of nl/rtm")
	})
}
