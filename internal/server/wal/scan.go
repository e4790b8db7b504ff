package wal

import (
	"fmt"
	"slices"
)

// CorruptionError reports damage to data that had been synced.
type CorruptionError struct {
	File   string
	Offset int64
	Reason string
}

// Error names the file, the offset and the reason.
func (e *CorruptionError) Error() string {
	return fmt.Sprintf("write-ahead log file %s is corrupt at offset %d: %s", e.File, e.Offset, e.Reason)
}

// ReplayFunc receives each record of a log in order. It may keep record.Data, which shares its
// memory with the rest of the record's file. An error stops the replay and is returned as it is.
type ReplayFunc func(sequence uint64, record Record) error

// Report describes a log as it was found on disk.
type Report struct {
	Marker MarkerState
	// FirstSequence and LastSequence are the inclusive range of the records. LastSequence is 0 if
	// the log has never held a record.
	FirstSequence, LastSequence uint64
	// Bytes leaves out preallocated space.
	Bytes int64
	// HasEarlierVersion is set if the last batch has an earlier format version, which an earlier release would open.
	HasEarlierVersion bool
	// HasTornTail is set if the header of an incomplete batch follows the last complete one.
	HasTornTail bool
	// Damage describes the last synced batch that is damaged or missing, or is nil. The replay
	// resumed at, or ended before, the record ResumedSequence.
	Damage          *CorruptionError
	ResumedSequence uint64
}

// Check verifies the log in directory without changing it or the marker. It returns a
// *CorruptionError for damage below the last synced offset. replay may be nil, and markerPath may
// be empty. No process may have the log open.
func Check(directory, markerPath string, replay ReplayFunc) (Report, error) {
	scan, err := scanLog(systemDisk(directory), markerPath, replay)
	if err != nil {
		return Report{}, err
	}
	if scan.report.Damage != nil {
		return scan.report, scan.report.Damage
	}
	return scan.report, nil
}

// scanner follows the ascending batch numbers through a log's files.
type scanner struct {
	disk   disk
	replay ReplayFunc

	report        Report
	files         []*logFile  // the files that hold batches, oldest first
	unusedFiles   []fileName  // preallocated or recycled, without a complete batch
	last          batchHeader // zero if there is no batch
	lastBytes     []byte      // the last batch, without padding
	previousToken uint64
	// firstBatchNumber is that of the oldest intact batch.
	firstBatchNumber uint64
	// marked is the batch that the marker names, and hasMarkedBatch is set if the log holds it.
	marked         markedBatch
	hasMarkedBatch bool
	// later is the header with the highest batch number that is not part of the series.
	later batchHeader
}

func scanLog(d disk, markerPath string, replay ReplayFunc) (*scanner, error) {
	entries, err := d.listFiles()
	if err != nil {
		return nil, err
	}
	slices.Sort(entries)
	var names []fileName
	for _, entry := range entries {
		if name, ok := parseFileName(entry); ok {
			names = append(names, name)
		}
	}
	if len(names) > 0 && names[0].logID != names[len(names)-1].logID {
		return nil, &CorruptionError{File: names[0].String(), Reason: "the directory also holds " + names[len(names)-1].String() + ", from another log; keep the files of one log, or empty the data directory"}
	}
	s := &scanner{disk: d, replay: replay, report: Report{FirstSequence: 1}}
	if s.marked, err = readMarker(markerPath); err != nil {
		return nil, err
	}
	for _, name := range names {
		if err := s.scanFile(name); err != nil {
			return nil, err
		}
	}
	s.checkEnds(names)
	s.report.Marker = s.compareMarker()
	return s, nil
}

func (s *scanner) scanFile(name fileName) error {
	content, err := s.disk.readFile(name.String())
	if err != nil {
		return err
	}
	file := &logFile{name: name, size: int64(len(content))}
	for offset := int64(0); offset < file.size; {
		header, ok := decodeBatchHeader(content, name, offset)
		if !ok {
			offset += blockSize
			continue
		}
		if header.version < minFormatVersion || header.version > formatVersion {
			return fmt.Errorf("write-ahead log file %s has format version %d, but this build reads versions %d to %d: run the release that wrote it", name, header.version, minFormatVersion, formatVersion)
		}
		payload, ok := header.getPayload(content)
		if !ok || header.batchNumber <= s.last.batchNumber {
			if header.batchNumber > s.later.batchNumber {
				s.later = header
			}
			offset += blockSize
			continue
		}
		if offset != file.endOffset || s.last.batchNumber != 0 && header.batchNumber != s.last.batchNumber+1 {
			s.recordDamage(name, file.endOffset, header.firstSequence, fmt.Sprintf("batch %d is damaged or missing", header.batchNumber-1))
		}
		if err := s.replayBatch(name, header, payload); err != nil {
			return err
		}
		s.lastBytes = content[offset : offset+batchHeaderSize+header.payloadSize]
		offset = header.getEndOffset()
		file.endOffset, file.nextSequence = offset, s.report.LastSequence+1
	}
	if file.endOffset == 0 {
		s.unusedFiles = append(s.unusedFiles, name)
		return nil
	}
	s.files = append(s.files, file)
	s.report.Bytes += file.endOffset
	return nil
}

func (s *scanner) replayBatch(name fileName, header batchHeader, payload []byte) error {
	if s.last.batchNumber == 0 {
		s.report.FirstSequence, s.firstBatchNumber = header.firstSequence, header.batchNumber
	}
	s.hasMarkedBatch = s.hasMarkedBatch || header.token == s.marked.token
	for i := range uint64(header.recordCount) {
		record, rest, ok := decodeRecord(payload)
		if !ok {
			return &CorruptionError{name.String(), header.offset, fmt.Sprintf("record %d of %d overruns its batch", i+1, header.recordCount)}
		}
		if s.replay != nil {
			if err := s.replay(header.firstSequence+i, record); err != nil {
				return err
			}
		}
		payload = rest
	}
	s.previousToken, s.last = s.last.token, header
	s.report.HasEarlierVersion = header.version < formatVersion
	s.report.LastSequence = header.firstSequence + uint64(header.recordCount) - 1
	return nil
}

func (s *scanner) recordDamage(name fileName, offset int64, resumedSequence uint64, reason string) {
	s.report.Damage, s.report.ResumedSequence = &CorruptionError{name.String(), offset, reason}, resumedSequence
}

// checkEnds records a synced batch that is missing before or after those that were read.
func (s *scanner) checkEnds(names []fileName) {
	expectedBatch := s.last.batchNumber + 1
	s.report.HasTornTail = s.later.batchNumber == expectedBatch
	switch {
	case s.later.batchNumber > expectedBatch:
		file := &logFile{name: names[0]}
		if len(s.files) > 0 {
			file = s.files[len(s.files)-1]
		}
		s.recordDamage(file.name, file.endOffset, s.report.LastSequence+1, fmt.Sprintf(
			"batch %d is damaged or missing, although the log was synced up to offset %d of %s",
			expectedBatch, s.later.offset, fileName{file.name.logID, s.later.fileNumber}))
	case s.report.Damage == nil && len(s.files) > 0 && s.files[0].name.number > s.last.firstFile:
		s.recordDamage(fileName{names[0].logID, s.last.firstFile}, 0, s.report.FirstSequence, "the oldest file is damaged or missing")
	}
}
