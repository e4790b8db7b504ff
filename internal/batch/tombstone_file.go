package batch

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"

	"github.com/ridgeway-exchange/chainlog/entry"
)

const (
	// A target in a tombstoneFile is key_hash position:u64 index:u16.
	keyHashBytes = len(entry.KeyHash{})
	targetBytes  = keyHashBytes + 8 + 2
	// At either limit a tombstoneFile is emptied. maxFileTombstoneCount bounds its memory at about 16 MB.
	maxFileTombstoneCount = 1 << 18
	maxFileBytes          = 4 << 30
)

// tombstoneFile stores tombstones in an unlinked temporary file, which the garbage collector closes.
// They hold no erasable content. The zero value is empty, and only readTombstone is safe for concurrent use.
type tombstoneFile struct {
	file    *os.File
	size    int64
	extents map[uint64]fileExtent
}

type fileExtent struct {
	offset         int64
	size, checksum uint32
}

func (f *tombstoneFile) writeTombstone(position uint64, tombstone *entry.Tombstone) error {
	if f.file == nil {
		file, err := os.CreateTemp("", "chainlog-tombstones-")
		if err != nil {
			return err
		}
		if err := os.Remove(file.Name()); err != nil {
			return errors.Join(err, file.Close(), os.Remove(file.Name()))
		}
		f.file = file
	}
	if f.extents == nil || len(f.extents) >= maxFileTombstoneCount || f.size >= maxFileBytes {
		f.extents, f.size = map[uint64]fileExtent{}, 0
	}
	data := make([]byte, 0, len(tombstone.Targets)*targetBytes)
	for _, target := range tombstone.Targets {
		data = binary.BigEndian.AppendUint64(append(data, target.KeyHash[:]...), target.Position)
		data = binary.BigEndian.AppendUint16(data, uint16(target.Index))
	}
	if _, err := f.file.WriteAt(data, f.size); err != nil {
		return err
	}
	f.extents[position] = fileExtent{f.size, uint32(len(data)), crc32.ChecksumIEEE(data)}
	f.size += int64(len(data))
	return nil
}

// readTombstone returns nil unless the file has an intact copy of the tombstone at position.
func (f *tombstoneFile) readTombstone(position uint64) *entry.Tombstone {
	extent, found := f.extents[position]
	if !found {
		return nil
	}
	data := make([]byte, extent.size)
	if _, err := f.file.ReadAt(data, extent.offset); err != nil || crc32.ChecksumIEEE(data) != extent.checksum {
		return nil
	}
	targets := make([]entry.Target, 0, len(data)/targetBytes)
	for encoded := range slices.Chunk(data, targetBytes) {
		targets = append(targets, entry.Target{
			KeyHash:  entry.KeyHash(encoded),
			Position: binary.BigEndian.Uint64(encoded[keyHashBytes:]), Index: int(binary.BigEndian.Uint16(encoded[keyHashBytes+8:])),
		})
	}
	return &entry.Tombstone{Targets: targets}
}
