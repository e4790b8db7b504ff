package storage

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// These are values of frameScanner.starts.
const (
	unknownStart = 0
	missingFrame = -1
)

// frameScanner finds the intact frames of one segment, whichever of its rows are damaged or missing.
type frameScanner struct {
	log    *logFiles
	source segment
	// rows[i] is the row of position source.first+i.
	rows []row
	// starts[i] is the offset of that position's frame, or of the zeros before it.
	starts    []int64
	signers   []byte
	fileBytes int64
	// frameEnd is the offset after the last frame that was read.
	frameEnd int64
	// buffer holds the file's bytes from bufferOffset on.
	buffer       []byte
	bufferOffset int64
	batch        readBatch
}

func (f *logFiles) newFrameScanner(source segment) (_ *frameScanner, err error) {
	s := &frameScanner{log: f, source: source, starts: []int64{headerBytes}}
	if s.rows, err = f.readRows(nil, source, source.first, source.last); err != nil {
		return nil, err
	}
	for _, value := range s.rows {
		s.starts = append(s.starts, value.slotEnd)
	}
	if s.fileBytes, err = getFileSize(f.files, source.name+recordsSuffix); err != nil {
		return nil, err
	}
	signersBytes, err := getFileSize(f.files, source.name+signersSuffix)
	if err != nil {
		return nil, err
	}
	s.signers = make([]byte, min(signersBytes, maxSignerCount*signerBytes))
	return s, readOrZero(f.files, source.name+signersSuffix, s.signers, 0)
}

// getFileSize returns 0 for a missing file.
func getFileSize(files FileStore, name string) (int64, error) {
	file, err := files.OpenForRead(name)
	if isDataLoss(err) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.GetSize()
}

// readFrame returns the intact frame of position, or nil. The result is valid until the next call.
func (s *frameScanner) readFrame(position uint64) (*storedRecord, error) {
	target := int(position - s.source.first)
	i := target
	for s.starts[i] == unknownStart {
		i--
	}
	for ; ; i++ {
		stored, err := s.readLocatedFrame(i)
		if stored == nil && err == nil && i > 0 && s.rows[i-1].isDamaged() && s.starts[i] != missingFrame {
			// The damage may be in the zeros before the frame.
			if err = s.locateFrameFrom(i, s.starts[i]); err == nil {
				stored, err = s.readLocatedFrame(i)
			}
		}
		if err == nil && s.starts[i+1] == unknownStart {
			if stored != nil {
				s.starts[i+1] = s.frameEnd
			} else {
				err = s.locateFrameFrom(i+1, s.starts[i])
			}
		}
		if err != nil || i == target {
			return stored, err
		}
	}
}

// readLocatedFrame is readFrame for an index whose start is not unknownStart.
func (s *frameScanner) readLocatedFrame(index int) (*storedRecord, error) {
	if s.starts[index] == missingFrame {
		return nil, nil
	}
	window, err := s.readWindow(s.starts[index])
	if next := s.starts[index+1] - s.starts[index]; !s.rows[index].isDamaged() && next >= 0 {
		window = window[:min(next, int64(len(window)))]
	}
	zeroCount := len(window) - len(bytes.TrimLeft(window, "\x00"))
	// The frame's checksum may start with zeros.
	for start := zeroCount; start >= max(0, zeroCount-checksumBytes) && err == nil; start-- {
		stored := s.parseFrame(window[start:])
		if stored == nil {
			continue
		}
		stored.Position = s.source.first + uint64(index)
		if s.log.codec.verifyFrames(&s.batch, s.signers, 1); stored.isIntact() {
			s.frameEnd = s.starts[index] + int64(start+stored.frameBytes)
			return stored, nil
		}
	}
	return nil, err
}

// parseFrame makes the unverified frame at the start of data the only record of s.batch, and returns it, or nil.
func (s *frameScanner) parseFrame(data []byte) *storedRecord {
	s.batch.records = append(s.batch.records[:0], storedRecord{slot: data})
	stored := &s.batch.records[0]
	if stored.parseFrame(); !stored.isIntact() || stored.signerNumber*signerBytes > len(s.signers) {
		return nil
	}
	return stored
}

