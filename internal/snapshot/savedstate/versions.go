package savedstate

import (
	"encoding/binary"
	"iter"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

const deletionSize = lengthSize + len(entry.KeyHash{})

// Versions is a sequence of encoded rows and deletions.
type Versions []byte

// version is its own length, a key hash, and the other fields of the row unless it is a deletion. Only a stub has ErasedBy.
type version []byte

// AppendRow adds the row of keyHash, or its deletion if row is nil. A stub is loaded with NeedsRebuild.
func (v Versions) AppendRow(keyHash entry.KeyHash, row *snapshot.Row, page uint32) Versions {
	start := len(v)
	v = append(binary.BigEndian.AppendUint32(v, 0), keyHash[:]...)
	if row != nil {
		for _, number := range [...]uint64{uint64(page), row.FirstPosition, row.LastPosition, uint64(row.Expiry), uint64(row.SkippedCount)} {
			v = binary.AppendUvarint(v, number)
		}
		v = append(append(v, row.HistoryHash[:]...), row.Salt[:]...)
		v = codec.AppendBytes(codec.AppendBytes(v, row.Key), row.State)
		if row.IsStub() {
			v = binary.AppendUvarint(v, row.ErasedBy)
		}
	}
	binary.BigEndian.PutUint32(v[start:], uint32(len(v)-start))
	return v
}

// listVersions and the methods of version trust their input, which is authenticated.
func (v Versions) listVersions() iter.Seq[version] {
	return func(yield func(version) bool) {
		for rest := v; len(rest) != 0; {
			size := binary.BigEndian.Uint32(rest)
			if !yield(version(rest[:size])) {
				return
			}
			rest = rest[size:]
		}
	}
}

func (v version) getKeyHash() entry.KeyHash { return entry.KeyHash(v[lengthSize:]) }

func (v version) isDeletion() bool { return len(v) == deletionSize }

// decodeRow fills row, which then aliases v.
func (v version) decodeRow(row *snapshot.Row) (page uint32) {
	reader := codec.NewReader(v[deletionSize:])
	page = uint32(reader.ReadUvarint())
	*row = snapshot.Row{
		KeyHash: v.getKeyHash(), FirstPosition: reader.ReadUvarint(), LastPosition: reader.ReadUvarint(),
		Expiry: uint32(reader.ReadUvarint()), SkippedCount: uint32(reader.ReadUvarint()),
	}
	reader.ReadInto(row.HistoryHash[:])
	reader.ReadInto(row.Salt[:])
	row.Key, row.State = reader.ReadBytes(), reader.ReadBytes()
	if reader.HasMore() {
		row.ErasedBy, row.NeedsRebuild = reader.ReadUvarint(), true
	}
	return page
}
