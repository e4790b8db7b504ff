package view

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/rowstore"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// A replay has a partition for every processorsPerPartition processors, since the others verify. Each partition
// examines every record, which limits their number.
const (
	processorsPerPartition = 2
	minPartitionCount      = 2
	maxPartitionCount      = 16
	// maxTasksInProgress is the number of batches by which one partition may trail the verifier.
	maxTasksInProgress = 8
)

// keyPartition is one of count disjoint sets of key hashes. The zero value has all.
type keyPartition struct{ index, count uint32 }

func (p keyPartition) isWhole() bool { return p.count == 0 }

func (p keyPartition) hasKey(keyHash *entry.KeyHash) bool {
	return p.count == 0 || findPartitionIndex(keyHash, p.count) == p.index
}

func findPartitionIndex(keyHash *entry.KeyHash, count uint32) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(keyHash[:])) * uint64(count) >> 32)
}

// parallelReplay applies a long history to one table for each partition of the keys, each on its own goroutine.
// No row depends on another, so together they have the rows of one table. The shard's table is empty meanwhile.
type parallelReplay struct {
	shard *shardView
	// verifier is after the last batch that the workers have received.
	verifier *verifier.Verifier
	// tables are at one position while no task is in progress.
	tables []*table
	// tasks and results have a channel for each table.
	tasks   []chan func(*table) error
	results []chan error
	// releases has, for each task in progress, what must be called after it.
	releases []func()
	workers  sync.WaitGroup
	saver    replaySaver
}

// needsParallelReplay reports whether the rows derive from no snapshot, and are further from head than a view may replay that can use one.
func (s *shardView) needsParallelReplay(start *startState, head uint64) bool {
	return start.offer == nil && len(s.table.rebuilds.rows) == 0 && head > s.table.position+s.view.options.MaxReplayLength
}

// findLastCheckpoint returns the position of the last checkpoint after position and up to head, or 0.
func (s *shardView) findLastCheckpoint(ctx context.Context, position, head uint64) (uint64, error) {
	if position >= head {
		return 0, nil
	}
	checkpoints, err := s.source.FindRecords(ctx, entry.KindCheckpoint, max(position, head-min(head, maxCheckpointDistance))+1, head)
	if len(checkpoints) == 0 {
		return 0, err
	}
	return checkpoints[len(checkpoints)-1].Position, err
}

// replayInParallel moves the table to just before a recent checkpoint, which an attester can then capture, or on to the
// tombstones that its stubs cite. It sets where the stream of start continues.
func (s *shardView) replayInParallel(ctx context.Context, start *startState) error {
	r := &parallelReplay{shard: s, verifier: verifier.New(s.id), saver: newReplaySaver(s)}
	end, err := r.findEnd(ctx, s.table.position)
	if err != nil || end <= s.table.position {
		return err
	}
	if start.stream.closeStream(); start.saved != nil && start.saved.Verifier != nil {
		if r.verifier, err = verifier.Restore(start.saved.Verifier); err != nil {
			return err
		}
	}
	s.logger.Info("replaying in parallel", "from_position", s.table.position, "to_position", end)
	defer r.stopWorkers()
	// The shard grows during a long replay.
	for err = r.splitTable(ctx); err == nil && end > r.getPosition(); {
		if err = r.applyRange(ctx, end); err == nil {
			end, err = r.findEnd(ctx, end+s.view.options.MaxReplayLength)
		}
	}
	if err != nil {
		return err
	}
	// A stream needs a first record, and the tables may still reach the head.
	start.replayedVerifier = r.verifier.EncodeState()
	if start.streamOptions.Start, err = verifier.Restore(start.replayedVerifier); err != nil {
		return err
	}
	if err := r.applyCitedTombstones(ctx); err != nil {
		return err
	}
	return r.mergeTables(ctx)
}

