package view

import (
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
}

// changeLog tells a stateSaver what to save. The table's writer owns the changeSet.
type changeLog struct {
	changeSet
	// changeLimit is as of the last attempt to save.
	changeLimit int
	// changed is signaled at the first change of a changeSet.
	changed wait.Signal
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

// takeChanges removes and returns the whole changeSet.
func (l *changeLog) takeChanges() (changes changeSet) {
	changes, l.changeSet = l.changeSet, changeSet{}
	return changes
}
