package index

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newFaultyFileSystem fails the operations of kinds on files with suffix, while isFaulty is set.
func newFaultyFileSystem(suffix string, fault error, kinds ...errorfs.OpKind) (_ vfs.FS, isFaulty *atomic.Bool) {
	isFaulty = new(atomic.Bool)
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFaulty.Load() && strings.HasSuffix(operation.Path, suffix) && slices.Contains(kinds, operation.Kind) {
			return fault
		}
		return nil
	})), isFaulty
}

func addPosting(x *Index, term Term) {
	var postings Postings
	position := x.GetPosition() + 1
	postings.Add(TableKey, term, position)
	x.Add(position, position, &postings)
}

func TestFailedSyncOfABackgroundFlushIsFatal(t *testing.T) {
	fileSystem, isFaulty := newFaultyFileSystem(".sst", syscall.EIO, errorfs.OpFileSync, errorfs.OpFileSyncData)
	database := testutil.Must(Open(fileSystem, "/index", new(fileutil.WriteMonitor), slog.New(slog.DiscardHandler)))
	defer func() { _ = database.Close() }()
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	addPosting(x, Term{})
	testutil.RequireNoError(t, x.Sync())
	isFaulty.Store(true)
	testutil.Must(database.pebble.AsyncFlush())
	testutil.WaitUntil(t, "the database has failed", func() bool { return errors.Is(x.Sync(), ErrFailed) })
}

func TestUnreadableFileResetsTheIndex(t *testing.T) {
	fileSystem, isFaulty := newFaultyFileSystem(".sst", syscall.EIO, errorfs.OpFileReadAt)
	database := openTestDatabase(t, fileSystem, "/index")
	x := testutil.Must(database.OpenIndex(1, 0, 0))
	addPosting(x, Term{})
	testutil.RequireNoError(t, errors.Join(x.Sync(), database.pebble.Flush()))
	isFaulty.Store(true)
	if _, err := findPositions(x, Term{}, 1, 1); !errors.Is(err, ErrIncomplete) || x.GetPosition() != 0 {
		t.Fatalf("the lookup returned %v with the index at position %d, expected ErrIncomplete at 0", err, x.GetPosition())
	}
}

func TestDatabaseOpensWithoutSpaceAndResumesWriting(t *testing.T) {
	for _, fault := range []error{syscall.ENOSPC, syscall.EDQUOT} {
		fileSystem, isFull := newFaultyFileSystem("", fault, errorfs.OpCreate, errorfs.OpFileWrite)
		database := openTestDatabase(t, fileSystem, "/index")
		x := testutil.Must(database.OpenIndex(1, 0, 0))
		for range 3 {
			addPosting(x, Term{})
			testutil.RequireNoError(t, x.Sync())
		}
		// The positions above 1 were not durable in the segments, and get other terms.
		for _, position := range []uint64{1, 3} {
			testutil.RequireNoError(t, errors.Join(x.Close(), database.Close()))
			isFull.Store(true)
			database = openTestDatabase(t, fileSystem, "/index")
			x = testutil.Must(database.OpenIndex(1, 0, position))
			addPosting(x, Term{1, 1})
			if positions, err := findPositions(x, Term{}, 1, position+1); err != nil || !slices.Equal(positions, []uint64{1}) {
				t.Fatalf("with %v, the lookup found %v, %v; expected position 1", fault, positions, err)
			}
			if err := x.Sync(); !fileutil.IsSpaceError(err) {
				t.Fatalf("with %v, Sync returned %v", fault, err)
			}
			isFull.Store(false)
			testutil.RequireNoError(t, x.Sync())
			addPosting(x, Term{1, 1})
			testutil.RequireNoError(t, x.Sync())
		}
	}
}

func TestFailedSyncOfTheDirectoryAtOpenIsAnError(t *testing.T) {
	fileSystem, isFaulty := newFaultyFileSystem("/index", syscall.EIO, errorfs.OpFileSync)
	isFaulty.Store(true)
	// Open would return before a panic in its goroutine.
	database := &Database{fileSystem: newSpaceWaitingFileSystem(fileSystem, new(fileutil.WriteMonitor)), directory: "/index", logger: slog.New(slog.DiscardHandler)}
	if err := database.openPebble(false); err == nil || !errors.Is(database.GetFailure(), ErrFailed) {
		t.Fatalf("openPebble returned %v, and the failure is %v", err, database.GetFailure())
	}
}

