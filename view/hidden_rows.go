package view

import (
	"sync"
	"sync/atomic"

	"github.com/ridgeway-exchange/chainlog/entry"
)

// hiddenRows is the set of rows that readers must not see, because their states include erased events.
//
// A row is added before the commit of its tombstone, and removed after the commit of its
// replacement. So what a reader has copied is valid if the set lacks it afterwards, and
// removalCount has not changed since before the copy.
type hiddenRows struct {
	rowCount     atomic.Int64
	removalCount atomic.Uint64
	// rebuilt lists the rows to remove after the next commit. It belongs to the table's writer.
	rebuilt []entry.KeyHash

	mutex sync.RWMutex
	// rows maps each row to a channel that its removal closes, or to nil until a reader waits. emptied is closed with the last.
	rows    map[entry.KeyHash]chan struct{}
	emptied chan struct{}
	// requested has the rows that readers have begun to wait for since the last takeRequested.
	requested []entry.KeyHash
}

func (h *hiddenRows) hideRow(keyHash entry.KeyHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.rows == nil {
		h.rows, h.emptied = map[entry.KeyHash]chan struct{}{}, make(chan struct{})
	}
	h.rows[keyHash] = nil
	h.rowCount.Add(1)
}

func (h *hiddenRows) markRebuilt(keyHash entry.KeyHash) { h.rebuilt = append(h.rebuilt, keyHash) }

func (h *hiddenRows) showRebuilt() {
	if len(h.rebuilt) == 0 {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removalCount.Add(1)
	for _, keyHash := range h.rebuilt {
		if rebuilt := h.rows[keyHash]; rebuilt != nil {
			close(rebuilt)
		}
		delete(h.rows, keyHash)
	}
	h.rowCount.Store(int64(len(h.rows)))
	if h.rebuilt = nil; len(h.rows) == 0 {
		close(h.emptied)
		h.rows, h.emptied, h.requested = nil, nil, nil
	}
}

func (h *hiddenRows) hasRow(keyHash entry.KeyHash) bool {
	if h.rowCount.Load() == 0 {
		return false
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	_, isHidden := h.rows[keyHash]
	return isHidden
}

// requestRow returns a channel that is closed when the row is visible again, or nil if it is visible. It gives the row's rebuild priority.
func (h *hiddenRows) requestRow(keyHash entry.KeyHash) <-chan struct{} {
	if !h.hasRow(keyHash) {
		return nil
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if rebuilt, isHidden := h.rows[keyHash]; isHidden && rebuilt == nil {
		h.rows[keyHash], h.requested = make(chan struct{}), append(h.requested, keyHash)
	}
	return h.rows[keyHash]
}

func (h *hiddenRows) takeRequested() (requested []entry.KeyHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	requested, h.requested = h.requested, nil
	return requested
}

// findAny returns a channel that is closed when all rows are visible, or nil if they are.
func (h *hiddenRows) findAny() <-chan struct{} {
	if h.rowCount.Load() == 0 {
		return nil
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.emptied
}
