package storage

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
)

// An entry ends with a public key and a signature. A segment stores each such key once, in its
// signers file, and a frame holds the key's number. The file is only appended to, and has no
// checksums of its own: each frame's checksum covers its key.
const (
	signerBytes = ed25519.PublicKeySize
	// maxSignerCount keeps a number within two bytes. Further keys stay in their frames.
	maxSignerCount = 1<<14 - 1
)

// signerList numbers the public keys of the segment that a log appends to, from 1.
type signerList struct {
	// keys is the content of the signers file, with zeros for what an earlier process wrote.
	keys []byte
	// numbers is indexed by a key's first bytes, which keeps it in the processor's cache. Keys that
	// share them may be stored more than once.
	numbers map[uint32]uint16
}

// getSignerOffset returns the offset of the last public key in an encoded entry.
func getSignerOffset(data []byte) int { return len(data) - ed25519.SignatureSize - signerBytes }

// assignNumber returns the number of record's last public key, or 0 if it stays in the frame.
func (s *signerList) assignNumber(record *Record) int {
	if record.Entry == nil || len(record.Entry.Signatures) == 0 {
		return 0
	}
	key := record.Data[getSignerOffset(record.Data):][:signerBytes]
	prefix := binary.BigEndian.Uint32(key)
	if number := int(s.numbers[prefix]); number != 0 && bytes.Equal(key, s.keys[(number-1)*signerBytes:][:signerBytes]) {
		return number
	}
	if len(s.keys) == maxSignerCount*signerBytes {
		return 0
	}
	if s.numbers == nil {
		s.numbers = map[uint32]uint16{}
	}
	s.keys = append(s.keys, key...)
	s.numbers[prefix] = uint16(len(s.keys) / signerBytes)
	return len(s.keys) / signerBytes
}

// resumeSigners makes the log number new keys after those in the signers file of last. It reuses
// none of those, since a crash may have left them unsynced.
func (l *recordLog) resumeSigners(last segment) error {
	file, err := l.files.OpenForRead(last.name + signersSuffix)
	if isDataLoss(err) {
		return nil
	}
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.GetSize()
	l.signers.keys = make([]byte, min((size+signerBytes-1)/signerBytes, maxSignerCount)*signerBytes)
	return err
}

// forgetSigners keeps later records from referring to keys that may be damaged in the file.
func (l *recordLog) forgetSigners() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.signers.numbers = nil
}

// writeSigners writes the keys that source adds to its segment.
func (w *segmentWriter) writeSigners(files FileStore, source *chunk) error {
	if len(source.signers) == source.oldSignerBytes {
		return nil
	}
	if w.signers == nil {
		file, err := files.OpenForWrite(w.segment.name + signersSuffix)
		if err != nil {
			return err
		}
		w.signers = file
	}
	if source.oldSignerBytes == 0 {
		// This precedes the write, so a file with any key has a durable name.
		if err := syncParent(files, w.segment.name); err != nil {
			return err
		}
	}
	_, err := w.signers.WriteAt(source.signers[source.oldSignerBytes:], int64(source.oldSignerBytes))
	return err
}

// readSigners reads the keys that batch.records refer to into batch.signers, and returns the
// number of the first.
func (f *logFiles) readSigners(batch *readBatch, source segment) (firstNumber int, err error) {
	firstNumber, lastNumber := maxSignerCount, 0
	for i := range batch.records {
		if number := batch.records[i].signerNumber; number != 0 {
			firstNumber, lastNumber = min(firstNumber, number), max(lastNumber, number)
		}
	}
	if lastNumber == 0 {
		return 0, nil
	}
	size := (lastNumber - firstNumber + 1) * signerBytes
	batch.signers = slices.Grow(batch.signers[:0], size)[:size]
	return firstNumber, readOrZero(f.files, source.name+signersSuffix, batch.signers, int64(firstNumber-1)*signerBytes)
}
