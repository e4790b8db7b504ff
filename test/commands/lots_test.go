package commands

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func TestLotShowsItsPackingsAndItsContainersHolds(t *testing.T) {
	t.Parallel()
	const lot = "urn:epc:class:lgtin:4012345.012345.L77"
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{"nl/ams", "nl/rtm"}, ReplicaCount: 1, ViewCount: 1})
	importPacking := func(shard, action, parent string, hour, amount int) {
		cluster.MustRun(fmt.Sprintf(`{"type":"EPCISDocument","epcisBody":{"eventList":[{"type":"AggregationEvent","eventTime":"2026-01-01T%02d:00:00Z","bizStep":"packing",
			"action":%q,"parentID":%q,"childQuantityList":[{"epcClass":%q,"quantity":%d,"uom":"KGM"}]}]}}`, hour, action, parent, lot, amount), "append", shard, "--format", "epcis")
	}
	requireHold := func(shards string, expected bool) {
		t.Helper()
		if actual := harness.DecodeLine[custodyAnswer](t, cluster.MustRun("", "get", shards, lot)).State.CustomsHold; actual != expected {
			t.Errorf("customs_hold in %s is %t, expected %t", shards, actual, expected)
		}
	}
	importPacking("nl/rtm", "ADD", "urn:epc:id:bic:CSQU3054383", 1, 800)
	importPacking("nl/rtm", "ADD", "urn:pallet", 2, 100)
	cluster.MustRun(`{"key":"CSQU3054383","type":"customs_hold.vet"}`, "append", "nl/rtm")
	if events := harness.DecodeLines[struct{ Type string }](t, cluster.MustRun("", "history", "nl/rtm", lot)); len(events) != 2 {
		t.Errorf("the history is %v, expected two packings", events)
	}
	if result := cluster.Run("", "erase", "nl/rtm", "--key", lot); result.ExitCode == 0 || !strings.Contains(result.Stdout+result.Stderr, "customs_hold.vet") {
		t.Errorf("erase returned %v, expected a refusal that names the hold", result)
	}
	importPacking("nl/ams", "DELETE", "CSQU3054383", 3, 300)
	renewHold := func() {
		cluster.MustRun(`{"key":"CSQU3054383","type":"customs_release.vet"}`+"\n"+`{"key":"CSQU3054383","type":"customs_hold.vet"}`, "append", "nl/rtm")
	}
	renewHold()
	requireHold("nl/*", true)
	importPacking("nl/ams", "DELETE", "CSQU3054383", 4, 500)
	requireHold("nl/*", true)
	renewHold()
	requireHold("nl/*", false)
	requireHold("nl/rtm", true)
}
