package erasure

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

func formatEvent(key, eventType string) string {
	return fmt.Sprintf(`{"key":%q,"type":%q}`+"\n", key, eventType)
}

func formatPacking(child, parent string) string {
	payload := fmt.Sprintf(`{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}`, parent, child)
	return fmt.Sprintf(`{"key":%[1]q,"type":"loading","payload":%[3]s}`+"\n"+`{"key":%[2]q,"type":"loading","payload":%[3]s}`+"\n", parent, child, payload)
}

func requireHoldRefusal(t *testing.T, err error) {
	t.Helper()
	if entry.GetCode(err) != entry.CodeUnsafeChange || !strings.Contains(err.Error(), "customs_hold.vet") {
		t.Fatalf("err = %v, expected unsafe_change with customs_hold.vet", err)
	}
}

func newPackingEvent(key, child, parent string) entry.Event {
	return entry.Event{Type: "loading", Key: []byte(key), Payload: fmt.Appendf(nil, `{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}`, parent, child)}
}

// planKeys plans the erasure of keys in portShard.
func planKeys(t *testing.T, cluster *harness.Cluster, keys ...string) []client.ErasurePlan {
	t.Helper()
	return testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), client.ErasureRequest{Shards: []entry.ShardName{portShard}, Keys: keys, CoversUnmatchedKeys: true}))
}

// appendPlans returns the first error of any tombstone.
func appendPlans(t *testing.T, cluster *harness.Cluster, plans []client.ErasurePlan) error {
	results, err := client.AppendErasures(t.Context(), cluster.Client, plans)
	for _, result := range slices.Concat(results...) {
		err = cmp.Or(err, result.Err)
	}
	return err
}

func hasVetHold(cluster *harness.Cluster, key string) bool {
	return strings.Contains(cluster.MustRun("", "get", "nl/rtm", key, "--json").Stdout, `"vet"`)
}

func TestEventsBetweenAPlanAndItsTombstoneStay(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1})
	cluster.MustRun(formatEvent("container", "customs_hold.vet")+formatEvent("held", "gate_in")+formatEvent("packed", "gate_in"), "append", "nl/rtm")
	plans := planKeys(t, cluster, "held", "packed")
	cluster.MustRun(formatEvent("held", "customs_hold.vet")+formatPacking("packed", "container"), "append", "nl/rtm")
	testutil.RequireNoError(t, appendPlans(t, cluster, plans))
	for _, key := range []string{"held", "packed"} {
		records := listRecords(t, cluster, client.Query{Key: []byte(key)})
		if !hasVetHold(cluster, key) || !records[0].Entry.HasStubs() || records[1].Entry.HasStubs() {
			t.Errorf("key %q has lost its later hold or event, or kept its earlier one", key)
		}
	}
	// A subscriber gets the earlier events as single targets.
	expected := fmt.Sprintf(`"position":%d}`, listRecords(t, cluster, client.Query{Key: []byte("held")})[0].Position)
	if log := cluster.MustRun("", "read", "nl/rtm", "--json").Stdout; !strings.Contains(log, expected) || strings.Contains(log, `"index":65535`) {
		t.Errorf("the log lacks a target with %s, or has a bounded one: %s", expected, log)
	}
}

func TestErasureBeforeFeatureLevel5IsRefusedOrExact(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1, ViewCount: 1, FeatureLevel: entry.FeatureLevelProvedFacts})
	cluster.MustRun(formatEvent("held", "gate_in")+formatEvent("moved", "gate_in")+formatPacking("item", "tote"), "append", "nl/rtm")
	heldPlans, movedPlans := planKeys(t, cluster, "held"), planKeys(t, cluster, "moved")
	cluster.MustRun(formatEvent("held", "customs_hold.vet")+formatEvent("moved", "gate_out"), "append", "nl/rtm")
	testutil.RequireCode(t, appendPlans(t, cluster, heldPlans), entry.CodeConditionFailed)
	testutil.RequireCode(t, appendPlans(t, cluster, movedPlans), entry.CodeConditionFailed)
	testutil.RequireNoError(t, appendPlans(t, cluster, planKeys(t, cluster, "moved")))

	position := formatPosition(listRecords(t, cluster, client.Query{Key: []byte("item")})[0].Position)
	if result := cluster.Run("", "erase", "nl/rtm", "--position", position); result.ExitCode != 3 || !strings.Contains(result.Stderr, "upgrade finalize") {
		t.Fatalf("expected a refusal to erase a packing without its link: %s", result)
	}
	cluster.MustRun("", "upgrade", "finalize", "nl")
	cluster.MustRun("", "erase", "nl/rtm", "--position", position)
	cluster.MustRun(formatEvent("tote", "customs_hold.vet"), "append", "nl/rtm")
	if !hasVetHold(cluster, "held") || !hasVetHold(cluster, "item") {
		t.Error("an erasure has removed or hidden a hold")
	}
}

func listRecords(t *testing.T, cluster *harness.Cluster, query client.Query) (records []client.Record) {
	t.Helper()
	for record, err := range cluster.Client.FindRecords(t.Context(), "nl/rtm", query) {
		testutil.RequireNoError(t, err)
		records = append(records, record)
	}
	return records
}

func TestBulkErasureRemovesNoConcurrentHoldWhenTheLeaderFails(t *testing.T) {
	t.Parallel()
	const tombstoneCount = 8
	cluster, ctx := harness.StartCluster(t, devcluster.Options{ViewCount: 1}), t.Context()
	keys := make([]string, tombstoneCount*entry.MaxTargets)
	for index := range keys {
		keys[index] = fmt.Sprint("item-", index)
	}
	plans := planKeys(t, cluster, keys...)
	customs := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer customs.Close()
	var heldKeys []string
	openHold := func(tombstoneIndex int) {
		heldKeys = append(heldKeys, keys[tombstoneIndex*entry.MaxTargets+7])
		testutil.Must(customs.Append(ctx, entry.Event{Type: "customs_hold.vet", Key: []byte(heldKeys[len(heldKeys)-1])}))
	}
	openHold(tombstoneCount - 2)
	leader := cluster.MustFindLeader("nl/rtm")
	var appendErr error
	var appends sync.WaitGroup
	appends.Go(func() { appendErr = appendPlans(t, cluster, plans) })
	openHold(0)
	openHold(1)
	leader.Kill()
	openHold(2)
	openHold(3)
	appends.Wait()

	testutil.RequireNoError(t, appendErr)
	if records := listRecords(t, cluster, client.Query{Kind: entry.KindTombstone}); len(records) != tombstoneCount {
		t.Errorf("the log has %d tombstones, expected %d", len(records), tombstoneCount)
	}
	for _, key := range heldKeys {
		if !hasVetHold(cluster, key) {
			t.Errorf("key %q has lost its hold", key)
		}
	}
	cluster.MustStart(leader)
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(harness.NewContext(t)))
}
