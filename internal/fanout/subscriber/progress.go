package subscriber

import "sync"

// minProgressBytes exceeds the size of a keepalive, which is no progress.
const minProgressBytes = 1 << 10

// maxPageRestarts is the number of failures inside one page after which its bytes count again.
const maxPageRestarts = 8

// progressCounter counts the reads that got further into the next page than any since it last restarted, up to maxPageRestarts times.
// So a page that always breaks off, or never verifies, stops raising the count.
type progressCounter struct {
	mutex sync.Mutex
	count uint64
	// position is the largest after which a frame has started, and maxFrameBytes the most that arrived of one since.
	position      uint64
	maxFrameBytes int
	restartCount  int
}

// recordRead notes that frameBytes have arrived of the frame that follows position.
func (p *progressCounter) recordRead(position uint64, frameBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if position > p.position {
		p.position, p.maxFrameBytes, p.restartCount = position, 0, 0
	}
	if frameBytes > minProgressBytes && frameBytes < p.maxFrameBytes && p.restartCount < maxPageRestarts {
		p.maxFrameBytes, p.restartCount = 0, p.restartCount+1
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
