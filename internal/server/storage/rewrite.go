package storage

import (
	"context"
	"errors"
	"fmt"
)

// slotRewriter appends the new slot of stored to output and finishes it.
type slotRewriter func(output *chunk, stored *storedRecord) error

// copySlot is the slotRewriter that keeps a record, without the unused end of a
// slot that was erased in place. A damaged record stays damaged. It fails for a slot that was not read.
func (f *logFiles) copySlot(output *chunk, stored *storedRecord) error {
	slot := stored.slot
	if slot == nil {
		return f.newDamageError(stored)
	}
	if stored.isIntact() && len(slot) > stored.frameBytes {
		slot = slot[:min(len(slot), stored.frameBytes+getStubGrowth(stored.Data))]
	}
	output.slots = append(output.slots, slot...)
	output.finishSlot(stored.chainHash)
	return nil
}

// runWithRewriteSpace calls rewrite if a second copy of source leaves keptBytes free beside the other
// rewrites, and otherwise fails with ErrNoSpace. A size that cannot be read prevents nothing.
func (l *recordLog) runWithRewriteSpace(source segment, keptBytes int64, rewrite func() error) error {
	if l.store.options.GetFreeBytes == nil {
		return rewrite()
	}
	wastedBytes, totalBytes, _ := l.measureSlots(source)
	copyBytes := max(totalBytes-wastedBytes, 0)
	claimedBytes := l.store.rewriteBytes.Add(copyBytes)
	defer l.store.rewriteBytes.Add(-copyBytes)
	if freeBytes, err := l.store.options.GetFreeBytes(); err == nil && freeBytes-claimedBytes < keptBytes {
		return fmt.Errorf("a rewrite of %s needs %d bytes, and %d are free: %w", source.name, copyBytes, freeBytes, ErrNoSpace)
	}
	return rewrite()
}

// rewriteSegment atomically replaces the files of source, with rewrite applied to
// every written record, and returns the bytes that it wrote.
// Appends continue meanwhile: only the records written during the copy are
// copied with the writer stopped. The caller holds l.maintenanceMutex.
func (l *recordLog) rewriteSegment(ctx context.Context, source segment, rewrite slotRewriter) (writtenBytes int64, err error) {
	if err := l.removeRewriteFiles(); err != nil {
		return 0, err
	}
	defer func() {
		if err != nil && !errors.Is(err, ErrFailed) {
			err = errors.Join(err, l.removeRewriteFiles())
		}
	}()
	writer, err := l.openSegmentWriter(l.getRewriteSegment(source), source.first-1, 0)
	if err != nil {
		return 0, err
	}
	defer writer.close()
	if err := l.copyRecords(writer, rewrite, func(byteCount int) error { return l.throttle(ctx, byteCount) }); err != nil {
		return 0, err
	}
	isTail := writer.position < source.last
	if isTail {
		if err := writer.sync(); err != nil {
			return 0, err
		}
		l.writeMutex.Lock()
		defer l.writeMutex.Unlock()
		if err := l.syncTail(); err != nil {
			return 0, err
		}
		if err := l.copyRecords(writer, rewrite, func(int) error { return nil }); err != nil {
			return 0, err
		}
	}
	// The new files must be durable under their temporary names before the journal that renames them.
	if err := errors.Join(writer.sync(), syncParent(l.files, source.name)); err != nil {
		return 0, err
	}
	if err := l.commitJournal(journal{Position: source.first}); err != nil {
		return 0, err
	}
	if isTail && writer.position < source.last {
		l.tailSize = writer.size
	} else {
		writer.records.DropCache()
	}
	return writer.size + source.getRowOffset(writer.position+1), nil
}

// copyRecords passes the written records that writer lacks through rewrite.
func (l *recordLog) copyRecords(writer *segmentWriter, rewrite slotRewriter, throttle func(byteCount int) error) error {
	batch, output := readBatchPool.Get().(*readBatch), newLargeChunk(0)
	defer readBatchPool.Put(batch)
	defer output.release()
	for last := min(l.getWrittenPosition(), writer.segment.last); writer.position < last; {
		if err := l.readFiles(batch, writer.position+1, last, maxBatchBytes); err != nil {
			return err
		}
		output.reset(writer.position + 1)
		for i := range batch.records {
			if err := rewrite(output, &batch.records[i]); err != nil {
				return err
			}
		}
		if err := writer.writeChunk(output); err != nil {
			return err
		}
		if err := throttle(len(batch.slots) + len(output.slots)); err != nil {
			return err
		}
	}
	return nil
}
