package subscriber

import (
	"sync"
	"time"
)

// A Subscriber becomes behind when a record that it knows of stays unverified for behindLag. It is current again
// when it verifies all that it knew of within currentLag, or knows of no more.
const (
	behindLag  = 500 * time.Millisecond
	currentLag = 100 * time.Millisecond
)

// backlogTimer times the verification of one known position after another, by the local clock alone.
type backlogTimer struct {
	mutex sync.Mutex
	// targetPosition was the highest known one at startedAt.
	targetPosition uint64
	startedAt      time.Time
	isBehind       bool
}

// update reports whether the Subscriber is behind. knownPosition falls if a page or a head is withdrawn.
func (t *backlogTimer) update(verifiedPosition, knownPosition uint64, now time.Time) (isBehind bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	lag, isReached := now.Sub(t.startedAt), verifiedPosition >= t.targetPosition
	switch {
	case verifiedPosition >= knownPosition:
		t.isBehind, t.targetPosition = false, 0
		return false
	case t.targetPosition == 0:
	case lag >= behindLag:
		t.isBehind = true
	case isReached && lag <= currentLag:
		t.isBehind = false
	}
	if isReached {
		t.targetPosition, t.startedAt = knownPosition, now
	}
	t.targetPosition = min(t.targetPosition, knownPosition)
	return t.isBehind
}

// IsBehind reports whether the verification trails the pages and heads that have arrived. It is safe for concurrent use.
func (s *Subscriber) IsBehind() bool { return s.updateBacklog() }

func (s *Subscriber) updateBacklog() (isBehind bool) {
	missingCount, state := s.getBacklog()
	return s.backlog.update(s.verifiedPosition.Load(), state.position+missingCount, time.Now())
}
