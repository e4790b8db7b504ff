package erasure

import (
	"errors"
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

func TestTombstoneIsRefusedForAHoldThatFollowsItsPlan(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	tombstones := testutil.Must(cluster.Client.PlanErasure(t.Context(), "nl/rtm", []byte("box")))
	cluster.MustRun(formatEvent("box", "customs_hold"), "append", "nl/rtm")
	testutil.RequireCode(t, cluster.Client.AppendEntries(t.Context(), "nl/rtm", tombstones...)[0].Err, entry.CodeConditionFailed)

	eraseAfter := func(key, laterEvents string, removable ...string) error {
		cluster.MustRun(formatEvent(key, "gate_in"), "append", "nl/rtm")
		request := client.ErasureRequest{Shards: []entry.ShardName{"nl/rtm"}, Keys: []string{key}, RemovableHolds: removable}
		plan := testutil.Must(cluster.Client.PlanErasureRequest(t.Context(), request))[0]
		cluster.MustRun(laterEvents, "append", "nl/rtm")
		return cluster.Client.AppendErasure(t.Context(), &plan)[0].Err
	}
	cluster.MustRun(formatPacking("nested", "pallet")+formatPacking("pallet", "container"), "append", "nl/rtm")
	requireHoldRefusal(t, eraseAfter("held", formatEvent("held", "customs_hold.vet")))
	requireHoldRefusal(t, eraseAfter("nested", formatEvent("container", "customs_hold.vet")))
	requireHoldRefusal(t, eraseAfter("packed", formatPacking("packed", "container")))
	if tombstones := listRecords(t, cluster, client.Query{Kind: entry.KindTombstone}); len(tombstones) != 0 {
		t.Fatalf("the log has %d tombstones, expected none", len(tombstones))
	}
	testutil.RequireNoError(t, eraseAfter("moved", formatEvent("moved", "gate_out")))
	testutil.RequireNoError(t, eraseAfter("named", formatEvent("named", "customs_hold.vet"), "customs_hold.vet"))
}

// eraseWhilePacking erases keys, and packs the one at busyIndex into a container without a hold after each plan that has it.
func eraseWhilePacking(t *testing.T, cluster *harness.Cluster, keys [][]byte, busyIndex int) (_ []client.TombstoneResult, planCount int) {
	t.Helper()
	ctx, busyKey := t.Context(), keys[busyIndex]
	shardID, keysByHash := testutil.Must(cluster.Client.GetShardID(ctx, "nl/rtm")), map[entry.KeyHash][]byte{}
	var allTargets []entry.Target
	for _, key := range keys {
		keyHash := entry.HashKey(shardID, key)
		keysByHash[keyHash], allTargets = key, append(allTargets, entry.Target{KeyHash: keyHash})
	}
	packer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer packer.Close()
	payload := fmt.Appendf(nil, `{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":"tote","childEPCs":[%q]}`, busyKey)
	planAndPack := func(targets []entry.Target) ([]entry.Entry, error) {
		var planned [][]byte
		for _, target := range targets {
			planned = append(planned, keysByHash[target.KeyHash])
		}
		tombstones, err := cluster.Client.PlanErasure(ctx, "nl/rtm", planned...)
		if err == nil && slices.Contains(targets, allTargets[busyIndex]) {
			_, err = packer.Append(ctx, entry.Event{Type: "loading", Key: busyKey, Payload: payload})
			planCount++
		}
		return tombstones, err
	}
	results := cluster.Client.AppendTombstones(ctx, "nl/rtm", testutil.Must(planAndPack(allTargets)), planAndPack)
	return results, planCount
}

func TestErasureOfAKeyWithAnEventAfterEveryCheckEnds(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	results, planCount := eraseWhilePacking(t, cluster, [][]byte{[]byte("box")}, 0)
	if testutil.RequireNoError(t, results[0].Err); planCount != client.MaxErasureAttempts {
		t.Errorf("planCount = %d, expected %d", planCount, client.MaxErasureAttempts)
	}
	for _, record := range listRecords(t, cluster, client.Query{Key: []byte("box")}) {
		if len(record.Entry.Events) != 0 && !record.Entry.Events[0].IsStub() {
			t.Errorf("the event at position %d is not erased", record.Position)
		}
	}
}

// eraseWithEvents erases the packed key "box". After each plan it appends the result of getEvents for the number of plans so far.
func eraseWithEvents(t *testing.T, getEvents func(planCount int) entry.Event) client.TombstoneResult {
	t.Helper()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.Context()
	cluster.MustRun(formatPacking("box", "tote"), "append", "nl/rtm")
	writer, planCount := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{}), 0
	defer writer.Close()
	planAndAppend := func([]entry.Target) ([]entry.Entry, error) {
		tombstones, planErr := cluster.Client.PlanErasure(ctx, "nl/rtm", []byte("box"))
		planCount++
		_, err := writer.Append(ctx, getEvents(planCount))
		return tombstones, errors.Join(planErr, err)
	}
	return cluster.Client.AppendTombstones(ctx, "nl/rtm", testutil.Must(planAndAppend(nil)), planAndAppend)[0]
}

