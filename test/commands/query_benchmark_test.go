package commands

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/viewservice"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

const (
	// The party party0 holds heldCount rows.
	benchmarkRowCount, heldCount = 300_000, 1000
	benchmarkTimeout             = 5 * time.Minute
)

// queryBenchmark is a cluster with one view, whose shards become two days old at their first requested checkpoint.
type queryBenchmark struct {
	*harness.Cluster
	b     *testing.B
	views *viewservice.Client
}

func startQueryBenchmark(b *testing.B, shards ...entry.ShardName) queryBenchmark {
	cluster := harness.StartCluster(b, devcluster.Options{Shards: shards, ViewCount: 1, ConfigureNode: func(config *node.Config) { config.InitialLogAge = node.Duration(48 * time.Hour) }})
	return queryBenchmark{cluster, b, &viewservice.Client{Log: cluster.Client, Timeout: benchmarkTimeout}}
}

func formatSSCC(number int) []byte {
	return []byte(epcis.NormalizeIdentifier(fmt.Sprintf("urn:epc:id:sscc:4012345.%010d", number)))
}

// appendEvents returns the position of each entry.
func (q queryBenchmark) appendEvents(shard entry.ShardName, eventCount, eventsPerEntry int, buildEvent func(number int) entry.Event) []uint64 {
	writer, positions := q.Client.NewWriter(shard, client.WriterOptions{Timeout: benchmarkTimeout}), make([]uint64, eventCount/eventsPerEntry)
	defer writer.Close()
	for index := range positions {
		var events []entry.Event
		for offset := range eventsPerEntry {
			events = append(events, buildEvent(index*eventsPerEntry+offset))
		}
		testutil.RequireNoError(q.b, writer.AppendAsync(q.b.Context(), events, func(result client.Result) {
			if positions[index] = result.Receipt.Position; result.Err != nil {
				q.b.Error(result.Err)
			}
		}))
	}
	testutil.RequireNoError(q.b, writer.Flush(q.b.Context()))
	return positions
}

func (q queryBenchmark) listHoldings(minPosition uint64, shards ...entry.ShardName) custody.Holdings {
	source := viewservice.Source{Client: q.views, Addresses: map[entry.ShardName][]string{}}
	reader := &custody.Reader{Source: source, Log: q.Client, Timeout: benchmarkTimeout, RequiresCurrentRows: true}
	for _, shard := range shards {
		source.Addresses[shard], reader.Queries = []string{q.Views[0].Address}, append(reader.Queries, custody.Query{Shard: shard, MinPosition: minPosition})
	}
	return testutil.Must(reader.ListHoldings(q.b.Context(), "party0", "", 0))
}

func (q queryBenchmark) getShipment(key []byte, minPosition uint64) {
	query := viewservice.Query{Addresses: []string{q.Views[0].Address}, Shard: "nl/ams", MinPosition: minPosition}
	testutil.Must(viewservice.CallViews(q.b.Context(), q.views, query, func(ctx context.Context, service apiconnect.ViewServiceClient, query *api.ViewQuery) (*connect.Response[api.GetShipmentResponse], error) {
		return service.GetShipment(ctx, connect.NewRequest(&api.GetShipmentRequest{Query: query, Key: string(key)}))
	}))
}

func printDurations(name string, durations []time.Duration) {
	sorted := slices.Sorted(slices.Values(durations))
	fmt.Printf("%s: %d calls, first %v, p50 %v, p99 %v, max %v\n", name, len(sorted), durations[0], sorted[len(sorted)/2], sorted[len(sorted)*99/100], sorted[len(sorted)-1])
}

func timeCalls(name string, callCount int, call func(index int)) {
	var durations []time.Duration
	for index := range callCount {
		startTime := time.Now()
		call(index)
		if durations = append(durations, time.Since(startTime)); index != 0 && durations[index] > 5*time.Second {
			break
		}
	}
	printDurations(name, durations)
}

