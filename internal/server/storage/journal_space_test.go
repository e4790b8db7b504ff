package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// journalLimitFileSystem fails each write of over 2 MiB to a journal with ENOSPC.
type journalLimitFileSystem struct {
	vfs.FS
	failureCount *atomic.Int64
}

type limitedJournal struct {
	vfs.File
	failureCount *atomic.Int64
}

func (f journalLimitFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapJournal(name, file), err
}

func (f journalLimitFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapJournal(name, file), err
}

func (f journalLimitFileSystem) wrapJournal(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, "/"+journalName) {
		return file
	}
	return limitedJournal{file, f.failureCount}
}

func (f limitedJournal) WriteAt(data []byte, offset int64) (int, error) {
	if len(data) > 2<<20 {
		f.failureCount.Add(1)
		return 0, syscall.ENOSPC
	}
	return f.File.WriteAt(data, offset)
}

func TestErasureFinishesWithoutSpaceForALargeJournal(t *testing.T) {
	h := newHistory(t, 1)
	for range 8 {
		h.Admin.AppendEvents(h.Admin.NewEvent("scan", "person", "erased payload"), h.Admin.NewEvent("scan", "other", strings.Repeat("x", 400<<10)))
	}
	h.Admin.EraseKey("person")
	fileSystem := journalLimitFileSystem{vfs.NewMem(), new(atomic.Int64)}
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
	stats, err := shard.Compact(t.Context())
	testutil.RequireNoError(t, err)
	if failureCount := fileSystem.failureCount.Load(); failureCount != 1 || stats.ErasedRecordCount != 8 {
		t.Errorf("%d journals failed and %d records were erased, expected 1 and 8", failureCount, stats.ErasedRecordCount)
	}
	for name, content := range readAllFiles(fileSystem, testDirectory) {
		if strings.Contains(string(content), "erased payload") {
			t.Errorf("%s holds the erased payload", name)
		}
	}
}
