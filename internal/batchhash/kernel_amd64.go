package batchhash

// The kernels update each lane's state with blockCount blocks, at least one, from blocks[offsets[lane]].

//go:noescape
func compressBlocksAVX512(states *laneStates, blocks *[bufferBytes]byte, offsets *[maxLaneCount]uint32, blockCount int)

//go:noescape
func compressBlocksSHANI(states *laneStates, blocks *[bufferBytes]byte, offsets *[maxLaneCount]uint32, blockCount int)
