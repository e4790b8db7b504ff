package replica

import "time"

const (
	// intervalPerEntry keeps the few entries of a quiet shard from waiting for each other.
	intervalPerEntry = 750 * time.Microsecond
	// maxPacedLatency bounds a latency sample. At that period, the fixed costs of a batch are negligible.
	maxPacedLatency = 12 * time.Millisecond
	// latencySmoothing is the inverse weight of a sample in the moving average.
	latencySmoothing = 8
)

// Pacer spaces the batches of a stage by a fraction of their measured latency. A batch costs messages,
// syncs and head signatures whatever its size. Where those are slow, or the machine is saturated, batches
// therefore grow, and where they are fast, entries hardly wait (journal/batching.md). The zero value is ready.
type Pacer struct {
	latency time.Duration
}

// RecordLatency adds the time that one batch took until its commit.
func (p *Pacer) RecordLatency(sample time.Duration) {
	p.latency += (min(sample, maxPacedLatency) - p.latency) / latencySmoothing
}

// ComputeInterval returns the time from a batch of entryCount entries to the next, so that about
// depth batches are in flight.
func (p *Pacer) ComputeInterval(entryCount, depth int) time.Duration {
	return min(time.Duration(entryCount)*intervalPerEntry, p.latency/time.Duration(depth))
}
