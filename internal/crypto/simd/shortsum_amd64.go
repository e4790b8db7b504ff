package simd

import (
	"math"
	"slices"
	"unsafe"
)

const (
	entryBytes = uint64(unsafe.Sizeof(tableEntry{}))
	// negativeDigit is the flag of a digit that subtracts its entry.
	negativeDigit = 32 << 32
	// termPrefetchDistance is how many additions ahead the points are requested from memory.
	termPrefetchDistance = 3
)

// shortSum is a sum of multiples of points, with odd scalars of at most 130 bits. It uses Pippenger's method, with one
// window in each lane. A scalar is written as 2U - (2^n - 1), so each window of U is an odd digit and none is zero.
type shortSum struct {
	points []tableEntry
	// halves has (scalar - 1)/2 for each point, in two's complement. That is U with its top bit inverted.
	halves [][3]uint64
	// orders lists the terms of each lane's window by bucket, each as twice its index, plus 1 if it is subtracted.
	orders     [laneCount][]uint32
	bucketEnds [laneCount][]uint32
	buckets    []point
}

// getWindows covers 131 bits with the windows that need the fewest additions for about 10,000 terms. AVX2 adds four lanes at a time.
func getWindows() (windowBits, windowCount int) {
	if usesIFMA {
		return 9, 2 * laneCount
	}
	return 11, 3 * laneCount / 2
}

func (s *shortSum) removeTerms() { s.points, s.halves = s.points[:0], s.halves[:0] }

// addTerm takes scalar in two's complement.
func (s *shortSum) addTerm(p *tableEntry, scalar uint256) {
	s.points = append(s.points, *p)
	s.halves = append(s.halves, [3]uint64{scalar.w0>>1 | scalar.w1<<63, scalar.w1>>1 | scalar.w2<<63, scalar.w2>>1 | scalar.w3<<63})
}

func resizeSlice[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

// sortWindow fills the order and the bucketEnds of lane. The first bucket has the digits of the largest magnitude.
func (s *shortSum) sortWindow(lane, window int) {
	windowBits, windowCount := getWindows()
	word, shift, signShift := uint(window*windowBits/64), uint(window*windowBits%64), uint(windowBits-1)
	var invertedBit uint32
	if window == windowCount-1 {
		invertedBit = 1
	}
	getBucket := func(half *[3]uint64) (bucket, isNegative uint32) {
		digitBits := uint32(half[word%3]>>shift | half[min(word+1, 2)]<<1<<(63-shift))
		isPositive := digitBits>>signShift&1 ^ invertedBit
		return (digitBits ^ -isPositive) & (1<<signShift - 1), isPositive ^ 1
	}
	ends, order := resizeSlice(s.bucketEnds[lane], len(s.buckets)+1), resizeSlice(s.orders[lane], len(s.halves)+termPrefetchDistance+1)
	s.bucketEnds[lane], s.orders[lane] = ends, order
	clear(ends)
	clear(order[len(s.halves):])
	for index := range s.halves {
		bucket, _ := getBucket(&s.halves[index])
		ends[bucket]++
	}
	start := uint32(0)
	for bucket, count := range ends {
		ends[bucket], start = start, start+count
	}
	for index := range s.halves {
		bucket, isNegative := getBucket(&s.halves[index])
		order[ends[bucket]] = uint32(index)<<1 | isNegative
		ends[bucket]++
	}
	ends[len(ends)-1] = math.MaxUint32
}

// computeSum returns the sum in lane 0. It requires a term.
func (s *shortSum) computeSum() point {
	windowBits, windowCount := getWindows()
	s.buckets = resizeSlice(s.buckets, 1<<(windowBits-1))
	total := s.sumWindows(laneCount, windowCount-laneCount)
	doublePoint(&total, laneCount*windowBits)
	lower := s.sumWindows(0, laneCount)
	addOtherPoint(&total, &lower)
	for distance := laneCount / 2; distance > 0; distance /= 2 {
		upper := point{total.e.exchangeLanes(distance), total.f.exchangeLanes(distance), total.g.exchangeLanes(distance), total.h.exchangeLanes(distance)}
		doubleLanes(&upper, distance*windowBits, distance)
		addOtherPoint(&total, &upper)
	}
	return total
}

// sumWindows returns, in each of usedLaneCount lanes, the sum of the points times their digits in window firstWindow + lane.
// usedLaneCount is 4 or 8, and the other lanes get the identity. A lane adds its points in descending order of their
// digits' magnitudes, and keeps the running sum at the end of each bucket.
func (s *shortSum) sumWindows(firstWindow, usedLaneCount int) point {
	var tables laneTables
	for lane := range tables {
		tables[lane] = &s.points[0]
	}
	for lane := range usedLaneCount {
		s.sortWindow(lane, firstWindow+lane)
	}
	var digits [termPrefetchDistance + 1]vector
	var nextBuckets [laneCount]int
	running := identityPoint
	for step := -termPrefetchDistance; step <= len(s.points); step++ {
		for lane := 0; lane < usedLaneCount && step >= 0; lane++ {
			for ; s.bucketEnds[lane][nextBuckets[lane]] == uint32(step); nextBuckets[lane]++ {
				s.buckets[nextBuckets[lane]].copyLane(lane, &running)
			}
		}
		ahead := &digits[uint(step+termPrefetchDistance)%uint(len(digits))]
		for lane := range usedLaneCount {
			term := uint64(s.orders[lane][step+termPrefetchDistance])
			ahead[lane] = term>>1*entryBytes | term&1*negativeDigit
		}
		if prefetchTableEntries(&tables, ahead); step >= 0 && step < len(s.points) {
			addTableEntries(&running, &tables, &digits[uint(step)%uint(len(digits))], usedLaneCount)
		}
	}
	// The digits of bucket k of n have the magnitude 2(n-k) - 1, and their points are in n-k running sums.
	sum := s.buckets[0]
	for index := 1; index < len(s.buckets); index++ {
		addOtherPoint(&sum, &s.buckets[index])
	}
	doublePoint(&sum, 1)
	running.negate()
	addOtherPoint(&sum, &running)
	for lane := usedLaneCount; lane < laneCount; lane++ {
		sum.copyLane(lane, &identityPoint)
	}
	return sum
}

func addOtherPoint(p, other *point) {
	var prepared addend
	prepared.setPoint(other)
	addPoint(p, p, &prepared)
}
