package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// unreadableFileStore fails the reads that shouldFail selects with EIO.
type unreadableFileStore struct {
	FileStore
	shouldFail func(name string, content []byte) bool
}

type unreadableFile struct {
	File
	shouldFail func(content []byte) bool
}

func (s unreadableFileStore) OpenForRead(name string) (File, error) {
	file, err := s.FileStore.OpenForRead(name)
	return unreadableFile{file, func(content []byte) bool { return s.shouldFail(name, content) }}, err
}

func (f unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if f.shouldFail(buffer[:count]) {
		return 0, syscall.EIO
	}
	return count, err
}

func openUnreadableStore(t *testing.T, fileSystem vfs.FS, shouldFail func(name string, content []byte) bool) *Store {
	options := newTestOptions(fileSystem)
	options.Files, options.EraseMethod = unreadableFileStore{options.Files, shouldFail}, EraseByRewrite
	return openTestStore(t, options)
}

func TestFailedReadsDuringCompactionAndRepairDestroyNoRecord(t *testing.T) {
	h := newHistory(t, 21).extend(150)
	// The longer series outlasts the retries of one read.
	for _, failureCount := range []int64{1, 16} {
		for first, isDone := int64(1), false; !isDone; first++ {
			t.Run(fmt.Sprint(failureCount, " from read ", first), func(t *testing.T) {
				var isArmed atomic.Bool
				var readCount atomic.Int64
				fileSystem := vfs.NewMem()
				shard := h.openShard(t, openUnreadableStore(t, fileSystem, func(name string, _ []byte) bool {
					return isArmed.Load() && strings.HasSuffix(name, recordsSuffix) && uint64(readCount.Add(1)-first) < uint64(failureCount)
				}))
				testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
				isArmed.Store(true)
				_, err := shard.Compact(t.Context())
				err = errors.Join(err, shard.Repair(t.Context(), Damage{Ranges: []Range{{70, 71}}}, listSources(h.getCopy())...))
				isArmed.Store(false)
				if isDone = readCount.Load() < first; IsCorruption(err) {
					t.Errorf("a failed read was reported as %v", err)
				}
				testutil.Must(shard.Compact(t.Context()))
				h.checkMarkers(t, fileSystem, h.GetPosition())
				h.checkShard(t, shard)
			})
		}
	}
}

func TestOnlyTheRecordsInBadSectorsAreReplaced(t *testing.T) {
	h := newHistory(t, 22).extend(150)
	fileSystem, positions := buildCompactedFiles(t, h), []uint64{h.findVisibleMarker(70), h.findVisibleMarker(100)}
	visible := h.listVisibleRecords(h.GetPosition())
	var hasBadSectors atomic.Bool
	hasBadSectors.Store(true)
	shard := h.openShard(t, openUnreadableStore(t, fileSystem, func(_ string, content []byte) bool {
		return hasBadSectors.Load() && slices.ContainsFunc(positions, func(position uint64) bool {
			return bytes.Contains(content, markerPattern.Find(visible[position-1].Data))
		})
	}))
	damage := testutil.Must(shard.Scrub(t.Context(), allPositions))
	if !slices.Equal(damage.Ranges, []Range{{positions[0], positions[0]}, {positions[1], positions[1]}}) {
		t.Fatalf("the scrub found %v, expected positions %v", damage.Ranges, positions)
	}
	// The rewrite for the first sector cannot copy the second, so it replaces both.
	testutil.RequireNoError(t, shard.Repair(t.Context(), Damage{Ranges: damage.Ranges[:1]}, listSources(h.getCopy())...))
	hasBadSectors.Store(false)
	h.checkShard(t, shard)
}

func TestFailedReadAtTheStartIsNoCorruptionAndChangesNoFile(t *testing.T) {
	h := newHistory(t, 23).extend(150)
	for _, suffix := range []string{stateName, tableSuffix} {
		fileSystem := buildCompactedFiles(t, h)
		before := readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory)
		store := openUnreadableStore(t, fileSystem, func(name string, _ []byte) bool { return strings.HasSuffix(name, suffix) })
		_, openErr := store.OpenShard(h.Name, h.ID)
		_, salvageErr := store.SalvageShard(h.Name, h.ID)
		if !errors.Is(openErr, syscall.EIO) || IsCorruption(openErr) || !errors.Is(salvageErr, syscall.EIO) {
			t.Errorf("with %s unreadable, OpenShard returned %v and SalvageShard %v; expected EIO", suffix, openErr, salvageErr)
		}
		if !maps.EqualFunc(before, readAllFiles(fileSystem, testDirectory+"/"+shardsDirectory), bytes.Equal) {
			t.Errorf("with %s unreadable, a file was changed", suffix)
		}
	}
}
