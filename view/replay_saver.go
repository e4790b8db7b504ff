package view

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/savedstate"
)

// replaySaver writes all rows of a parallelReplay to the saved state, from which the next start continues it.
// The replay waits meanwhile, so the pause after a save is pauseFactor times its duration.
type replaySaver struct {
	// store is nil if the view keeps no state.
	store   *savedstate.Store
	dueTime time.Time
}

func newReplaySaver(s *shardView) replaySaver {
	if s.view.options.IgnoreSnapshots {
		return replaySaver{}
	}
	return replaySaver{s.savedState, time.Now().Add(minSavePause)}
}

func (a *replaySaver) isDue() bool { return a.store != nil && !time.Now().Before(a.dueTime) }

// saveIfPossible is called while no task is in progress.
func (a *replaySaver) saveIfPossible(ctx context.Context, r *parallelReplay) {
	startTime, header := time.Now(), savedHeader{Verifier: r.verifier.EncodeState()}
	// The state of a pending row includes erased events.
	if r.finishRebuilds(); !slices.ContainsFunc(r.tables, func(t *table) bool { return len(t.rebuilds.rows) != 0 }) {
		if err := a.saveTables(ctx, r, &header); err != nil {
			if ctx.Err() == nil {
				r.shard.logger.Warn("state not saved; the next start repeats the replay", "error", err)
			}
			r.shard.deleteSavedState()
			a.dueTime = time.Now().Add(failurePause)
			return
		}
	}
	a.dueTime = time.Now().Add(max(minSavePause, pauseFactor*time.Since(startTime)))
}

func (a *replaySaver) saveTables(ctx context.Context, r *parallelReplay, header *savedHeader) error {
	sizeBytes, cited := 0, map[uint64][]eventAddress{}
	for _, t := range r.tables {
		usage := t.store.GetUsage()
		sizeBytes, header.RowCount = sizeBytes+usage.MemoryBytes, header.RowCount+uint64(usage.RowCount)
		maps.Copy(cited, t.stubs.cited)
	}
	header.CitedTombstones = slices.Sorted(maps.Keys(cited))
	header.setPosition(r.tables[0].tablePosition, r.tables[0].expiredThrough)
	a.store.StartReplacement(sizeBytes)
	buckets := make([]bucketBuffer, a.store.BucketCount)
	for _, t := range r.tables {
		err := visitPages(ctx, t.store, func(page uint32, rows []snapshot.Row) (err error) {
			for index := 0; index < len(rows) && err == nil; index++ {
				bucketIndex := a.store.GetBucketIndex(int(rows[index].KeyHash[0]))
				err = buckets[bucketIndex].appendRow(a.store, bucketIndex, &rows[index], page)
			}
			return err
		})
		for index := 0; index < len(buckets) && err == nil; index++ {
			err, buckets[index].versions = a.store.Append(index, buckets[index].versions), nil
		}
		if err != nil {
			return err
		}
	}
	encoded, err := json.Marshal(header)
	if err == nil {
		err = a.store.Commit(encoded)
	}
	if err == nil {
		// A start would prefer the earlier rows there.
		r.shard.deleteSharedRows()
		r.shard.savedPosition.Store(header.Position)
	}
	return err
}

// bucketBuffer holds the next frame of a bucket. It is safe for concurrent use.
type bucketBuffer struct {
	mutex    sync.Mutex
	versions savedstate.Versions
}

func (b *bucketBuffer) appendRow(store *savedstate.Store, bucketIndex int, row *snapshot.Row, page uint32) (err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.versions = b.versions.AppendRow(row.KeyHash, row, page); len(b.versions) >= savedstate.FrameSize {
		err, b.versions = store.Append(bucketIndex, b.versions), b.versions[:0]
	}
	return err
}
