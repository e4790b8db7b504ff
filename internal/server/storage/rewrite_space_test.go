package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newFileSystemWithoutRewrites counts the writes to a rewritten segment, and fails them with ENOSPC.
func newFileSystemWithoutRewrites() (vfs.FS, *atomic.Int64) {
	writeCount := new(atomic.Int64)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if needsSpace(operation) && strings.Contains(operation.Path, "/rewrite.") {
			writeCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	})), writeCount
}

func newHistoryWithLargeErasure(t *testing.T) *history {
	h := newHistory(t, 38)
	h.Admin.AppendEvent("scan", "large", strings.Repeat("erased ", 4000))
	h.Admin.EraseKey("large")
	return h.extend(300)
}

func TestSegmentsAreErasedAndEvictedWithoutSpaceForARewrite(t *testing.T) {
	f := &archiveFixture{history: newHistoryWithLargeErasure(t), t: t, bucket: newMarkedBucket()}
	fileSystem, writeCount := newFileSystemWithoutRewrites()
	f.replicas = append(f.replicas, f.openReplica(fileSystem, f.bucket))
	if f.compactAt(300); writeCount.Load() == 0 {
		t.Fatal("the compaction attempted no rewrite")
	}
	f.checkMarkers(t, fileSystem, 300)
	f.checkSettled()
}

func TestNoRewriteStartsThatWouldNotFit(t *testing.T) {
	h, freeBytes := newHistoryWithLargeErasure(t), int64(1<<30)
	fileSystem, writeCount := newFileSystemWithoutRewrites()
	options := newTestOptions(fileSystem)
	options.ReserveBytes, options.GetFreeBytes = freeBytes-1, func() (int64, error) { return freeBytes, nil }
	shard := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, h.syncTo(shard, 300))
	testutil.Must(shard.Compact(t.Context()))
	h.checkMarkers(t, fileSystem, 300)
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		if strings.Contains(string(content), "erased erased") {
			t.Errorf("%s holds the erased payload", name)
		}
	}
	freeBytes = 1
	if err := shard.Repair(t.Context(), Damage{Ranges: []Range{{60, 61}}}, listSources(h.getCopy())...); !errors.Is(err, ErrNoSpace) || writeCount.Load() != 0 {
		t.Errorf("Repair returned %v after %d writes of rewrites, expected ErrNoSpace after none", err, writeCount.Load())
	}
}
