package pagesource

import (
	"context"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
)

const (
	// readAheadCount requests overlap a replica's disk reads, its encoding and the network. Concurrent
	// readers share sharedReadAheadCount, because requests that queue at a replica are hedged.
	readAheadCount       = 4
	sharedReadAheadCount = 8
	// A range is sized for readAheadBytes, and fits into one response unless its records are far longer than earlier ones.
	readAheadBytes   = 2 << 20
	maxResponseBytes = 4 << 20
)

// StartReadAhead returns ReadPage for one of readerCount callers that each read consecutive pages. It requests the
// following ranges concurrently, until stop is called.
func (r Replicas) StartReadAhead(ctx context.Context, readerCount int) (source batch.PageSource, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	r.pageBytes = maxResponseBytes
	ahead := &readAhead{ctx: ctx, fetchRange: r.fetchFirstCopy, requestCount: min(readAheadCount, max(1, sharedReadAheadCount/readerCount))}
	source = func(ctx context.Context, from, to uint64, accept func(batch.Page) error) error {
		page, err := ahead.fetchPage(ctx, from, to)
		if err != nil {
			return err
		}
		return r.offerCopies(ctx, from, to, page, accept)
	}
	return source, func() {
		cancel()
		ahead.goroutines.Wait()
	}
}

// readAhead predicts where pages start from the size of the latest records.
type readAhead struct {
	ctx          context.Context
	fetchRange   func(ctx context.Context, from, to uint64) (nodePage, error)
	requestCount int
	goroutines   sync.WaitGroup

	mutex sync.Mutex
	// requests are in ascending order, and do not overlap.
	requests []*rangeRequest
}

// rangeRequest has its page and err once done is closed.
type rangeRequest struct {
	from, to uint64
	done     chan struct{}
	page     nodePage
	err      error
}

func (a *readAhead) fetchPage(ctx context.Context, from, to uint64) (nodePage, error) {
	request := a.takeRequest(from, to)
	select {
	case <-request.done:
	case <-ctx.Done():
		return nodePage{}, context.Cause(ctx)
	}
	if count := uint64(request.page.recordCount); request.err == nil {
		a.requestRanges(from+count, to, max(1, count*readAheadBytes/uint64(len(request.page.Records)+1)))
	}
	return request.page, request.err
}

// takeRequest returns the request from position from. A new one ends before the next request.
func (a *readAhead) takeRequest(from, to uint64) *rangeRequest {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.requests = slices.DeleteFunc(a.requests, func(request *rangeRequest) bool { return request.from < from || request.to > to })
	if len(a.requests) == 0 {
		return a.startRequest(from, to)
	}
	next := a.requests[0]
	if next.from > from {
		return a.startRequest(from, next.from-1)
	}
	a.requests = slices.Delete(a.requests, 0, 1)
	return next
}

// requestRanges adds requests for recordCount records each, within positions from to to.
func (a *readAhead) requestRanges(from, to, recordCount uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.requests) > 0 {
		from = max(from, a.requests[len(a.requests)-1].to+1)
	}
	for ; len(a.requests) < a.requestCount && from <= to; from += recordCount {
		a.requests = append(a.requests, a.startRequest(from, min(from+recordCount-1, to)))
	}
}

func (a *readAhead) startRequest(from, to uint64) *rangeRequest {
	request := &rangeRequest{from: from, to: to, done: make(chan struct{})}
	a.goroutines.Go(func() {
		defer close(request.done)
		request.page, request.err = a.fetchRange(a.ctx, from, to)
	})
	return request
}
