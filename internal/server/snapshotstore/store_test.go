package snapshotstore_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api/apiconnect"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/transport/transporttest"
	"github.com/ridgeway-exchange/chainlog/internal/server/readservice/readtest"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
)

type fixture struct {
	*readtest.Replica
	t         *testing.T
	directory string
	store     *snapshotstore.Store
	attesters [2]*logtest.Writer
	service   apiconnect.SnapshotServiceClient
	// freeBytes is the free space that the store sees.
	freeBytes atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), Replica: readtest.StartReplica(t)}
	f.freeBytes.Store(1 << 40)
	f.store = f.openStore()
	f.store.RegisterHandlers(f.Mux)
	for i, subject := range []string{"first", "second"} {
		f.attesters[i] = f.Log.AddWriter(subject, entry.PermissionAppend|entry.PermissionRead|entry.PermissionErase|entry.PermissionAttest)
	}
	f.service = f.newClient(f.attesters[0])
	return f
}

func (f *fixture) openStore() *snapshotstore.Store {
	return snapshotstore.New(f.directory, f.Service, snapshotstore.Host{
		GetFreeBytes: func() (int64, error) { return f.freeBytes.Load(), nil },
		GetGrant: func(_ entry.ShardName, position uint64) entry.GrantState {
			grant, _ := f.Log.CopyVerifier().GetGrant(position)
			return grant.GrantState
		},
		ListAttestGrants: func(_ entry.ShardName, key entry.PublicKey) (grants []uint64) {
			for _, grant := range f.Log.CopyVerifier().ListGrantsOf(key) {
				grants = append(grants, grant.Position)
			}
			return grants
		},
	})
}

func (f *fixture) newClient(writer *logtest.Writer) apiconnect.SnapshotServiceClient {
	return transport.NewSnapshotClient(transporttest.NewHTTPClient(f.t, writer.Signers[0], f.Target), f.Target.GetURL())
}

type testSnapshot struct {
	manifest *snapshot.Manifest
	hash     entry.Hash
	chunk    *snapshot.Chunk
}

// buildSnapshot appends an event and a checkpoint, and returns a snapshot of that event's row.
func (f *fixture) buildSnapshot(key string) testSnapshot { return f.buildVersion(key, 1) }

func (f *fixture) buildVersion(key string, viewVersion uint32) testSnapshot {
	position := f.attesters[0].AppendEvent("shipping", key, "")
	chunk := snapshot.NewChunk([]snapshot.Row{{
		KeyHash: entry.HashKey(f.Log.ID, []byte(key)), FirstPosition: position, LastPosition: position,
		Salt: [16]byte{1}, Key: []byte(key), State: []byte("state"),
	}})
	manifest := &snapshot.Manifest{
		ShardID: f.Log.ID, Checkpoint: f.Log.AppendCheckpoint(), ViewName: "custody", ViewVersion: viewVersion,
		Chunks: []snapshot.ChunkReference{{RowCount: 1, Hash: chunk.Hash}},
	}
	f.Publish()
	return testSnapshot{manifest, snapshot.HashManifest(manifest.Encode()), chunk}
}

func (f *fixture) putManifest(manifest *snapshot.Manifest) (missingCount int, err error) {
	response, err := f.service.PutManifest(f.t.Context(), connect.NewRequest(&api.PutManifestRequest{Shard: string(f.Log.Name), Manifest: manifest.Encode()}))
	if err != nil {
		return 0, err
	}
	return len(response.Msg.MissingChunkHashes), nil
}

func (f *fixture) putChunk(manifestHash entry.Hash, chunk []byte) error {
	_, err := f.service.PutChunk(f.t.Context(), connect.NewRequest(&api.PutChunkRequest{Shard: string(f.Log.Name), ManifestHash: manifestHash[:], Chunk: chunk}))
	return err
}

func (f *fixture) upload(s testSnapshot, attesters ...*logtest.Writer) testSnapshot {
	f.t.Helper()
	if missingCount, err := f.putManifest(s.manifest); err != nil || missingCount != 1 {
		f.t.Fatalf("PutManifest: got %d missing chunks and error %v, expected 1", missingCount, err)
	}
	if err := f.putChunk(s.hash, s.chunk.Encode()); err != nil {
		f.t.Fatal(err)
	}
	if missingCount, err := f.putManifest(s.manifest); err != nil || missingCount != 0 {
		f.t.Fatalf("PutManifest: got %d missing chunks and error %v, expected 0", missingCount, err)
	}
	return f.attestSnapshot(s, attesters...)
}

