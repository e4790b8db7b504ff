package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestRecoverNamesAPeerWithMoreThanTheOfferedPrefix(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	receipts := appendForReceipts(t, cluster, 5)
	cluster.MustRun("", "backup", "nl/*", directory)
	cluster.MustRun(damagedEvent, "append", "nl/rtm")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "key-1") // The intact prefix ends before this stub.
	damageLastReplica(t, cluster)
	restoreOnNode(cluster, cluster.Nodes[1], directory)
	cluster.MustStart(cluster.Nodes...)
	var output string
	harness.WaitUntil(t, "the dry run offers the intact prefix", func() bool {
		output = cluster.Run("", "recover", "nl/rtm", "--dry-run").Stdout
		return strings.Contains(output, fmt.Sprint("--accept-loss-after nl/rtm=", receipts[0].Position))
	})
	if expected := fmt.Sprintf("node %s holds records up to position %d", cluster.Nodes[1].Name, receipts[4].Position); !strings.Contains(output, expected) {
		t.Fatalf("the dry run lacks %q: %s", expected, output)
	}
}
