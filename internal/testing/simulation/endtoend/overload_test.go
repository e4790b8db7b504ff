package endtoend

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/node"
	"github.com/ridgeway-exchange/chainlog/internal/server/wal"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/tools/operator"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	neighborShard    = "nl/ams"
	loadPayloadBytes = 8000
	// bottleneckBytesPerSecond carries about 500 entries a second.
	bottleneckBytesPerSecond = 4e6
	uploaderCount            = 4
	// maxLatencyRatio is the goal for the p99 during an upload, relative to its normal value.
	maxLatencyRatio = 3
)

// loadGenerator appends through Writers of one shard, and records their receipts.
type loadGenerator struct {
	*cluster
	writers []*client.Writer

	mutex    sync.Mutex
	receipts []timedReceipt
}

type timedReceipt struct {
	receivedAt time.Time
	latency    time.Duration
}

func (c *cluster) newLoadGenerator(subject string, target entry.ShardName, writerCount int, roundTrip time.Duration) *loadGenerator {
	g := &loadGenerator{cluster: c}
	for index := range writerCount {
		signer := entry.GenerateSigner()
		testutil.RequireNoError(c.t, c.administrator.Grant(c.t.Context(), target, entry.Grant{PublicKey: signer.GetPublicKey(), Subject: subject, Permissions: entry.PermissionAppend})[0].Err)
		machine, logClient := c.startClient(fmt.Sprint(subject, index), signer)
		for _, member := range c.nodes {
			machine.SetRoundTrip(member.Machine, roundTrip)
		}
		g.writers = append(g.writers, logClient.NewWriter(target, client.WriterOptions{Timeout: client.DefaultTimeout}))
		testutil.RequireNoError(c.t, g.writers[index].Connect(c.t.Context()))
	}
	return g
}

// runWriters makes each Writer append up to maxCount entries, at random intervals with the given mean, until ctx ends.
func (g *loadGenerator) runWriters(ctx context.Context, seed uint64, meanInterval time.Duration, maxCount int) {
	var group sync.WaitGroup
	defer group.Wait()
	for index, writer := range g.writers {
		group.Go(func() {
			source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(index), byte(len(g.writers))})
			for count := 0; count < maxCount && wait.Sleep(ctx, time.Duration(rand.New(source).ExpFloat64()*float64(meanInterval))); count++ {
				payload, startTime := make([]byte, loadPayloadBytes), time.Now()
				_, _ = source.Read(payload) // It never fails.
				testutil.RequireNoError(g.t, writer.AppendAsync(context.Background(), []entry.Event{{Type: "scan", Key: []byte("key"), Payload: payload}}, func(result client.Result) {
					g.mutex.Lock()
					defer g.mutex.Unlock()
					if result.Err == nil {
						g.receipts = append(g.receipts, timedReceipt{time.Now(), time.Since(startTime)})
					} else if !g.t.Failed() {
						g.t.Errorf("an append is %s: %v", result.Outcome, result.Err)
					}
				}))
			}
			_ = writer.Flush(context.Background()) // It fails only when its context ends.
		})
	}
}

// phase is an interval of a scenario.
type phase struct{ startTime, endTime time.Time }

func runPhase(action func()) phase {
	startTime := time.Now()
	action()
	return phase{startTime, time.Now()}
}

// summarizeReceipts returns the payload bytes per second, and the 99th percentile of the latency, of the receipts in p.
func (g *loadGenerator) summarizeReceipts(p phase) (bytesPerSecond float64, tailLatency time.Duration) {
	var latencies []time.Duration
	for _, receipt := range g.receipts {
		if receipt.receivedAt.After(p.startTime) && !receipt.receivedAt.After(p.endTime) {
			latencies = append(latencies, receipt.latency)
		}
	}
	if slices.Sort(latencies); len(latencies) == 0 {
		g.t.Fatal("a phase has no receipt")
	}
	return float64(len(latencies)*loadPayloadBytes) / p.endTime.Sub(p.startTime).Seconds(), latencies[len(latencies)*99/100]
}

func (c *cluster) forEachLink(configure func(from, to *process)) {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			configure(from, to)
		}
	}
}