func (f *fixture) attestSnapshot(s testSnapshot, attesters ...*logtest.Writer) testSnapshot {
	for _, attester := range attesters {
		attester.Append(entry.Entry{Kind: entry.KindAttest, Attest: &entry.Attest{
			Checkpoint: s.manifest.Checkpoint, ViewName: s.manifest.ViewName, ViewVersion: s.manifest.ViewVersion, ManifestHash: s.hash,
		}})
	}
	f.Publish()
	return s
}

func (f *fixture) compact(store *snapshotstore.Store) {
	f.t.Helper()
	f.Publish()
	if err := store.Compact(f.t.Context(), f.Log.Name, f.Store); err != nil {
		f.t.Fatal(err)
	}
}

// isOnDisk reports whether any file of the store contains text.
func (f *fixture) isOnDisk(text string) (found bool) {
	f.t.Helper()
	err := filepath.WalkDir(f.directory, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return err
	})
	if err != nil {
		f.t.Fatal(err)
	}
	return found
}

func (f *fixture) expectStub(s testSnapshot, erasedBy uint64) {
	f.t.Helper()
	response, err := f.service.GetChunk(f.t.Context(), connect.NewRequest(&api.GetChunkRequest{Shard: string(f.Log.Name), ChunkHash: s.chunk.Hash[:]}))
	if err != nil {
		f.t.Fatal(err)
	}
	if chunk, err := snapshot.DecodeChunk(response.Msg.Chunk); err != nil || chunk.Hash != s.chunk.Hash || chunk.Rows[0].ErasedBy != erasedBy {
		f.t.Fatalf("got chunk %+v and error %v, expected the same hash and a stub that cites %d", chunk, err, erasedBy)
	}
}

func TestCompactionStubsErasedRowsAfterRestart(t *testing.T) {
	f := newFixture(t)
	erased := f.upload(f.buildSnapshot("erased-key"), f.attesters[:]...)
	f.upload(f.buildSnapshot("kept-key"), f.attesters[:]...)
	tombstone := f.attesters[0].EraseKey("erased-key")
	if !f.isOnDisk("erased-key") {
		t.Fatal("the search does not find the row before compaction")
	}
	f.compact(f.openStore())
	if f.isOnDisk("erased-key") || !f.isOnDisk("kept-key") {
		t.Fatal("compaction kept the erased row or lost the other")
	}
	f.expectStub(erased, tombstone)
}

func TestLateUploadDoesNotRestoreErasedRow(t *testing.T) {
	f := newFixture(t)
	late := f.buildSnapshot("erased-key")
	tombstone := f.attesters[0].EraseKey("erased-key")
	f.compact(f.store)
	f.upload(late)
	if f.isOnDisk("erased-key") {
		t.Fatal("the upload wrote an erased row")
	}
	f.expectStub(late, tombstone)
}

func TestOneAttesterCannotDisplaceFullyAttestedSnapshots(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"full-1", "full-2", "full-3", "full-4"} {
		f.upload(f.buildSnapshot(key), f.attesters[:]...)
	}
	for _, key := range []string{"half-1", "half-2", "half-3", "half-4"} {
		f.upload(f.buildSnapshot(key), f.attesters[0], f.attesters[0])
	}
	f.compact(f.store)
	for key, expected := range map[string]bool{"full-1": false, "full-2": true, "full-4": true, "half-1": false, "half-2": true, "half-4": true} {
		if f.isOnDisk(key) != expected {
			t.Errorf("snapshot %s: retained is %t, expected %t", key, !expected, expected)
		}
	}
}

func TestInvalidUploadsAreRefused(t *testing.T) {
	f := newFixture(t)
	stored, other := f.upload(f.buildSnapshot("stored")), f.buildSnapshot("other")
	noCheckpoint, otherShard := *other.manifest, *other.manifest
	noCheckpoint.Checkpoint--
	otherShard.ShardID[0]++
	expectCode := func(name string, err error, expected entry.Code) {
		if entry.GetCode(err) != expected {
			t.Errorf("%s: got error %v, expected %s", name, err, expected)
		}
	}
	_, err := f.putManifest(&noCheckpoint)
	expectCode("no checkpoint", err, entry.CodeInvalidArgument)
	_, err = f.putManifest(&otherShard)
	expectCode("other shard", err, entry.CodeInvalidArgument)
	expectCode("unknown manifest", f.putChunk(other.hash, other.chunk.Encode()), entry.CodeNotFound)
	expectCode("unlisted chunk", f.putChunk(stored.hash, other.chunk.Encode()), entry.CodeInvalidArgument)
	expectCode("truncated chunk", f.putChunk(stored.hash, stored.chunk.Encode()[:20]), entry.CodeInvalidArgument)

	f.service = f.newClient(f.Log.AddWriter("reader", entry.PermissionRead))
	f.Publish()
	_, err = f.putManifest(other.manifest)
	expectCode("no attest permission", err, entry.CodePermissionDenied)
}
