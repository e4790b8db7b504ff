//go:build !amd64

package batchhash

func compressBlocks(*[8][laneCount]uint32, *[bufferBytes]byte, *[laneCount]uint32) {
	panic("batchhash: compressBlocks called on an unsupported processor")
}
