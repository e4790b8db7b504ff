package batchhash

// The kernels update each lane's state with blockCount blocks, at least one, from the address blocks+offsets[lane].

//go:noescape
func compressBlocksAVX512(states *laneStates, blocks *byte, offsets *laneOffsets, blockCount int)

//go:noescape
func compressBlocksSHANI(states *laneStates, blocks *byte, offsets *laneOffsets, blockCount int)
