package snapshotstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestUnreadableChunkStaysUntilItIsReadOrReplaced(t *testing.T) {
	f := newFixture(t)
	uploaded := f.upload(f.buildSnapshot("key"), f.attesters[:]...)
	f.directory = t.TempDir()
	target := f.openStore()
	testutil.RequireNoError(t, target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
	path, content := testutil.Must(filepath.Glob(filepath.Join(f.directory, "*", "chunks", "*")))[0], filepath.Join(t.TempDir(), "content")
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Symlink(content, path)))
	for _, endFault := range []func() error{
		func() error {
			return errors.Join(os.Remove(content), os.WriteFile(content, uploaded.chunk.Encode(), 0o600))
		},
		func() error { return target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store) },
	} {
		// A read of this process's unmapped first page fails with EIO.
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(content), os.Symlink("/proc/self/mem", content)))
		_, err := target.ReadChunk(t.Context(), f.Log.Name, uploaded.chunk.Hash)
		testutil.RequireCode(t, err, entry.CodeNotFound)
		testutil.RequireNoError(t, endFault())
		_, err = target.ReadChunk(t.Context(), f.Log.Name, uploaded.chunk.Hash)
		testutil.RequireNoError(t, err)
	}
}

func TestUnreadableManifestStaysAtAStart(t *testing.T) {
	f := newFixture(t)
	uploaded := f.upload(f.buildSnapshot("key"), f.attesters[:]...)
	path := testutil.Must(filepath.Glob(filepath.Join(f.directory, "*", "manifests", "*")))[0]
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path)))
	_, _ = f.openStore().ReadChunk(t.Context(), f.Log.Name, uploaded.chunk.Hash) // It loads the shard, and may fail meanwhile.
	_, err := os.Lstat(path)
	testutil.RequireNoError(t, err)
}

// injectReadError makes every read of path fail with EIO until endFault is called.
func injectReadError(t *testing.T, path string) (endFault func()) {
	content, link := testutil.Must(os.ReadFile(path)), filepath.Join(t.TempDir(), "content")
	testutil.RequireNoError(t, errors.Join(os.Remove(path), os.Symlink(link, path), os.Symlink("/proc/self/mem", link)))
	return func() { testutil.RequireNoError(t, errors.Join(os.Remove(link), os.WriteFile(link, content, 0o600))) }
}

func TestSnapshotIsServedAndErasedAfterAReadErrorAtAStart(t *testing.T) {
	for _, subdirectory := range []string{"manifests", "composites"} {
		t.Run(subdirectory, func(t *testing.T) {
			v := newLayeredView(t, 100)
			v.publishNext()
			v.changeRows("second", 1)
			latest, _ := v.publishNext()
			var endFaults []func()
			for _, path := range v.listFiles(subdirectory) {
				endFaults = append(endFaults, injectReadError(t, path))
			}
			restarted := v.openStore()
			v.compact(restarted)
			for _, endFault := range endFaults {
				endFault()
			}
			v.requireChunk(restarted, latest, 0)
			v.attesters[0].Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: v.rows[1].KeyHash}}}})
			v.compact(restarted)
			v.expectRetention(false, "first-1.", "second-1.")
			v.requireChunk(restarted, latest, 1)
		})
	}
}

func TestUnreadableManifestHidesNoRowFromErasure(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildSnapshot("erased-key"), f.attesters[:]...)
	injectReadError(t, testutil.Must(filepath.Glob(filepath.Join(f.directory, "*", "manifests", "*")))[0])
	restarted := f.openStore()
	f.compact(restarted)
	f.attesters[0].EraseKey("erased-key")
	f.compact(restarted)
	f.expectRetention(false, "erased-key")
}