// runOverloadSeeds runs scenario on disks with a sync time of 5 ms and the given rate.
func runOverloadSeeds(t *testing.T, diskBytesPerSecond float64, scenario func(c *cluster, seed uint64)) {
	testutil.SkipIfShort(t)
	defer func(original func(int64)) { wal.SimulateWrite = original }(wal.SimulateWrite)
	wal.SimulateWrite = func(byteCount int64) {
		time.Sleep(max(5*time.Millisecond, time.Duration(float64(byteCount)/diskBytesPerSecond*float64(time.Second))))
	}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(t *testing.T) {
				scenario(startClusterWith(t, nodeCount, func(*node.Config) {}, neighborShard), seed)
			})
		})
	}
}

// checkUploadBesideLiveLoad uploads a backlog of 6 s while live writers use half of capacity, in bytes per second.
func (c *cluster) checkUploadBesideLiveLoad(seed uint64, capacity float64, maxNeighborRatio time.Duration) {
	const liveWriterCount, roundTrip = 16, 5 * time.Millisecond
	live, upload := c.newLoadGenerator("live", shard, liveWriterCount, roundTrip), c.newLoadGenerator("upload", shard, uploaderCount, roundTrip)
	neighbor := c.newLoadGenerator("neighbor", neighborShard, 2, roundTrip)
	liveRate := capacity / loadPayloadBytes / 2
	ctx, cancel := context.WithCancel(c.t.Context())
	var loads sync.WaitGroup
	loads.Go(func() { live.runWriters(ctx, seed, time.Duration(liveWriterCount/liveRate*float64(time.Second)), 1e6) })
	loads.Go(func() { neighbor.runWriters(ctx, seed, 200*time.Millisecond, 1e6) })
	getOverload := func() *operator.Overload {
		return testutil.Must(operator.GetShardStatus(ctx, c.administrator, shard)).Overload
	}

	before := runPhase(func() { time.Sleep(2 * time.Second) })
	loads.Go(func() {
		// Writers on followers use further links, so the upload may take only half of its time.
		time.Sleep(2200 * time.Millisecond)
		if overload := getOverload(); overload == nil || overload.Grants[0].Subject != "upload" {
			c.t.Errorf("the overload is %+v during the upload, expected one that names an uploader first", overload)
		}
	})
	during := runPhase(func() { upload.runWriters(ctx, seed, 0, int(6*liveRate/uploaderCount)) })
	after := runPhase(func() { time.Sleep(2 * time.Second) })
	if overload := getOverload(); overload != nil {
		c.t.Errorf("the overload is %+v 2 s after the upload, expected none", overload)
	}
	cancel()
	loads.Wait()

	usedRate, _ := upload.summarizeReceipts(during)
	for name, generator := range map[string]*loadGenerator{"live": live, "neighbor": neighbor} {
		_, normal := generator.summarizeReceipts(before)
		rate, loaded := generator.summarizeReceipts(during)
		_, recovered := generator.summarizeReceipts(phase{after.startTime.Add(200 * time.Millisecond), after.endTime})
		c.t.Logf("p99 of %s is %s before the upload, %s during it and %s after it", name, normal, loaded, recovered)
		maxRatio := time.Duration(maxLatencyRatio)
		if generator == neighbor {
			maxRatio = maxNeighborRatio
		}
		if usedRate += rate; loaded > maxRatio*normal || recovered > 2*normal {
			c.t.Errorf("p99 of %s exceeds %d times its normal value during the upload, or twice that after it", name, maxRatio)
		}
	}
	if c.t.Logf("utilization is %.2f", usedRate/capacity); usedRate < 0.85*capacity {
		c.t.Errorf("%.0f bytes per second were saved, expected at least 85%% of %.0f", usedRate, capacity)
	}
}

func TestUploadOverSlowLinksDelaysLiveAppendsLittle(t *testing.T) {
	runOverloadSeeds(t, 1e9, func(c *cluster, seed uint64) {
		c.forEachLink(func(from, to *process) { from.LimitLink(to.Machine, bottleneckBytesPerSecond) })
		c.checkUploadBesideLiveLoad(seed, bottleneckBytesPerSecond, maxLatencyRatio)
	})
}

func TestUploadToSlowDisksDelaysLiveAppendsLittle(t *testing.T) {
	// The neighbor misses maxLatencyRatio if its append meets a burst of live entries. The next test always has such bursts.
	runOverloadSeeds(t, bottleneckBytesPerSecond, func(c *cluster, seed uint64) { c.checkUploadBesideLiveLoad(seed, bottleneckBytesPerSecond, 4) })
}

