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
	// states has those of each row in ascending order of position.
	states    map[entry.KeyHash][]undoState
	byteCount int
}

// undoState is a row's state at the position of an undoInterval. It is nil if it may have erased content.
type undoState struct {
	position uint64
	encoded  []byte
}

// undoStateOverheadBytes estimates the memory of an undoState without its encoding.
const undoStateOverheadBytes = 96

// undoInterval lists the rows that changed after position and before the next interval.
type undoInterval struct {
	position  uint64
	startTime time.Time
	keyHashes []entry.KeyHash
	byteCount int
}

// addPosition is called while the shard is frozen at position.
func (l *undoLog) addPosition(position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.dropOldIntervals(); len(l.intervals) == 0 || l.intervals[len(l.intervals)-1].position != position {
		l.intervals = append(l.intervals, undoInterval{position: position})
	}
	l.intervals[len(l.intervals)-1].startTime = time.Now()
}

func (l *undoLog) dropOldIntervals() {
	for len(l.intervals) != 0 && (l.byteCount > maxUndoBytes || time.Since(l.intervals[0].startTime) > maxUndoAge) {
		for _, keyHash := range l.intervals[0].keyHashes {
			if states := l.states[keyHash]; states[0].position == l.intervals[0].position && len(states) == 1 {
				delete(l.states, keyHash)
			} else if states[0].position == l.intervals[0].position {
				states[0], l.states[keyHash] = undoState{}, states[1:]
			}
		}
		l.byteCount -= l.intervals[0].byteCount
		if l.intervals[0], l.intervals = (undoInterval{}), l.intervals[1:]; len(l.intervals) == 0 {
			l.states = nil
		}
	}
}

func (l *undoLog) recordChange(change view.Change) {
	if l.dropOldIntervals(); len(l.intervals) == 0 || len(change.OldState) == 0 {
		return
	}
	if change.IsPending {
		l.addState(change.KeyHash, nil)
	} else {
		l.addState(change.KeyHash, change.OldState)
	}
}

// addState copies encoded to the last interval, unless that has a state of keyHash. It returns the row's states.
func (l *undoLog) addState(keyHash entry.KeyHash, encoded []byte) []undoState {
	last, states := &l.intervals[len(l.intervals)-1], l.states[keyHash]
	if len(states) != 0 && states[len(states)-1].position == last.position {
		return states
	}
	if l.states == nil {
		l.states = map[entry.KeyHash][]undoState{}
	}
	states = append(states, undoState{last.position, bytes.Clone(encoded)})
	l.states[keyHash], last.keyHashes = states, append(last.keyHashes, keyHash)
	byteCount := undoStateOverheadBytes + len(encoded)
	last.byteCount, l.byteCount = last.byteCount+byteCount, l.byteCount+byteCount
	return states
}

// recordErasure makes the states of keyHash unknown at all positions so far.
func (l *undoLog) recordErasure(keyHash entry.KeyHash) {
	if len(l.intervals) != 0 {
		states := l.addState(keyHash, nil)
		for index := range states {
			states[index].encoded = nil
		}
	}
}

// findState returns the state at position of a row that has changed since, or nil if it is not known.
func (l *undoLog) findState(keyHash entry.KeyHash, position uint64) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.ContainsFunc(l.intervals, func(interval undoInterval) bool { return interval.position == position }) {
		return nil
	}
	for _, state := range l.states[keyHash] {
		if state.position >= position {
			return bytes.Clone(state.encoded)
		}
	}
	return nil
}
