package view

import (
	"context"
	"sync"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
)

// expirySweep removes expired rows from a table's memory and index between its commits. The store
// omits them at once, so only queries of the index, and saves, wait for it.
type expirySweep struct {
	// done is nil unless a sweep runs, and is closed at its end. It changes under table.indexMutex.
	done   chan struct{}
	cancel context.CancelFunc
	group  sync.WaitGroup
}

// expireRows applies a checkpoint with the given timestamp. Nothing may be staged.
func (t *table) expireRows(timestamp int64) {
	t.publishChanges(func(position uint64) {
		t.expiredThrough = timestamp
		if t.store.ExpireRows(position, convertToUnixSeconds(timestamp)) && t.sweep.done == nil {
			t.startSweep()
		}
		var row snapshot.Row
		for keyHash := range t.rebuilds.rows {
			if !t.store.GetRow(keyHash, &row) {
				t.endRebuild(keyHash)
			}
		}
	})
}

func (t *table) startSweep() {
	ctx, cancel := context.WithCancel(context.Background())
	t.sweep.done, t.sweep.cancel = make(chan struct{}), cancel
	t.sweep.group.Go(func() {
		defer cancel()
		for hasMore := true; hasMore && ctx.Err() == nil; {
			t.writer.borrowTable(ctx, func() {
				hasMore = t.store.StageExpired()
				t.changeRows(t.servedPosition, func(position uint64) {
					if t.commitStaged(position); !hasMore {
						t.sweep.markDone()
					}
				})
			})
		}
	})
}

func (s *expirySweep) markDone() {
	if s.done != nil {
		close(s.done)
		s.done = nil
	}
}

// stopSweep is called by the table's writer, which must then remove all rows and call markDone.
func (s *expirySweep) stopSweep() {
	if s.cancel != nil {
		s.cancel()
		s.group.Wait()
	}
}
