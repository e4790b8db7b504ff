package snapshotstore_test

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestCheckReportsEachTypeOfDamagedFile(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildSnapshot("key"), f.attesters[:]...)
	f.attesters[0].EraseKey("key")
	f.compact(f.store)
	for damagedCount, pattern := range []string{"", "eras*", "chunks/*", "manifests/*"} {
		if pattern != "" {
			f.flipBits(pattern, func(content []byte) int { return len(content) / 2 }, 1)
		}
		if paths, err := snapshotstore.Check(t.Context(), f.directory); err != nil || len(paths) != damagedCount {
			t.Fatalf("after damage to %q, Check returned %v and error %v, expected %d files", pattern, paths, err, damagedCount)
		}
	}
}

func TestDamagedChunkIsCopiedAgainAfterAReadOrAScan(t *testing.T) {
	f := newFixture(t)
	uploaded := f.upload(f.buildSnapshot("key"), f.attesters[:]...)
	f.directory = t.TempDir()
	target := f.openStore()
	testutil.RequireNoError(t, target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
	for _, isRead := range []bool{true, false} {
		f.flipBits("chunks/*", func(content []byte) int { return len(content) - 1 }, 1)
		if isRead {
			_, err := target.ReadChunk(t.Context(), f.Log.Name, uploaded.chunk.Hash)
			testutil.RequireCode(t, err, entry.CodeNotFound)
		} else if count, err := target.RemoveDamagedChunks(t.Context(), f.Log.Name, f.Store); count != 1 || err != nil {
			t.Fatalf("RemoveDamagedChunks returned %d and error %v, expected 1", count, err)
		}
		testutil.RequireNoError(t, target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
		if data, err := target.ReadChunk(t.Context(), f.Log.Name, uploaded.chunk.Hash); !bytes.Equal(data, uploaded.chunk.Encode()) {
			t.Fatalf("the chunk is not repaired; error: %v", err)
		}
	}
}

func TestScanRemovesAChunkWhoseStubCitesAnotherPosition(t *testing.T) {
	for _, mask := range []byte{1, 64} {
		f := newFixture(t)
		f.upload(f.buildSnapshot("key"), f.attesters[:]...)
		f.attesters[0].EraseKey("key")
		f.compact(f.store)
		for expected := range 2 {
			if count, err := f.store.RemoveDamagedChunks(t.Context(), f.Log.Name, f.Store); count != expected || err != nil {
				t.Fatalf("RemoveDamagedChunks returned %d and error %v, expected %d", count, err, expected)
			}
			if expected == 0 {
				f.flipBits("chunks/*", func(content []byte) int { return len(content) - 1 }, mask)
			}
		}
	}
}
