package removedkeys

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"
)

var benchmarkKeyCount = flag.Int("key-count", 1_000_000, "the number of keys in BenchmarkProbe")

// BenchmarkProbe times the probe of an absent key in mapped runs, and reports what building them has cost.
func BenchmarkProbe(b *testing.B) {
	options, random := newTestOptions(b, b.TempDir()), rand.New(rand.NewPCG(1, 0))
	options.SealCount = 0
	set, startTime := Open(options, GenesisMark, 0), time.Now()
	defer set.Close()
	batchCount := uint64(*benchmarkKeyCount / 10_000)
	for position := range batchCount {
		if set.AddBatch(newTestMark(position), position+1, newKeyHashes(random, 10_000)); position%100 == 0 {
			<-set.Capture(position + 1)
		}
	}
	contents, buildTime, hitCount := <-set.Capture(batchCount), time.Since(startTime), 0
	for b.Loop() {
		if set.MayContain(newKeyHash(random.Uint64N(endOfRun))) {
			hitCount++
		}
	}
	status := set.GetStatus()
	b.ReportMetric(float64(buildTime)/float64(status.KeyCount), "build-ns/key")
	b.ReportMetric(float64(status.RunBytes)/float64(status.KeyCount-uint64(len(contents.tail))), "bytes/key")
	b.ReportMetric(float64(len(contents.runs)), "runs")
	b.ReportMetric(1e6*float64(hitCount)/float64(b.N), "false-hits/million")
}
