package storage

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/derived"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func (h *history) appendCheckpoints(count int) (positions []uint64) {
	for range count {
		h.writers[0].AppendEvent("scan", "key", "")
		positions = append(positions, h.AppendCheckpoint())
	}
	return positions
}

func (h *history) checkStates(t *testing.T, shard *ShardStore, positions []uint64) {
	t.Helper()
	for _, position := range positions {
		expected := h.GetVerdict(position).State
		part, stateBytes, err := shard.ReadCheckpointPart(position, 7, 100)
		if err != nil || stateBytes != uint64(len(expected)) || !bytes.Equal(part, expected[7:107]) || !bytes.Equal(testutil.Must(shard.GetCheckpoint(position)), expected) {
			t.Fatalf("the state at position %d differs; it has %d bytes and the error %v", position, stateBytes, err)
		}
	}
}

func TestFurtherCheckpointsShareTheGrantTable(t *testing.T) {
	t.Parallel()
	const checkpointCount = 20
	h, fileSystem := newHistory(t, 1), vfs.NewMem()
	h.AppendLargeCheckpoints(8)
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	measureStates := func() (fileCount, byteCount int) {
		testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
		testutil.Must(shard.Compact(t.Context()))
		for _, content := range readAllFiles(fileSystem, testDirectory+"/"+shard.checkpoints.directory) {
			fileCount, byteCount = fileCount+1, byteCount+len(content)
		}
		return fileCount, byteCount
	}
	oldFileCount, oldBytes := measureStates()
	positions := h.appendCheckpoints(checkpointCount)
	if fileCount, byteCount := measureStates(); fileCount > oldFileCount || byteCount-oldBytes > 1000*checkpointCount {
		t.Errorf("%d checkpoints add %d files and %d bytes, expected no file and under 1000 bytes each", checkpointCount, fileCount-oldFileCount, byteCount-oldBytes)
	}
	h.checkStates(t, shard, positions)
	if listed := testutil.Must(shard.ListCheckpointStates()); !slices.Equal(listed[8:], positions) {
		t.Errorf("ListCheckpointStates returned %v, expected 8 positions and then %v", listed, positions)
	}
}

func TestDamagedStatePackIsFoundAndRecomputed(t *testing.T) {
	t.Parallel()
	h, options := newHistory(t, 1), newTestOptions(vfs.NewMem())
	positions := h.appendCheckpoints(10)
	shard := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
	testutil.Must(shard.Compact(t.Context()))
	testutil.RequireNoError(t, shard.store.Close())
	for name := range readAllFiles(options.FileSystem, testDirectory) {
		if strings.HasSuffix(name, ".pack") {
			writeFile(options.FileSystem, name, []byte("damaged"))
		}
	}
	damage := testutil.Must(Check(t.Context(), testDirectory, options, func(int) {}))[0].Damage
	if expected := positions[:len(positions)-wholeStateCount]; !slices.Equal(damage.Checkpoints, expected) {
		t.Fatalf("Check reports the states %v, expected %v", damage.Checkpoints, expected)
	}
	shard = h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, shard.Repair(t.Context(), damage))
	testutil.Must(shard.Compact(t.Context()))
	h.checkStates(t, shard, positions)
	if names := testutil.Must(shard.checkpoints.ListFiles()); len(names) != wholeStateCount+1 {
		t.Errorf("the files are %v, expected one pack and %d whole states", names, wholeStateCount)
	}
}

// offloadAll calls Offload on the present replicas until it has nothing to do.
func (f *archiveFixture) offloadAll() {
	f.t.Helper()
	for _, replica := range f.listPresent() {
		for hasProgressed := true; hasProgressed; {
			hasProgressed = testutil.Must(replica.Offload(f.t.Context()))
		}
	}
}

func (b *memoryBucket) listDerivedNames(directory string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.objects)), func(name string) bool {
		return !strings.HasPrefix(name, derived.Prefix) || !strings.Contains(name, "/"+directory+"/")
	})
}

func TestEveryCheckpointStaysAStartInTheObjectStore(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1)
	oldPositions := h.appendCheckpoints(8)
	h.AppendLargeCheckpoints(4)
	for h.GetPosition()%(1<<testSegmentHeight) != 1 {
		h.writers[0].AppendEvent("scan", "key", "")
	}
	f := newArchiveFixture(t, h, 2, h.GetPosition())
	testutil.RequireNoError(t, f.runArchivers())
	f.offloadAll()
	names := f.bucket.listDerivedNames("checkpoints")
	if local := testutil.Must(f.replicas[1].ListCheckpointStates()); len(names) != 1 || len(local) != 4 {
		t.Fatalf("the store has the packs %v and a replica the states %v, expected 1 and 4", names, local)
	}
	f.bucket.intercept = func(string) error { return errOutage }
	if _, err := f.replicas[0].GetCheckpoint(oldPositions[0]); !errors.Is(err, ErrObjectStore) {
		t.Fatalf("during an outage the error is %v, expected ErrObjectStore", err)
	}
	f.bucket.intercept = nil
	h.checkStates(t, f.replicas[0].ShardStore, oldPositions)

	// The flipped bit is in the base, so the pack still decodes.
	original, replica := bytes.Clone(f.bucket.objects[names[0]]), f.replicas[1]
	f.bucket.objects[names[0]][10] ^= 1
	if _, err := replica.GetCheckpoint(oldPositions[3]); !errors.Is(err, ErrNotStored) {
		t.Fatalf("with a wrong pack the error is %v, expected ErrNotStored", err)
	}
	testutil.RequireNoError(t, replica.Repair(t.Context(), testutil.Must(replica.Scrub(t.Context(), allPositions))))
	testutil.Must(replica.Compact(t.Context()))
	if f.offloadAll(); !bytes.Equal(f.bucket.objects[names[0]], original) {
		t.Errorf("object %s was not repaired", names[0])
	}
	h.checkStates(t, replica.ShardStore, oldPositions)
}

func TestDeletedCheckpointDirectoryIsRecreated(t *testing.T) {
	t.Parallel()
	h, fileSystem := newHistory(t, 1), vfs.NewMem()
	shard := h.openShard(t, openTestStore(t, newTestOptions(fileSystem)))
	testutil.RequireNoError(t, fileSystem.RemoveAll(testDirectory+"/"+shard.checkpoints.directory))
	positions := h.appendCheckpoints(1)
	testutil.RequireNoError(t, h.syncTo(shard, h.GetPosition()))
	h.checkStates(t, shard, positions)
}
