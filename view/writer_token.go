package view

import "context"

// writerToken lets background goroutines act as a table's writer while the shard's goroutine
// waits. That goroutine is the writer unless the channel holds an element.
type writerToken chan struct{}

// lendTable is called by the shard's goroutine while nothing is staged. wait must not use the table.
func (w writerToken) lendTable(wait func()) {
	w <- struct{}{}
	wait()
	<-w
}

// borrowTable calls use as the table's writer, unless ctx ends first. use delays the tail, and must leave nothing staged.
func (w writerToken) borrowTable(ctx context.Context, use func()) (wasCalled bool) {
	select {
	case <-w:
		use()
		w <- struct{}{}
		return true
	case <-ctx.Done():
		return false
	}
}
