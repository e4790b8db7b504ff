package subscriber

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRoundsDelayOnlyFrequentPagesThatNobodyAwaits(t *testing.T) {
	const pageCount = 500
	drawGaps := func(low, high time.Duration) func(*rand.Rand, int) time.Duration {
		return func(random *rand.Rand, _ int) time.Duration {
			return low + time.Duration(random.Int64N(int64(high-low)))
		}
	}
	drawShortGaps := drawGaps(time.Microsecond, 4*time.Millisecond)
	for name, test := range map[string]struct {
		drawGap               func(random *rand.Rand, index int) time.Duration
		recordCount           uint32
		recordBytes           int
		isAwaited, areDelayed bool
	}{
		"frequent":           {drawGap: drawShortGaps, areDelayed: true},
		"awaited":            {drawGap: drawShortGaps, isAwaited: true},
		"filling the queue":  {drawGap: drawShortGaps, recordBytes: fullQueueBytes},
		"rounds of the node": {drawGap: drawGaps(time.Microsecond, 8*time.Millisecond), recordCount: 2},
		"large pages":        {drawGap: drawGaps(4*time.Millisecond, 6*time.Millisecond), recordCount: 200, areDelayed: true},
		"short bursts": {drawGap: func(_ *rand.Rand, index int) time.Duration {
			return time.Millisecond + 100*time.Millisecond*time.Duration(1-min(1, index%8))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				s := newSubscriber(t.Context(), Options{Pacer: new(Pacer)})
				random, records, arrivalTimes := rand.New(rand.NewPCG(1, 2)), make([]byte, test.recordBytes), make(chan time.Time, pageCount)
				go func() {
					for index := range pageCount {
						time.Sleep(test.drawGap(random, index))
						arrivalTimes <- time.Now()
						s.queue.addPage(Page{Page: &api.Page{FirstPosition: s.queue.getState().position + 1, RecordCount: max(1, test.recordCount), Records: records}})
						if test.isAwaited {
							time.AfterFunc(time.Nanosecond, s.options.Pacer.AddWaiter())
						}
					}
				}()
				var delays []time.Duration
				startTime, roundCount := time.Now(), 0
				for ; len(delays) < pageCount; roundCount++ {
					for range testutil.Must(s.TakePages()) {
						delays = append(delays, time.Since(<-arrivalTimes))
					}
				}
				if maxDelay := slices.Max(delays); maxDelay > roundInterval || maxDelay > 0 != test.areDelayed {
					t.Errorf("the longest delay is %s; expected at most %s, and any delay: %t", maxDelay, roundInterval, test.areDelayed)
				}
				if maxCount := int(time.Since(startTime)/roundInterval) + pageCount/10; test.areDelayed && roundCount > maxCount {
					t.Errorf("TakePages returned %d times, expected at most %d", roundCount, maxCount)
				}
				time.Sleep(time.Millisecond)
				s.cancel(context.Canceled)
			})
		})
	}
}
