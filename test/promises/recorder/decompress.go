package recorder

import (
	"crypto/ed25519"
	"encoding/binary"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// decompressBlocks returns the content of the blocks that a congested node has compressed in a
// segment or a log file (docs/storage.md). It tries every offset at which one could start and checks
// no checksum, so it also finds blocks that the node no longer refers to.
func decompressBlocks(path string, content []byte) (blocks [][]byte) {
	findBlock, step, maxDecodedBytes := findSlotBlock, 1, entry.MaxEncodedBytes
	switch filepath.Ext(path) {
	case ".records":
	case ".wal":
		findBlock, step, maxDecodedBytes = findBatchBlock, 4096, 256<<20
	default:
		return nil
	}
	var scratch []byte // Most attempts fail.
	for offset := 0; offset < len(content); offset += step {
		block := findBlock(content[offset:])
		if len(block) == 0 {
			continue
		}
		if size, err := s2.DecodedLen(block); err == nil && size <= maxDecodedBytes {
			scratch = slices.Grow(scratch, size)
			if decoded, err := s2.Decode(scratch, block); err == nil {
				blocks = append(blocks, slices.Clone(decoded))
			}
		}
	}
	return blocks
}

// findSlotBlock returns the compressed bytes of the slot whose checksum precedes data, or nil.
func findSlotBlock(data []byte) []byte {
	const compressedFlag, timestampBytes = 2, 8
	if data[0]&compressedFlag == 0 {
		return nil
	}
	lengthAndFlags, lengthBytes := binary.Uvarint(data)
	signerNumber, numberBytes := binary.Uvarint(data[max(lengthBytes, 0):])
	if lengthBytes <= 0 || numberBytes <= 0 {
		return nil
	}
	length, rest := lengthAndFlags>>2, data[lengthBytes+numberBytes:]
	// A timestamp's first byte is 0 until the year 4253.
	if timestampBytes+length > uint64(len(rest)) || rest[0] != 0 {
		return nil
	}
	if signerNumber != 0 {
		length -= min(length, ed25519.SignatureSize)
	}
	return rest[timestampBytes:][:length]
}

// findBatchBlock returns the payload of the compressed batch whose header starts data, or nil.
func findBatchBlock(data []byte) []byte {
	const sizeOffset, flagOffset, headerBytes = 64, 80, 81
	if len(data) < headerBytes || data[flagOffset] != 1 {
		return nil
	}
	return data[headerBytes:][:min(binary.LittleEndian.Uint64(data[sizeOffset:]), uint64(len(data)-headerBytes))]
}
