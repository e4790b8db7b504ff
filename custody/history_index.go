package custody

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/custody/rules"
	"github.com/ridgeway-exchange/chainlog/view"
)

// maxDirtyCount is the number of dirty rows past which a historyIndex is discarded, so that one
// that no query refreshes does not grow.
const maxDirtyCount = 1 << 20

// completeShipment is a shipment that has had a row expire.
type completeShipment struct {
	// key is normalized. keyHashes has its hash first, and then those of the other spellings with events.
	key       string
	keyHashes []entry.KeyHash
	// facts are those of all its events, under all spellings.
	facts rules.FactList
}

// historyIndex supplements an index with the shipments that have had a row expire, and that either
// have a row in memory or are an ancestor of one. It takes no memory for any other row. It is
// local to one view, and part of no snapshot or digest.
//
// It is exact for each row that was created up to checkedPosition and is not dirty, together with
// the row's ancestors. The shard's changes only mark rows as dirty; refreshHistory reads histories.
type historyIndex struct {
	index   *index
	shardID entry.Hash
	// refreshLock admits one refresh at a time.
	refreshLock *semaphore.Weighted
	// unreportedFailure is for the retry of the query that started the failed round.
	unreportedFailure atomic.Pointer[refreshFailure]

	// The fields below are used only while the shard is frozen, under mutex, and by the index's
	// callbacks, which exclude all readers.
	mutex           sync.RWMutex
	checkedPosition uint64
	dirty           map[entry.KeyHash]struct{}
	// shipments has each under all of its keyHashes.
	shipments map[entry.KeyHash]*completeShipment
	// terms lists shipments under every holder and parent that they have had.
	terms view.TermIndex
	// concurrentChanges is not nil while a refresh reads histories. It maps each row that has changed
	// meanwhile to whether it has lost events.
	concurrentChanges map[entry.KeyHash]bool
}

// getOrCreateHistory is called while the shard is frozen.
func (i *index) getOrCreateHistory(shardID entry.Hash) *historyIndex {
	if i.history.Load() == nil {
		i.history.CompareAndSwap(nil, &historyIndex{
			index: i, shardID: shardID, refreshLock: semaphore.NewWeighted(1),
			dirty: map[entry.KeyHash]struct{}{}, shipments: map[entry.KeyHash]*completeShipment{},
		})
	}
	return i.history.Load()
}

// lockForReading returns the function that unlocks. h may be nil.
func (h *historyIndex) lockForReading() (unlock func()) {
	if h == nil {
		return func() {}
	}
	h.mutex.RLock()
	return h.mutex.RUnlock
}

func (h *historyIndex) hashKey(key string) entry.KeyHash {
	return entry.HashKey(h.shardID, []byte(key))
}

// findShipment returns the shipment of a normalized key, or nil. h may be nil.
func (h *historyIndex) findShipment(key string) *completeShipment {
	if h == nil || len(h.shipments) == 0 {
		return nil
	}
	return h.shipments[h.hashKey(key)]
}

// isOnlyRow reports whether row, of a normalized key without aliases, is known to have all events
// of its shipment. h may be nil.
func (h *historyIndex) isOnlyRow(row view.Row) bool {
	if h == nil || len(row.Key) == 0 || row.FirstPosition > h.checkedPosition {
		return false
	}
	keyHash := entry.HashKey(h.shardID, row.Key)
	_, isDirty := h.dirty[keyHash]
	return !isDirty && h.shipments[keyHash] == nil
}

func (h *historyIndex) markDirty(keyHash entry.KeyHash) {
	h.dirty[keyHash] = struct{}{}
	h.recordConcurrentChange(keyHash, false)
}

func (h *historyIndex) recordConcurrentChange(keyHash entry.KeyHash, isRemoval bool) {
	if h.concurrentChanges != nil {
		h.concurrentChanges[keyHash] = h.concurrentChanges[keyHash] || isRemoval
	}
}

