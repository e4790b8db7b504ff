package snapshotstore_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// layeredView is a view of one chunk, whose snapshots are uploaded as deltas.
type layeredView struct {
	*fixture
	rows map[int]snapshot.Row
	// fileSizes has every file that the store has had.
	fileSizes map[string]int
	sentBytes int
}

func newLayeredView(t *testing.T, rowCount int) *layeredView {
	v := &layeredView{fixture: newFixture(t), rows: map[int]snapshot.Row{}, fileSizes: map[string]int{}}
	v.changeRows("first", rand.Perm(rowCount)...)
	return v
}

// changeRows gives the rows the states "LABEL-NUMBER." with padding, and returns their position.
func (v *layeredView) changeRows(label string, numbers ...int) uint64 {
	position := v.attesters[0].AppendEvent("shipping", "any", "")
	for _, number := range numbers {
		row, found := v.rows[number]
		if !found {
			row = snapshot.Row{KeyHash: entry.HashKey(v.Log.ID, fmt.Append(nil, number)), FirstPosition: position, Key: []byte("key")}
		}
		row.LastPosition, row.State = position, fmt.Appendf(nil, "%s-%d.%700s", label, number, "")
		v.rows[number] = row
	}
	return position
}

func (v *layeredView) buildNext() testSnapshot {
	chunk := snapshot.NewChunk(slices.SortedFunc(maps.Values(v.rows), func(a, b snapshot.Row) int { return bytes.Compare(a.KeyHash[:], b.KeyHash[:]) }))
	manifest := v.buildSnapshot("any").manifest
	manifest.Chunks = []snapshot.ChunkReference{{RowCount: uint32(len(chunk.Rows)), Hash: chunk.Hash}}
	return testSnapshot{manifest, snapshot.HashManifest(manifest.Encode()), chunk}
}

func (v *layeredView) putDelta(s testSnapshot) error {
	shard := string(v.Log.Name)
	staged, err := v.service.StageChunk(v.t.Context(), connect.NewRequest(&api.StageChunkRequest{Shard: shard, Header: s.manifest.GetHeader().Encode(), ChunkHash: s.chunk.Hash[:]}))
	testutil.RequireNoError(v.t, err)
	delta, err := snapshot.NewDelta(s.chunk.Encode(), staged.Msg.BaseCheckpoint)
	testutil.RequireNoError(v.t, err)
	v.sentBytes += delta.GetSize()
	_, err = v.service.PutChunk(v.t.Context(), connect.NewRequest(&api.PutChunkRequest{
		Shard: shard, ManifestHash: staged.Msg.UploadId, Chunk: delta.ChangedRows, UnchangedKeyHashes: delta.UnchangedKeyHashes, ChunkHash: s.chunk.Hash[:],
	}))
	return err
}

// publishNext returns the next snapshot and the size of its new files.
func (v *layeredView) publishNext() (s testSnapshot, writtenBytes int) {
	v.t.Helper()
	s = v.buildNext()
	testutil.RequireNoError(v.t, v.putDelta(s))
	v.requireMissingCount(s, 0)
	for _, path := range v.listFiles("*") {
		if info, err := os.Stat(path); err == nil && v.fileSizes[path] == 0 {
			v.fileSizes[path] = int(info.Size())
			writtenBytes += int(info.Size())
		}
	}
	return v.attestSnapshot(s, v.attesters[:]...), writtenBytes
}

func (v *layeredView) requireMissingCount(s testSnapshot, expected int) {
	v.t.Helper()
	if missingCount, err := v.putManifest(s.manifest); err != nil || missingCount != expected {
		v.t.Fatalf("PutManifest: got %d missing chunks and error %v, expected %d", missingCount, err, expected)
	}
}

func (v *layeredView) listFiles(subdirectory string) []string {
	paths, err := filepath.Glob(filepath.Join(v.directory, "*", subdirectory, "*"))
	testutil.RequireNoError(v.t, err)
	return paths
}

