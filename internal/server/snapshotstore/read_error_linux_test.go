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
	testutil.ExpectFailure(t, "no such file", err)
}
