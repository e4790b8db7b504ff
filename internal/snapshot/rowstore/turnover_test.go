package rowstore

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// rowQueue creates rows, and deletes them in the same order.
type rowQueue struct {
	*fileStore
	getStateSize                  func() int
	firstKeyNumber, nextKeyNumber int
}

func (q *rowQueue) createRows(rowCount int) {
	row := newRow(0, 2000, 1)
	for range rowCount {
		row.KeyHash, row.State = getKeyHash(q.nextKeyNumber), row.State[:q.getStateSize()]
		q.StageRow(row, uint32(q.nextKeyNumber/8192))
		if q.nextKeyNumber++; q.IsStagingFull() {
			q.Commit(1)
		}
	}
	q.Commit(1)
}

func (q *rowQueue) deleteRows(rowCount int) {
	for range rowCount {
		q.StageDeletion(getKeyHash(q.firstKeyNumber))
		if q.firstKeyNumber++; q.IsStagingFull() {
			q.Commit(1)
		}
	}
	q.Commit(1)
}

func TestFewDeletedRowsKeepTheirPagesAndManyReturnThem(t *testing.T) {
	synctest.Test(t, checkPagesOfDeletedRows)
}

func checkPagesOfDeletedRows(t *testing.T) {
	const rowCount = 10_000
	location := newFileLocation(t.TempDir())
	rows := &rowQueue{fileStore: newFileStore(testutil.Must(location.Create())), getStateSize: func() int { return 1000 }}
	defer rows.Clear()
	getAllocatedSize := func() int64 {
		synctest.Wait() // Other goroutines allocate the next blocks.
		var status unix.Stat_t
		testutil.RequireNoError(t, unix.Stat(filepath.Join(testutil.Must(location.FindDirectory()), "blocks"), &status))
		return status.Blocks
	}
	rows.createRows(rowCount)
	fullSize := getAllocatedSize()
	if rows.deleteRows(rowCount / 50); getAllocatedSize() < fullSize {
		t.Errorf("the deletion of 2%% of the rows left %d of %d file blocks, expected all", getAllocatedSize(), fullSize)
	}
	if rows.deleteRows(rowCount / 10); getAllocatedSize() > fullSize*93/100 {
		t.Errorf("the deletion of 12%% of the rows left %d of %d file blocks, expected at most 93%%", getAllocatedSize(), fullSize)
	}
}

func countPageFaults(b *testing.B) int64 {
	var usage unix.Rusage
	testutil.RequireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return usage.Minflt
}

func drawStateSize() int { return 200 + rand.IntN(1200) }

// BenchmarkCreateRows fills an empty store. Set TMPDIR to a tmpfs.
func BenchmarkCreateRows(b *testing.B) {
	for _, rowCount := range []int{5_000, 50_000, 500_000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			location, faultCount := newFileLocation(b.TempDir()), countPageFaults(b)
			for b.Loop() {
				b.StopTimer()
				rows := &rowQueue{fileStore: newFileStore(testutil.Must(location.Create())), getStateSize: drawStateSize}
				b.StartTimer()
				rows.createRows(rowCount)
				b.StopTimer()
				rows.Clear()
				b.StartTimer()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*rowCount), "ns/row")
			b.ReportMetric(float64(countPageFaults(b)-faultCount)/float64(b.N*rowCount), "faults/row")
		})
	}
}

// BenchmarkRowTurnover replaces 1% of the rows at a time, like checkpoints of a shard whose size is steady. Set TMPDIR to a tmpfs.
func BenchmarkRowTurnover(b *testing.B) {
	const rowCount, replacedCount = 1_440_000, 14_400
	rows := &rowQueue{fileStore: newFileStore(testutil.Must(newFileLocation(b.TempDir()).Create())), getStateSize: drawStateSize}
	defer rows.Clear()
	rows.createRows(rowCount)
	faultCount := countPageFaults(b)
	for b.Loop() {
		rows.deleteRows(replacedCount)
		rows.createRows(replacedCount)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*replacedCount), "ns/row")
	b.ReportMetric(float64(countPageFaults(b)-faultCount)/float64(b.N*replacedCount), "faults/row")
	b.ReportMetric(float64(rows.GetUsage().MemoryBytes)/1e6, "MB")
}
