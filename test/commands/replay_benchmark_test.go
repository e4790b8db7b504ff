package commands

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/custody"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/devcluster"
	"github.com/ridgeway-exchange/chainlog/test/harness"
	"github.com/ridgeway-exchange/chainlog/view"
)

// It replays single-event entries of 700 bytes from one replica into the custody view, in parallel and then on one table.
func BenchmarkReplayOfANewVersion(b *testing.B) {
	const shard, eventCount, keyCount, writerCount = "nl/ams", 4 << 20, 400_000, 8
	cluster := harness.StartCluster(b, devcluster.Options{Shards: []entry.ShardName{shard}, ReplicaCount: 1})
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			queryBenchmark{Cluster: cluster, b: b}.appendEvents(shard, eventCount/writerCount, 1, func(int) entry.Event {
				payload := fmt.Appendf(nil, `{"holder":"party%d","note":"%0670d"}`, rand.IntN(1000), 0)
				return entry.NewEvent("received", fmt.Append(nil, "shipment-", rand.IntN(keyCount)), payload)
			})
		})
	}
	writers.Wait()
	head := testutil.Must(cluster.Client.CreateCheckpoint(b.Context(), shard)).Position
	digests := map[entry.Hash]bool{}
	for _, maxReplayLength := range []uint64{1, 1, 1, head} {
		startTime := time.Now()
		options := view.Options{Logger: slog.New(slog.DiscardHandler), IgnoreSnapshots: true, MaxReplayLength: maxReplayLength, ReadTimeout: benchmarkTimeout}
		replayed := testutil.Must(view.Open(b.Context(), cluster.Client, custody.NewDefinition(), []entry.ShardName{shard}, options))
		for replayed.GetStatus()[0].AppliedPosition < head-1 && time.Since(startTime) < benchmarkTimeout {
			time.Sleep(10 * time.Millisecond)
		}
		rate := eventCount / time.Since(startTime).Seconds()
		testutil.RequireNoError(b, replayed.WaitUntilReady(b.Context()))
		fmt.Printf("MaxReplayLength %d: %.0f events/s applied, serving after %v\n", maxReplayLength, rate, time.Since(startTime))
		digests[testutil.Must(replayed.ComputeDigest(b.Context(), shard, head)).StateDigest] = true
		testutil.RequireNoError(b, replayed.Close())
	}
	if len(digests) != 1 {
		b.Errorf("the replays have %d different digests, expected one", len(digests))
	}
}