// locateFrameFrom searches, from startOffset on, the first intact frame from index on, which no row
// locates, and marks those before it as missing. It stops at the next frame that a row locates.
func (s *frameScanner) locateFrameFrom(index int, startOffset int64) error {
	next, endOffset := index+1, s.fileBytes
	for next < len(s.starts) && s.starts[next] == unknownStart {
		next++
	}
	if next < len(s.starts) {
		endOffset = min(endOffset, s.starts[next])
	}
	for offset := startOffset; offset < endOffset; offset++ {
		window, err := s.readWindow(offset)
		if err != nil {
			return err
		}
		if found := s.findFrameIndex(window); found >= int64(index) && found < int64(min(next, len(s.rows))) {
			next = int(found)
			s.starts[next] = offset
			break
		}
	}
	for i := index; i < next; i++ {
		s.starts[i] = missingFrame
	}
	return nil
}

// findFrameIndex returns the index of the only position at which the frame at the start of data would pass
// its checksum, or -1 if data starts with no frame of an entry.
func (s *frameScanner) findFrameIndex(data []byte) int64 {
	stored := s.parseFrame(data)
	if stored == nil || len(stored.Data) == 0 || stored.Data[0] != entry.FormatVersion {
		return -1
	}
	key := s.signers[max(stored.signerNumber-1, 0)*signerBytes : stored.signerNumber*signerBytes]
	seed := reverseChecksum(reverseChecksum(binary.BigEndian.Uint32(data), key), data[checksumBytes:stored.frameBytes])
	return int64((seed ^ binary.BigEndian.Uint32(s.log.codec.shardID[:])) - uint32(s.source.first))
}

// getChecksumIndexes maps the high byte of each element of castagnoli, which is unique, to its index.
var getChecksumIndexes = sync.OnceValue(func() *[256]byte {
	var indexes [256]byte
	for index, value := range castagnoli {
		indexes[value>>24] = byte(index)
	}
	return &indexes
})

// reverseChecksum returns the seed from which crc32.Update of data gives checksum.
func reverseChecksum(checksum uint32, data []byte) uint32 {
	indexes, state := getChecksumIndexes(), ^checksum
	for _, value := range slices.Backward(data) {
		index := indexes[state>>24]
		state = (state^castagnoli[index])<<8 | uint32(index^value)
	}
	return ^state
}

// readWindow returns the file's bytes from offset on: the rest of one slot and the next slot, unless the file ends earlier.
func (s *frameScanner) readWindow(offset int64) ([]byte, error) {
	end := min(offset+2*maxSlotBytes, s.fileBytes)
	if end <= offset {
		return nil, nil
	}
	if offset < s.bufferOffset || end > s.bufferOffset+int64(len(s.buffer)) {
		buffer := make([]byte, min(end+maxBatchBytes, s.fileBytes)-offset)
		if err := readOrZero(s.log.files, s.source.name+recordsSuffix, buffer, offset); err != nil {
			return nil, err
		}
		s.buffer, s.bufferOffset = buffer, offset
	}
	return s.buffer[offset-s.bufferOffset:], nil
}

// findLastPosition returns the last position that has an intact row or frame, or 0.
func (s *frameScanner) findLastPosition() (uint64, error) {
	for position := s.source.last; position >= s.source.first; position-- {
		if !s.rows[position-s.source.first].isDamaged() {
			return position, nil
		}
		if stored, err := s.readFrame(position); stored != nil || err != nil {
			return position, err
		}
	}
	return 0, nil
}

// frameFinder is frameScanner.readFrame for all segments of a log.
type frameFinder struct {
	log     *logFiles
	scanner *frameScanner
}

func (f *frameFinder) findFrame(position uint64) (*storedRecord, error) {
	if f.scanner == nil || position < f.scanner.source.first || position > f.scanner.source.last {
		scanner, err := f.log.newFrameScanner(f.log.getSegment(position))
		if err != nil {
			return nil, err
		}
		f.scanner = scanner
	}
	return f.scanner.readFrame(position)
}

// copySlot is logFiles.copySlot that also keeps a frame which no row locates. A damaged row stays damaged.
func (f *frameFinder) copySlot(output *chunk, stored *storedRecord) error {
	if stored.slot != nil || stored.readErr != nil {
		return f.log.copySlot(output, stored)
	}
	found, err := f.findFrame(stored.Position)
	if found != nil {
		output.slots = f.log.codec.appendRewrittenSlot(output.slots, &found.Record, found.isRejected, 0)
	}
	output.finishSlot(stored.chainHash)
	return err
}