// recordChange handles new facts of an existing row. needsCheck is set if it has a new parent, or its key again.
func (h *historyIndex) recordChange(keyHash entry.KeyHash, needsCheck bool) {
	if h.recordConcurrentChange(keyHash, false); needsCheck || h.shipments[keyHash] != nil {
		h.markDirty(keyHash)
	}
}

// recordRemoval handles a row that had facts, and has expired or lost all events to erasure.
func (h *historyIndex) recordRemoval(change view.Change, normalizedKey string, facts rules.FactList) {
	h.recordConcurrentChange(change.KeyHash, true)
	delete(h.dirty, change.KeyHash)
	if normalizedKey != string(change.Key) || h.shipments[change.KeyHash] != nil {
		h.markDirty(h.hashKey(normalizedKey))
	}
	h.markRelatives(normalizedKey, facts)
}

// recordErasure forgets the shipment that has keyHash, if any, and returns its key.
func (h *historyIndex) recordErasure(keyHash entry.KeyHash) string {
	h.recordConcurrentChange(keyHash, true)
	shipment := h.shipments[keyHash]
	if shipment == nil {
		return ""
	}
	h.removeShipment(shipment)
	h.markDirty(shipment.keyHashes[0])
	h.markRelatives(shipment.key, shipment.facts)
	return shipment.key
}

// markRelatives marks the aliases and children of key, whose refresh reads it again, and its parents
// in the index, which may have lost their last child.
func (h *historyIndex) markRelatives(key string, facts rules.FactList) {
	for _, keyHash := range h.index.appendListed(h.index.appendListed(nil, nil, formatAliasTerm(key)), h, formatParentTerm(key)) {
		h.markDirty(keyHash)
	}
	for f := range facts.VisitFacts {
		if !f.StartsLink() {
			continue
		}
		if parent := h.findShipment(string(f.GetValue())); parent != nil {
			h.markDirty(parent.keyHashes[0])
		}
	}
}

// addShipment adds the merged rows of a normalized key that the index does not have.
func (h *historyIndex) addShipment(key string, merged *rules.MergedRow) {
	shipment := &completeShipment{key: key, keyHashes: []entry.KeyHash{h.hashKey(key)}, facts: bytes.Clone(merged.Facts)}
	for _, address := range merged.Addresses {
		if address.Key != key {
			shipment.keyHashes = append(shipment.keyHashes, h.hashKey(address.Key))
		}
	}
	for _, keyHash := range shipment.keyHashes {
		h.shipments[keyHash] = shipment
	}
	shipment.visitTerms(h.terms.AddKey)
}

func (h *historyIndex) removeShipment(shipment *completeShipment) {
	for _, keyHash := range shipment.keyHashes {
		delete(h.shipments, keyHash)
	}
	shipment.visitTerms(h.terms.RemoveKey)
}

func (s *completeShipment) visitTerms(visit func(term []byte, keyHash entry.KeyHash)) {
	if s.facts.HasEvictedLink() {
		visit([]byte(anyHolderTerm), s.keyHashes[0])
	}
	for f := range s.facts.VisitFacts {
		switch {
		case f.StartsLink():
			visit([]byte(formatParentTerm(f.GetValue())), s.keyHashes[0])
		case f.GetKind() == rules.HandOver:
			visit(slices.Concat([]byte(holderPrefix), f.GetValue()), s.keyHashes[0])
		case f.GetKind() == rules.EvictedHolders:
			for bucket := range f.ListHolderBuckets() {
				visit(slices.Concat([]byte(evictedHolderPrefix), bucket), s.keyHashes[0])
			}
		}
	}
}

// isNeeded reports whether shipment has a row in memory or a child.
func (h *historyIndex) isNeeded(rows *shardRows, shipment *completeShipment) bool {
	return len(rows.reader.GetByKeyHash(rows.shard, shipment.keyHashes[0]).Key) != 0 ||
		len(listAliasRows(rows.reader, rows.shard, shipment.key)) != 0 || len(h.index.appendListed(nil, h, formatParentTerm(shipment.key))) != 0
}
