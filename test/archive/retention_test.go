package archive

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/tools/audit"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRetentionReachesEvictedEventsAndReleasedKeys(t *testing.T) {
	t.Parallel()
	store := t.TempDir()
	// The events before the first checkpoint are backdated.
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1, ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) {
		config.LocalHistoryBytes, config.InitialLogAge = 1, node.Duration(72*time.Hour)
	}})
	cluster.MustRun("", "legal-hold", "add", shard, "--key", "kept", "--case", "case")
	appendSegment(t, cluster)
	waitUntilEvicted(t, cluster.Nodes...)
	requireMarkers := func(hasErased, hasKept bool) {
		t.Helper()
		if _, content := readOnlyObject(t, filepath.Join(store, "nl")); strings.Contains(content, "MARKER-erased") != hasErased || strings.Contains(content, "MARKER-kept") != hasKept {
			t.Fatalf("expected the object to have the free event (%t) and the held one (%t)", hasErased, hasKept)
		}
	}
	requireMarkers(true, true)
	cluster.MustRun("", "retention", "set", shard, "--erase-after", "1d")
	cluster.MustRun("", "compact", shard)
	requireMarkers(false, true)

	// A shorter cutoff makes the next sweep read the erased events again.
	for _, period := range []string{"7d", "1d"} {
		cluster.MustRun("", "retention", "set", shard, "--erase-after", period)
		cluster.MustRun("", "compact", shard)
	}
	cluster.MustRun("", "legal-hold", "release", shard, "--case", "case")
	cluster.MustRun("", "compact", shard)
	requireMarkers(false, false)
	findings := harness.DecodeLine[audit.Findings](t, cluster.MustRun("", "audit", shard))
	if policies := findings.Retention; len(policies) != 3 || policies[0].EventCount != segmentRecordCount+1 || policies[1].EventCount != 0 || policies[2].EventCount != 1 ||
		findings.ErasedEventCount != findings.EventCount {
		t.Errorf("the audit found %+v, expected each event to be erased once", findings)
	}
}
