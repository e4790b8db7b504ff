package index

import "math/bits"

// postingsPerFilterWord gives a termFilter 16 bits for each posting, and about 0.5% of false positives.
const postingsPerFilterWord = 4

// termFilter is a blocked Bloom filter in memory. A nil one matches every term.
type termFilter []uint64

func newTermFilter(postingCount int) termFilter {
	return make(termFilter, 1+postingCount/postingsPerFilterWord)
}

// locateTerm returns the word of term, and the bits that term sets there.
func (f termFilter) locateTerm(term Term) (word *uint64, mask uint64) {
	// Only the terms of keys are hashes already.
	high, low := bits.Mul64(term.High^0xa0761d6478bd642f, term.Low^0xe7037ed1a0b428db)
	hash := high ^ low
	index, _ := bits.Mul64(hash, uint64(len(f)))
	return &f[index], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f termFilter) addPostings(postings []Posting) {
	for i := range postings {
		word, mask := f.locateTerm(postings[i].Term)
		*word |= mask
	}
}

// mayHaveTerm returns false only if no added posting has term.
func (f termFilter) mayHaveTerm(term Term) bool {
	if f == nil {
		return true
	}
	word, mask := f.locateTerm(term)
	return *word&mask == mask
}