// Each shard has benchmarkRowCount rows, and as many or ten times as many that have expired.
func BenchmarkQueriesOfOldShards(b *testing.B) {
	for _, historyFactor := range []int{1, 10} {
		b.Run(fmt.Sprint("history=", historyFactor), func(b *testing.B) {
			const keysPerShard, shardCount = 10_000_000, 3
			shards := []entry.ShardName{"nl/ams", "nl/rtm", "nl/vli"}
			q := startQueryBenchmark(b, shards...)
			formatHolder := func(number int) []byte {
				return fmt.Appendf(nil, `{"holder":"party%d"}`, number%(shardCount*benchmarkRowCount/heldCount))
			}
			var group sync.WaitGroup
			for index, shard := range shards {
				group.Go(func() {
					// A tenth of the next shard's rows have an expired row here.
					q.appendEvents(shard, historyFactor*benchmarkRowCount, 10, func(number int) entry.Event {
						return entry.NewEvent("delivered", formatSSCC((index+1)%shardCount*keysPerShard+benchmarkRowCount*9/10+number), formatHolder(number))
					})
					testutil.Must(q.Client.CreateCheckpoint(b.Context(), shard))
					q.appendEvents(shard, benchmarkRowCount, 10, func(number int) entry.Event {
						return entry.NewEvent("received", formatSSCC(index*keysPerShard+number), formatHolder(index*benchmarkRowCount+number))
					})
					q.MustRun("", "digest", string(shard), "--timeout", "2m")
				})
			}
			group.Wait()
			timeCalls("get over HTTP, before holdings", 500, func(index int) { q.getShipment(formatSSCC(index), 0) })
			timeCalls("holdings over HTTP", 20, func(int) {
				if count := len(q.listHoldings(0, shards...).Keys); count != heldCount {
					b.Fatalf("party0 holds %d keys, expected %d", count, heldCount)
				}
			})
			timeCalls("get over HTTP", 500, func(index int) { q.getShipment(formatSSCC(index), 0) })
			timeCalls("chainlog get", 20, func(index int) { q.MustRun("", "get", "nl/*", string(formatSSCC(index))) })
			timeCalls("chainlog holdings", 10, func(int) { q.MustRun("", "holdings", "nl/*", "party0") })
		})
	}
}

// It erases and compacts two of the three events of 100,000 keys, or 150,000 keys, while other keys get 40,000 events/s.
func BenchmarkQueriesDuringErasure(b *testing.B) {
	for _, scope := range []string{"events", "keys"} {
		b.Run(scope, func(b *testing.B) {
			const shard = "nl/ams"
			q := startQueryBenchmark(b, shard)
			positions := q.appendEvents(shard, 5*benchmarkRowCount/3, 1, func(number int) entry.Event {
				if number < benchmarkRowCount {
					return entry.NewEvent("received", formatSSCC(number), fmt.Appendf(nil, `{"holder":"party%d"}`, number%(benchmarkRowCount/heldCount)))
				}
				return entry.NewEvent("scanned", formatSSCC(number%(benchmarkRowCount/3)), []byte(`{"driver":"a name that must be erased"}`))
			})
			testutil.Must(q.Client.CreateCheckpoint(b.Context(), shard))
			shardID := testutil.Must(q.Client.GetShardID(b.Context(), shard))
			var targets []entry.Target
			for number, position := range positions[benchmarkRowCount:] {
				if scope == "events" {
					targets = append(targets, entry.Target{KeyHash: entry.HashKey(shardID, formatSSCC(number%(benchmarkRowCount/3))), Position: position})
				} else if number < benchmarkRowCount/2 {
					targets = append(targets, entry.Target{KeyHash: entry.HashKey(shardID, formatSSCC(number))})
				}
			}
			local := testutil.Must(view.Open(b.Context(), q.Client, custody.NewDefinition(), []entry.ShardName{shard}, view.Options{Logger: slog.New(slog.DiscardHandler), IgnoreSnapshots: true, ReadTimeout: benchmarkTimeout}))
			testutil.RequireNoError(b, local.WaitUntilReady(b.Context()))
			timeCalls("holdings in Go", 20, func(int) { testutil.Must(custody.ListHoldings(b.Context(), local, shard, "party0", 0, heldCount)) })
			timeCalls("get in Go", 500, func(index int) {
				_, _, err := custody.GetShipment(b.Context(), local, shard, string(formatSSCC(index)), 0)
				testutil.RequireNoError(b, err)
			})
			testutil.RequireNoError(b, local.Close())
			q.listHoldings(0, shard)
			q.measureUnderLoad("before", func() { time.Sleep(3 * time.Second) })
			q.measureUnderLoad("during", func() {
				startTime, position := time.Now(), uint64(0)
				for _, result := range q.Client.AppendEntries(b.Context(), shard, entry.NewTombstones(targets)...) {
					testutil.RequireNoError(b, result.Err)
					position = max(position, result.Receipt.Position)
				}
				timeCalls("holdings at the last tombstone", 1, func(int) { q.listHoldings(position, shard) })
				q.MustRun("", "digest", shard, "--timeout", "2m")
				fmt.Println("all rows are rebuilt and hashed after", time.Since(startTime))
				testutil.RequireNoError(b, operator.CompactShard(b.Context(), q.Client, shard, position, nil))
			})
			replayed := testutil.Must(view.Open(b.Context(), q.Client, custody.NewDefinition(), []entry.ShardName{shard}, view.Options{Logger: slog.New(slog.DiscardHandler), IgnoreSnapshots: true, ReadTimeout: benchmarkTimeout}))
			defer func() { _ = replayed.Close() }()
			expected := testutil.Must(replayed.ComputeDigest(b.Context(), shard, 0)).StateDigest
			if actual := harness.DecodeLine[struct {
				StateDigest entry.Hash `json:"state_digest"`
			}](b, q.MustRun("", "digest", shard)).StateDigest; actual != expected {
				b.Errorf("the view has digest %s, and a replay %s", actual, expected)
			}
		})
	}
}

