package erasure

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

// saveFirstTombstone logs an item's unpacking from a held tote, events, and then the item's earlier packing. It plans the erasure of all
// events of "item" and "other", and saves only the first tombstone. It fails if that plan is refused, or if the item then has the hold.
func saveFirstTombstone(t *testing.T, events string) error {
	t.Helper()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(formatEvent("tote", "customs_hold.vet")+formatAggregation("DELETE", 2002, "", "tote", "item")+events+formatAggregation("ADD", 2001, "", "tote", "item"), "append", "nl/rtm")
	request := client.ErasureRequest{Shards: []entry.ShardName{portShard}}
	for _, record := range listRecords(t, cluster, client.Query{Keys: [][]byte{[]byte("item"), []byte("other")}}) {
		for index, event := range record.Entry.Events {
			if string(event.Key) != "tote" {
				request.Events = append(request.Events, client.EventReference{Position: record.Position, Index: &index})
			}
		}
	}
	plans, err := cluster.Client.PlanErasureRequest(t.Context(), request)
	if err != nil {
		return err
	}
	plan := plans[0]
	if len(plan.Tombstones) < 2 {
		t.Fatalf("the plan has %d tombstones, expected several", len(plan.Tombstones))
	}
	testutil.RequireNoError(t, cluster.Client.AppendEntries(t.Context(), portShard, plan.Tombstones[0])[0].Err)
	if strings.Contains(cluster.MustRun("", "get", "nl/rtm", "item").Stdout, `"name":"vet"`) {
		return errors.New("the first tombstone puts the item under the hold")
	}
	return nil
}

func TestErasureThatIsSavedInPartChangesNoHold(t *testing.T) {
	t.Parallel()
	for _, key := range []string{"item", "other"} {
		t.Run(key, func(t *testing.T) {
			t.Parallel()
			testutil.RequireNoError(t, saveFirstTombstone(t, strings.Repeat(formatEvent(key, "scan"), entry.MaxTargets)))
		})
	}
}

func TestErasureOfOverOneTombstoneOfAKeysPackingsChangesNoHoldInPart(t *testing.T) {
	t.Parallel()
	var unpackings strings.Builder
	for index := range entry.MaxTargets - 1 {
		unpackings.WriteString(formatAggregation("DELETE", 2002, fmt.Sprintf(`,"eventID":"urn:%d"`, index), "tote", "item"))
	}
	requireHoldRefusal(t, saveFirstTombstone(t, unpackings.String()))
}

func TestErasureThatOneShardsTombstoneWouldMakeHarmfulIsRefused(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Shards: []entry.ShardName{countryShard}, NodeCount: 1, ReplicaCount: 1})
	formatEvents := func(action string, year int) string {
		return formatAggregation(action, year, "", "tote", "item") + formatAggregation(action, year, "", "crate", "free")
	}
	formatTrip := func(year int) string {
		return formatAggregation("ADD", year, "", "tote", "returning") + formatAggregation("DELETE", year+1, "", "tote", "returning")
	}
	cluster.MustRun(formatEvents("ADD", 2001)+formatTrip(2001), "append", "nl")
	cluster.MustRun("", "shard", "create", "nl/rtm")
	cluster.MustRun(formatEvents("DELETE", 2002)+formatTrip(2003)+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	requireErasureRefusal(t, cluster, "only some of its tombstones", "nl/*", "--key", "item")
	cluster.MustRun("", "erase", "nl/*", "--key", "free", "--key", "returning")
	// This order is the advice of the refusal.
	cluster.MustRun("", "erase", "nl", "--key", "item")
	cluster.MustRun("", "erase", "nl/rtm", "--key", "item")
}

func TestErasureThatOneSpellingsTombstoneWouldMakeHarmfulIsRefused(t *testing.T) {
	t.Parallel()
	const link, urn = "https://id.gs1.org/00/195212340000000010", "urn:epc:id:sscc:9521234.1000000001"
	cluster := harness.StartReleasedCluster(t, devcluster.Options{FeatureLevel: entry.FeatureLevelInitial, NodeCount: 1, ReplicaCount: 1})
	packing := newPackingEvent(urn, urn, "tote")
	cluster.AppendVerbatim(portShard, entry.NewEvent(packing.Type, packing.Key, packing.Payload))
	cluster.Migrate()
	cluster.MustRun(formatAggregation("DELETE", 2027, "", "tote", link)+formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	requireErasureRefusal(t, cluster, "only some of its tombstones", "nl/rtm", "--key", link)
}