func newPackingEvent(key, child, parent string) entry.Event {
	return entry.Event{Type: "loading", Key: []byte(key), Payload: fmt.Appendf(nil, `{"type":"AggregationEvent","action":"ADD","eventTime":"2026-01-01T00:00:00Z","parentID":%q,"childEPCs":[%q]}`, parent, child)}
}

func TestKeyWithAnEventAfterEveryCheckKeepsItsContainersLaterHold(t *testing.T) {
	t.Parallel()
	result := eraseWithEvents(t, func(planCount int) entry.Event {
		if planCount > client.MaxErasureAttempts {
			return entry.Event{Type: "customs_hold.vet", Key: []byte("tote")}
		}
		return newPackingEvent("box", "box", "tote")
	})
	testutil.RequireCode(t, result.Err, entry.CodeConditionFailed)
}

func TestErasureOfAKeyWhoseContainerHasAnEventAfterEveryCheckEnds(t *testing.T) {
	t.Parallel()
	result := eraseWithEvents(t, func(int) entry.Event { return newPackingEvent("tote", "tote", "ship") })
	// Neither container has a hold, so the erasure should be saved.
	testutil.ExpectFailure(t, "after the check for holds", result.Err)
}

func TestErasureOfAContainerWithAnEventAfterEveryCheckEnds(t *testing.T) {
	t.Parallel()
	result := eraseWithEvents(t, func(int) entry.Event { return newPackingEvent("box", "item", "box") })
	// No key has a hold, so the erasure should be saved.
	testutil.ExpectFailure(t, "after the check for holds", result.Err)
}

func TestUnpackedKeyWithAnEventAfterEveryCheckIsErasedUnlessItIsHeld(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1}), t.Context()
	writer := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer writer.Close()
	for _, endsWithHold := range []bool{false, true} {
		key, planCount := fmt.Append(nil, "box-", endsWithHold), 0
		planAndAppend := func([]entry.Target) ([]entry.Entry, error) {
			tombstones, planErr := cluster.Client.PlanErasure(ctx, "nl/rtm", key)
			events := []entry.Event{{Type: "customs_hold", Key: key}, {Type: "customs_release", Key: key}}
			if planCount++; endsWithHold && planCount == client.MaxErasureAttempts {
				events = events[:1]
			}
			_, err := writer.Append(ctx, events...)
			return tombstones, errors.Join(planErr, err)
		}
		result := cluster.Client.AppendTombstones(ctx, "nl/rtm", testutil.Must(planAndAppend(nil)), planAndAppend)[0]
		if (result.Outcome == client.Saved) == endsWithHold {
			t.Errorf("Outcome = %s and Err = %v with endsWithHold = %t", result.Outcome, result.Err, endsWithHold)
		}
		for _, record := range listRecords(t, cluster, client.Query{Keys: [][]byte{key}}) {
			if slices.ContainsFunc(record.Entry.Events, func(event entry.Event) bool { return event.IsStub() == endsWithHold }) {
				t.Fatalf("an event at position %d has IsStub() = endsWithHold = %t", record.Position, endsWithHold)
			}
		}
	}
}

