package storage

import (
	"cmp"
	"os"
	"strconv"
)

// getInstrumentedSegmentHeight lets a light load seal segments.
func getInstrumentedSegmentHeight() uint8 {
	height, _ := strconv.Atoi(os.Getenv("SEGMENT_HEIGHT"))
	return cmp.Or(uint8(height), defaultSegmentHeight)
}
