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
	// rows maps each row to a channel that its removal closes. emptied is closed with the last.
	rows    map[entry.KeyHash]chan struct{}
	emptied chan struct{}
	// requested has the rows that readers have begun to wait for since the last takeRequested.
	requested map[entry.KeyHash]struct{}
}

func (h *hiddenRows) hideRow(keyHash entry.KeyHash) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.rows == nil {
		h.rows, h.emptied = map[entry.KeyHash]chan struct{}{}, make(chan struct{})
	}
	h.rows[keyHash] = make(chan struct{})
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
		close(h.rows[keyHash])
		delete(h.rows, keyHash)
	}
	h.rowCount.Store(int64(len(h.rows)))
	if h.rebuilt = nil; len(h.rows) == 0 {
		close(h.emptied)
		h.rows, h.emptied, h.requested = nil, nil, nil
	}
}

// findRow returns a channel that is closed when the row is visible again, or nil if it is visible.
func (h *hiddenRows) findRow(keyHash entry.KeyHash) <-chan struct{} {
	if h.rowCount.Load() == 0 {
		return nil
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.rows[keyHash]
}

// requestRow is findRow for a reader that will wait. It gives the row's rebuild priority.
func (h *hiddenRows) requestRow(keyHash entry.KeyHash) <-chan struct{} {
	rebuilt := h.findRow(keyHash)
	if rebuilt != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.requested == nil {
			h.requested = map[entry.KeyHash]struct{}{}
		}
		h.requested[keyHash] = struct{}{}
	}
	return rebuilt
}

func (h *hiddenRows) takeRequested() (requested map[entry.KeyHash]struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	requested, h.requested = h.requested, nil
	return requested
}

// findAny is findRow for all rows.
func (h *hiddenRows) findAny() <-chan struct{} {
	if h.rowCount.Load() == 0 {
		return nil
	}
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.emptied
}
