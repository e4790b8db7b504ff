package rowstore

import (
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkRemoveExpired is the work after a checkpoint at which a twentieth of a million rows expire.
// pause-ms is the part that delays the tail at once.
func BenchmarkRemoveExpired(b *testing.B) {
	store, pause, listTime := newStore(b), time.Duration(0), time.Duration(0)
	for b.Loop() {
		b.StopTimer()
		store.Clear()
		for keyNumber := range 1_000_000 {
			row := newRow(keyNumber, 350+rand.IntN(700), 1)
			row.Expiry = 1 + rand.Uint32N(20)
			if store.StageRow(row, uint32(keyNumber/1024)); store.IsStagingFull() {
				store.Commit(1)
			}
		}
		store.Commit(1)
		b.StartTimer()
		startTime := time.Now()
		store.ListDeadlines(0, 1)
		listTime += time.Since(startTime)
		startTime = time.Now()
		hasMore := store.ExpireRows(2, 1)
		for pause += time.Since(startTime); hasMore; store.Commit(2) {
			hasMore = store.StageExpired()
		}
	}
	b.ReportMetric(1000*pause.Seconds()/float64(b.N), "pause-ms")
	b.ReportMetric(1000*listTime.Seconds()/float64(b.N), "list-ms")
}
