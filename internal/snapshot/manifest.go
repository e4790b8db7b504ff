package snapshot

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/codec"
)

// MaxManifestSize is the largest encoded manifest, in bytes: about 390,000 chunks.
const MaxManifestSize = 15 << 20

// Manifest describes the state of one view version in one shard, after the
// checkpoint entry at Checkpoint. Attesters sign its hash.
//
//	manifest = version:u8 shard_id:32 checkpoint:varint verifier_state_hash:32
//	           view_name:bytes view_version:u32 event_count:varint
//	           chunk_count:varint (page:u32 row_count:u32 hash:32)...
type Manifest struct {
	ShardID    entry.Hash
	Checkpoint uint64
	// VerifierStateHash is the hash that the checkpoint entry holds.
	VerifierStateHash entry.Hash
	ViewName          string
	ViewVersion       uint32
	// EventCount is the number of accepted events before the checkpoint, which
	// determines the page of the next new row.
	EventCount uint64
	// Chunks are in ascending order of page. A large page has several chunks.
	Chunks []ChunkReference
}

// ChunkReference is a manifest's entry for one chunk.
type ChunkReference struct {
	Page     uint32
	RowCount uint32
	Hash     entry.Hash
}

// partSeparator is a character that no view's name has.
const partSeparator = "/"

// GetPayloadPartName returns the ViewName of the manifests that hold the payloads which a view's states omit.
// Replicas store, copy and erase them like any snapshot.
func GetPayloadPartName(viewName string) string { return viewName + partSeparator + "payloads" }

// GetRemovedKeysPartName returns the ViewName of the manifests that hold a view's set of removed keys.
func GetRemovedKeysPartName(viewName string) string { return viewName + partSeparator + "removed" }

// IsPartName reports whether name is that of a further part of a view's snapshots.
func IsPartName(name string) bool { return strings.Contains(name, partSeparator) }

// HashManifest returns the hash of an encoded manifest.
func HashManifest(data []byte) entry.Hash { return codec.HashTagged(manifestTag, data) }

// Encode returns the manifest's only valid encoding.
func (m *Manifest) Encode() []byte {
	data := append([]byte{formatVersion}, m.ShardID[:]...)
	data = append(binary.AppendUvarint(data, m.Checkpoint), m.VerifierStateHash[:]...)
	data = binary.BigEndian.AppendUint32(codec.AppendBytes(data, m.ViewName), m.ViewVersion)
	data = binary.AppendUvarint(data, m.EventCount)
	return codec.AppendList(data, m.Chunks, func(data []byte, reference ChunkReference) []byte {
		data = binary.BigEndian.AppendUint32(data, reference.Page)
		return append(binary.BigEndian.AppendUint32(data, reference.RowCount), reference.Hash[:]...)
	})
}

// DecodeManifest decodes a manifest. The result does not alias data.
func DecodeManifest(data []byte) (*Manifest, error) {
	if len(data) > MaxManifestSize {
		return nil, fmt.Errorf("%w: manifest has %d bytes, the maximum is %d", ErrMalformed, len(data), MaxManifestSize)
	}
	input, m := codec.NewReader(data), &Manifest{}
	readVersion(&input)
	input.ReadInto(m.ShardID[:])
	m.Checkpoint = input.ReadUvarint()
	input.ReadInto(m.VerifierStateHash[:])
	m.ViewName, m.ViewVersion, m.EventCount = input.ReadString(), input.ReadUint32(), input.ReadUvarint()
	var previousPage uint32
	m.Chunks = codec.ReadList(&input, codec.NoLimit, func(input *codec.Reader) ChunkReference {
		reference := ChunkReference{Page: input.ReadUint32(), RowCount: input.ReadUint32()}
		input.ReadInto(reference.Hash[:])
		if reference.Page < previousPage {
			input.Fail("page %d follows page %d", reference.Page, previousPage)
		}
		previousPage = reference.Page
		return reference
	})
	if err := input.Finish(); err != nil {
		return nil, fmt.Errorf("%w: manifest: %w", ErrMalformed, err)
	}
	return m, nil
}

// GetRowCount returns the number of rows in all chunks.
func (m *Manifest) GetRowCount() uint64 {
	var total uint64
	for _, reference := range m.Chunks {
		total += uint64(reference.RowCount)
	}
	return total
}

// FindDifferingPage returns the lowest page whose chunks differ between two manifests.
func FindDifferingPage(a, b *Manifest) (page uint32, found bool) {
	commonCount := min(len(a.Chunks), len(b.Chunks))
	for index := range commonCount {
		if a.Chunks[index] != b.Chunks[index] {
			return min(a.Chunks[index].Page, b.Chunks[index].Page), true
		}
	}
	for _, chunks := range [][]ChunkReference{a.Chunks, b.Chunks} {
		if len(chunks) > commonCount {
			return chunks[commonCount].Page, true
		}
	}
	return 0, false
}

// GetHeader returns a copy of the manifest without its chunks.
func (m *Manifest) GetHeader() *Manifest {
	header := *m
	header.Chunks = nil
	return &header
}
