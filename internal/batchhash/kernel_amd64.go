package batchhash

// compressBlocks updates each lane's state with the 64 bytes at blocks[offsets[lane]].
//
//go:noescape
func compressBlocks(states *[8][laneCount]uint32, blocks *[bufferBytes]byte, offsets *[laneCount]uint32)
