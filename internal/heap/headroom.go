// Package heap spaces the garbage collections of a process that streams data. Its small live heap
// would otherwise start several a second, and each delays requests. See journal/decisions/garbage-collection.md.
package heap

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectionInterval is the time between collections that the headroom is sized for.
	collectionInterval = 5 * time.Second
	// maxGrowth bounds the headroom's growth at a collection, so that a burst takes little memory.
	maxGrowth = 1.25
	// maxHeadroomRatio bounds the headroom by the live heap, so that a lasting burst of garbage does not multiply a small process.
	maxHeadroomRatio = 3
	// minBaseBytes is the runtime's minimum heap, which it scales by GOGC.
	minBaseBytes = 4 << 20
)

// tuner holds the state at the last collection.
type tuner struct {
	minBytes, maxBytes uint64
	allocatedBytes     uint64
	headroomBytes      float64
	tunedAt            time.Time
}

// KeepHeadroom lets minBytes to maxBytes of garbage gather beyond the live heap's size, in proportion to the
// allocation rate, for the rest of the process's life.
// A constant GOGC would also multiply a large heap. It does nothing if GOGC is set, and GOMEMLIMIT takes precedence.
func KeepHeadroom(minBytes, maxBytes uint64) {
	if os.Getenv("GOGC") == "" {
		(&tuner{minBytes: minBytes, maxBytes: maxBytes}).adjustPercent()
	}
}

// adjustPercent runs again after the next collection.
func (t *tuner) adjustPercent() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	allocatedBytes, baseBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
	debug.SetGCPercent(t.updateHeadroom(float64(allocatedBytes-t.allocatedBytes)/time.Since(t.tunedAt).Seconds(), baseBytes))
	t.allocatedBytes, t.tunedAt = allocatedBytes, time.Now()
	// An object with a pointer is not batched with others that could keep it alive.
	runtime.AddCleanup(new(*byte), (*tuner).adjustPercent, t)
}

// updateHeadroom returns the GOGC for a heap whose live objects and stacks take baseBytes.
func (t *tuner) updateHeadroom(bytesPerSecond float64, baseBytes uint64) int {
	t.headroomBytes = max(float64(t.minBytes), min(bytesPerSecond*collectionInterval.Seconds(), maxGrowth*t.headroomBytes, maxHeadroomRatio*float64(baseBytes), float64(t.maxBytes)))
	return 100 + int(100*t.headroomBytes/float64(max(baseBytes, minBaseBytes)))
}
