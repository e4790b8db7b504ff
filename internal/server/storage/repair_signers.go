package storage

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"iter"
	"math"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/index"
)

// maxSignerFetchCount bounds the records that are fetched to find one public key.
const maxSignerFetchCount = 8

// addSignerFallback returns a source for a repair that also has the records that source lacks, if only their
// public key is damaged in l. Like those of source, they are unverified. searchesAuthority also takes that key from
// l's own records. A recovery uses a SignerFinder instead, because this result changes as those are repaired, and its plan is final.
func (l *recordLog) addSignerFallback(source batch.PageSource, searchesAuthority bool) batch.PageSource {
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		err := source(ctx, from, to, accept)
		if err == nil {
			return nil
		}
		frame := l.findDamagedFrame(from)
		if frame.signerNumber == 0 {
			return err
		}
		others := l.listPositionsWithSameSigner(ctx, &frame)
		record, isRebuilt := l.rebuildWithFetchedSigner(ctx, source, &frame, others)
		// An intact record with the same signer number shows that the damage is not in the key.
		if !isRebuilt && searchesAuthority && !slices.ContainsFunc(others, func(other uint64) bool { _, err := l.getRecord(other); return err == nil }) {
			record, isRebuilt = l.codec.searchSigner(&frame, l.scanAuthorityOf(ctx, &frame))
		}
		if !isRebuilt {
			return err
		}
		return accept(batch.Page{FirstPosition: from, Records: entry.AppendRecord(nil, record)})
	}
}

// findDamagedFrame returns the parsed, unverified frame at position if that is local and fails its checksum, or else the zero value.
func (l *recordLog) findDamagedFrame(position uint64) (frame storedRecord) {
	if l.isEvicted(position) {
		return frame
	}
	_ = l.scanBatchesAsOf(0, position, position, func(read *readBatch) error {
		if stored := &read.records[0]; !stored.isIntact() {
			frame.Position, frame.slot = position, slices.Clone(stored.slot)
			frame.parseFrame()
		}
		return nil
	})
	return frame
}

// rebuildWithFetchedSigner returns the record of frame, if that passes its checksum with the public key of
// source's record at one of positions.
func (l *recordLog) rebuildWithFetchedSigner(ctx context.Context, source batch.PageSource, frame *storedRecord, positions []uint64) (_ entry.Record, isRebuilt bool) {
	for _, other := range positions {
		records, err := source.FetchRecords(ctx, other, other)
		if err != nil || getSignerOffset(records[0].Data) < 0 {
			continue
		}
		if record, isIntact := l.codec.completeFrame(frame, records[0].Data[getSignerOffset(records[0].Data):][:signerBytes]); isIntact {
			return record, true
		}
	}
	return entry.Record{}, false
}

// searchSigner is completeFrame for the public keys in entries.
// Each kind encodes those as plain bytes, so it tries every offset.
func (c *segmentCodec) searchSigner(frame *storedRecord, entries iter.Seq[[]byte]) (_ entry.Record, isRebuilt bool) {
	checksumWithoutKey, expectedChecksum := c.computeFrameChecksum(frame.Position, frame.slot[:frame.frameBytes], nil), binary.BigEndian.Uint32(frame.slot)
	for data := range entries {
		for ; len(data) >= signerBytes; data = data[1:] {
			if crc32.Update(checksumWithoutKey, castagnoli, data[:signerBytes]) == expectedChecksum {
				return c.completeFrame(frame, data[:signerBytes])
			}
		}
	}
	return entry.Record{}, false
}

// completeFrame returns the record of a parsed frame, if that passes its checksum with key.
func (c *segmentCodec) completeFrame(frame *storedRecord, key []byte) (_ entry.Record, isIntact bool) {
	checked := readBatch{records: []storedRecord{*frame}}
	c.verifyFrames(&checked, key, frame.signerNumber)
	return checked.records[0].Record, checked.records[0].isIntact()
}

// scanAuthorityOf yields the entries that may name the signer of frame: itself, its grant, the genesis, and
// the earlier rotations and imports. It skips those that it cannot read.
func (l *recordLog) scanAuthorityOf(ctx context.Context, frame *storedRecord) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		yieldRecords := func(positions ...uint64) bool {
			for _, position := range slices.Backward(positions) {
				if record, err := l.getRecord(position); err == nil && (l.throttle(ctx, len(record.Data)) != nil || !yield(record.Data)) {
					return false
				}
			}
			return true
		}
		header, _ := entry.DecodeHeader(frame.Data)
		if !yield(frame.Data) || !yieldRecords(entry.GenesisPosition, max(header.Grant, entry.GenesisPosition)) {
			return
		}
		for _, kind := range []entry.Kind{entry.KindRotate, entry.KindInherit} {
			positions, _ := l.findPositions(index.TableKind, makeKindTerm(kind), l.base+1, frame.Position, math.MaxInt)
			if !yieldRecords(positions...) {
				return
			}
		}
	}
}

// listPositionsWithSameSigner returns up to maxSignerFetchCount other positions of frame's segment whose
// frames, damaged or not, have its signer number. A failed read only shortens the result.
func (l *recordLog) listPositionsWithSameSigner(ctx context.Context, frame *storedRecord) (positions []uint64) {
	source := l.getSegment(frame.Position)
	_ = l.scanBatchesAsOf(0, source.first, min(source.last, l.getWrittenPosition()), func(read *readBatch) error {
		for i := range read.records {
			other := storedRecord{slot: read.records[i].slot}
			if other.parseFrame(); other.signerNumber == frame.signerNumber && read.records[i].Position != frame.Position {
				positions = append(positions, read.records[i].Position)
			}
			if len(positions) == maxSignerFetchCount {
				return io.EOF
			}
		}
		return l.throttle(ctx, len(read.slots))
	})
	return positions
}
