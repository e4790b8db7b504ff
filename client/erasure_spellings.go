package client

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/spelling"
)

// spellingList holds every spelling of some keys, with repetitions. A million GS1 keys can have 8 million,
// so they lie in a few buffers that the garbage collector need not scan.
type spellingList struct {
	// parts hold spellings with length prefixes.
	parts [][]byte
}

// spellingID ascends in the order of the keys.
type spellingID struct{ partIndex, offset uint32 }

func compareIDs(a, b spellingID) int {
	return cmp.Or(cmp.Compare(a.partIndex, b.partIndex), cmp.Compare(a.offset, b.offset))
}

// newSpellingList returns the results of spelling.ListDerived for keys.
func newSpellingList(keys []string, hadLevel1 bool) spellingList {
	keyParts := slices.Collect(slices.Chunk(keys, spelling.KeysPerPart))
	parts := make([][]byte, len(keyParts))
	spelling.VisitInParallel(len(parts), func(index int) {
		var part []byte
		for _, key := range keyParts[index] {
			for _, derived := range spelling.ListDerived(key, hadLevel1) {
				part = codec.AppendBytes(part, derived)
			}
		}
		parts[index] = part
	})
	return spellingList{parts}
}

func (s spellingList) getSpelling(id spellingID) []byte {
	reader := codec.NewReader(s.parts[id.partIndex][id.offset:])
	return reader.ReadBytes()
}

// listDistinct returns each spelling once, in the order of the keys.
func (s spellingList) listDistinct() [][]byte {
	distinct := s.hashKeys(entry.Hash{})
	slices.SortFunc(distinct, func(a, b hashedKey) int { return compareIDs(a.id, b.id) })
	return s.getKeys(distinct)
}

func (s spellingList) getKeys(hashed []hashedKey) [][]byte {
	keys := make([][]byte, len(hashed))
	for index := range hashed {
		keys[index] = s.getSpelling(hashed[index].id)
	}
	return keys
}

// hashedKey is a spelling with its hash in one shard.
type hashedKey struct {
	keyHash entry.KeyHash
	id      spellingID
}

func compareKeyHash(key hashedKey, keyHash entry.KeyHash) int {
	return bytes.Compare(key.keyHash[:], keyHash[:])
}

// hashKeys returns the first occurrence of each spelling, in ascending order of key hash.
func (s spellingList) hashKeys(shardID entry.Hash) []hashedKey {
	const bucketCount = 256
	partBuckets := make([][bucketCount][]hashedKey, len(s.parts))
	spelling.VisitInParallel(len(s.parts), func(partIndex int) {
		for reader := codec.NewReader(s.parts[partIndex]); reader.HasMore(); {
			key := hashedKey{id: spellingID{uint32(partIndex), uint32(reader.GetOffset())}}
			key.keyHash = entry.HashKey(shardID, reader.ReadBytes())
			bucket := &partBuckets[partIndex][key.keyHash[0]]
			*bucket = append(*bucket, key)
		}
	})
	buckets := make([][]hashedKey, bucketCount)
	spelling.VisitInParallel(bucketCount, func(index int) {
		var bucket []hashedKey
		for partIndex := range partBuckets {
			bucket, partBuckets[partIndex][index] = append(bucket, partBuckets[partIndex][index]...), nil
		}
		slices.SortFunc(bucket, func(a, b hashedKey) int {
			if order := compareKeyHash(a, b.keyHash); order != 0 {
				return order
			}
			return compareIDs(a.id, b.id)
		})
		buckets[index] = slices.CompactFunc(bucket, func(a, b hashedKey) bool { return a.keyHash == b.keyHash })
	})
	return slices.Concat(buckets...)
}
