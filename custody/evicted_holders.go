package custody

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"slices"
)

// A party's bucket is a hash of its name. holderBucketCount bounds the fact evictedHolders at 8 KiB.
const (
	holderBucketCount = 4096
	holderBucketBytes = 2
)

func computeHolderBucket(holder []byte) []byte {
	return binary.BigEndian.AppendUint16(nil, uint16(crc32.ChecksumIEEE(holder)%holderBucketCount))
}

// listHolderBuckets yields the elements of a fact of the kind evictedHolders.
func (f fact) listHolderBuckets() iter.Seq[[]byte] {
	return slices.Chunk(f.getValue(), holderBucketBytes)
}

// appendEvictedHolders appends the fact evictedHolders for the union of buckets and added, unless both are empty.
func appendEvictedHolders(buffer, buckets, added []byte) []byte {
	for bucket := range slices.Chunk(buckets, holderBucketBytes) {
		if bytes.Equal(bucket, added) {
			added = nil
		}
	}
	if len(buckets)+len(added) == 0 {
		return buffer
	}
	return (&statement{statedTime: math.MinInt64}).appendFact(buffer, evictedHolders, string(buckets)+string(added))
}

// hasEvictedLink reports whether the row may have a parent that the list does not name.
func (l factList) hasEvictedLink() bool {
	return l.getEvictedKinds()&(1<<aggregated|1<<associated) != 0
}
