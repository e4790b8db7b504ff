package subscriber

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

const (
	// maxBatchBytes is about the most that is taken at once, and stops a stream of pages until then. Pages that
	// queue up are verified as one batch, so a consumer that falls behind becomes more efficient.
	maxBatchBytes = 1 << 20
	// maxQueuedBytes bounds the pages from stripes, which never wait for the consumer. Further ones are dropped, and
	// repaired later. A consumer that catches up keeps them, so that its stream need only fill the gap (journal/decisions/catch-up.md).
	maxQueuedBytes = 512 << 20
)

// sender is a connection that is held responsible for its pages.
type sender struct {
	name string
	// fail ends the connection.
	fail context.CancelCauseFunc
}

// Page is a page that awaits verification.
type Page struct {
	*api.Page
	sender *sender
}

// GetConnection returns a comparable value that identifies the connection on which p arrived.
func (p Page) GetConnection() any { return p.sender }

func (p Page) countBytes() int {
	const overheadBytes = 256
	return overheadBytes + len(p.Records) + len(p.Head) + overheadBytes*len(p.ConsistencyProof)
}

// pageQueue puts the pages of all connections in order. The zero value is at position 0.
type pageQueue struct {
	hasPages, hasSpace wait.Event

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
		return
	}
	// A page that cannot be trimmed fails its verification, which names the sender.
	if trimmed, err := transport.TrimPage(next.Page, q.position+1); err == nil {
		next.Page = trimmed
	}
	copy(q.earlierPositions[:], q.earlierPositions[1:])
	q.earlierPositions[maxChildLag-1] = q.position
	q.ready, q.readyBytes, q.position = append(q.ready, next), q.readyBytes+next.countBytes(), transport.GetLastPosition(next.Page)
	if q.isFull = q.readyBytes >= maxBatchBytes; q.isFull {
		q.fullCount++
	}
	q.hasPages.Fire()
}

func (q *pageQueue) takeReady() (pages []Page) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count, byteCount := 0, 0
	for ; count < len(q.ready) && byteCount < maxBatchBytes; count++ {
		byteCount += q.ready[count].countBytes()
	}
	pages, q.readyBytes = slices.Clone(q.ready[:count]), q.readyBytes-byteCount
	q.ready, q.isFull = slices.Delete(q.ready, 0, count), q.readyBytes >= maxBatchBytes
	q.hasSpace.Fire()
	return pages
}

// discardAfter drops every page, and expects the one after position.
func (q *pageQueue) discardAfter(position uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ready, q.early, q.readyBytes, q.earlyBytes, q.position, q.isFull = nil, nil, 0, 0, position, false
	q.hasSpace.Fire()
}