// applyCitedTombstones continues until all tables are exact.
func (r *parallelReplay) applyCitedTombstones(ctx context.Context) error {
	for r.finishRebuilds(); slices.ContainsFunc(r.tables, func(t *table) bool { return !t.isExact() }); r.finishRebuilds() {
		end := r.getPosition() + 1
		for _, t := range r.tables {
			end = slices.Max(slices.AppendSeq(slices.AppendSeq([]uint64{end}, maps.Keys(t.stubs.cited)), maps.Keys(t.rebuilds.citing)))
		}
		if err := ctx.Err(); err != nil {
			return err
		} else if err := r.applyRange(ctx, end); err != nil {
			return err
		}
	}
	return nil
}

// findEnd returns the position before the last checkpoint after minPosition, or 0.
func (r *parallelReplay) findEnd(ctx context.Context, minPosition uint64) (uint64, error) {
	head, err := r.shard.source.GetHeadPosition(ctx)
	if err != nil {
		return 0, err
	}
	r.shard.updateProgress(func(progress *Progress) {
		progress.Phase, progress.Reason, progress.StartPosition = PhaseReplaying, "", head
	})
	checkpoint, err := r.shard.findLastCheckpoint(ctx, minPosition, head)
	return max(checkpoint, 1) - 1, err
}

func (r *parallelReplay) getPosition() uint64 { return r.tables[0].position }

// splitTable starts the workers, and moves the shard's rows to their tables.
func (r *parallelReplay) splitTable(ctx context.Context) error {
	whole := &r.shard.table
	count := uint32(min(max(runtime.GOMAXPROCS(0)/processorsPerPartition, minPartitionCount), maxPartitionCount))
	for index := range count {
		t, tasks, results := new(table), make(chan func(*table) error, maxTasksInProgress), make(chan error, maxTasksInProgress)
		t.initializeTable(r.shard, whole.rejectedTombstones, func(uint64) {})
		t.partition = keyPartition{index, count}
		t.resetRows()
		r.tables, r.tasks, r.results = append(r.tables, t), append(r.tasks, tasks), append(r.results, results)
		r.workers.Go(func() { t.runTasks(tasks, results) })
	}
	err := visitPages(ctx, whole.store, func(page uint32, rows []snapshot.Row) (err error) {
		// The rows ascend by key hash, like the partitions.
		for index := 0; len(rows) != 0 && err == nil; index++ {
			rowCount, _ := slices.BinarySearchFunc(rows, index+1, func(row snapshot.Row, index int) int { return int(findPartitionIndex(&row.KeyHash, count)) - index })
			err, rows = r.tables[index].storeLoadedRows(rows[:rowCount], slices.Repeat([]uint32{page}, rowCount)), rows[rowCount:]
		}
		return err
	})
	err = errors.Join(err, r.runOnAll(func(t *table) {
		for position := range whole.stubs.cited {
			t.stubs.addTombstone(position)
		}
		t.commitPosition(whole.tablePosition, whole.expiredThrough)
	}))
	whole.resetRows()
	return err
}

// runTasks is the writer of a partition. After a failure it runs no further task, and repeats that result.
func (t *table) runTasks(tasks <-chan func(*table) error, results chan<- error) {
	defer t.resetRows()
	for err := error(nil); ; results <- err {
		var task func(*table) error
		if t.writer.lendTable(func() { task = <-tasks }); task == nil {
			return
		} else if err == nil {
			err = task(t)
		}
	}
}

// startTask has the writer of each table call task, which must leave nothing staged. release follows all those calls.
func (r *parallelReplay) startTask(task func(*table) error, release func()) {
	for _, tasks := range r.tasks {
		tasks <- task
	}
	r.releases = append(r.releases, release)
}

// waitForTasks returns once at most maxCount tasks are in progress, or one has failed.
func (r *parallelReplay) waitForTasks(maxCount int) (err error) {
	for ; len(r.releases) > maxCount && err == nil; r.releases = r.releases[1:] {
		for _, results := range r.results {
			err = cmp.Or(err, <-results)
		}
		r.releases[0]()
	}
	return err
}