func (v *layeredView) requireChunk(store *snapshotstore.Store, s testSnapshot, expectedStubCount int) {
	v.t.Helper()
	data, err := store.ReadChunk(v.t.Context(), v.Log.Name, s.chunk.Hash)
	testutil.RequireNoError(v.t, err)
	chunk, err := snapshot.DecodeChunk(data)
	testutil.RequireNoError(v.t, err)
	if chunk.Hash != s.chunk.Hash || chunk.StubCount != expectedStubCount {
		v.t.Fatalf("chunk has hash %s and %d stubs, expected %s and %d", chunk.Hash, chunk.StubCount, s.chunk.Hash, expectedStubCount)
	}
}

func TestSnapshotCostsWhatChanged(t *testing.T) {
	testutil.SkipIfShort(t)
	const rowCount, changedCount, snapshotCount = 1000, 10, 40
	v, random := newLayeredView(t, rowCount), rand.New(rand.NewPCG(1, 2))
	latest, fullBytes := v.publishNext()
	v.sentBytes = 0
	totalBytes := 0
	for round := range snapshotCount {
		v.changeRows(fmt.Sprint(round), random.Perm(rowCount)[:changedCount]...)
		delete(v.rows, random.IntN(rowCount))
		var writtenBytes int
		latest, writtenBytes = v.publishNext()
		totalBytes += writtenBytes
		v.requireChunk(v.store, latest, 0)
	}
	reopened, storedBytes := v.openStore(), 0
	v.compact(reopened)
	v.requireChunk(reopened, latest, 0)
	for _, path := range v.listFiles("*") {
		storedBytes += v.fileSizes[path]
	}
	summary := fmt.Sprintf("a snapshot of %d bytes sends %d and writes %d, and %d are stored", fullBytes, v.sentBytes/snapshotCount, totalBytes/snapshotCount, storedBytes)
	if t.Log(summary); max(v.sentBytes, totalBytes)/snapshotCount > fullBytes/16 || storedBytes > 2*fullBytes {
		t.Errorf("%s; expected at most a sixteenth, and twice the size", summary)
	}
}

func TestErasureReachesEveryVersionOfARow(t *testing.T) {
	v := newLayeredView(t, 100)
	v.publishNext()
	secondPosition := v.changeRows("second", 1, 2, 3, 4, 5, 6)
	v.publishNext()
	v.changeRows("third", 1, 2)
	var latest testSnapshot
	// Only layers then hold the earlier versions.
	for number := range 4 {
		v.changeRows("other", 50+number)
		latest, _ = v.publishNext()
	}
	v.compact(v.store)
	v.expectRetention(true, "first-1.", "second-1.", "third-1.", "second-2.")
	v.attesters[0].Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{
		Targets: []entry.Target{{KeyHash: v.rows[1].KeyHash}, {KeyHash: v.rows[2].KeyHash, Position: secondPosition}},
	}})
	v.compact(v.store)
	v.expectRetention(false, "first-1.", "second-1.", "third-1.", "second-2.", "third-2.")
	v.requireChunk(v.store, latest, 2)

	delete(v.rows, 1)
	v.changeRows("rebuilt", 2)
	latest, _ = v.publishNext()
	v.requireChunk(v.store, latest, 0)
}

func TestDamagedLayerOrCompositeIsUploadedAgain(t *testing.T) {
	v := newLayeredView(t, 100)
	v.publishNext()
	basePath := v.listFiles("chunks")[0]
	v.changeRows("second", 1)
	second, _ := v.publishNext()
	testutil.RequireNoError(t, os.Truncate(basePath, 5000))
	testutil.RequireNoError(t, os.Truncate(v.listFiles("composites")[0], 50))
	if damaged, err := snapshotstore.Check(t.Context(), v.directory); err != nil || len(damaged) != 2 {
		t.Errorf("Check = %v, %v; expected 2 damaged files", damaged, err)
	}
	v.changeRows("third", 1)
	third := v.buildNext()
	testutil.RequireCode(t, v.putDelta(third), entry.CodeNotFound)
	for _, s := range []testSnapshot{second, third} {
		v.requireChunk(v.openStore(), v.upload(s), 0)
	}
}
