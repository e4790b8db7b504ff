package removedkeys

import (
	"context"
	"encoding/binary"
	"io"
	"slices"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// The schedule of seals and merges. Attested parts depend on these values.
const (
	// DefaultSealCount is the number of prefixes from which the tail becomes a run.
	DefaultSealCount = 1 << 14
	// mergeWidth runs of one level become one of the next, up to maxLevel, whose runs have 2^30 prefixes or more.
	mergeWidth = 4
	maxLevel   = 8

	formatVersion = 1
)

// Contents is an immutable state of a Set. It is a function of the batches so far.
type Contents struct {
	// runs are in descending order of level.
	runs []*run
	// tail has the ascending, distinct prefixes since the last seal.
	tail []prefix
}

// addBatch returns c with prefixes. It is the only function that seals and merges.
func (c *Contents) addBatch(ctx context.Context, prefixes []prefix, options *Options, store runStore) (*Contents, error) {
	tail := mergeSorted(c.tail, slices.Compact(slices.Sorted(slices.Values(prefixes))))
	if len(tail) < options.SealCount {
		return &Contents{runs: c.runs, tail: tail}, nil
	}
	added, err := store.createRun(ctx, func(output io.Writer) (runHeader, error) { return writeSealedRun(output, tail) })
	runs := slices.Clone(c.runs)
	for err == nil {
		runs = append(runs, added)
		first := len(runs) - mergeWidth
		if first < 0 || runs[first].level != added.level || added.level == maxLevel {
			return &Contents{runs: slices.Clone(runs)}, nil
		}
		added, err = store.createRun(ctx, func(output io.Writer) (runHeader, error) {
			return writeMergedRun(ctx, output, runs[first:], options.Yield)
		})
		runs = runs[:first]
	}
	return nil, err
}

// mergeSorted returns the union of two ascending lists of distinct prefixes.
func mergeSorted(first, second []prefix) []prefix {
	merged := make([]prefix, 0, len(first)+len(second))
	for _, p := range second {
		index, isRepeated := slices.BinarySearch(first, p)
		if merged, first = append(merged, first[:index]...), first[index:]; !isRepeated {
			merged = append(merged, p)
		}
	}
	return append(merged, first...)
}

func (c *Contents) hasPrefix(p prefix) (bool, error) {
	for _, r := range c.runs {
		if found, err := r.hasPrefix(p); found || err != nil {
			return found, err
		}
	}
	_, found := slices.BinarySearch(c.tail, p)
	return found, nil
}

// isIntact accepts a nil receiver, which is not.
func (c *Contents) isIntact() bool {
	return c != nil && !slices.ContainsFunc(c.runs, func(r *run) bool { return r.isDamaged.Load() })
}

// appendDescriptor encodes c without the data of its runs.
//
//	descriptor = version:u8 run_count:varint (level:u8 bucket_bits:u8 key_count:varint size:varint digest:32)... prefixes
//	prefixes   = count:varint prefix:6...
func (c *Contents) appendDescriptor(buffer []byte) []byte {
	buffer = codec.AppendList(append(buffer, formatVersion), c.runs, func(buffer []byte, r *run) []byte {
		buffer = binary.AppendUvarint(append(buffer, r.level, r.bucketBits), r.keyCount)
		return append(binary.AppendUvarint(buffer, r.size), r.digest[:]...)
	})
	return appendPrefixes(buffer, c.tail)
}

// descriptor is a decoded result of appendDescriptor.
type descriptor struct {
	headers []runHeader
	tail    []prefix
}

func readDescriptor(input *codec.Reader) descriptor {
	if version := input.ReadUint8(); version != formatVersion {
		input.Fail("format version is %d, expected %d", version, formatVersion)
	}
	headers := codec.ReadList(input, codec.NoLimit, func(input *codec.Reader) runHeader {
		header := runHeader{level: input.ReadUint8(), bucketBits: input.ReadUint8(), keyCount: input.ReadUvarint(), size: input.ReadUvarint()}
		if input.ReadInto(header.digest[:]); header.bucketBits >= 32 {
			input.Fail("bucket_bits is %d, expected less than 32", header.bucketBits)
		}
		return header
	})
	return descriptor{headers, readPrefixes(input)}
}

func appendPrefixes(buffer []byte, prefixes []prefix) []byte {
	return codec.AppendList(slices.Grow(buffer, len(prefixes)*prefixBits/8), prefixes, func(buffer []byte, p prefix) []byte {
		return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(buffer, uint16(p>>32)), uint32(p))
	})
}

func readPrefixes(input *codec.Reader) []prefix {
	return codec.ReadList(input, codec.NoLimit, func(input *codec.Reader) prefix {
		return prefix(input.ReadUint16())<<32 | prefix(input.ReadUint32())
	})
}
