//go:build !amd64

package batchhash

func compressBlocksAVX512(*laneStates, *byte, *laneOffsets, int) {
	panic("batchhash: compressBlocksAVX512 called on an unsupported processor")
}

func compressBlocksSHANI(*laneStates, *byte, *laneOffsets, int) {
	panic("batchhash: compressBlocksSHANI called on an unsupported processor")
}
