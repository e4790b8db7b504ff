package subscriber

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// fullQueueBytes of ready pages stop a stream of pages, and end a pause between rounds.
	fullQueueBytes = 1 << 20
	// maxTakenBytes is about the most that TakePages returns. Pages that queue up are verified as one
	// batch, so a consumer that falls behind becomes more efficient.
	maxTakenBytes = 1 << 20
	// From deepQueueBytes of ready pages on, it returns maxDeepTakenBytes, whose signatures suffice for the batch equation.
	// A shorter backlog would not repay the first touch of such a batch's memory (journal/decisions/batch-equation.md).
	deepQueueBytes    = 24 << 20
	maxDeepTakenBytes = 16 << 20
	// maxQueuedBytes bounds the compressed pages from stripes, which never wait for the consumer. Further ones are dropped, and
	// repaired later. A consumer that catches up keeps them, so that its stream need only fill the gap (journal/decisions/catch-up.md).
	maxQueuedBytes = 512 << 20
)

// sender is a connection that is held responsible for its pages.
type sender struct {
	name string
	// fail ends the connection.
	fail context.CancelCauseFunc
}

// pageQueue puts the pages of all connections in order. The zero value is at position 0.
type pageQueue struct {
	hasPages, hasSpace wait.Event
	// becameFull may be nil.
	becameFull *wait.Event

	mutex sync.Mutex
	// ready continues the taken pages. early has those after a gap, by first position.
	ready, early           []Page
	readyBytes, earlyBytes int
	queueState
}

type queueState struct {
	// position is the last one of the ready and taken pages, as they declare it.
	position uint64
	// earlierPositions are its previous values, the oldest first.
	earlierPositions [maxChildLag]uint64
	// fullCount counts the times that the queue became full, and isFull tells whether it is.
	fullCount uint64
	isFull    bool
}

func (q *pageQueue) getState() queueState {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.queueState
}

// hasReachedLimit reports whether further pages from stripes would be dropped.
func (q *pageQueue) hasReachedLimit() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.readyBytes+q.earlyBytes >= maxQueuedBytes
}

// addPage reports whether the queue now has every record up to the page's last.
func (q *pageQueue) addPage(added Page) (isContiguous bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queuedBytes := q.readyBytes
	if added.FirstPosition > q.position+1 {
		queuedBytes += q.earlyBytes
	}
	if queuedBytes < maxQueuedBytes {
		index, _ := slices.BinarySearchFunc(q.early, added, func(a, b Page) int { return cmp.Compare(a.FirstPosition, b.FirstPosition) })
		q.early, q.earlyBytes = slices.Insert(q.early, index, added), q.earlyBytes+added.countBytes()
	} else {
		added.releaseFragments()
	}
	count := 0
	for ; count < len(q.early) && q.early[count].FirstPosition <= q.position+1; count++ {
		q.earlyBytes -= q.early[count].countBytes()
		q.appendReady(q.early[count])
	}
	q.early = slices.Delete(q.early, 0, count)
	return transport.GetLastPosition(added.Page) <= q.position
}

// appendReady adds the records of next that are new.
func (q *pageQueue) appendReady(next Page) {
	if transport.GetLastPosition(next.Page) <= q.position {
		next.releaseFragments()
		return
	}
	next = next.trimBefore(q.position + 1)
	copy(q.earlierPositions[:], q.earlierPositions[1:])
	q.earlierPositions[maxChildLag-1] = q.position
	q.ready, q.readyBytes, q.position = append(q.ready, next), q.readyBytes+next.countBytes(), transport.GetLastPosition(next.Page)
	if q.isFull = q.readyBytes >= fullQueueBytes; q.isFull {
		if q.fullCount++; q.becameFull != nil {
			q.becameFull.Fire()
		}
	}
	q.hasPages.Fire()
}

func (q *pageQueue) hasReadyPages() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.ready) > 0
}

// getTakeLimit returns the bytes at which the next batch ends.
func (q *pageQueue) getTakeLimit() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.readyBytes >= deepQueueBytes {
		return maxDeepTakenBytes
	}
	return maxTakenBytes
}

// takeNext removes the first ready page.
func (q *pageQueue) takeNext() (page Page, isFound bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.ready) == 0 {
		return Page{}, false
	}
	page, q.ready[0], q.ready = q.ready[0], Page{}, q.ready[1:]
	q.readyBytes -= page.countBytes()
	if q.isFull = q.readyBytes >= fullQueueBytes; !q.isFull {
		q.hasSpace.Fire()
	}
	return page, true
}

// rewind removes and returns every page, and expects the one after position.
func (q *pageQueue) rewind(position uint64) []Page {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	pages := slices.Concat(q.ready, q.early)
	q.ready, q.early, q.readyBytes, q.earlyBytes, q.position, q.isFull = nil, nil, 0, 0, position, false
	q.hasSpace.Fire()
	return pages
}
