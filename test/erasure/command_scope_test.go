package erasure

import (
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestPositionFlagsTakeOneDecimalNumber(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	cluster.MustRun(strings.Repeat(`{"key":"kept","type":"t"}`+"\n", 8)+`{"key":"tenth","type":"t"}`, "append", "nl/rtm")
	if result := cluster.MustRun("", "erase", "nl/rtm", "--position", "010", "--dry-run"); !strings.Contains(result.Stdout, "tenth") {
		t.Errorf("expected the event at position 10: %s", result)
	}
	for _, command := range []string{"erase nl/rtm --position 0x3", "erase nl/rtm --position 3 --position 4", "revoke nl/rtm --grant 2 --grant 1"} {
		cluster.Run("", strings.Fields(command)...).RequireExitCode(t, 2)
	}
}

func TestCompactOfAPortCoversItsEventsInTheCountrysShard(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ReplicaCount: 1})
	cluster.MustRun("", "shard", "create", "nl")
	cluster.MustRun(`{"key":"early","type":"t","payload":"MARKER-early-payload"}`, "append", "NLAMS")
	cluster.MustRun("", "compact", "nl") // It erases nothing, but writes the buffered records.
	cluster.MustRun("", "shard", "create", "NLAMS")
	cluster.MustRun("", "erase", "NLAMS,nl", "--key", "early")
	cluster.MustRun("", "compact", "NLAMS")
	requireNoMarkers(t, cluster.Directory, "MARKER-early-payload")
}
