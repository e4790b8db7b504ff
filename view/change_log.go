package view

import (
	"sync/atomic"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	keysPerBlock = 1024
	// prefixCount is the number of values of a key hash's first byte.
	prefixCount = 256
	// A changeSet lists one change for every rowsPerChange rows, or those that the saveBudget covers,
	// from 8 to 128 MiB of them. After more, the next save writes all rows.
	rowsPerChange  = 2
	minChangeLimit = 512 << 10
	maxChangeLimit = 8 << 20
)

// changeSet lists the rows that a table has changed, with repetitions.
type changeSet struct {
	// blocks avoids the copy that the growth of one slice would make between two events.
	blocks [][]entry.KeyHash
	// changeCount keeps counting once hasOverflowed is set, and blocks is nil.
	changeCount   int
	hasOverflowed bool
	// erasedPrefixes marks the first bytes of the key hashes in tombstones.
	erasedPrefixes [prefixCount]bool
	// erasureDeadline is the pendingDeadline of the changeLog from which the set was taken.
	erasureDeadline *time.Time
}

// changeLog tells a stateSaver what to save. The table's writer owns the changeSet.
type changeLog struct {
	changeSet
	// changeLimit is as of the last attempt to save.
	changeLimit int
	// changed and erased are signaled at the first change and the first tombstone of a changeSet.
	changed, erased wait.Signal
	// pendingDeadline is erasureTimeout after the changeSet's first tombstone, or nil. Any goroutine may read it.
	pendingDeadline atomic.Pointer[time.Time]
}

func (l *changeLog) addKey(keyHash entry.KeyHash) {
	if l.changeCount++; l.hasOverflowed || l.changeCount > max(minChangeLimit, l.changeLimit) {
		l.blocks, l.hasOverflowed = nil, true
		return
	} else if l.changeCount == 1 {
		l.changed.Notify()
	}
	if l.changeCount%keysPerBlock == 1 {
		l.blocks = append(l.blocks, make([]entry.KeyHash, 0, keysPerBlock))
	}
	last := &l.blocks[len(l.blocks)-1]
	*last = append(*last, keyHash)
}

func (l *changeLog) addTombstone(tombstone *entry.Tombstone) {
	for _, target := range tombstone.Targets {
		l.erasedPrefixes[target.KeyHash[0]] = true
	}
	if l.pendingDeadline.Load() == nil {
		l.pendingDeadline.Store(new(time.Now().Add(erasureTimeout)))
		l.erased.Notify()
	}
}

// takeErasures removes and returns only the marks of the tombstones.
func (l *changeLog) takeErasures() (erasures changeSet) {
	erasures.erasedPrefixes, l.erasedPrefixes = l.erasedPrefixes, [prefixCount]bool{}
	erasures.erasureDeadline = l.pendingDeadline.Swap(nil)
	return erasures
}

// takeChanges removes and returns the whole changeSet.
func (l *changeLog) takeChanges() (changes changeSet) {
	changes, l.changeSet = l.changeSet, changeSet{}
	changes.erasureDeadline = l.pendingDeadline.Swap(nil)
	return changes
}
