package storage

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// ArchiveDirectory, under a store's directory, holds the files that a Reference names.
const ArchiveDirectory = "archive"

// referenceSignerNumber marks a frame whose data is the file (8), offset (4), length (4) and checksum (4) of its entry.
const referenceSignerNumber = maxSignerCount + 1

// Reference locates a durable copy of a record's data, which the segment then leaves out.
type Reference struct {
	File   uint64
	Offset int64 // 0 if there is no copy
}

func (c *segmentCodec) appendReferenceSlot(buffer []byte, record *Record) []byte {
	data := binary.BigEndian.AppendUint64(make([]byte, 0, 20), record.Reference.File)
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(record.Reference.Offset)), uint32(len(record.Data)))
	data = binary.BigEndian.AppendUint32(data, crc32.Checksum(record.Data, castagnoli))
	return c.appendFrame(buffer, &entry.Record{Position: record.Position, Timestamp: record.Timestamp, Data: data}, frameFormat{isRejected: record.Rejected, isReference: true})
}

// readReferences replaces the references in batch by their entries, with one read for adjacent ones.
func (f *logFiles) readReferences(batch *readBatch) error {
	var window []byte
	var windowFile uint64
	var windowStart int
	for i := range batch.records {
		stored := &batch.records[i]
		if !stored.isReference {
			continue
		}
		order, reference := binary.BigEndian, stored.Data
		file, offset, length := order.Uint64(reference), int(order.Uint32(reference[8:])), int(order.Uint32(reference[12:]))
		if file != windowFile || offset < windowStart || offset+length > windowStart+len(window) {
			window, windowFile, windowStart = make([]byte, max(length, min(64<<10, length*(len(batch.records)-i)))), file, offset
			if err := readOrZero(f.files, ArchiveDirectory+"/"+fileutil.FormatID(file), window, int64(offset)); err != nil {
				return err
			}
		}
		stored.Data, stored.isReference, stored.wasReference = window[offset-windowStart:][:length], false, true
		if crc32.Checksum(stored.Data, castagnoli) != order.Uint32(reference[16:]) {
			*stored = storedRecord{Record: entry.Record{Position: stored.Position}, row: stored.row, slot: stored.slot}
		}
	}
	return nil
}

// ResolveReferences rewrites every segment of the open shards that refers to the archive.
func (s *Store) ResolveReferences(ctx context.Context) error {
	s.mutex.Lock()
	shards := slices.Collect(maps.Values(s.shards))
	s.mutex.Unlock()
	for _, shard := range shards {
		if shard == nil {
			continue
		}
		log, prefix := shard.getLogs()
		for _, current := range []*recordLog{log, prefix} {
			if current != nil {
				if err := current.resolveReferences(ctx); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (l *recordLog) resolveReferences(ctx context.Context) error {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	if err := l.writeBuffer(false); err != nil {
		return err
	}
	last := l.getWrittenPosition()
	l.releaseWrittenChunks(0)
	for next := max(l.base, l.resolvedPosition) + 1; next <= last; next = l.getSegment(next).last + 1 {
		_, err := l.rewriteSegment(ctx, l.getSegment(next), func(output *chunk, stored *storedRecord) error {
			copySlot(&l.codec, output, stored)
			return nil
		})
		if err != nil {
			return err
		}
	}
	l.resolvedPosition = last
	return nil
}