// measureUnderLoad prints the times of holdings, and from an append until a get reflects it, while run runs.
func (q queryBenchmark) measureUnderLoad(phase string, run func()) {
	const shard, eventsPerStep = "nl/ams", 40
	ctx, cancel := context.WithCancel(q.b.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		writer, limiter := q.Client.NewWriter(shard, client.WriterOptions{}), rate.NewLimiter(40_000, 20*eventsPerStep)
		defer writer.Close()
		startTime, eventCount := time.Now(), 0
		for limiter.WaitN(ctx, eventsPerStep) == nil {
			for range eventsPerStep {
				eventCount++
				_ = writer.AppendAsync(ctx, []entry.Event{entry.NewEvent("scanned", formatSSCC(benchmarkRowCount-1-eventCount%100_000), []byte(`{}`))}, func(client.Result) {})
			}
		}
		fmt.Printf("%s: %.0f events/s for %v\n", phase, float64(eventCount)/time.Since(startTime).Seconds(), time.Since(startTime))
	})
	probe := q.Client.NewWriter(shard, client.WriterOptions{})
	q.b.Cleanup(probe.Close)
	// Calls overlap, so that a slow one hides no others.
	sampleCalls := func(name string, interval time.Duration, call func()) {
		var calls sync.WaitGroup
		var mutex sync.Mutex
		var durations []time.Duration
		for ; ctx.Err() == nil; time.Sleep(interval) {
			calls.Go(func() {
				startTime := time.Now()
				call()
				mutex.Lock()
				defer mutex.Unlock()
				durations = append(durations, time.Since(startTime))
			})
		}
		calls.Wait()
		printDurations(phase+": "+name, durations)
	}
	group.Go(func() { sampleCalls("holdings", 200*time.Millisecond, func() { q.listHoldings(0, shard) }) })
	group.Go(func() {
		sampleCalls("receipt", 10*time.Millisecond, func() { testutil.Must(probe.Append(q.b.Context(), entry.NewEvent("scanned", []byte("probe"), nil))) })
	})
	group.Go(func() {
		sampleCalls("visible", 5*time.Millisecond, func() {
			key := formatSSCC(benchmarkRowCount - 1)
			q.getShipment(key, testutil.Must(probe.Append(q.b.Context(), entry.NewEvent("scanned", key, nil))).Position)
		})
	})
	run()
}
