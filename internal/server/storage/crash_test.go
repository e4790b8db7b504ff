package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const scenarioPosition = 170

// runScenario drives a shard through every kind of write, from whatever state it
// is in, and stores each position that Sync or StartAt confirms.
func runScenario(ctx context.Context, h *history, shard *ShardStore, confirmed *atomic.Uint64) error {
	const startPosition = 140
	for _, position := range []uint64{40, 90, startPosition, 155, scenarioPosition} {
		var err error
		switch {
		case position <= shard.GetSyncedPosition():
		case position == startPosition:
			err = shard.StartAt(h.getStart(position), makeApplyPoint(position))
		default:
			if err = h.appendTo(shard, min(position+5, scenarioPosition)); err == nil {
				err = h.syncTo(shard, position)
			}
		}
		if err != nil {
			return err
		}
		confirmed.Store(shard.GetSyncedPosition())
		if _, err := shard.Compact(ctx); err != nil {
			return err
		}
		if position == 155 {
			if err := errors.Join(shard.Backfill(ctx, h.getCopy()), shard.Repair(ctx, Damage{Ranges: []Range{{60, 70}}}, listSources(h.getCopy())...)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkRecovery opens fileSystem, checks that nothing confirmed is lost, and finishes the scenario.
func checkRecovery(t *testing.T, h *history, fileSystem vfs.FS, confirmedPosition uint64) {
	store := openTestStore(t, newTestOptions(fileSystem))
	shard := h.openShard(t, store)
	position := shard.GetPosition()
	if position < confirmedPosition || (position > 0 && !bytes.Equal(shard.GetApplyPoint(), makeApplyPoint(position))) {
		t.Fatalf("recovered position %d with apply point %q after position %d was confirmed", position, shard.GetApplyPoint(), confirmedPosition)
	}
	testutil.RequireNoError(t, runScenario(t.Context(), h, shard, new(atomic.Uint64)))
	h.checkShard(t, shard)
	h.checkMarkers(t, fileSystem, scenarioPosition)
	testutil.RequireNoError(t, store.Close())
}

func TestCrashAtEveryWriteLosesNothingConfirmed(t *testing.T) {
	testutil.SkipIfShort(t)
	type crash struct {
		operation         string
		fileSystem        vfs.FS
		confirmedPosition uint64
	}
	h, memory := newHistory(t, 3).extend(scenarioPosition), vfs.NewCrashableMem()
	var mutex sync.Mutex
	var crashes []crash
	var confirmed atomic.Uint64
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			mutex.Lock()
			defer mutex.Unlock()
			// 0 and 50 percent are power losses; 100 percent is the crash of a process.
			config := vfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 3 * 50, RNG: rand.New(rand.NewPCG(uint64(len(crashes)), 0))}
			confirmedPosition := confirmed.Load()
			crashes = append(crashes, crash{fmt.Sprint(len(crashes), operation.Path), memory.CrashClone(config), confirmedPosition})
		}
		return nil
	}))
	store := openTestStore(t, newTestOptions(fileSystem))
	testutil.RequireNoError(t, runScenario(t.Context(), h, h.openShard(t, store), &confirmed))
	testutil.RequireNoError(t, store.Close())
	for _, crashed := range crashes {
		t.Run(crashed.operation, func(t *testing.T) {
			t.Parallel()
			checkRecovery(t, h, crashed.fileSystem, crashed.confirmedPosition)
		})
	}
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func needsSpace(operation errorfs.Op) bool {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpMkdirAll:
		return true
	}
	return false
}

// faultRun is the scenario with one operation on a shard's files that fails.
type faultRun struct {
	memory     *vfs.MemFS
	store      *Store
	shard      *ShardStore
	confirmed  atomic.Uint64
	isInjected atomic.Bool
	err        error
}