func TestKeyWithAnEventAfterEveryCheckBlocksNoOtherTarget(t *testing.T) {
	t.Parallel()
	const busyIndex = 613
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	results, _ := eraseWhilePacking(t, cluster, makeItemKeys(entry.MaxTargets), busyIndex)
	firstIndex, erasedCount := 0, 0
	for _, result := range results {
		if result.Outcome != client.Saved {
			t.Errorf("%d targets from index %d are %s, expected saved", result.TargetCount, firstIndex, result.Outcome)
		}
		firstIndex += result.TargetCount
	}
	for _, record := range listRecords(t, cluster, client.Query{Kind: entry.KindTombstone}) {
		// The events of the busy key are erased singly.
		erasedCount += len(slices.DeleteFunc(record.Entry.Tombstone.Targets, func(target entry.Target) bool { return target.Position != 0 }))
	}
	if firstIndex != entry.MaxTargets || erasedCount != entry.MaxTargets-1 {
		t.Errorf("the results have %d targets and the log %d whole keys, expected %d and one fewer", firstIndex, erasedCount, entry.MaxTargets)
	}
}

func TestEventThatAffectsNoHoldCausesNoSecondPlan(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{NodeCount: 1, ReplicaCount: 1})
	tombstones := testutil.Must(cluster.Client.PlanErasure(t.Context(), "nl/rtm", []byte("box")))
	cluster.MustRun(formatEvent("box", "gate_out")+formatEvent("other", "customs_hold"), "append", "nl/rtm")
	testutil.RequireNoError(t, cluster.Client.AppendTombstones(t.Context(), "nl/rtm", tombstones, func([]entry.Target) ([]entry.Entry, error) {
		return nil, errors.New("planAgain was called, expected a read of only the new events")
	})[0].Err)
}

func makeItemKeys(count int) [][]byte {
	keys := make([][]byte, count)
	for index := range keys {
		keys[index] = fmt.Appendf(nil, "item-%d", index)
	}
	return keys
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
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
	keys := makeItemKeys(tombstoneCount * entry.MaxTargets)
	tombstones := testutil.Must(cluster.Client.PlanErasure(ctx, "nl/rtm", keys...))
	customs := cluster.Client.NewWriter("nl/rtm", client.WriterOptions{})
	defer customs.Close()
	holdPositions := map[int]uint64{}
	openHold := func(tombstoneIndex int) {
		holdPositions[tombstoneIndex] = testutil.Must(customs.Append(ctx, entry.Event{Type: "customs_hold", Key: keys[tombstoneIndex*entry.MaxTargets+7]})).Position
	}
	openHold(tombstoneCount - 2)
	leader := cluster.MustFindLeader("nl/rtm")
	var results []client.Result
	var erasure sync.WaitGroup
	erasure.Go(func() { results = cluster.Client.AppendEntries(ctx, "nl/rtm", tombstones...) })
	openHold(0)
	openHold(1)
	leader.Kill()
	openHold(2)
	openHold(3)
	erasure.Wait()

	var savedPositions []uint64
	for index, result := range results {
		holdPosition, hasHold := holdPositions[index]
		if result.Outcome == client.Saved && (!hasHold || result.Receipt.Position < holdPosition) {
			savedPositions = append(savedPositions, result.Receipt.Position)
		} else if !hasHold || entry.GetCode(result.Err) != entry.CodeConditionFailed {
			t.Errorf("tombstone %d has position %d and error %v, and its key's hold has position %d", index, result.Receipt.Position, result.Err, holdPosition)
		}
	}
	records := listRecords(t, cluster, client.Query{Kind: entry.KindTombstone})
	if !slices.EqualFunc(records, savedPositions, func(record client.Record, position uint64) bool { return record.Position == position }) {
		t.Errorf("the log has %d tombstones, expected those at %v", len(records), savedPositions)
	}
	cluster.MustStart(leader)
	testutil.RequireNoError(t, cluster.WaitUntilHealthy(harness.NewContext(t)))
}
