package shard

import (
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

const (
	// maxExemptSessions bounds the memory of maxSequences, which is reset when it is full.
	maxExemptSessions = 1024
	// maxUnconfirmedFillers is four times a Writer's default window, and takes about 4 MiB of the reserve.
	maxUnconfirmedFillers = 16384
)

type sessionKey struct {
	grant   uint64
	stream  uint8
	session uint32
}

func getSessionKey(e *entry.Entry) sessionKey { return sessionKey{e.Grant, e.Stream, e.Session} }

// exemptSequenceTracker identifies the fillers that an exempt entry waits for. A filler is an entry without
// events, which takes the sequence number of a refused one. Admitting all of them would spend the reserve
// on the events that time out while the disk is full.
type exemptSequenceTracker struct {
	mutex sync.Mutex
	// maxSequences holds the highest sequence number of each session's exempt submissions.
	maxSequences map[sessionKey]uint64
	// unconfirmedCounts holds each grant's admitted fillers without the continues flag since its last exempt submission.
	unconfirmedCounts map[uint64]int
	hasCounts         atomic.Bool
}

// resetCounts is called while the shard has space for events.
func (t *exemptSequenceTracker) resetCounts() {
	if t.hasCounts.Load() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unconfirmedCounts = nil
		t.hasCounts.Store(false)
	}
}

func (t *exemptSequenceTracker) recordSubmissions(submissions []replica.Submission) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, submission := range submissions {
		submitted := &submission.Prepared.Entry
		if !submitted.Kind.IsExemptFromReserve() {
			continue
		}
		if t.maxSequences == nil || len(t.maxSequences) >= maxExemptSessions {
			t.maxSequences = map[sessionKey]uint64{}
		}
		delete(t.unconfirmedCounts, submitted.Grant)
		key := getSessionKey(submitted)
		t.maxSequences[key] = max(t.maxSequences[key], submitted.Sequence)
	}
}

// admitFiller reports whether e is a filler that precedes a recorded entry of its session, or that lacks the continues
// flag. A Writer omits that in a session's first entry, and while an exempt entry waits that it cannot send yet.
// Nothing shows that such an entry follows, so a grant gets maxUnconfirmedFillers until one does.
func (t *exemptSequenceTracker) admitFiller(e *entry.Entry) bool {
	if e.Kind != entry.KindEvents || len(e.Events) > 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if e.Sequence < t.maxSequences[getSessionKey(e)] {
		return true
	}
	if e.Continues || t.unconfirmedCounts[e.Grant] >= maxUnconfirmedFillers {
		return false
	}
	if !t.hasCounts.Swap(true) {
		t.unconfirmedCounts = map[uint64]int{}
	}
	t.unconfirmedCounts[e.Grant]++
	return true
}
