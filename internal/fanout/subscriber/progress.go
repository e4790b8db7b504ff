package subscriber

import "sync"

// minProgressBytes exceeds the size of a keepalive, which is no progress.
const minProgressBytes = 1 << 10

// progressCounter counts the reads that got further into the next page than any before.
// So a page that always breaks off, or never verifies, stops raising the count.
type progressCounter struct {
	mutex sync.Mutex
	count uint64
	// position is the largest after which a frame has started, and maxFrameBytes the most that arrived of one since.
	position      uint64
	maxFrameBytes int
}

// recordRead notes that frameBytes have arrived of the frame that follows position.
func (p *progressCounter) recordRead(position uint64, frameBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position > p.position {
		p.position, p.maxFrameBytes = position, 0
	}
	if frameBytes > max(p.maxFrameBytes, minProgressBytes) {
		p.count, p.maxFrameBytes = p.count+1, frameBytes
	}
}

// restartPage lets the bytes of the next page count again.
func (p *progressCounter) restartPage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.maxFrameBytes = 0
}

// GetProgressCount returns a number that grows while a new page arrives.
func (s *Subscriber) GetProgressCount() uint64 {
	s.progress.mutex.Lock()
	defer s.progress.mutex.Unlock()
	return s.progress.count
}
