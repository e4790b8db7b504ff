package removedkeys

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"runtime"
	"runtime/debug"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// A run holds distinct prefixes in ascending order. Their leading bits select a bucket of about 64 to 128,
// which has the Rice codes of their differences. Integers and bits are little-endian.
//
//	run     = segment... segment_offset:u64...
//	segment = (bucket_offset:u32 checksum:u32)... end_offset:u32 bucket...
//	bucket  = (0... 1 remainder)... 0...
//
// Bucket offsets are relative to their segment. Each read verifies the checksum of its bucket, which
// starts from the bucket's number, so no run is scanned before its first use.
const (
	prefixBits = 48
	// quotientBits is the number of bits of a difference that are coded in unary.
	quotientBits = 6
	// segmentBits bounds the buckets that a runWriter buffers.
	segmentBits = 10

	directoryEntrySize = 8
	// maxUnaryStep is below the 57 bits that loadBits returns.
	maxUnaryStep = 56
)

var (
	littleEndian = binary.LittleEndian
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)

	errDamaged = errors.New("a run of removed keys is missing or damaged")
)

// prefix is the first prefixBits of a key hash.
type prefix = uint64

func getPrefix(keyHash entry.KeyHash) prefix {
	return binary.BigEndian.Uint64(keyHash[:]) >> (64 - prefixBits)
}

// runHeader describes a run. Its file does not repeat it.
type runHeader struct {
	// level is the number of merges that the run's prefixes have been through.
	level      uint8
	bucketBits uint8
	keyCount   uint64
	size       uint64
	// digest is the SHA-256 of the run, and the name of its file.
	digest entry.Hash
}

func chooseBucketBits(keyCount uint64) uint8 {
	return uint8(max(0, bits.Len64(keyCount)-1-quotientBits))
}

func (h *runHeader) getBucketCount() uint64 { return 1 << h.bucketBits }

func (h *runHeader) getBucket(p prefix) uint64 { return p >> (prefixBits - h.bucketBits) }

func (h *runHeader) getBucketStart(bucket uint64) prefix {
	return bucket << (prefixBits - h.bucketBits)
}

func (h *runHeader) getRemainderBits() uint64 {
	return uint64(prefixBits - h.bucketBits - quotientBits)
}

func (h *runHeader) getSegmentCount() uint64 { return max(1, h.getBucketCount()>>segmentBits) }

// computeChecksum is not 0 for an empty bucket, so a zeroed directory does not verify.
func computeChecksum(bucket uint64, data []byte) uint32 {
	return crc32.Update(^uint32(bucket), castagnoli, data)
}

// run is an immutable run in a mapped file or on the heap. The garbage collector unmaps it.
type run struct {
	runHeader
	// data is nil if the run's file is missing or has another size.
	data      []byte
	isDamaged atomic.Bool
	// onDamage is called after a read has set isDamaged.
	onDamage func()
}

// reportDamage returns errDamaged.
func (r *run) reportDamage() error {
	r.isDamaged.Store(true)
	r.onDamage()
	return errDamaged
}

// readData calls read, the only function that may access r.data. A file that is truncated or unreadable
// while it is mapped raises a fault, and a damaged offset is out of range. Both mark r as damaged.
func (r *run) readData(read func() (isIntact bool)) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if recover() != nil || err != nil {
			err = r.reportDamage()
		}
		runtime.KeepAlive(r)
	}()
	if !read() {
		return errDamaged
	}
	return nil
}

// scanBucket returns the first prefix of a bucket that is at least limit, or endOfRun. It appends the earlier ones to output, unless that is nil.
func (r *run) scanBucket(bucket uint64, limit prefix, output *[]prefix) (found prefix, err error) {
	found = endOfRun
	err = r.readData(func() bool {
		segment := r.data[littleEndian.Uint64(r.data[r.size-8*(r.getSegmentCount()-bucket>>segmentBits):]):]
		directoryEntry := segment[bucket%(1<<segmentBits)*directoryEntrySize:]
		start, end := littleEndian.Uint32(directoryEntry), littleEndian.Uint32(directoryEntry[directoryEntrySize:])
		if computeChecksum(bucket, segment[start:end]) != littleEndian.Uint32(directoryEntry[4:]) {
			return false
		}
		// The segment offsets follow the last bucket, so loadBits stays within data.
		data, bitCount, remainderBits := segment[start:], 8*uint64(end-start), r.getRemainderBits()
		for offset, value := uint64(0), r.getBucketStart(bucket); offset+remainderBits < bitCount; {
			quotient := uint64(bits.TrailingZeros64(loadBits(data, offset) | 1<<maxUnaryStep))
			if offset, value = offset+quotient, value+quotient<<remainderBits; quotient == maxUnaryStep {
				continue
			}
			value += loadBits(data, offset+1) & (1<<remainderBits - 1)
			if offset += 1 + remainderBits; value >= limit {
				found = value
				break
			} else if output != nil {
				*output = append(*output, value)
			}
		}
		return true
	})
	return found, err
}

func loadBits(data []byte, offset uint64) uint64 {
	return littleEndian.Uint64(data[offset/8:]) >> (offset % 8)
}

func (r *run) hasPrefix(p prefix) (bool, error) {
	found, err := r.scanBucket(r.getBucket(p), p, nil)
	return found == p, err
}

// endOfRun is above every prefix.
const endOfRun = prefix(1) << prefixBits

// runCursor reads a run in order.
type runCursor struct {
	run        *run
	nextBucket uint64
	buffer     []prefix
	// unread is the rest of buffer.
	unread []prefix
}

// fillBuffer reads buckets until unread has a prefix, which is endOfRun after the last one.
func (c *runCursor) fillBuffer() (err error) {
	for ; len(c.unread) == 0 && err == nil; c.nextBucket++ {
		if c.buffer = c.buffer[:0]; c.nextBucket < c.run.getBucketCount() {
			_, err = c.run.scanBucket(c.nextBucket, endOfRun, &c.buffer)
		} else {
			c.buffer = append(c.buffer, endOfRun)
		}
		c.unread = c.buffer
	}
	return err
}
