package snapshotstore_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// flipBits changes the byte at offset of the one file that matches pattern in the shard's directory.
func (f *fixture) flipBits(pattern string, findOffset func(content []byte) int, mask byte) {
	f.t.Helper()
	paths, _ := filepath.Glob(filepath.Join(f.directory, "*", pattern))
	if len(paths) != 1 {
		f.t.Fatalf("%s matches %v, expected one file", pattern, paths)
	}
	content, err := os.ReadFile(paths[0])
	testutil.RequireNoError(f.t, err)
	content[findOffset(content)] ^= mask
	testutil.RequireNoError(f.t, os.WriteFile(paths[0], content, 0o600))
}

func TestDamagedFileHidesNoRowFromErasure(t *testing.T) {
	for name, damage := range map[string]func(*fixture){
		"erasure point": func(f *fixture) {
			f.flipBits("eras*", func(content []byte) int { return bytes.IndexByte(content, '1') }, 8)
			f.store = f.openStore()
		},
		"key hash": func(f *fixture) { f.flipBits("chunks/*", func([]byte) int { return 5 }, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.upload(f.buildSnapshot("erased-key"), f.attesters[:]...)
			for f.attesters[0].EraseKey("other-key") < 10 {
				f.compact(f.store)
			}
			f.compact(f.store)
			damage(f)
			f.attesters[0].EraseKey("erased-key")
			if f.compact(f.store); f.isOnDisk("erased-key") {
				t.Fatal("compaction kept the erased row")
			}
		})
	}
}

func TestGetChunkStubsEveryAppliedTombstoneBeforeAndAfterCompaction(t *testing.T) {
	f := newFixture(t)
	var snapshots []testSnapshot
	keys := []string{"first-key", "second-key", "third-key"}
	for index, key := range keys {
		snapshots = append(snapshots, f.upload(f.buildVersion(key, uint32(index+1)), f.attesters[:]...))
	}
	erasedBy := make([]uint64, len(keys))
	requireStubs := func() {
		for index, stored := range snapshots {
			f.expectStub(stored, erasedBy[index])
		}
	}
	for index, key := range keys {
		requireStubs()
		erasedBy[index] = f.attesters[0].EraseKey(key)
		if f.Publish(); !f.isOnDisk(key) {
			t.Fatalf("the row of %s has left the disk before a compaction", key)
		}
		if requireStubs(); index == 1 {
			f.compact(f.store)
		}
	}
}

var errStoreDown = errors.New("the object store is down")

// evictedLog fails each read up to evictedPosition.
type evictedLog struct {
	snapshotstore.Log
	evictedPosition uint64
}

func (l evictedLog) GetChainHash(position uint64) (entry.Hash, error) {
	if position != 0 && position <= l.evictedPosition {
		return entry.Hash{}, errStoreDown
	}
	return l.Log.GetChainHash(position)
}

func (l evictedLog) GetRecord(position uint64) (entry.Record, error) {
	if position <= l.evictedPosition {
		return entry.Record{}, errStoreDown
	}
	return l.Log.GetRecord(position)
}

func TestErasureReachesSnapshotsWhileTheObjectStoreIsDown(t *testing.T) {
	for _, name := range []string{"running", "restarted", "evicted tombstone"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.attesters[0].EraseKey("earlier-key")
			f.upload(f.buildVersion("kept-key", 2), f.attesters[:]...)
			erased := f.upload(f.buildSnapshot("erased-key"), f.attesters[:]...)
			f.compact(f.store)
			log := evictedLog{f.Store, f.Log.GetPosition()}
			tombstone := f.attesters[0].EraseKey("erased-key")
			f.attesters[0].AppendEvent("shipping", "later-key", "")
			f.Publish()
			switch name {
			case "restarted":
				f.store = f.openStore()
			case "evicted tombstone":
				log.evictedPosition = tombstone
			}
			isTombstoneLocal := tombstone > log.evictedPosition
			if isTombstoneLocal {
				data := testutil.Must(f.store.ReadErasedChunk(t.Context(), f.Log.Name, log, erased.chunk.Hash))
				if bytes.Contains(data, []byte("erased-key")) {
					t.Error("the served chunk has the erased row")
				}
			}
			if err := f.store.Compact(t.Context(), f.Log.Name, log); errors.Is(err, errStoreDown) != isTombstoneLocal {
				t.Errorf("Compact returned %v, expected an error only while it keeps an unchecked erasure point", err)
			}
			f.expectRetention(false, "erased-key")
			f.expectRetention(isTombstoneLocal, "kept-key")
			f.compact(f.store)
		})
	}
}
