package rowstore

import (
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowfile"
)

// record is a row in a slab: a header, the key, the state and padding, which may start with a rowfile.SealedTag.
// Integers are little-endian, positions have 48 bits, and the state's size has 24. An unused slot is zero.
// Records outlive the process, so a change of the layout or of the size classes needs a new rowfile.keyContext.
type record []byte

const (
	memberIndexOffset   = 0 // It is derived, so it has no undo record and no checksum.
	keyHashOffset       = 2
	historyHashOffset   = 18
	saltOffset          = 50 // A stub has no salt and keeps ErasedBy here.
	firstPositionOffset = 66
	lastPositionOffset  = 72
	expiryOffset        = 78
	skippedCountOffset  = 82
	pageOffset          = 86
	stateSizeOffset     = 90
	flagsOffset         = 93
	keySizeOffset       = 94
	headerSize          = 96

	// stubKeySize marks a stub. Real keys are much shorter.
	stubKeySize   = 0xffff
	positionMask  = 1<<48 - 1
	stateSizeMask = 1<<24 - 1

	needsRebuildFlag = 1 << 0
)

var littleEndian = binary.LittleEndian

func (r record) getKeyHash() entry.KeyHash { return entry.KeyHash(r[keyHashOffset:]) }
func (r record) getPage() uint32           { return littleEndian.Uint32(r[pageOffset:]) }
func (r record) getExpiry() uint32         { return littleEndian.Uint32(r[expiryOffset:]) }
func (r record) getMemberIndex() int       { return int(littleEndian.Uint16(r[memberIndexOffset:])) }

func (r record) getFirstPosition() uint64 {
	return littleEndian.Uint64(r[firstPositionOffset:]) & positionMask
}

func (r record) getStateSize() int {
	return int(littleEndian.Uint32(r[stateSizeOffset:]) & stateSizeMask)
}

// getSize returns the size of the record that r starts with, without padding.
func (r record) getSize() int {
	keySize := int(littleEndian.Uint16(r[keySizeOffset:]))
	if keySize == stubKeySize {
		return headerSize
	}
	return headerSize + keySize + r.getStateSize()
}

// getSealedTag returns the start of the padding, or nil if that is too short. The tag is zero unless this release has stored r in a shared file.
func (r record) getSealedTag() *rowfile.SealedTag {
	if padding := r[r.getSize():]; len(padding) >= rowfile.SealedTagSize {
		return (*rowfile.SealedTag)(padding)
	}
	return nil
}

// getUsedSize returns the number of bytes after which r is zero.
func (r record) getUsedSize() int { return min(r.getSize()+rowfile.SealedTagSize, len(r)) }

func (r record) trimPadding() record      { return r[:r.getSize()] }
func (r record) getChecksumInput() []byte { return r[keyHashOffset:r.getSize()] }
func (r record) isUnused() bool {
	return [headerSize - keyHashOffset]byte(r[keyHashOffset:]) == [headerSize - keyHashOffset]byte{}
}

func (r record) setMemberIndex(index int) {
	littleEndian.PutUint16(r[memberIndexOffset:], uint16(index))
}

// decodeRow fills row. Its key and state alias the record, unless that is encrypted.
func (r record) decodeRow(row *snapshot.Row) {
	if r.isEncrypted() {
		r = slices.Clone(r.trimPadding())
		r.applyKeyStream()
	}
	*row = snapshot.Row{
		KeyHash:       r.getKeyHash(),
		HistoryHash:   entry.Hash(r[historyHashOffset:]),
		FirstPosition: r.getFirstPosition(),
		LastPosition:  littleEndian.Uint64(r[lastPositionOffset:]) & positionMask,
		Expiry:        r.getExpiry(),
		SkippedCount:  littleEndian.Uint32(r[skippedCountOffset:]),
		NeedsRebuild:  r[flagsOffset]&needsRebuildFlag != 0,
	}
	keySize := int(littleEndian.Uint16(r[keySizeOffset:]))
	if keySize == stubKeySize {
		row.ErasedBy = littleEndian.Uint64(r[saltOffset:])
		return
	}
	row.Salt = [16]byte(r[saltOffset:])
	keyEnd := headerSize + keySize
	stateEnd := keyEnd + r.getStateSize()
	row.Key, row.State = r[headerSize:keyEnd:keyEnd], r[keyEnd:stateEnd:stateEnd]
}

// encodeRow overwrites the whole record.
func (r record) encodeRow(row *snapshot.Row, page uint32, memberIndex int) {
	if !row.NeedsRebuild || row.IsStub() {
		r.encodePlaintext(row, page, memberIndex)
		return
	}
	private := make(record, len(r))
	private.encodePlaintext(row, page, memberIndex)
	private.applyKeyStream()
	copy(r, private)
}

func (r record) encodePlaintext(row *snapshot.Row, page uint32, memberIndex int) {
	copy(r[keyHashOffset:], row.KeyHash[:])
	copy(r[historyHashOffset:], row.HistoryHash[:])
	copy(r[saltOffset:], row.Salt[:])
	// Each 64-bit store spills two bytes into the field that is written next.
	littleEndian.PutUint64(r[firstPositionOffset:], row.FirstPosition)
	littleEndian.PutUint64(r[lastPositionOffset:], row.LastPosition)
	littleEndian.PutUint32(r[expiryOffset:], row.Expiry)
	littleEndian.PutUint32(r[skippedCountOffset:], row.SkippedCount)
	littleEndian.PutUint32(r[pageOffset:], page)
	littleEndian.PutUint32(r[stateSizeOffset:], uint32(len(row.State)))
	if row.NeedsRebuild {
		r[flagsOffset] |= needsRebuildFlag
	}
	r.setMemberIndex(memberIndex)
	littleEndian.PutUint16(r[keySizeOffset:], uint16(len(row.Key)))
	if row.IsStub() {
		littleEndian.PutUint64(r[saltOffset:], row.ErasedBy)
		littleEndian.PutUint16(r[keySizeOffset:], stubKeySize)
	}
	end := headerSize + copy(r[headerSize:], row.Key)
	end += copy(r[end:], row.State)
	clear(r[end:])
}
