package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

func TestCatchUpFromRecordsOutpacesOnlyAGrowingShardByItsLimit(t *testing.T) {
	const recordBytes, batchCount, fetchTime = 1000, 1000, 5 * time.Millisecond
	var record verifier.Record
	record.Data = make([]byte, recordBytes)
	records := slices.Repeat([]verifier.Record{record}, 2000)
	batchBytes := float64(countDataBytes(records))
	for growthPerSecond, expected := range map[float64]float64{
		0:       batchBytes / fetchTime.Seconds(),
		1000:    replica.CatchUpBytesPerSecond + 1000*recordBytes,
		40_000:  replica.CatchUpBytesPerSecond + 40_000*recordBytes,
		100_000: replica.CatchUpBytesPerSecond + 100_000*recordBytes,
	} {
		var pacer catchUpPacer
		var elapsed time.Duration
		for range batchCount {
			elapsed += fetchTime
			elapsed += pacer.computeDelay(time.Unix(0, 0).Add(elapsed), records, 1e6+uint64(growthPerSecond*elapsed.Seconds()))
		}
		if actual := batchCount * batchBytes / elapsed.Seconds(); math.Abs(actual/expected-1) > 0.1 {
			t.Errorf("the catch-up takes %.0f bytes a second beside %.0f new records, expected %.0f", actual, growthPerSecond, expected)
		}
	}
}
