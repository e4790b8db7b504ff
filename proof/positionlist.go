package proof

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// MaxListPositions is the most positions that a replica puts in one PositionList.
const MaxListPositions = 1 << 16

// MaxSelectorKeys is the most key hashes in one Selector.
const MaxSelectorKeys = 2048

// Selector selects the entries of a kind other than entry.KindEvents, or those with an event or a
// tombstone target that has KeyHash, or one of KeyHashes. Only one field is set.
type Selector struct {
	Kind    entry.Kind
	KeyHash entry.KeyHash
	// KeyHashes ascend strictly.
	KeyHashes []entry.KeyHash
}

// NewKeySetSelector returns the selector of keyHashes, which may repeat and have any order.
func NewKeySetSelector(keyHashes []entry.KeyHash) Selector {
	return Selector{KeyHashes: slices.Compact(slices.SortedFunc(slices.Values(keyHashes), compareKeyHashes))}
}

func compareKeyHashes(a, b entry.KeyHash) int { return bytes.Compare(a[:], b[:]) }

func (s Selector) matchesKeyHash(keyHash entry.KeyHash) bool {
	if len(s.KeyHashes) == 0 {
		return keyHash == s.KeyHash
	}
	_, found := slices.BinarySearchFunc(s.KeyHashes, keyHash, compareKeyHashes)
	return found
}

func (s Selector) appendEncoding(buffer []byte) []byte {
	if len(s.KeyHashes) == 0 {
		return append(append(buffer, byte(s.Kind)), s.KeyHash[:]...)
	}
	buffer = slices.Grow(buffer, (len(s.KeyHashes)+1)*len(entry.KeyHash{}))
	return codec.AppendList(append(buffer, byte(entry.KindEvents)), s.KeyHashes, func(buffer []byte, keyHash entry.KeyHash) []byte {
		return append(buffer, keyHash[:]...)
	})
}

// MatchesEntry reports whether the selector selects e, whose events must have their key hashes.
func (s Selector) MatchesEntry(e *entry.Entry) bool {
	if s.Kind != 0 {
		return e.Kind == s.Kind
	}
	return slices.ContainsFunc(e.Events, func(event entry.Event) bool { return s.matchesKeyHash(event.KeyHash) }) ||
		(e.Tombstone != nil && slices.ContainsFunc(e.Tombstone.Targets, func(target entry.Target) bool { return s.matchesKeyHash(target.KeyHash) }))
}

// PositionList states that Positions are all the accepted entries from FirstPosition to
// LastPosition that Selector selects, in the shard's tree of TreeSize and Root. A Merkle proof
// cannot show that an entry is absent, so replicas sign this statement.
type PositionList struct {
	ShardID                     entry.Hash
	TreeSize                    uint64
	Root                        entry.Hash
	Selector                    Selector
	FirstPosition, LastPosition uint64
	Positions                   []uint64
}

// ListSignature is a replica's signature of PositionList.ComputeDigest.
type ListSignature struct {
	PublicKey entry.PublicKey `json:"public_key"`
	Value     []byte          `json:"signature"`
}

// ComputeDigest returns the hash that replicas sign.
func (l *PositionList) ComputeDigest() entry.Hash {
	buffer := binary.BigEndian.AppendUint64(slices.Clone(l.ShardID[:]), l.TreeSize)
	buffer = l.Selector.appendEncoding(append(buffer, l.Root[:]...))
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, l.FirstPosition), l.LastPosition)
	return codec.HashTagged("CL1L", codec.AppendList(buffer, l.Positions, binary.AppendUvarint))
}

// SignList returns signer's signature of list.
func SignList(list *PositionList, signer *entry.Signer) ListSignature {
	digest := list.ComputeDigest()
	value := signer.Sign(digest[:])
	return ListSignature{PublicKey: signer.GetPublicKey(), Value: value[:]}
}

// IsValidFor reports whether s is a valid signature of the list with digest.
func (s ListSignature) IsValidFor(digest entry.Hash) bool {
	return len(s.Value) == 64 && s.PublicKey.Verify(digest[:], [64]byte(s.Value))
}

// CheckBounds checks that the range is not empty and lies in the tree, and that Positions ascend within it.
func (l *PositionList) CheckBounds() error {
	if l.FirstPosition == 0 || l.FirstPosition > l.LastPosition || l.LastPosition > l.TreeSize {
		return entry.Errorf(entry.CodeInvalidProof, "position list covers %d to %d, expected a range within 1 to %d", l.FirstPosition, l.LastPosition, l.TreeSize)
	}
	minPosition := l.FirstPosition
	for _, position := range l.Positions {
		if position < minPosition || position > l.LastPosition {
			return entry.Errorf(entry.CodeInvalidProof, "position list has position %d, expected %d to %d", position, minPosition, l.LastPosition)
		}
		minPosition = position + 1
	}
	return nil
}
