package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// cachedDisk writes through the page cache, for comparison with direct I/O.
type cachedDisk struct{ systemDisk }

func (d cachedDisk) openFile(name string) (diskFile, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY|os.O_CREATE, 0o600)
	return systemFile{file}, err
}

// BenchmarkAppend syncs one record at a time. With drop=true it keeps about 128 MiB of log.
func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{800, 32 << 10, 1 << 20} {
		for _, shouldDrop := range []bool{false, true} {
			name := fmt.Sprintf("size=%d/drop=%t", size, shouldDrop)
			b.Run(name+"/direct", func(b *testing.B) { benchmarkAppend(b, systemDisk(b.TempDir()), size, shouldDrop) })
			b.Run(name+"/cached", func(b *testing.B) { benchmarkAppend(b, cachedDisk{systemDisk(b.TempDir())}, size, shouldDrop) })
		}
	}
}

func benchmarkAppend(b *testing.B, d disk, size int, shouldDrop bool) {
	l, _, _ := openTestLog(b, d, Options{MarkerPath: filepath.Join(b.TempDir(), "marker")})
	records, result := []Record{{Data: make([]byte, size)}}, make(chan error, 1)
	done := func(err error) { result <- err }
	dropInterval := uint64((64 << 20) / roundUpToBlock(int64(size)))
	var latencies []time.Duration
	b.SetBytes(int64(size))
	startCPU := testutil.GetCPUTime()
	for b.Loop() {
		startTime := time.Now()
		sequence := l.Append(records, true, done)
		testutil.RequireNoError(b, <-result)
		latencies = append(latencies, time.Since(startTime))
		if shouldDrop && sequence%dropInterval == 0 {
			l.Drop(sequence-dropInterval, nil)
		}
	}
	slices.Sort(latencies)
	b.ReportMetric(float64((testutil.GetCPUTime()-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-µs")
}
