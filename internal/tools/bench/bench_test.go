package bench

import (
	"encoding/json"
	"hash/maphash"
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
)

func TestPlanOfPeakLoadCapsBusiestShard(t *testing.T) {
	workload := Workload{Writers: 20000, Connections: 20000, Views: 3000, Rate: 250000, Duration: time.Minute, EventsPerEntry: 1, Keys: 9e6}
	plan := newPlan(workload, nameShards(200, countryCodes))
	plan.addWorkers(RoleWriter, listIndexes(200), make([]string, 30))
	plan.addWorkers(RoleView, listIndexes(200), make([]string, 100))
	if busiest := plan.Shards[0]; busiest.Rate != 40000 || busiest.Views != 200 {
		t.Errorf("the busiest shard has rate %d and %d views, expected 40000 and 200", busiest.Rate, busiest.Views)
	}
	rate, unitCounts := 0, map[Role]int{}
	for _, shard := range plan.Shards {
		if rate += shard.Rate; shard.Views < 2 || shard.Connections < 1 {
			t.Errorf("shard %s has %d views and %d connections", shard.Name, shard.Views, shard.Connections)
		}
	}
	for _, worker := range plan.Workers {
		for _, task := range worker.Tasks {
			unitCounts[worker.Role] += task.Count
		}
	}
	if rate != 250000 || unitCounts[RoleWriter] != 20000 || unitCounts[RoleView] != 3000 {
		t.Errorf("the workers have rate %d and units %v, expected the workload's totals", rate, unitCounts)
	}
}

func TestApportionRelaxesBoundsThatTotalRulesOut(t *testing.T) {
	weights := []float64{1, 0.5, 0.25}
	for total, expected := range map[int][]int{0: {0, 0, 0}, 2: {2, 0, 0}, 6: {2, 2, 2}, 25: {10, 10, 5}, 70: {40, 20, 10}} {
		if parts := splitByWeight(total, weights, 2, 10); !slices.Equal(parts, expected) {
			t.Errorf("total %d: got %v, expected %v", total, parts, expected)
		}
	}
}

func TestMixedPayloadsAverage700BytesAndHalfAreJSON(t *testing.T) {
	const count = 20000
	source := newEventSource(&Workload{EventsPerEntry: 1}, 100)
	var byteCount, documentCount int
	for range count {
		payload := source.generateEntry()[0].Payload
		if byteCount += len(payload); json.Valid(payload) {
			documentCount++
		}
	}
	if mean := byteCount / count; mean < 650 || mean > 750 || documentCount < count*45/100 || documentCount > count*55/100 {
		t.Fatalf("mean size is %d bytes and %d of %d payloads are JSON", mean, documentCount, count)
	}
}

func TestFailuresMakeQuantileInfinite(t *testing.T) {
	latencies := histogram{}
	latencies.addLatency(10*time.Millisecond, 98)
	latencies.addLatency(infinite, 2)
	if median := latencies.getQuantile(0.5); median == nil || *median < 10 || *median > 10.2 || latencies.getQuantile(0.99) != nil {
		t.Fatalf("got median %v and p99 %v, expected 10 ms and infinity", median, latencies.getQuantile(0.99))
	}
}

func TestReceiptGapLeavesOutIdleTime(t *testing.T) {
	attempts := []attempt{
		{scheduledAt: 0, finishedAt: 2},
		{scheduledAt: 1000, finishedAt: 1003},
		{scheduledAt: 1010, finishedAt: 1200, failure: entry.CodeNoQuorum},
		{scheduledAt: 1100, finishedAt: 1310},
	}
	if gap := findMaxReceiptGap(attempts); gap != 300 {
		t.Fatalf("got a gap of %d, expected 300", gap)
	}
}

func TestVisibleLatencyFollowsSlowestView(t *testing.T) {
	visibility := newVisibility([]*viewResult{{Series: []visibilitySeries{{1, []int64{10, 10, 10}}, {2, []int64{50}}}}})
	const unit = time.Microsecond
	for index, deliveries := range map[uint64][]time.Duration{1: {5 * unit}, 2: {15 * unit, 45 * unit}, 3: {25 * unit, infinite}} {
		actual, expected := newLatencyHistograms(), newLatencyHistograms()
		actual.addDeliveries(visibility, sample{Index: index, ScheduledMicroseconds: 5}, 1)
		expected.visible.addLatency(deliveries[len(deliveries)-1], 1)
		for _, latency := range deliveries {
			expected.delivery.addLatency(latency, 1)
		}
		if !maps.Equal(actual.visible, expected.visible) || !maps.Equal(actual.delivery, expected.delivery) {
			t.Errorf("sample %d: got %v, expected %v", index, actual, expected)
		}
	}
}

func TestDifferingDigestsAreViolation(t *testing.T) {
	var builder reportBuilder
	builder.compareDigests("nl/rtm", []*viewResult{{Digests: []viewDigest{{Position: 5}, {Position: 6, RowCount: 1}}}, {Digests: []viewDigest{{Position: 5, RowCount: 1}}}})
	if builder.violations.Count != 1 || builder.ComparedDigestCount != 2 {
		t.Fatalf("got %d violations among %d digests, expected 1 among 2", builder.violations.Count, builder.ComparedDigestCount)
	}
}

func TestLogCheckCatchesEachWrongAnswer(t *testing.T) {
	runner := &writerRunner{worker: &worker{plan: &Plan{}}, task: Task{Count: 1}, seed: maphash.MakeSeed()}
	key := runner.plan.deriveSigner(RoleWriter, 0, 0).GetPublicKey()
	buildEvents := func(payload rune) []entry.Event { return []entry.Event{{Payload: []byte{byte(payload)}}} }
	buildAttempt := func(payload rune, position uint64, failure entry.Code) attempt {
		return attempt{fingerprint: runner.computeFingerprint(buildEvents(payload)), position: position, chainHash: entry.Hash{byte(position)}, failure: failure}
	}
	// Each letter is one record's payload. a and b have receipts, u is unknown and r was refused.
	for log, isCorrect := range map[string]bool{"ab": true, "abu": true, "a": false, "ba": false, "abb": false, "abr": false, "abuu": false, "axb": false} {
		runner.result = &writerResult{}
		check := runner.newLogCheck([]attempt{
			buildAttempt('b', 2, ""), buildAttempt('a', 1, ""), buildAttempt('u', 0, entry.CodeOutcomeUnknown), buildAttempt('r', 0, entry.CodeNoQuorum),
		})
		for index, payload := range log {
			record := &client.Record{ChainHash: entry.Hash{byte(index + 1)}}
			record.Position, record.Entry = uint64(index+1), &entry.Entry{Events: buildEvents(payload), Signatures: []entry.Signature{{PublicKey: key}}}
			check.checkRecord(record)
		}
		if check.checkEnd(); (runner.result.Violations.Count == 0) != isCorrect {
			t.Errorf("log %q: got violations %q", log, runner.result.Violations.Examples)
		}
	}
}

func TestClockOffsetOnOneMachineIsWithinItsBound(t *testing.T) {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	go serveClock(conn)
	offset, errorBound, err := measureClockOffset(t.Context(), conn.LocalAddr().String())
	if err != nil || offset.Abs() > errorBound+time.Millisecond {
		t.Fatalf("got offset %v, bound %v and error %v", offset, errorBound, err)
	}
}
