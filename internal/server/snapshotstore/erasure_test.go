package snapshotstore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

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
