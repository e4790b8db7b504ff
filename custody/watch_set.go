package custody

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxWatchTermCount bounds the terms of all watchers of one shard, each of which takes about 150 bytes.
const maxWatchTermCount = 2 << 20

// A watcher subscribes to these kinds of term, and to those of the index.
const (
	// rowPrefix precedes a normalized key, for every change of its rows.
	rowPrefix = "r"
	// factsPrefix precedes a normalized key, for the changes that can affect a holder.
	factsPrefix = "t"
	// keyHashPrefix precedes a key hash, for erasures and the changes of a row without a key.
	keyHashPrefix = "x"
)

// watchSet wakes the watchers of one index. The index calls it only if isEmpty is false.
type watchSet struct {
	termCount atomic.Int64
	// mutex guards subscribers and buffer. Nothing waits or takes another lock under it.
	mutex       sync.Mutex
	subscribers map[string][]*shardWatch
	buffer      []byte
}

func (s *watchSet) addTerm(term string, subscriber *shardWatch) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.termCount.Load() >= maxWatchTermCount {
		return entry.Errorf(entry.CodeOverloaded, "the watchers of shard %s have reached the limit of %d terms; ask another view", subscriber.shard, maxWatchTermCount)
	}
	if s.subscribers == nil {
		s.subscribers = map[string][]*shardWatch{}
	}
	s.subscribers[term] = append(s.subscribers[term], subscriber)
	s.termCount.Add(1)
	return nil
}

func (s *watchSet) removeTerm(term string, subscriber *shardWatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remaining := slices.DeleteFunc(s.subscribers[term], func(other *shardWatch) bool { return other == subscriber })
	if s.subscribers[term] = remaining; len(remaining) == 0 {
		delete(s.subscribers, term)
	}
	if s.termCount.Add(-1) == 0 {
		s.subscribers = nil
	}
}

func (s *watchSet) isEmpty() bool { return s.termCount.Load() == 0 }

func (s *watchSet) notifyTerm(prefix string, value []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.buffer = append(append(s.buffer[:0], prefix...), value...)
	for _, subscriber := range s.subscribers[string(s.buffer)] {
		subscriber.wakeWatcher()
	}
	clear(s.buffer) // The key may be erased.
}

// notifyRow wakes the subscribers of prefix for the row of change.
func (s *watchSet) notifyRow(prefix string, change *view.Change) {
	if len(change.Key) == 0 {
		s.notifyTerm(keyHashPrefix, change.KeyHash[:])
	} else {
		s.notifyTerm(prefix, []byte(epcis.NormalizeIdentifier(string(change.Key))))
	}
}

// notifyFacts reports a change of a row's facts, after which it has the index's terms.
func (s *watchSet) notifyFacts(change *view.Change, terms [][]byte) {
	s.notifyRow(factsPrefix, change)
	for _, term := range terms {
		s.notifyTerm("", term)
	}
}

// shardWatch is the subscription of one watcher in one shard. Only the watcher's goroutine changes it.
type shardWatch struct {
	shard   entry.ShardName
	shardID entry.Hash
	// wakeups belongs to the watcher, and holds the first shard that has changed since its last read.
	wakeups chan entry.ShardName
	index   *index
	terms   map[string]bool
}

func (w *shardWatch) wakeWatcher() {
	select {
	case w.wakeups <- w.shard:
	default:
	}
}

// setTerms replaces the subscribed terms, and reports whether any is new. After an error it must be called with nil.
func (w *shardWatch) setTerms(terms map[string]bool) (hasNewTerm bool, _ error) {
	for term := range w.terms {
		if !terms[term] {
			w.index.watches.removeTerm(term, w)
			delete(w.terms, term)
		}
	}
	for term := range terms {
		if w.terms[term] {
			continue
		}
		if err := w.index.watches.addTerm(term, w); err != nil {
			return false, err
		}
		w.terms[term], hasNewTerm = true, true
	}
	return hasNewTerm, nil
}

func (w *shardWatch) removeTerms() { _, _ = w.setTerms(nil) } // Only a new term can fail.