func TestUploadBesideLiveBurstsDelaysANeighborLittle(t *testing.T) {
	const burstWriterCount, burstCount, burstInterval, roundTrip = 31, 20, 203 * time.Millisecond, 5 * time.Millisecond
	// normalLatency is the neighbor's p99 before the upload of TestUploadToSlowDisksDelaysLiveAppendsLittle.
	const normalLatency = 26 * time.Millisecond
	runOverloadSeeds(t, bottleneckBytesPerSecond, func(c *cluster, seed uint64) {
		live, upload := c.newLoadGenerator("live", shard, burstWriterCount, roundTrip), c.newLoadGenerator("upload", shard, uploaderCount, roundTrip)
		neighbor := c.newLoadGenerator("neighbor", neighborShard, 1, roundTrip)
		// In each burst every live Writer appends one entry, and then the neighbor does.
		checkBursts := func() error {
			var bursts sync.WaitGroup
			whole := runPhase(func() {
				for range burstCount {
					bursts.Go(func() { live.runWriters(c.t.Context(), seed, 0, 1) })
					time.Sleep(roundTrip)
					bursts.Go(func() { neighbor.runWriters(c.t.Context(), seed, 0, 1) })
					time.Sleep(burstInterval)
				}
				bursts.Wait()
			})
			_, latency := neighbor.summarizeReceipts(whole)
			switch c.t.Logf("the neighbor's p99 is %s", latency); {
			case latency > 3*maxLatencyRatio*normalLatency:
				return fmt.Errorf("the neighbor's p99 of %s exceeds three times its goal", latency)
			case latency > maxLatencyRatio*normalLatency:
				return fmt.Errorf("the neighbor's p99 of %s exceeds its goal of %s", latency, maxLatencyRatio*normalLatency)
			}
			return nil
		}
		testutil.RequireNoError(c.t, checkBursts())
		ctx, cancel := context.WithCancel(c.t.Context())
		var uploads sync.WaitGroup
		defer uploads.Wait()
		defer cancel()
		uploads.Go(func() { upload.runWriters(ctx, seed, 0, 400) })
		time.Sleep(500 * time.Millisecond)
		testutil.ExpectFailure(c.t, "exceeds its goal", checkBursts())
	})
}

func TestUploadToStallingNodesDelaysLiveAppendsLittle(t *testing.T) {
	runOverloadSeeds(t, 1e9, func(c *cluster, seed uint64) {
		c.forEachLink(func(from, to *process) { from.LimitLink(to.Machine, bottleneckBytesPerSecond) })
		for index, member := range c.nodes {
			// Machine.Stall would block a write of HTTP/2 under a mutex, which stops virtual time.
			go func() {
				for wait.Sleep(c.t.Context(), time.Duration(47+6*index)*time.Millisecond) {
					for _, other := range c.nodes {
						member.Partition(other.Machine, 15*time.Millisecond)
					}
				}
			}()
		}
		c.checkUploadBesideLiveLoad(seed, bottleneckBytesPerSecond, maxLatencyRatio)
	})
}

func TestDistantWriterFillsTheLinksOfDistantReplicas(t *testing.T) {
	runOverloadSeeds(t, 1e9, func(c *cluster, seed uint64) {
		c.forEachLink(func(from, to *process) {
			from.LimitLink(to.Machine, bottleneckBytesPerSecond)
			from.SetRoundTrip(to.Machine, 20*time.Millisecond)
		})
		upload := c.newLoadGenerator("upload", shard, 1, 60*time.Millisecond)
		whole := runPhase(func() { upload.runWriters(c.t.Context(), seed, 0, 2000) })
		rate, _ := upload.summarizeReceipts(phase{whole.startTime.Add(500 * time.Millisecond), whole.endTime})
		if c.t.Logf("utilization is %.2f", rate/bottleneckBytesPerSecond); rate < 0.85*bottleneckBytesPerSecond {
			c.t.Errorf("%.0f bytes per second were saved, expected at least 85%% of %.0f", rate, bottleneckBytesPerSecond)
		}
	})
}

func TestBacklogLongerThanTheTimeoutWaitsInTheWriter(t *testing.T) {
	runOverloadSeeds(t, bottleneckBytesPerSecond/10, func(c *cluster, seed uint64) {
		upload := c.newLoadGenerator("upload", shard, 2, time.Millisecond)
		if whole := runPhase(func() { upload.runWriters(c.t.Context(), seed, 0, 400) }); whole.endTime.Sub(whole.startTime) < client.DefaultTimeout {
			c.t.Errorf("the upload took %s, expected more than the timeout", whole.endTime.Sub(whole.startTime))
		}
	})
}
