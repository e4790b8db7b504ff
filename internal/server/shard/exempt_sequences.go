package shard

import (
	"sync"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
)

// maxExemptSessions bounds the memory of an exemptSequenceTracker, which is reset when it is full.
const maxExemptSessions = 1024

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
		key := getSessionKey(submitted)
		t.maxSequences[key] = max(t.maxSequences[key], submitted.Sequence)
	}
}

// isRequiredFiller reports whether e is a filler that precedes a recorded entry of its session, or that lacks the continues
// flag. A Writer omits that in a session's first entry, and while an exempt entry waits that it cannot send yet.
func (t *exemptSequenceTracker) isRequiredFiller(e *entry.Entry) bool {
	if e.Kind != entry.KindEvents || len(e.Events) > 0 {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return !e.Continues || e.Sequence < t.maxSequences[getSessionKey(e)]
}
