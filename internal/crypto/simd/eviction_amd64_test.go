package simd

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

// A reader whose table's entries were reused for another key would not accept a valid signature.
func TestEvictionOfLargeTablesDuringCallsChangesNoVerdict(t *testing.T) {
	const readerCount, evictionCount = 4, 300
	selectAVX2(t)
	clearCache()
	items := signItems(maxChunkSize, 2*laneCount)
	var isDone atomic.Bool
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for accepted := make([]bool, len(items)); !isDone.Load(); runtime.Gosched() {
				if Accept(items, accepted); slices.Contains(accepted, false) {
					t.Errorf("the valid item %d was not accepted", slices.Index(accepted, false))
					return
				}
			}
		})
	}
	for count := 0; count < evictionCount && !t.Failed(); runtime.GC() {
		sharedPromoter.mutex.Lock()
		for index, table := range sharedPromoter.residents {
			if table != nil && table.large.Swap(nil) != nil {
				table.isResident, sharedPromoter.residents[index] = false, nil
				count++
			}
		}
		sharedPromoter.mutex.Unlock()
	}
	isDone.Store(true)
	readers.Wait()
}
