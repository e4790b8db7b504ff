package removedkeys

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
)

// The journal has a Set's base, and then its later batches. A damaged or incomplete record ends it.
//
//	journal = (body:bytes checksum:u32)...
//	body    = mark:7 position:varint (descriptor in the first record, else prefixes)
const (
	journalName     = "journal"
	nextJournalName = "journal.next"
)

// appendRecord frames content, which is a descriptor or prefixes.
func appendRecord(buffer []byte, mark Mark, position uint64, content []byte) []byte {
	body := append(binary.AppendUvarint(mark[:], position), content...)
	return binary.BigEndian.AppendUint32(codec.AppendBytes(buffer, body), crc32.Checksum(body, castagnoli))
}

func (b *batch) appendRecord(buffer []byte) []byte {
	return appendRecord(buffer, b.mark, b.position, appendPrefixes(nil, b.prefixes))
}

// readJournal returns the journal's base, and its records up to the one with mark. The first has no prefixes.
// If no record has mark, records is nil.
func readJournal(directory string, mark Mark) (base descriptor, records []batch) {
	if directory == "" {
		return base, nil
	}
	// An unreadable journal is an empty one.
	data, _ := os.ReadFile(filepath.Join(directory, journalName))
	for input := codec.NewReader(data); input.HasMore(); {
		encoded := input.ReadBytes()
		if input.ReadUint32() != crc32.Checksum(encoded, castagnoli) || input.GetError() != nil {
			break
		}
		body, record := codec.NewReader(encoded), batch{}
		body.ReadInto(record.mark[:])
		if record.position = body.ReadUvarint(); records == nil {
			base = readDescriptor(&body)
		} else {
			record.prefixes = readPrefixes(&body)
		}
		if body.Finish() != nil {
			break
		} else if records = append(records, record); record.mark == mark {
			return base, records
		}
	}
	return base, nil
}

// IsStored reports whether Open would find the set of rows with mark in directory.
func IsStored(directory string, mark Mark) bool {
	_, records := readJournal(directory, mark)
	return mark == GenesisMark || records != nil
}

// journalBatch writes the last batch of the queue. It requires s.mutex.
func (s *Set) journalBatch(added *batch) {
	if s.journal == nil {
		s.rewriteJournal()
	} else if _, err := s.journal.Write(added.appendRecord(nil)); err != nil {
		s.options.OnWriteError(err)
		s.closeJournal()
	}
}

// rewriteJournal replaces the journal by s.base and s.queue, without a sync. It requires s.mutex.
func (s *Set) rewriteJournal() {
	if s.closeJournal(); s.options.Directory == "" || s.base == nil {
		return
	}
	data := appendRecord(nil, s.baseMark, s.basePosition, s.base.appendDescriptor(nil))
	for index := range s.queue {
		if len(s.queue[index].prefixes) != 0 {
			data = s.queue[index].appendRecord(data)
		}
	}
	nextPath, path := filepath.Join(s.options.Directory, nextJournalName), filepath.Join(s.options.Directory, journalName)
	err := fileutil.RetryInNewDirectory(nextPath, func() error { return os.WriteFile(nextPath, data, 0o600) })
	if err == nil {
		err = os.Rename(nextPath, path)
	}
	if err == nil {
		s.journal, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	}
	if err != nil {
		s.options.OnWriteError(err)
	}
}

func (s *Set) closeJournal() {
	if s.journal != nil {
		s.journal.Close()
		s.journal = nil
	}
}

// syncFiles makes the journal durable. With hasNewRuns, it first rewrites the journal, and then deletes the
// runs that only the previous one listed. It requires s.workLock, so that no run is being created.
func (s *Set) syncFiles(hasNewRuns bool) {
	s.mutex.Lock()
	if hasNewRuns {
		s.rewriteJournal()
	}
	journal, base := s.journal, s.base
	s.mutex.Unlock()
	if journal == nil {
		return
	}
	err := errors.Join(journal.Sync(), fileutil.SyncDirectory(s.options.Directory))
	if err == nil && hasNewRuns {
		err = s.store.removeOtherFiles(base.runs)
	}
	if err != nil {
		s.options.OnWriteError(err)
	}
}
