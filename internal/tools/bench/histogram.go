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

const infiniteBucket int16 = math.MaxInt16

// histogram counts latencies by logarithmic bucket. It is sparse, because a
// result file holds one for each shard, and sums of histograms are exact.
type histogram map[int16]uint64

func (h histogram) addLatency(latency time.Duration, count uint64) {
	if latency == infinite {
		h[infiniteBucket] += count
		return
	}
	h[int16(math.Ceil(bucketsPerDoubling*math.Log2(float64(max(latency.Microseconds(), 1)))))] += count
}

func (h histogram) addHistogram(other histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// countFrom returns the number of latencies in minBucket and above.
func (h histogram) countFrom(minBucket int16) (total uint64) {
	for bucket, count := range h {
		if bucket >= minBucket {
			total += count
		}
	}
	return total
}

// findBucket returns the bucket of a quantile, or infiniteBucket if h is empty.
func (h histogram) findBucket(quantile float64) int16 {
	total, seen := h.countFrom(0), uint64(0)
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if seen += h[bucket]; float64(seen) >= quantile*float64(total) {
			return bucket
		}
	}
	return infiniteBucket
}

// getQuantile returns the upper bound of a quantile in milliseconds, or nil if it is infinite or h is empty.
func (h histogram) getQuantile(quantile float64) *float64 {
	return getUpperBound(h.findBucket(quantile))
}

func getUpperBound(bucket int16) (milliseconds *float64) {
	if bucket == infiniteBucket {
		return nil
	}
	return new(convertToMilliseconds(time.Duration(math.Exp2(float64(bucket)/bucketsPerDoubling) * float64(time.Microsecond))))
}

func convertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
