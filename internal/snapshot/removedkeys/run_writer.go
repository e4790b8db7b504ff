package removedkeys

import (
	"context"
	"io"
)

// prefixesPerYield is about 100 µs of a merge.
const prefixesPerYield = 4096

// runWriter encodes ascending, distinct prefixes as a run.
type runWriter struct {
	header runHeader
	output io.Writer
	err    error

	// bucket is the open one. previous is its last prefix, or else its start.
	bucket      uint64
	bucketStart int
	previous    prefix
	// directory and buckets are those of the open segment.
	directory, buckets []byte
	// pendingBits holds the pendingCount bits that follow buckets.
	pendingBits, pendingCount uint64
	segmentOffsets            []byte
}

// appendBits takes at most maxUnaryStep bits.
func (w *runWriter) appendBits(value, bitCount uint64) {
	w.pendingBits |= value << w.pendingCount
	w.pendingCount += bitCount
	byteCount := w.pendingCount / 8
	w.buckets = littleEndian.AppendUint64(w.buckets, w.pendingBits)[:len(w.buckets)+int(byteCount)]
	w.pendingBits, w.pendingCount = w.pendingBits>>(8*byteCount), w.pendingCount%8
}

func (w *runWriter) addPrefix(p prefix) {
	for w.bucket < w.header.getBucket(p) {
		w.closeBucket()
	}
	remainderBits, difference := w.header.getRemainderBits(), p-w.previous
	quotient := difference >> remainderBits
	if quotient >= maxUnaryStep {
		w.appendBits(0, maxUnaryStep)
		quotient -= maxUnaryStep
	}
	w.appendBits(1<<quotient, quotient+1)
	w.appendBits(difference&(1<<remainderBits-1), remainderBits)
	w.previous = p
	w.header.keyCount++
}

func (w *runWriter) closeBucket() {
	w.appendBits(0, (8-w.pendingCount)%8)
	directorySize := int(min(w.header.getBucketCount(), 1<<segmentBits))*directoryEntrySize + 4
	w.directory = littleEndian.AppendUint32(w.directory, uint32(directorySize+w.bucketStart))
	w.directory = littleEndian.AppendUint32(w.directory, computeChecksum(w.bucket, w.buckets[w.bucketStart:]))
	if len(w.directory)+4 == directorySize {
		w.segmentOffsets = littleEndian.AppendUint64(w.segmentOffsets, w.header.size)
		w.writeBytes(littleEndian.AppendUint32(w.directory, uint32(directorySize+len(w.buckets))))
		w.writeBytes(w.buckets)
		w.directory, w.buckets = w.directory[:0], w.buckets[:0]
	}
	w.bucket++
	w.bucketStart, w.previous = len(w.buckets), w.header.getBucketStart(w.bucket)
}

func (w *runWriter) writeBytes(data []byte) {
	if w.header.size += uint64(len(data)); w.err == nil {
		_, w.err = w.output.Write(data)
	}
}

// finishRun returns the run's header without its digest.
func (w *runWriter) finishRun() (runHeader, error) {
	for w.bucket < w.header.getBucketCount() {
		w.closeBucket()
	}
	w.writeBytes(w.segmentOffsets)
	return w.header, w.err
}

// writeSealedRun encodes ascending, distinct prefixes as a run of level 0.
func writeSealedRun(output io.Writer, prefixes []prefix) (runHeader, error) {
	writer := runWriter{header: runHeader{bucketBits: chooseBucketBits(uint64(len(prefixes)))}, output: output}
	for _, p := range prefixes {
		writer.addPrefix(p)
	}
	return writer.finishRun()
}

// writeMergedRun encodes the union of inputs, which have one level, as a run of the next.
func writeMergedRun(ctx context.Context, output io.Writer, inputs []*run, yield func()) (runHeader, error) {
	var keyCount uint64
	cursors := make([]runCursor, len(inputs))
	for index, input := range inputs {
		keyCount, cursors[index].run = keyCount+input.keyCount, input
		if err := cursors[index].fillBuffer(); err != nil {
			return runHeader{}, err
		}
	}
	writer := runWriter{header: runHeader{level: inputs[0].level + 1, bucketBits: chooseBucketBits(keyCount)}, output: output}
	for writer.err == nil {
		lowest := endOfRun
		for index := range cursors {
			lowest = min(lowest, cursors[index].unread[0])
		}
		if lowest == endOfRun {
			return writer.finishRun()
		}
		writer.addPrefix(lowest)
		for index := range cursors {
			cursor, consumedCount := &cursors[index], 0
			if cursor.unread[0] == lowest {
				consumedCount = 1
			}
			if cursor.unread = cursor.unread[consumedCount:]; len(cursor.unread) == 0 {
				if err := cursor.fillBuffer(); err != nil {
					return runHeader{}, err
				}
			}
		}
		if writer.header.keyCount%prefixesPerYield == 0 {
			if yield(); ctx.Err() != nil {
				return runHeader{}, ctx.Err()
			}
		}
	}
	return runHeader{}, writer.err
}
