package storage

import (
	"context"
	"io"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

// maxSignerFetchCount bounds the records that are fetched to find one public key.
const maxSignerFetchCount = 8

// addSignerFallback returns a source for a repair that also has the records that source lacks, if only their
// public key is damaged in l. Like those of source, they are unverified.
func (l *recordLog) addSignerFallback(source batch.PageSource) batch.PageSource {
	return func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		err := source(ctx, from, to, accept)
		if err != nil {
			if record, isRebuilt := l.rebuildWithFetchedSigner(ctx, source, from); isRebuilt {
				return accept(batch.Page{FirstPosition: from, Records: entry.AppendRecord(nil, record)})
			}
		}
		return err
	}
}

// rebuildWithFetchedSigner returns the record of the damaged frame at position, if that passes its
// checksum with the public key of another record in source.
func (l *recordLog) rebuildWithFetchedSigner(ctx context.Context, source batch.PageSource, position uint64) (_ entry.Record, isRebuilt bool) {
	if l.isEvicted(position) {
		return entry.Record{}, false
	}
	var frame storedRecord
	if err := l.scanBatchesAsOf(0, position, position, func(read *readBatch) error {
		if stored := &read.records[0]; !stored.isIntact() {
			frame.Position, frame.slot = position, slices.Clone(stored.slot)
			frame.parseFrame()
		}
		return nil
	}); err != nil || frame.signerNumber == 0 {
		return entry.Record{}, false
	}
	for _, other := range l.listPositionsWithSameSigner(ctx, &frame) {
		records, err := source.FetchRecords(ctx, other, other)
		if err != nil || getSignerOffset(records[0].Data) < 0 {
			continue
		}
		key, checked := records[0].Data[getSignerOffset(records[0].Data):][:signerBytes], readBatch{records: []storedRecord{frame}}
		if l.codec.verifyFrames(&checked, key, frame.signerNumber); checked.records[0].isIntact() {
			return checked.records[0].Record, true
		}
	}
	return entry.Record{}, false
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
