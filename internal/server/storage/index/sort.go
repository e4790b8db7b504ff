package index

import (
	"math/bits"
	"slices"
)

const maxInsertionSortCount = 16

// sortPostings returns a sorted copy of postings without duplicates.
func sortPostings(postings []Posting) []Posting {
	sorted := make([]Posting, len(postings))
	sortInto(sorted, postings)
	return slices.Compact(sorted)
}

// sortInto is a stable most-significant-digit radix sort on Term.High. Hashes
// spread evenly over its buckets, and a stream's postings arrive in order, so few
// comparisons remain. See journal/decisions/indexes.md.
func sortInto(sorted, postings []Posting) {
	lowest, highest := ^uint64(0), uint64(0)
	for i := range postings {
		lowest, highest = min(lowest, postings[i].High), max(highest, postings[i].High)
	}
	if lowest >= highest {
		copy(sorted, postings)
		slices.SortFunc(sorted, comparePostings)
		return
	}
	shift := max(0, bits.Len64(highest-lowest)-bits.Len(uint(len(postings))))
	ends := make([]uint32, (highest-lowest)>>shift+2)
	for i := range postings {
		ends[(postings[i].High-lowest)>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	for i := range postings {
		end := &ends[(postings[i].High-lowest)>>shift]
		sorted[*end] = postings[i]
		*end++
	}
	start := uint32(0)
	for _, end := range ends {
		if bucket := sorted[start:end]; len(bucket) <= maxInsertionSortCount {
			sortByInsertion(bucket)
		} else if !slices.IsSortedFunc(bucket, comparePostings) {
			sortInto(bucket, slices.Clone(bucket))
		}
		start = end
	}
}

func sortByInsertion(postings []Posting) {
	for i := 1; i < len(postings); i++ {
		for j := i; j > 0 && postings[j].isBefore(postings[j-1]); j-- {
			postings[j], postings[j-1] = postings[j-1], postings[j]
		}
	}
}
