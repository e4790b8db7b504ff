package custody

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Past these limits, an undoLog drops its earliest position.
const (
	maxUndoAge   = view.DefaultReadTimeout
	maxUndoBytes = 64 << 20
)

// undoLog has the states that changed rows had at the positions of recent pages of holdings, so that
// a read at such a position needs no history of a busy row.
type undoLog struct {
	// mutex orders concurrent readers of the frozen shard. The index's callbacks exclude them all.
	mutex     sync.Mutex
	intervals []undoInterval
	byteCount int
}

// undoInterval has the states at position of the rows that changed before the next interval.
type undoInterval struct {
	position  uint64
	startTime time.Time
	states    map[entry.KeyHash][]byte
	byteCount int
}

// addPosition is called while the shard is frozen at position.
func (l *undoLog) addPosition(position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.dropOldIntervals(); len(l.intervals) == 0 || l.intervals[len(l.intervals)-1].position != position {
		l.intervals = append(l.intervals, undoInterval{position: position, states: map[entry.KeyHash][]byte{}})
	}
	l.intervals[len(l.intervals)-1].startTime = time.Now()
}

func (l *undoLog) dropOldIntervals() {
	for len(l.intervals) != 0 && (l.byteCount > maxUndoBytes || time.Since(l.intervals[0].startTime) > maxUndoAge) {
		l.byteCount -= l.intervals[0].byteCount
		l.intervals[0], l.intervals = undoInterval{}, l.intervals[1:]
	}
}

func (l *undoLog) recordChange(change view.Change) {
	if l.dropOldIntervals(); len(l.intervals) == 0 || len(change.OldState) == 0 {
		return
	}
	if change.IsPending {
		l.addState(change.KeyHash, unknownState)
	} else {
		l.addState(change.KeyHash, change.OldState)
	}
}

// unknownState stands for a state that may have erased content.
var unknownState = []byte{}

// addState copies state to the last interval, unless that has one for keyHash.
func (l *undoLog) addState(keyHash entry.KeyHash, state []byte) {
	if last := &l.intervals[len(l.intervals)-1]; last.states[keyHash] == nil {
		byteCount := len(keyHash) + len(state)
		last.states[keyHash], last.byteCount, l.byteCount = bytes.Clone(state), last.byteCount+byteCount, l.byteCount+byteCount
	}
}

// recordErasure drops the states of keyHash.
func (l *undoLog) recordErasure(keyHash entry.KeyHash) {
	for _, interval := range l.intervals {
		delete(interval.states, keyHash)
	}
	if len(l.intervals) != 0 {
		l.addState(keyHash, unknownState)
	}
}

// findState returns the state at position of a row that has changed since, or nil if it is not known.
func (l *undoLog) findState(keyHash entry.KeyHash, position uint64) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	start := slices.IndexFunc(l.intervals, func(interval undoInterval) bool { return interval.position == position })
	if start < 0 {
		return nil
	}
	for _, interval := range l.intervals[start:] {
		if state := interval.states[keyHash]; len(state) != 0 {
			return bytes.Clone(state)
		} else if state != nil {
			break
		}
	}
	return nil
}
