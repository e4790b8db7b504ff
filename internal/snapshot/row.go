// Package snapshot defines the format of view snapshots. It does no I/O.
//
// A snapshot is a Manifest and the chunks that it lists by hash. A chunk's hash
// covers each row's key and state only through a salted commitment, so erasure
// can replace a row by a stub and every manifest that lists the chunk stays valid.
package snapshot

import (
	"encoding/binary"
	"errors"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// ErrMalformed is wrapped by every error about bytes that do not decode.
var ErrMalformed = errors.New("malformed snapshot data")

const (
	formatVersion = 1

	// MaxStateSize is the largest state of one row, in bytes.
	MaxStateSize = 4 << 20

	commitmentTag  = "chainlog/v1/snapshot/row\x00"
	chunkTag       = "chainlog/v1/snapshot/chunk\x00"
	manifestTag    = "chainlog/v1/snapshot/manifest\x00"
	stateDigestTag = "chainlog/v1/snapshot/state\x00"
)

// Row is what a view holds for one key. The fields up to HistoryHash depend only
// on the permanent fields of entries, and survive erasure.
type Row struct {
	KeyHash entry.KeyHash
	// FirstPosition is the position of the row's first event.
	FirstPosition uint64
	// LastPosition is the position of the row's latest event or matching tombstone.
	LastPosition uint64
	// Expiry is the Unix time in seconds from which a checkpoint removes the row; 0 for never.
	Expiry uint32
	// HistoryHash is a hash chain over the row's events and matching tombstones.
	HistoryHash entry.Hash

	// NeedsRebuild marks a row in a view's memory that must be reduced again after an erasure. No snapshot has it.
	NeedsRebuild bool

	// ErasedBy is the position of the tombstone that a stub cites, and 0 for any
	// other row. The fields below are zero in a stub.
	ErasedBy uint64

	// Salt is the XOR of the salts of the events that are not erased.
	Salt [16]byte
	// SkippedCount is the number of events for which the view's Reduce failed.
	SkippedCount uint32
	// Key and State are empty if all events are erased.
	Key, State []byte
}

// IsStub reports whether erasure has removed the row's key and state.
func (r *Row) IsStub() bool { return r.ErasedBy != 0 }

// Clone returns a copy that shares no memory with r.
func (r *Row) Clone() Row {
	clone := *r
	content := append(append(make([]byte, 0, len(r.Key)+len(r.State)), r.Key...), r.State...)
	clone.Key, clone.State = content[:len(r.Key):len(r.Key)], content[len(r.Key):]
	return clone
}

// IsMatchedBy reports whether a tombstone's target with the row's key hash applies
// to the row.
//
// A view that applies a matching target removes the row or advances its
// LastPosition. No tombstone up to a snapshot's checkpoint therefore matches one
// of its rows, and a chunk can be stubbed without knowing which snapshots list it.
func (r *Row) IsMatchedBy(tombstonePosition uint64, target entry.Target) bool {
	if tombstonePosition <= r.LastPosition {
		return false
	}
	return target.Position == 0 || r.FirstPosition <= target.Position && (target.Position <= r.LastPosition || target.IsBounded())
}

// appendPermanentFields encodes the fields that survive erasure, without the key hash.
func (r *Row) appendPermanentFields(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, r.FirstPosition)
	buffer = binary.AppendUvarint(buffer, r.LastPosition)
	buffer = binary.BigEndian.AppendUint32(buffer, r.Expiry)
	return append(buffer, r.HistoryHash[:]...)
}

// appendBody encodes the erasable fields.
func (r *Row) appendBody(buffer []byte) []byte {
	buffer = append(buffer, r.Salt[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, r.SkippedCount)
	return codec.AppendBytes(codec.AppendBytes(buffer, r.Key), r.State)
}
