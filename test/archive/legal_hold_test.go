package archive

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// The restored backup of nl/ams is later than that of nl/rtm, which has the events.
func TestRecoveryThatLosesALegalHoldStopsErasure(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{shard, "nl/ams"}, ReplicaCount: 1})
	earlierBackup, laterBackup := t.TempDir(), t.TempDir()
	cluster.MustRun(harness.FormatEvents("box", 3), "append", shard)
	cluster.MustRun("", "legal-hold", "place", "nl", "box-0", "--case", "kept")
	cluster.MustRun("", "backup", shard, earlierBackup)
	cluster.MustRun("", "legal-hold", "place", "nl", "box-1", "--case", "lost")
	cluster.MustRun("", "backup", "nl/*", laterBackup)
	wipeNodes(t, cluster.Nodes...)
	for name, backup := range map[string]string{shard: earlierBackup, "nl/ams": laterBackup, "nl/_registry": laterBackup} {
		cluster.MustRun("", "restore", name, backup, "--config", getConfigPath(cluster.Nodes[0]))
	}
	cluster.MustStart(cluster.Nodes...)
	var notices string
	harness.WaitUntil(t, "the country resumes", func() bool {
		result := cluster.RecoverWithLoss("nl/*")
		notices += result.Stderr
		return result.ExitCode == 0
	})
	if !strings.Contains(notices, "nl/rtm may also have lost the legal holds") {
		t.Errorf("recover printed %s", notices)
	}
	cluster.MustRun("", "status", "--wait")
	requireOutput(t, cluster.Run("", "status", "--check").RequireExitCode(t, 1), "legal_hold_unconfirmed")
	requireOutput(t, cluster.Run("", "erase", shard, "--key", "box-1"), "legal-hold confirm")

	// Only nl/ams has the lost case's key hash, and it has no event that names the key.
	requireOutput(t, cluster.Run("", "legal-hold", "confirm", "nl"), `case \"lost\" has 1 keys that no held event names`)
	requireOutput(t, cluster.Run("", "erase", shard, "--key", "box-1"), `case \"lost\" may lack keys`)
	cluster.MustRun("", "legal-hold", "place", "nl", "box-1", "--case", "lost")
	cluster.MustRun("", "legal-hold", "confirm", "nl")
	for key, text := range map[string]string{"box-0": `case \"kept\" covers`, "box-1": `case \"lost\" covers`, "box-2": `"saved"`} {
		requireOutput(t, cluster.Run("", "erase", shard, "--key", key), text)
	}
	if status := cluster.MustRun("", "status").Stdout; strings.Contains(status, "legal_hold") {
		t.Errorf("expected no problem of legal holds: %s", status)
	}
}
