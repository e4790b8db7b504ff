package rowfile

import (
	"bytes"
	"slices"
	"unsafe"
)

// The commit file has a control word, two slots and the undo log. The control word holds the
// undo log's length above the index of the current slot, so one store commits a batch. A slot has
// the commit's tag, the metadata's tag and the metadata. An undo record has an offset in the blocks
// file, a size, and the length and bytes of the previous content, which zeros extend to that size.
const (
	// MetadataSize is the size of the caller's part of a commit.
	MetadataSize = 96

	wordSize       = 8
	slotSize       = 2*tagSize + MetadataSize
	undoOffset     = wordSize + 2*slotSize
	undoHeaderSize = 16
	// maxRetainedCommitBytes bounds the commit file between commits.
	maxRetainedCommitBytes = 1 << 20
)

// Metadata is the caller's part of a commit.
type Metadata [MetadataSize]byte

func loadWord(source []byte) uint64 { return *(*uint64)(unsafe.Pointer(&source[0])) }

// storeWord is one aligned store, which a kill cannot split. A killed process has performed its stores
// in program order, so it needs no memory barrier; the call keeps the compiler from reordering it.
//
//go:noinline
func (f *File) storeWord(destination []byte, value uint64) {
	if f.OnStep != nil {
		f.OnStep()
		defer f.OnStep()
	}
	*(*uint64)(unsafe.Pointer(&destination[0])) = value
}

func (f *File) getControl() (slotIndex, undoBytes int) {
	word := loadWord(f.commit.data)
	return int(word & 1), int(word >> 1)
}

func (f *File) setControl(slotIndex, undoBytes int) {
	f.storeWord(f.commit.data, uint64(undoBytes<<1|slotIndex))
}

func (f *File) getSlot(index int) (commitTag, metadataTag, metadata []byte) {
	slot := f.commit.data[wordSize+index*slotSize:]
	return slot[:tagSize], slot[tagSize : 2*tagSize], slot[2*tagSize : slotSize]
}

func (f *File) growCommitFile(minBytes int) error {
	size := roundUpToPage(minBytes + minBytes/4)
	err := f.commit.growRange(f.commitBytes, size)
	if err == nil {
		f.commitBytes = size
	}
	return err
}

// SaveUndo must precede each change of region, a part of a block that is zero after its first usedBytes. f may be nil.
func (f *File) SaveUndo(region []byte, usedBytes int) {
	if !f.IsShared() {
		return
	}
	slotIndex, undoBytes := f.getControl()
	end := undoOffset + undoBytes + undoHeaderSize + usedBytes
	if end > f.commitBytes {
		if err := f.growCommitFile(end); err != nil {
			f.reportFailure(err)
			return
		}
	}
	undo := f.commit.data[undoOffset+undoBytes : end]
	littleEndian.PutUint64(undo, uint64(f.blocks.getOffset(region)))
	littleEndian.PutUint32(undo[8:], uint32(len(region)))
	littleEndian.PutUint32(undo[12:], uint32(usedBytes))
	copy(undo[undoHeaderSize:], region)
	f.setControl(slotIndex, end-undoOffset)
}

// Commit atomically makes the blocks' content and metadata what Open recovers, and overwrites the undo log.
func (f *File) Commit(metadata Metadata) {
	slotIndex, undoBytes := f.getControl()
	commitTag, metadataTag, stored := f.getSlot(1 - slotIndex)
	copy(stored, metadata[:])
	copy(metadataTag, f.Checksum.computeTag(metadataDomain, stored)[:])
	copy(commitTag, f.Checksum.computeTag(commitDomain, f.Checksum.encodeCommit(metadataTag))[:])
	f.setControl(1-slotIndex, 0)
	clear(f.commit.data[undoOffset:][:undoBytes])
	if f.commitBytes > maxRetainedCommitBytes && f.commit.file.Truncate(maxRetainedCommitBytes) == nil {
		f.commitBytes = maxRetainedCommitBytes
	}
}

// ReadMetadata returns the authenticated metadata of the last commit.
func (f *File) ReadMetadata() (Metadata, error) {
	slotIndex, _ := f.getControl()
	_, tag, metadata := f.getSlot(slotIndex)
	if metadata = bytes.Clone(metadata); !f.Checksum.hasTag(metadataDomain, metadata, tag) {
		return Metadata{}, ErrUnauthentic
	}
	return Metadata(metadata), nil
}

// VerifyChecksum fails unless f.Checksum covers exactly the records of the last commit.
func (f *File) VerifyChecksum() error {
	slotIndex, _ := f.getControl()
	if commitTag, metadataTag, _ := f.getSlot(slotIndex); !f.Checksum.hasTag(commitDomain, f.Checksum.encodeCommit(metadataTag), commitTag) {
		return ErrUnauthentic
	}
	return nil
}

// undoChanges returns the first blocksBytes of the blocks file to the last commit. After a kill it can be repeated.
func (f *File) undoChanges(blocksBytes int) (err error) {
	if f.commitBytes, err = f.commit.getFileSize(); err != nil {
		return err
	} else if f.commitBytes < undoOffset {
		return ErrUnauthentic
	}
	if err := f.commit.allocateRange(0, f.commitBytes); err != nil {
		return err
	}
	slotIndex, undoBytes := f.getControl()
	if undoBytes > f.commitBytes-undoOffset {
		return ErrUnauthentic
	}
	type undoRecord struct{ region, content []byte }
	var records []undoRecord
	for rest := f.commit.data[undoOffset:][:undoBytes]; len(rest) != 0; {
		if len(rest) < undoHeaderSize {
			return ErrUnauthentic
		}
		offset, size, usedBytes := int(littleEndian.Uint64(rest)), int(littleEndian.Uint32(rest[8:])), int(littleEndian.Uint32(rest[12:]))
		if rest = rest[undoHeaderSize:]; size == 0 || offset < 0 || offset > blocksBytes-size || usedBytes > min(size, len(rest)) {
			return ErrUnauthentic
		}
		if err := f.blocks.allocateRange(offset, offset+size); err != nil {
			return err
		}
		records, rest = append(records, undoRecord{f.blocks.data[offset:][:size], rest[:usedBytes]}), rest[usedBytes:]
	}
	for _, record := range slices.Backward(records) {
		clear(record.region[copy(record.region, record.content):])
	}
	f.setControl(slotIndex, 0)
	clear(f.commit.data[undoOffset:f.commitBytes])
	return nil
}