// runOnAll is startTask that waits for all tasks.
func (r *parallelReplay) runOnAll(task func(*table)) error {
	r.startTask(func(t *table) error {
		task(t)
		return nil
	}, func() {})
	return r.waitForTasks(0)
}

func (r *parallelReplay) stopWorkers() {
	for _, tasks := range r.tasks {
		close(tasks)
	}
	r.workers.Wait()
}

// applyRange moves the tables to position end. No task is in progress before it, nor after it succeeds.
func (r *parallelReplay) applyRange(ctx context.Context, end uint64) (err error) {
	startPosition := r.getPosition()
	for next, readErr := range r.shard.source.ReadRange(ctx, r.verifier, end) {
		if readErr != nil {
			return finalError{readErr}
		}
		position := r.verifier.GetPosition()
		// Rows in shared memory can be ahead of their verifier.
		if position <= startPosition {
			continue
		}
		records := next.Records[len(next.Records)-int(min(position-startPosition, uint64(len(next.Records)))):]
		r.startTask(func(t *table) error { return t.applyPartition(ctx, records) }, func() {
			r.shard.appliedPosition.Store(position)
			next.Release()
		})
		if !r.saver.isDue() {
			err = r.waitForTasks(maxTasksInProgress - 1)
		} else if err = r.waitForTasks(0); err == nil {
			r.saver.saveIfPossible(ctx, r)
		}
		if err != nil {
			break
		}
	}
	if err == nil {
		err = r.waitForTasks(0)
	}
	if _, isInvalid := errors.AsType[*invalidTombstoneError](err); isInvalid {
		// The saved rows may omit what that entry was cited for.
		r.shard.deleteKeptRows()
	}
	return err
}

// applyPartition applies and commits records.
func (t *table) applyPartition(ctx context.Context, records []client.Record) error {
	defer t.commitRows()
	for index, prefetchedCount := 0, 0; index < len(records); index++ {
		if index == prefetchedCount {
			prefetchedCount += t.prefetchRows(records[index:])
		}
		if err := t.applyRecord(ctx, &records[index]); err != nil {
			return err
		}
	}
	return nil
}

// finishRebuilds waits for the rows that need no later tombstone. Only a task can then change the tables' stubs and rebuilds.
func (r *parallelReplay) finishRebuilds() {
	_ = r.runOnAll((*table).waitForRebuilds) // No task has failed, and this one cannot.
}

// mergeTables moves the rows of the tables, which are exact, to the shard's.
func (r *parallelReplay) mergeTables(ctx context.Context) error {
	s, position, expiredThrough := r.shard, r.tables[0].tablePosition, r.tables[0].expiredThrough
	s.createRowFile()
	for _, t := range r.tables {
		err := visitPages(ctx, t.store, func(page uint32, rows []snapshot.Row) error {
			return s.table.loadRows(rows, slices.Repeat([]uint32{page}, len(rows)))
		})
		// Freeing each table at once keeps the rows from being in memory twice.
		err = errors.Join(err, r.runOnAll(func(other *table) {
			if other == t {
				t.resetRows()
			}
		}))
		if err != nil {
			return err
		}
	}
	s.table.commitPosition(position, expiredThrough)
	return nil
}

// visitPages calls visit concurrently with the rows of each page of store, in ascending order of key hash. They are valid during the call.
func visitPages(ctx context.Context, store *rowstore.Store, visit func(page uint32, rows []snapshot.Row) error) error {
	capture := store.StartCapture()
	defer capture.Close()
	readers := sync.Pool{New: func() any { return new(rowstore.PageReader) }}
	return wait.VisitConcurrently(ctx, len(capture.Pages), runtime.GOMAXPROCS(0), func(_ context.Context, index int) error {
		reader := readers.Get().(*rowstore.PageReader)
		defer readers.Put(reader)
		rows, err := reader.ReadPage(capture, capture.Pages[index].Number)
		if err != nil {
			return err
		}
		return visit(capture.Pages[index].Number, rows)
	})
}
