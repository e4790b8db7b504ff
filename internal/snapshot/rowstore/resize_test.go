package rowstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// BenchmarkResizeRows gives random rows states of 200 to 1,400 bytes. Set TMPDIR to a tmpfs.
func BenchmarkResizeRows(b *testing.B) {
	for _, rowCount := range []int{2_000, 20_000, 200_000} {
		b.Run(fmt.Sprint(rowCount), func(b *testing.B) {
			store, row := newFileStore(testutil.Must(newFileLocation(b.TempDir()).Create())), newRow(0, 1400, 1)
			defer store.Clear()
			resizeRows := func() {
				var keyHashes [MaxPrefetchCount]entry.KeyHash
				for index := range keyHashes {
					keyHashes[index] = getKeyHash(rand.IntN(rowCount))
				}
				store.Prefetch(keyHashes[:])
				for _, keyHash := range keyHashes {
					row.KeyHash, row.State = keyHash, row.State[:200+rand.IntN(1200)]
					store.StageRow(row, uint32(store.getFingerprint(keyHash)%32))
				}
				store.Commit(1)
			}
			for range 4 * rowCount / MaxPrefetchCount {
				resizeRows()
			}
			for b.Loop() {
				resizeRows()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*MaxPrefetchCount), "ns/row")
			b.ReportMetric(float64(store.GetUsage().MemoryBytes)/1e6, "MB")
		})
	}
}
