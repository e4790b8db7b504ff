package simulation

import "time"

// rateLimit is a link or a disk that serves bytes in FIFO order. The zero value has no limit.
type rateLimit struct {
	bytesPerSecond float64
	busyUntil      time.Duration
}

// reserve returns the completion time of byteCount bytes that are queued at now.
func (r *rateLimit) reserve(now time.Duration, byteCount int) time.Duration {
	if r.bytesPerSecond == 0 {
		return now
	}
	r.busyUntil = max(r.busyUntil, now) + time.Duration(float64(byteCount)/r.bytesPerSecond*float64(time.Second))
	return r.busyUntil
}

// runAfterWrite runs action after the node's disk has written and synced records.
func (p *process) runAfterWrite(records [][]byte, action func()) {
	now, byteCount := p.node.cluster.now, 0
	for _, record := range records {
		byteCount += len(record)
	}
	if writtenAt := p.node.diskWrites.reserve(now, byteCount); writtenAt > now {
		p.runAfter(writtenAt-now, func() { p.runAfterFsync(action) })
	} else {
		p.runAfterFsync(action)
	}
}
