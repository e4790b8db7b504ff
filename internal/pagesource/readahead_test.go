package pagesource

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestReadAheadFetchesEachRecordOnceAndOverlapsRequests(t *testing.T) {
	const lastPosition, roundTripTime = 200_000, time.Second
	records := make([]byte, maxResponseBytes)
	for name, test := range map[string]struct {
		getRecordBytes func() uint64
		minSpeedup     float64
	}{
		"equal records":   {func() uint64 { return 1000 }, 3},
		"short responses": {func() uint64 { return 500 << rand.IntN(4) }, 1},
	} {
		testutil.RunBubble(t, func(t *testing.T) {
			var fetchedCount, requestCount atomic.Uint64
			ahead := &readAhead{requestCount: readAheadCount, ctx: t.Context(), fetchRange: func(_ context.Context, from, to uint64) (nodePage, error) {
				time.Sleep(roundTripTime)
				recordBytes := test.getRecordBytes()
				count := min(to-from+1, maxResponseBytes/recordBytes)
				fetchedCount.Add(count)
				requestCount.Add(1)
				return nodePage{Page: batch.Page{FirstPosition: from, Records: records[:count*recordBytes]}, recordCount: uint32(count)}, nil
			}}
			startTime := time.Now()
			for from := uint64(1); from <= lastPosition; {
				page, err := ahead.fetchPage(t.Context(), from, lastPosition)
				if err != nil || page.FirstPosition != from {
					t.Fatalf("%s: page starts at position %d with error %v, expected %d", name, page.FirstPosition, err, from)
				}
				from += uint64(page.recordCount)
			}
			ahead.goroutines.Wait()
			speedup := float64(requestCount.Load()) / float64(time.Since(startTime)/roundTripTime)
			if fetchedCount.Load() != lastPosition || speedup < test.minSpeedup {
				t.Errorf("%s: fetched %d records with speedup %.1f, expected %d and at least %.1f", name, fetchedCount.Load(), speedup, lastPosition, test.minSpeedup)
			}
		})
	}
}
