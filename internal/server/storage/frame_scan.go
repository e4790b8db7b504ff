package storage

import (
	"bytes"
	"context"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// scanFrames returns a page of the local records from position from on, and none after to, whose frames are
// intact even if their rows are not. The page is empty if it finds no such frame at from. It may hold
// erased bodies, so only a repair may use it.
func (l *recordLog) scanFrames(ctx context.Context, from, to uint64) (page []byte, _ error) {
	l.fileMutex.RLock()
	defer l.fileMutex.RUnlock()
	source := l.getSegment(from)
	if to = min(to, source.last, l.getWrittenPosition()); to < from {
		return nil, nil
	}
	// previousRows[i] is the row before position source.first+i.
	previousRows, err := l.readRows([]row{{slotEnd: headerBytes}}, source, source.first, to)
	if err != nil {
		return nil, err
	}
	position := from
	for previousRows[position-source.first].isDamaged() {
		position--
	}
	scanner := frameScanner{log: &l.logFiles, source: source}
	for ; position <= to && len(page) < maxBatchBytes && ctx.Err() == nil; position++ {
		if previous := previousRows[position-source.first]; !previous.isDamaged() {
			scanner.offset = previous.slotEnd
		}
		stored, err := scanner.readFrame(position)
		if stored == nil && err == nil && position < from {
			// Neither this frame nor its row locates the next frame.
			position++
			stored, err = scanner.searchFrame(ctx, position)
		}
		if err != nil {
			return nil, err
		}
		if stored == nil || position >= from && FindCitedPosition(stored.Data) == foreignTombstone {
			break
		}
		if position >= from {
			page = entry.AppendRecord(page, stored.Record)
		}
	}
	return page, ctx.Err()
}

// frameScanner reads consecutive frames of a records file without its table.
type frameScanner struct {
	log    *logFiles
	source segment
	// offset is where the next frame starts, or the zeros that precede it.
	offset int64
	// buffer holds the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	batch        readBatch
}

// readFrame returns the frame at s.offset and advances past it, or returns nil if none there has the
// checksum of position. The result is valid until the next call.
func (s *frameScanner) readFrame(position uint64) (*storedRecord, error) {
	window, err := s.readWindow()
	if err != nil {
		return nil, err
	}
	zeroCount := len(window) - len(bytes.TrimLeft(window, "\x00"))
	// The frame's checksum may start with zeros.
	for start := zeroCount; start >= max(0, zeroCount-checksumBytes); start-- {
		if stored, err := s.readFrameAt(position, window, start); stored != nil || err != nil {
			return stored, err
		}
	}
	return nil, nil
}

// searchFrame is readFrame for the frame that follows a damaged slot at s.offset.
func (s *frameScanner) searchFrame(ctx context.Context, position uint64) (stored *storedRecord, _ error) {
	window, err := s.readWindow()
	for start := 0; start <= maxSlotBytes && stored == nil && err == nil && ctx.Err() == nil; start++ {
		stored, err = s.readFrameAt(position, window, start)
	}
	return stored, err
}

// readWindow returns the file's bytes from s.offset on, padded with zeros.
func (s *frameScanner) readWindow() ([]byte, error) {
	const windowBytes = 2 * maxSlotBytes // the rest of one slot, and the next slot
	if s.offset < s.bufferOffset || s.offset+windowBytes > s.bufferOffset+int64(len(s.buffer)) {
		s.buffer, s.bufferOffset = make([]byte, windowBytes+maxBatchBytes), s.offset
		if err := readOrZero(s.log.files, s.source.name+recordsSuffix, s.buffer, s.offset); err != nil {
			return nil, err
		}
	}
	return s.buffer[s.offset-s.bufferOffset:], nil
}

// readFrameAt is readFrame for a frame at window[start:].
func (s *frameScanner) readFrameAt(position uint64, window []byte, start int) (*storedRecord, error) {
	s.batch.records = append(s.batch.records[:0], storedRecord{Record: entry.Record{Position: position}, slot: window[start:]})
	stored := &s.batch.records[0]
	stored.parseFrame()
	firstNumber, err := s.log.readSigners(&s.batch, s.source)
	if err != nil {
		return nil, err
	}
	if s.log.codec.verifyFrames(&s.batch, s.batch.signers, firstNumber); !stored.isIntact() {
		return nil, nil
	}
	s.offset += int64(start + stored.frameBytes)
	return stored, nil
}
