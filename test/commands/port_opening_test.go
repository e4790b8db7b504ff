package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// openPortAfterHold returns the position in nl of a hold on box, which exceeds the size of nl/ams.
func openPortAfterHold(t *testing.T) (*harness.Cluster, uint64) {
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl"}, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(harness.FormatEvents("early", 200), "append", "NLAMS")
	receipt := harness.DecodeLine[harness.ResultLine](t, cluster.MustRun(`{"key":"box","type":"customs_hold"}`, "append", "NLAMS"))
	cluster.MustRun("", "shard", "create", "NLAMS")
	return cluster, receipt.Position
}

func formatRelease(lastPosition uint64) string {
	return fmt.Sprintf(`{"key":"box","type":"customs_release","if_last_position":%d}`, lastPosition)
}

func TestMinPositionOfPortCoversReceiptFromCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box", "--min-position", fmt.Sprint(position))); !answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected the hold at position %d", answer, position)
	}
}

func TestConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, position := openPortAfterHold(t)
	if result := cluster.Run(formatRelease(0), "append", "NLAMS"); !strings.Contains(result.Stdout, fmt.Sprintf(`"last_position":%d`, position)) {
		t.Fatalf("append returned %v, expected condition_failed with position %d", result, position)
	}
	cluster.MustRun(formatRelease(position), "append", "NLAMS")
	cluster.Run(formatRelease(position), "append", "NLAMS").RequireExitCode(t, 3)
	if answer := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", "NLAMS", "box")); answer.State.CustomsHold {
		t.Errorf("get returned %+v, expected no hold", answer)
	}
}

func TestQueuedConditionOfPortCoversCountryShard(t *testing.T) {
	t.Parallel()
	cluster, _ := openPortAfterHold(t)
	var err error
	if result := cluster.Run(formatRelease(0), "append", "NLAMS", "--outbox-directory", t.TempDir()); !strings.Contains(result.Stdout, string(entry.CodeConditionFailed)) {
		err = fmt.Errorf("append printed %s, expected condition_failed", result.Stdout)
	}
	testutil.ExpectFailure(t, `"outcome":"saved"`, err)
}
