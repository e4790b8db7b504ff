package conditions

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
)

const shard = "nl/rtm"

func newWriter(t testing.TB, cluster *harness.Cluster) *client.Writer {
	writer := cluster.Client.NewWriter(shard, client.WriterOptions{Timeout: harness.Timeout})
	t.Cleanup(writer.Close)
	testutil.RequireNoError(t, writer.Connect(harness.NewContext(t)))
	return writer
}

func newEvent(eventType, key string) entry.Event {
	return entry.NewEvent(eventType, []byte(key), []byte("{}"))
}

func requireFailedCondition(t *testing.T, err error, expectedPosition uint64) {
	t.Helper()
	if failure := entry.AsError(err); failure == nil || failure.Code != entry.CodeConditionFailed || failure.LastPosition != expectedPosition {
		t.Fatalf("the error is %#v, expected code %s with position %d", err, entry.CodeConditionFailed, expectedPosition)
	}
}

func TestReleaseIsNeverSavedAfterAHoldThatItDidNotSee(t *testing.T) {
	t.Parallel()
	const raceCount = 200
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
	inspector, broker := newWriter(t, cluster), newWriter(t, cluster)
	releaseCount := 0
	for race := range raceCount {
		if race == raceCount/2 {
			go cluster.MustFindLeader(shard).Kill()
		}
		key := fmt.Sprint("box-", race)
		checked := testutil.Must(broker.Append(ctx, newEvent("received", key)))
		var hold, release client.Receipt
		var holdErr, releaseErr error
		appends := []func(){
			func() { hold, holdErr = inspector.Append(ctx, newEvent("customs_hold", key)) },
			func() { release, releaseErr = broker.AppendIf(ctx, checked.Position, newEvent("customs_release", key)) },
		}
		var racers sync.WaitGroup
		racers.Go(appends[race%2])
		appends[1-race%2]()
		racers.Wait()
		testutil.RequireNoError(t, holdErr)
		if releaseErr != nil {
			requireFailedCondition(t, releaseErr, hold.Position)
		} else if releaseCount++; release.Position > hold.Position {
			t.Fatalf("the release of %s is at position %d, after the hold at %d", key, release.Position, hold.Position)
		}
	}
	savedCount := 0
	for _, record := range cluster.ReadLog(shard) {
		if len(record.Events) > 0 && record.Events[0].Type == "customs_release" {
			savedCount++
		}
	}
	if savedCount != releaseCount || releaseCount == 0 || releaseCount == raceCount {
		t.Fatalf("the log has %d releases, and %d of %d got a receipt; expected equal counts and both outcomes", savedCount, releaseCount, raceCount)
	}
}

// contestant appends to one key on the condition of the latest position that it knows.
type contestant struct {
	key string
	// conditions maps the position of each saved entry to its condition.
	conditions        map[uint64]uint64
	reportedPositions []uint64
	err               error
}

func (c *contestant) appendUntilDone(done context.Context, writer *client.Writer, resultCount *atomic.Int64) {
	for lastPosition := uint64(0); done.Err() == nil && c.err == nil; resultCount.Add(1) {
		receipt, err := writer.AppendIf(context.Background(), lastPosition, newEvent("scanned", c.key))
		switch failure := entry.AsError(err); {
		case err == nil:
			c.conditions[receipt.Position], lastPosition = lastPosition, receipt.Position
		case failure.Code == entry.CodeConditionFailed && failure.LastPosition > lastPosition:
			lastPosition, c.reportedPositions = failure.LastPosition, append(c.reportedPositions, failure.LastPosition)
		default:
			c.err = fmt.Errorf("condition %d: %w", lastPosition, err)
		}
	}
}

func TestOneAppendIsSavedForEachConditionWhileReplicasFail(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{ConfigureNode: func(config *node.Config) { config.MaxReplayedRecords = 10 }})
	cluster.MustRun(harness.FormatEvents("filler", 20000), "append", shard)
	done, stop := context.WithCancel(t.Context())
	var contestants []*contestant
	var workers sync.WaitGroup
	var resultCount atomic.Int64
	for i := range 12 {
		started, writer := &contestant{key: fmt.Sprint("box-", i%3), conditions: map[uint64]uint64{}}, newWriter(t, cluster)
		contestants = append(contestants, started)
		workers.Go(func() { started.appendUntilDone(done, writer, &resultCount) })
	}
	waitForResults := func() {
		target := resultCount.Load() + 200
		harness.WaitUntil(t, "appends are answered", func() bool { return resultCount.Load() >= target })
	}
	for _, damage := range []func(*devcluster.Process) error{
		func(*devcluster.Process) error { return nil },
		(*devcluster.Process).Wipe,
		func(process *devcluster.Process) error {
			return os.RemoveAll(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage/index*")))[0])
		},
		(*devcluster.Process).Wipe,
	} {
		waitForResults()
		leader := cluster.MustFindLeader(shard)
		leader.Kill()
		waitForResults()
		testutil.RequireNoError(t, damage(leader))
		cluster.MustRun("", "checkpoint", shard)
		cluster.MustStart(leader)
		cluster.MustRun("", "status", shard, "--wait")
	}
	waitForResults()
	stop()
	workers.Wait()

	records := cluster.ReadLog(shard)
	conditions, keyPositions, failureCount := map[uint64]uint64{}, map[string][]uint64{}, 0
	for _, c := range contestants {
		testutil.RequireNoError(t, c.err)
		maps.Copy(conditions, c.conditions)
	}
	for _, record := range records {
		if len(record.Events) == 0 || !strings.HasPrefix(record.Events[0].Key, "box-") {
			continue
		}
		earlier := append([]uint64{0}, keyPositions[record.Events[0].Key]...)
		if condition, hasReceipt := conditions[record.Position]; !hasReceipt || condition != earlier[len(earlier)-1] {
			t.Fatalf("position %d has receipt %t and condition %d, expected a receipt and %d", record.Position, hasReceipt, condition, earlier[len(earlier)-1])
		}
		keyPositions[record.Events[0].Key] = append(keyPositions[record.Events[0].Key], record.Position)
		delete(conditions, record.Position)
	}
	for _, c := range contestants {
		for _, actual := range c.reportedPositions {
			if failureCount++; !slices.Contains(keyPositions[c.key], actual) {
				t.Fatalf("a failed condition names position %d, which has no event of %s", actual, c.key)
			}
		}
	}
	if len(conditions) > 0 || failureCount == 0 {
		t.Fatalf("the log lacks the receipts %v, and %d conditions failed; expected none and some", conditions, failureCount)
	}
	for _, process := range cluster.Nodes {
		last := records[len(records)-1]
		if stored := cluster.ReadLog(shard, "--node", process.Name, "--from", fmt.Sprint(last.Position), "--min-position", fmt.Sprint(last.Position)); stored[0].ChainHash != last.ChainHash {
			t.Fatalf("node %s has another chain", process.Name)
		}
	}
}

