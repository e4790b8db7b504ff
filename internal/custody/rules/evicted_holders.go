package rules

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"slices"
)

// A party's bucket is a hash of its name. holderBucketCount bounds the fact EvictedHolders at 8 KiB.
const (
	holderBucketCount = 4096
	holderBucketBytes = 2
)

// ComputeHolderBucket returns the bucket of a party.
func ComputeHolderBucket(holder []byte) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(crc32.ChecksumIEEE(holder)%holderBucketCount))
}

// ListHolderBuckets yields the elements of a fact of the kind EvictedHolders.
func (f fact) ListHolderBuckets() iter.Seq[[]byte] {
	return slices.Chunk(f.GetValue(), holderBucketBytes)
}

// appendEvictedHolders appends the fact EvictedHolders for the union of buckets and added, unless both are empty.
func appendEvictedHolders(buffer, buckets, added []byte) []byte {
	for bucket := range slices.Chunk(buckets, holderBucketBytes) {
		if bytes.Equal(bucket, added) {
			added = nil
		}
	}
	if len(buckets)+len(added) == 0 {
		return buffer
	}
	return (&statement{statedTime: math.MinInt64}).appendFact(buffer, EvictedHolders, string(buckets)+string(added))
}

// HasEvictedLink reports whether the row may have a parent that the list does not name.
func (l FactList) HasEvictedLink() bool {
	return l.GetEvictedKinds()&(1<<aggregated|1<<associated) != 0
}