func TestFailedSyncOfTheDirectoryInAFlushCausesNoPanic(t *testing.T) {
	faulty, isFaulty := newFaultyFileSystem("/index", syscall.EIO, errorfs.OpFileSync)
	fileSystem := newSpaceWaitingFileSystem(errorfs.Wrap(faulty, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isFaulty.CompareAndSwap(false, strings.Contains(operation.Path, "marker.manifest.000002"))
		return nil
	})), new(fileutil.WriteMonitor))
	// With this size, the flush replaces the manifest.
	database := testutil.Must(pebble.Open("/index", &pebble.Options{FS: fileSystem, MaxManifestFileSize: 1}))
	testutil.RequireNoError(t, errors.Join(database.Set([]byte("key"), nil, pebble.Sync), database.Flush(), database.Close()))
	if cause := context.Cause(fileSystem.failure); !errors.Is(cause, syscall.EIO) {
		t.Fatalf("the failure is %v, expected EIO", cause)
	}
}

func TestEachFailedWriteSyncOrRenameIsAnErrorAndLosesNoSyncedPosting(t *testing.T) {
	kinds := []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename}
	for failingCount := int32(1); ; failingCount++ {
		var (
			operationCount atomic.Int32
			synced         []uint64
		)
		memory := vfs.NewCrashableMem()
		database, err := Open(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if slices.Contains(kinds, operation.Kind) && operationCount.Add(1) == failingCount {
				return syscall.EIO
			}
			return nil
		})), "/index", new(fileutil.WriteMonitor), slog.New(slog.DiscardHandler))
		if err == nil {
			var x *Index
			for x, err = database.OpenIndex(1, 0, 0); err == nil && len(synced) < 3; {
				addPosting(x, Term{})
				if err = x.Sync(); err == nil {
					synced, err = append(synced, x.GetPosition()), database.use(database.pebble.Flush)
				}
			}
			err = errors.Join(err, database.Close())
		}
		if operationCount.Load() < failingCount {
			testutil.RequireNoError(t, err)
			return
		}
		if !errors.Is(err, ErrFailed) {
			t.Fatalf("with EIO at operation %d, the error is %v, expected ErrFailed", failingCount, err)
		}
		if count := uint64(len(synced)); count > 0 {
			x := testutil.Must(openTestDatabase(t, memory.CrashClone(vfs.CrashCloneCfg{}), "/index").OpenIndex(1, 0, count))
			if positions, err := findPositions(x, Term{}, 1, count); err != nil || !slices.Equal(positions, synced) {
				t.Fatalf("after EIO at operation %d and a crash, the lookup returned %v, %v; expected %v", failingCount, positions, err, synced)
			}
		}
	}
}

func TestFatalErrorOfTheManifestGivesNoIncompleteAnswer(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileSync} {
		var isFaulty atomic.Bool
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFaulty.Load() && operation.Kind == kind && strings.Contains(operation.Path, "MANIFEST") {
				return syscall.EIO
			}
			return nil
		}))
		database := testutil.Must(Open(fileSystem, "/index", new(fileutil.WriteMonitor), slog.New(slog.DiscardHandler)))
		x := testutil.Must(database.OpenIndex(1, 0, 0))
		addPosting(x, Term{})
		testutil.RequireNoError(t, x.Sync())
		isFaulty.Store(true)
		testutil.Must(database.pebble.AsyncFlush())
		testutil.WaitUntil(t, "the database has failed", func() bool { return database.GetFailure() != nil })
		if positions, err := findPositions(x, Term{}, 1, 1); !errors.Is(err, ErrFailed) {
			t.Errorf("the lookup in the failed database returned %v, %v; expected ErrFailed", positions, err)
		}
		_ = x.Close()
		// Database.Close would return at once, before Pebble releases its lock.
		_ = database.pebble.Close()
		isFaulty.Store(false)
		x = testutil.Must(openTestDatabase(t, fileSystem, "/index").OpenIndex(1, 0, 1))
		if positions, err := findPositions(x, Term{}, 1, 1); err != nil || !slices.Equal(positions, []uint64{1}) {
			t.Errorf("the lookup after a restart returned %v, %v; expected position 1", positions, err)
		}
	}
}