func TestFailedConditionDoesNotDelayLaterEntries(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
	writer := cluster.Client.NewWriter(shard, client.WriterOptions{Timeout: harness.Timeout, KeepProofs: true})
	defer writer.Close()
	first := testutil.Must(writer.AppendIf(ctx, 0, newEvent("received", "box")))
	var results []client.Result
	for i := range 1000 {
		collect := func(result client.Result) { results = append(results, result) }
		testutil.RequireNoError(t, writer.AppendIfAsync(ctx, 0, []entry.Event{newEvent("received", "box")}, collect))
		testutil.RequireNoError(t, writer.AppendAsync(ctx, []entry.Event{newEvent("scanned", fmt.Sprint("other-", i))}, collect))
	}
	testutil.RequireNoError(t, writer.Flush(ctx))
	for i := 0; i < len(results); i += 2 {
		requireFailedCondition(t, results[i].Err, first.Position)
		if saved := results[i+1]; saved.Proof == nil || saved.Receipt.Position != first.Position+uint64(i)+2 {
			t.Fatalf("result %d is %+v, expected a proof of position %d", i+1, saved, first.Position+uint64(i)+2)
		}
	}
	// An entry that had to be sent again would have been refused once more.
	refusedCount := 0
	for _, process := range cluster.Nodes {
		match := regexp.MustCompile(`(?m)^chainlog_\w+\{outcome="refused",shard="nl/rtm"\} (\d+)$`).FindStringSubmatch(harness.ScrapeMetrics(t, process.MonitoringAddress))
		refusedCount += testutil.Must(strconv.Atoi(match[1]))
	}
	if refusedCount != len(results)/2 {
		t.Fatalf("the nodes refused %d attempts, expected %d", refusedCount, len(results)/2)
	}
	_, err := writer.AppendIf(ctx, 0)
	testutil.RequireCode(t, err, entry.CodeInvalidArgument)
}

func TestConditionsCountErasedAndEvictedEvents(t *testing.T) {
	t.Parallel()
	store, ctx := t.TempDir(), t.Context()
	cluster := harness.StartCluster(t, devcluster.Options{ObjectStore: "file://" + store, ConfigureNode: func(config *node.Config) { config.LocalHistoryBytes, config.MaxReplayedRecords = 1, 10 }})
	writer, positions := newWriter(t, cluster), map[string]uint64{}
	for _, key := range []string{"erased", "kept", "erased"} {
		positions[key] = testutil.Must(writer.AppendIf(ctx, positions[key], newEvent("scanned", key))).Position
	}
	cluster.MustRun("", "erase", shard, "--key", "erased")
	cluster.MustRun(harness.FormatEvents("filler", 1<<16), "append", shard)
	cluster.MustRun("", "checkpoint", shard)
	cluster.MustRun("", "compact", shard)
	harness.WaitUntil(t, "no node has the first segment", func() bool {
		return !slices.ContainsFunc(cluster.Nodes, func(process *devcluster.Process) bool {
			return len(testutil.Must(filepath.Glob(filepath.Join(process.DataDirectory, "storage/shards/nl.rtm/*/0000000000000001.records")))) > 0
		})
	})
	// Every replica takes its index from the objects, and the lookups then work without them.
	for _, process := range cluster.Nodes {
		process.Kill()
		testutil.RequireNoError(t, process.Wipe())
		cluster.MustStart(process)
		cluster.MustRun("", "status", shard, "--wait")
	}
	testutil.RequireNoError(t, os.Rename(store, store+".away"))
	for key, position := range positions {
		_, err := writer.AppendIf(ctx, 0, newEvent("scanned", key))
		requireFailedCondition(t, err, position)
		testutil.Must(writer.AppendIf(ctx, position, newEvent("scanned", key)))
	}
}
