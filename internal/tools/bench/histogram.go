package bench

import (
	"maps"
	"math"
	"slices"
	"time"
)

// infinite is the latency of an event that was refused, timed out or never became visible.
const infinite = time.Duration(math.MaxInt64)

// bucketsPerDoubling gives buckets that are about 1% wide.
const bucketsPerDoubling = 64

// histogram counts latencies by logarithmic bucket. It is sparse, because a
// result file holds one for each shard, and sums of histograms are exact.
type histogram map[int16]uint64

func (h histogram) addLatency(latency time.Duration, count uint64) {
	if latency == infinite {
		h[math.MaxInt16] += count
		return
	}
	h[int16(math.Ceil(bucketsPerDoubling*math.Log2(float64(max(latency.Microseconds(), 1)))))] += count
}

func (h histogram) addHistogram(other histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// getQuantile returns the upper bound of a quantile in milliseconds, or nil if it is infinite or h is empty.
func (h histogram) getQuantile(quantile float64) *float64 {
	var total, seen uint64
	for _, count := range h {
		total += count
	}
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if seen += h[bucket]; float64(seen) >= quantile*float64(total) && bucket != math.MaxInt16 {
			return new(convertToMilliseconds(time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling) * float64(time.Microsecond))))
		}
	}
	return nil
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
