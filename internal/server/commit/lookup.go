package commit

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// UnknownPosition is the result of a lookup that was not allowed to use the object store, and needs it. It exceeds every position.
const UnknownPosition = storage.UnknownPosition

// MaxLookupKeys bounds one batch of lookups, whose keys may have to fit a request to another node.
const MaxLookupKeys = 2048

// minBacklogLookups conditions that have waited for a confirmation wait for no further round.
const minBacklogLookups = 16

// maxBatchWait is how long a batch waits for the confirmation of the preceding one. On a slow network they overlap.
const maxBatchWait = 2 * time.Millisecond

// lookupStage finds the last positions of each conditional entry's key before the entry is queued, so that no replica
// has to search the whole history when it applies the entry. It holds the entry, and its writer's later ones, until then.
// All arrivals are looked up as a batch, without the object store. Each key that needs the store gets its own goroutine.
//
// Invariants:
//  1. A writer's entries reach the queue in their order. Held entries are in no window, so they delay no other writer.
//  2. A lookup starts after its entry has arrived. So a port's condition counts each event that its predecessor had acknowledged by then.
//  3. A conditional entry is proposed only after a complete lookup. Any other has a lookupErr, which is the last of its
//     checks, so that a resent entry still gets its receipt.
//  4. Only an entry that its grant allows causes a request to the object store.
type lookupStage struct {
	queue *Queue

	mutex sync.Mutex
	// arrived holds the conditional attempts whose lookups have not started.
	arrived   []*attempt
	isRunning bool
}

func (a *attempt) awaitsLookup() bool { return a.condition != nil && !a.condition.hasLookupEnded }

// addAttempts passes attempts of source to the queue, each once the lookups up to its own have ended. It does not block.
func (s *lookupStage) addAttempts(source *writer, attempts []*attempt) {
	source.heldMutex.Lock()
	defer source.heldMutex.Unlock()
	if len(source.held) == 0 && !slices.ContainsFunc(attempts, (*attempt).awaitsLookup) {
		s.queue.enqueue(source, attempts)
		return
	}
	source.held = append(source.held, attempts...)
	s.releaseHeld(source)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, added := range attempts {
		if added.awaitsLookup() {
			s.arrived = append(s.arrived, added)
		}
	}
	if len(s.arrived) > 0 && !s.isRunning {
		s.isRunning = true
		go s.runBatches()
	}
}

// releaseHeld queues the leading attempts of source that await no lookup. The caller holds source.heldMutex.
func (s *lookupStage) releaseHeld(source *writer) {
	count := slices.IndexFunc(source.held, (*attempt).awaitsLookup)
	if count < 0 {
		count = len(source.held)
	}
	if count == 0 {
		return
	}
	released, now := source.held[:count:count], time.Now()
	if source.held = source.held[count:]; len(source.held) == 0 {
		source.held = nil
	}
	for _, queued := range released {
		queued.heldTime = now.Sub(queued.arrivedAt)
	}
	s.queue.enqueue(source, released)
}

// endLookups releases ended, and the attempts that only they have held.
func (s *lookupStage) endLookups(ended []*attempt) {
	for len(ended) > 0 {
		source := ended[0].writer
		source.heldMutex.Lock()
		for ; len(ended) > 0 && ended[0].writer == source; ended = ended[1:] {
			ended[0].condition.hasLookupEnded = true
		}
		s.releaseHeld(source)
		source.heldMutex.Unlock()
	}
}

func (s *lookupStage) takeBatch() (batch []*attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := min(len(s.arrived), MaxLookupKeys)
	if batch, s.arrived, s.isRunning = s.arrived[:count:count], s.arrived[count:], count > 0; len(s.arrived) == 0 {
		s.arrived = nil
	}
	return batch
}

func (s *lookupStage) runBatches() {
	for batch := s.takeBatch(); len(batch) > 0; batch = s.takeBatch() {
		if !slices.ContainsFunc(batch, func(pending *attempt) bool { return pending.condition.isSum }) {
			s.lookUpBatch(batch)
			continue
		}
		done := make(chan struct{})
		go func() {
			defer close(done)
			s.lookUpBatch(batch)
		}()
		select {
		case <-done:
		case <-time.After(maxBatchWait):
		}
	}
}

// lookUpBatch ends the lookups that need no object store, and starts the others.
func (s *lookupStage) lookUpBatch(batch []*attempt) {
	var appends, ended, incomplete []*attempt
	for _, pending := range batch {
		if s.deriveKeys(pending) && pending.hasAppendCondition() {
			appends = append(appends, pending)
		}
	}
	s.lookUpAppends(appends, false)
	for _, pending := range batch {
		if pending.condition.lookupErr != nil || pending.condition.isComplete() {
			ended = append(ended, pending)
		} else {
			incomplete = append(incomplete, pending)
		}
	}
	// These have missed their round, and are enough for a batch of their own.
	isBacklog := len(ended) >= minBacklogLookups && ended[0].condition.isSum
	if s.endLookups(ended); isBacklog {
		s.queue.requestSubmission(true)
	}
	if len(incomplete) > 0 {
		s.checkSigners(incomplete)
	}
	for _, pending := range incomplete {
		go s.completeLookup(pending)
	}
}

