//go:build !amd64

package batchhash

func compressBlocksAVX512(*laneStates, *[bufferBytes]byte, *[maxLaneCount]uint32, int) {
	panic("batchhash: compressBlocksAVX512 called on an unsupported processor")
}

func compressBlocksSHANI(*laneStates, *[bufferBytes]byte, *[maxLaneCount]uint32, int) {
	panic("batchhash: compressBlocksSHANI called on an unsupported processor")
}