// runWithEachFault calls check after each run in which the next of the selected operations failed with fault.
func runWithEachFault(t *testing.T, h *history, isSelected func(errorfs.Op) bool, fault error, check func(*testing.T, *faultRun)) {
	for faultNumber, isDone := int64(1), false; !isDone; faultNumber++ {
		t.Run(fmt.Sprint(faultNumber), func(t *testing.T) {
			run, countdown := &faultRun{memory: vfs.NewCrashableMem()}, new(atomic.Int64)
			run.store = openTestStore(t, newTestOptions(errorfs.Wrap(run.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if strings.Contains(operation.Path, shardsDirectory) && isSelected(operation) && countdown.Add(-1) == 0 {
					run.isInjected.Store(true)
					return fault
				}
				return nil
			}))))
			run.shard = h.openShard(t, run.store)
			countdown.Store(faultNumber)
			run.err = runScenario(t.Context(), h, run.shard, &run.confirmed)
			countdown.Store(0)
			if isDone = !run.isInjected.Load(); !isDone {
				t.Parallel()
				check(t, run)
			}
		})
	}
}

func TestEveryFailedSyncIsFatalAndRecoverable(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 4).extend(scenarioPosition)
	runWithEachFault(t, h, isSync, syscall.ENOSPC, func(t *testing.T, run *faultRun) {
		if !errors.Is(run.err, ErrFailed) || errors.Is(run.err, ErrNoSpace) {
			t.Fatalf("the scenario returned %v, expected only ErrFailed", run.err)
		}
		if err := run.shard.CheckWritable(); !errors.Is(err, ErrFailed) {
			t.Fatalf("CheckWritable returned %v after %v", err, run.err)
		}
		if err := run.shard.Sync(run.shard.GetPosition(), nil); err == nil {
			t.Fatal("Sync succeeded after a failed fsync")
		}
		checkRecovery(t, h, run.memory.CrashClone(vfs.CrashCloneCfg{}), run.confirmed.Load())
	})
}

func TestEveryWriteOnAFullDiskCanBeRepeated(t *testing.T) {
	testutil.SkipIfShort(t)
	h := newHistory(t, 5).extend(scenarioPosition)
	runWithEachFault(t, h, needsSpace, syscall.ENOSPC, func(t *testing.T, run *faultRun) {
		if errors.Is(run.err, ErrFailed) { // Overwriting in place needs no space on ext4 or XFS.
			checkRecovery(t, h, run.memory.CrashClone(vfs.CrashCloneCfg{}), run.confirmed.Load())
			return
		}
		if run.err != nil && !errors.Is(run.err, ErrNoSpace) {
			t.Fatalf("the scenario returned %v, expected ErrNoSpace", run.err)
		}
		testutil.WaitUntil(t, "the prefix has no write error", func() bool {
			log, prefix := run.shard.getLogs()
			return prefix == nil || log == nil || prefix.getWriteError() == nil
		})
		testutil.RequireNoError(t, runScenario(t.Context(), h, run.shard, &run.confirmed))
		h.checkShard(t, run.shard)
		h.checkMarkers(t, run.memory, scenarioPosition)
	})
}

func TestFullDiskKeepsRecordsReadableAndResumes(t *testing.T) {
	for fullDirectory, fault := range map[string]error{testDirectory: syscall.ENOSPC, indexDirectory: syscall.ENOSPC, shardsDirectory: syscall.EDQUOT, ".log": syscall.EDQUOT} {
		t.Run(fullDirectory, func(t *testing.T) {
			h, isFull := newHistory(t, 6).extend(300), new(atomic.Bool)
			shard := h.openShard(t, openTestStore(t, newTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && needsSpace(operation) && strings.Contains(operation.Path, fullDirectory) {
					return fault
				}
				return nil
			})))))
			testutil.RequireNoError(t, h.syncTo(shard, 100))
			isFull.Store(true)
			if err := h.syncTo(shard, 300); !errors.Is(err, ErrNoSpace) || !errors.Is(shard.CheckWritable(), ErrNoSpace) {
				t.Fatalf("Sync returned %v and CheckWritable %v, expected ErrNoSpace", err, shard.CheckWritable())
			}
			h.checkShard(t, shard)
			isFull.Store(false)
			testutil.WaitUntil(t, "the sync succeeds", func() bool { return h.syncTo(shard, 300) == nil })
			testutil.RequireNoError(t, shard.CheckWritable())
			h.checkShard(t, shard)
		})
	}
}