// checkSigners sets the lookupErr of each of attempts that its grant does not allow. The checks
// of the queue then give the exact refusal, unless the state has changed meanwhile.
func (s *lookupStage) checkSigners(attempts []*attempt) {
	prepared, timestamp := s.queue.prepareAttempts(attempts), s.queue.shard.GetLatestTime()
	s.queue.shard.UseVerifier(func(state *verifier.Verifier) {
		for i, pending := range attempts {
			if prepared[i].CheckSubmission() != nil || s.queue.checkAuthority(state, &prepared[i], timestamp) != nil {
				pending.condition.lookupErr = s.queue.newAuthorityChangedError()
			}
		}
	})
}

// isComplete reports whether the lookup has found every position that the condition needs.
func (c *requestCondition) isComplete() bool {
	return c.ObservedPosition != UnknownPosition && (c.hasCountryPosition || !c.isSum)
}

// deriveKeys sets the key and the key hashes of pending. It returns false if the checks will refuse the entry.
func (s *lookupStage) deriveKeys(pending *attempt) (isValid bool) {
	condition, shard := pending.condition, s.queue.shard
	decoded, err := entry.Decode(pending.data)
	if condition.lookupErr = entry.AsError(err); err == nil {
		condition.lookupErr = checkCondition(&condition.Condition, decoded)
	}
	if condition.ObservedPosition = UnknownPosition; condition.lookupErr != nil {
		return false
	}
	if condition.IsErasure {
		condition.CountsTombstones = slices.Contains(condition.SpellingHashes, entry.AnyTombstone)
	} else {
		event := &decoded.Events[0]
		condition.key, event.KeyHash = event.Key, entry.HashKey(s.queue.shardID, event.Key)
		condition.SpellingHashes = replica.HashOtherSpellings(s.queue.shardID, event.Key, shard.MayHaveUnlistedSpellings())
	}
	condition.keyHashes = condition.ListKeyHashes(decoded)
	return true
}

// completeLookup ends the lookup of a tombstone, or of a key that needs the object store.
func (s *lookupStage) completeLookup(pending *attempt) {
	single, condition, shard := []*attempt{pending}, pending.condition, s.queue.shard
	defer s.endLookups(single)
	if condition.lookupErr != nil {
		return
	}
	if !condition.IsErasure {
		s.lookUpAppends(single, true)
		return
	}
	// A tombstone needs no history before its check for holds.
	positions, size, err := shard.FindLastEvents(condition.keyHashes, min(condition.LastPosition, math.MaxUint64-1)+1, true)
	if err != nil {
		s.failLookups(single, err)
	} else {
		condition.ObservedPosition, condition.ObservedSize = slices.Max(append(positions, condition.LastPosition)), size
	}
}

// lookUpAppends finds the positions that the conditions of attempts lack, or sets their lookupErr.
func (s *lookupStage) lookUpAppends(attempts []*attempt, mayFetch bool) {
	if err := s.findCountryPositions(attempts, mayFetch); err != nil {
		s.failLookups(slices.DeleteFunc(slices.Clone(attempts), func(pending *attempt) bool { return !pending.condition.isSum }), err)
	}
	var keyHashes []entry.KeyHash
	attempts = slices.DeleteFunc(slices.Clone(attempts), func(pending *attempt) bool {
		return pending.condition.lookupErr != nil || pending.condition.ObservedPosition != UnknownPosition
	})
	for _, pending := range attempts {
		keyHashes = append(keyHashes, pending.condition.keyHashes...)
	}
	if len(keyHashes) == 0 {
		return
	}
	positions, size, err := s.queue.shard.FindLastEvents(keyHashes, entry.GenesisPosition, mayFetch)
	if err != nil {
		s.failLookups(attempts, err)
		return
	}
	for _, pending := range attempts {
		condition, count := pending.condition, len(pending.condition.keyHashes)
		condition.ObservedPosition, condition.ObservedSize, positions = slices.Max(positions[:count]), size, positions[count:]
	}
}

// findCountryPositions sets the countryPosition of each sum among attempts that lacks it, with one confirmation for all.
func (s *lookupStage) findCountryPositions(attempts []*attempt, mayFetch bool) error {
	var sums []*requestCondition
	var keys [][]byte
	for _, pending := range attempts {
		if condition := pending.condition; condition.isSum && !condition.hasCountryPosition {
			sums, keys = append(sums, condition), append(keys, condition.key)
		}
	}
	if len(keys) == 0 {
		return nil
	}
	positions, err := s.queue.shard.FindPredecessorEvents(keys, mayFetch)
	for i := 0; i < len(sums) && err == nil; i++ {
		if positions[i] != UnknownPosition {
			sums[i].setCountryPosition(positions[i])
		}
	}
	return err
}

func (s *lookupStage) failLookups(attempts []*attempt, cause error) {
	failure := entry.Errorf(entry.CodeNotReady, "this replica of shard %s cannot look up the key's latest event: %v; use another replica", s.queue.name, cause)
	for _, failed := range attempts {
		failed.condition.lookupErr = failure
	}
}
