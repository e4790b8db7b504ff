package view

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

// getLatestManifest returns the manifest of the latest attestation.
func (f *fixture) getLatestManifest() *snapshot.Manifest {
	records, _ := f.FindRecords(context.Background(), entry.KindAttest, 1, f.Log.GetPosition())
	manifest, err := f.GetManifest(context.Background(), records[len(records)-1].Entry.Attest.ManifestHash)
	testutil.RequireNoError(f.t, err)
	return manifest
}

// forgeSnapshot appends a checkpoint and stores a well-formed snapshot of it, in which "k" has a false state.
func (f *fixture) forgeSnapshot() *snapshot.Manifest {
	checkpoint := f.Log.AppendCheckpoint()
	chunk := snapshot.NewChunk([]snapshot.Row{{KeyHash: entry.HashKey(f.Log.ID, []byte("k")), FirstPosition: 2, LastPosition: 2, Key: []byte("k"), State: []byte("forged")}})
	f.PutBlob(chunk.Hash, chunk.Encode())
	return &snapshot.Manifest{
		ShardID: f.Log.ID, Checkpoint: checkpoint, VerifierStateHash: entry.ComputeStateHash(f.Log.GetVerdict(checkpoint).State),
		ViewName: f.definition.Name, ViewVersion: f.definition.Version, EventCount: 1, Chunks: []snapshot.ChunkReference{{RowCount: 1, Hash: chunk.Hash}},
	}
}

// attestManifest stores manifest, and attests it as a snapshot of the fixture's view at the latest checkpoint.
func (f *fixture) attestManifest(manifest *snapshot.Manifest, writers ...*logtest.Writer) {
	attestation := viewsource.NewAttestation(manifest)
	f.PutBlob(attestation.Attest.ManifestHash, manifest.Encode())
	attestation.Attest.ViewVersion, attestation.Attest.Checkpoint = f.definition.Version, f.Log.CopyVerifier().GetLastCheckpointPosition()
	for _, writer := range writers {
		writer.Append(attestation)
	}
}

// newRestoreFixture returns a shard with one genuine snapshot, whose attesters have stopped, and one later event.
func newRestoreFixture(t *testing.T) (f *fixture, checkpoint uint64) {
	f = newFixture(t)
	f.admin.AppendEvent("plain", "k", "e1")
	attesters := f.openAttesters()
	checkpoint = f.appendSnapshot(attesters...)
	for _, attester := range attesters {
		testutil.RequireNoError(t, attester.Close())
	}
	f.admin.AppendEvent("plain", "k", "e2")
	return f, checkpoint
}

func (v *testView) requireFallback(checkpoint uint64, expectedReason string) {
	v.fixture.t.Helper()
	v.requireState("e1;e2;")
	status := v.getStatus()
	hasReason := slices.ContainsFunc(status.RefusedSnapshots, func(refused RefusedSnapshot) bool { return strings.Contains(refused.Reason, expectedReason) })
	if status.RestoredFrom != checkpoint || !hasReason {
		v.fixture.t.Fatalf("restored from %d after refusing %+v, expected %d and the reason %q", status.RestoredFrom, status.RefusedSnapshots, checkpoint, expectedReason)
	}
}

func TestForgedSnapshotWithTwoValidAttestationsIsTrusted(t *testing.T) {
	// This states the limit of the scheme, and shows that the forgeries of the other tests are well-formed.
	f, _ := newRestoreFixture(t)
	f.attestManifest(f.forgeSnapshot(), f.Log.AddWriter("a", entry.PermissionAttest), f.Log.AddWriter("b", entry.PermissionAttest))
	f.openView(f.Source, Options{}).requireState("forged")
	f.openView(f.Source, Options{IgnoreSnapshots: true}).requireState("e1;e2;")
	f.openView(f.Source, Options{MinAttestationCount: 3}).requireState("e1;e2;")
}

func TestMajorityCannotHideTheRevocationOfTwoAttesters(t *testing.T) {
	f, _ := newRestoreFixture(t)
	attesters := []*logtest.Writer{f.Log.AddWriter("a", entry.PermissionAttest), f.Log.AddWriter("b", entry.PermissionAttest)}
	for _, attester := range attesters {
		f.Log.AppendWithoutEffect(attester.Sign(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: attester.Grant}}))
	}
	f.attestManifest(f.forgeSnapshot(), attesters...)
	f.openView(f.Source, Options{IgnoreSnapshots: true}).requireState("e1;e2;")
	var err error
	if state := string(f.openView(f.Source, Options{}).getAtHead("k").State); state != "e1;e2;" {
		err = fmt.Errorf("the row has state %q", state)
	}
	testutil.ExpectFailure(t, `the row has state "forged"`, err)
}

func TestBadSnapshotIsRefusedWithReasonAndOlderOneIsUsed(t *testing.T) {
	type attack struct {
		*fixture
		manifest *snapshot.Manifest
		a, b     *logtest.Writer
	}
	alterManifest := func(alter func(*snapshot.Manifest)) func(attack) {
		return func(s attack) { alter(s.manifest); s.attestManifest(s.manifest, s.a, s.b) }
	}
	replaceChunk := func(replace func([]byte) []byte) func(attack) {
		return func(s attack) {
			data, _ := s.GetBlob(s.manifest.Chunks[0].Hash)
			s.PutBlob(s.manifest.Chunks[0].Hash, replace(data))
			s.attestManifest(s.manifest, s.a, s.b)
		}
	}
	for name, test := range map[string]struct {
		publish        func(attack)
		expectedReason string
	}{
		"one attestation":  {func(s attack) { s.attestManifest(s.manifest, s.a) }, "1 of 2 attestations"},
		"two from one key": {func(s attack) { s.attestManifest(s.manifest, s.a, s.a) }, "1 of 2 attestations"},
		"one key under two grants": {func(s attack) {
			s.attestManifest(s.manifest, s.a, s.Log.AddWriter("a", entry.PermissionAttest))
		}, "1 of 2 attestations"},
		"one grant with two keys": {func(s attack) {
			s.attestManifest(s.manifest, s.a)
			s.a.Rotate(s.a, logtest.NewSigner("second key"))
			s.attestManifest(s.manifest, s.a)
		}, "1 of 2 attestations"},
		"renewed key that rotates one of its grants": {func(s attack) {
			renewed := s.Log.AddWriter("a", entry.PermissionAttest)
			s.a.Rotate(s.a, logtest.NewSigner("second key"))
			s.attestManifest(s.manifest, s.a, renewed)
		}, "1 of 2 attestations"},
		"renewed key that rotates both of its grants": {func(s attack) {
			renewed := s.Log.AddWriter("a", entry.PermissionAttest)
			s.a.Rotate(s.a, logtest.NewSigner("second key"))
			renewed.Rotate(renewed, logtest.NewSigner("third key"))
			s.attestManifest(s.manifest, s.a, renewed)
		}, "1 of 2 attestations"},
		"renewal for the key of a later rotation": {func(s attack) {
			s.attestManifest(s.manifest, s.a)
			s.a.Rotate(s.a, logtest.NewSigner("second key"))
			s.attestManifest(s.manifest, s.Log.AddWriter("second key", entry.PermissionAttest))
		}, "1 of 2 attestations"},
		"revoked attester": {func(s attack) { s.attestManifest(s.manifest, s.a, s.b); s.admin.Revoke(s.b) }, "revoked or expired"},
		"revoked and pruned attester": {func(s attack) {
			s.attestManifest(s.manifest, s.a, s.b)
			s.admin.Revoke(s.b)
			s.Log.AppendCheckpoint()
			s.Log.AppendCheckpoint()
		}, "revoked or expired"},
		"attester that can delegate": {func(s attack) { s.attestManifest(s.manifest, s.a, s.admin) }, "not a leaf grant"},
		"another shard":              {alterManifest(func(m *snapshot.Manifest) { m.ShardID[0]++ }), "of shard ID"},
		"another version":            {alterManifest(func(m *snapshot.Manifest) { m.ViewVersion = 2 }), "version 2"},
		"another checkpoint":         {alterManifest(func(m *snapshot.Manifest) { m.Checkpoint-- }), "its manifest is of"},
		"another verifier state":     {alterManifest(func(m *snapshot.Manifest) { m.VerifierStateHash[0]++ }), "state hash"},
		"oversized page":             {alterManifest(func(m *snapshot.Manifest) { m.Chunks[0].RowCount = 70_000 }), "cannot put"},
		"repeated chunk":             {alterManifest(func(m *snapshot.Manifest) { m.Chunks = append(m.Chunks, m.Chunks[0]) }), "same key hash"},
		"altered chunk":              {replaceChunk(func(data []byte) []byte { return bytes.Replace(data, []byte("forged"), []byte("FORGED"), 1) }), "has hash"},
		"truncated chunk":            {replaceChunk(func(data []byte) []byte { return data[:len(data)-1] }), "malformed"},
		"missing chunk":              {replaceChunk(func([]byte) []byte { return nil }), "not_found"},
		"altered manifest": {func(s attack) {
			s.attestManifest(s.manifest, s.a, s.b)
			s.PutBlob(snapshot.HashManifest(s.manifest.Encode()), append(s.manifest.Encode(), 0))
		}, "a copy of manifest"},
	} {
		t.Run(name, func(t *testing.T) {
			f, checkpoint := newRestoreFixture(t)
			test.publish(attack{f, f.forgeSnapshot(), f.Log.AddWriter("a", entry.PermissionAttest), f.Log.AddWriter("b", entry.PermissionAttest)})
			f.openView(f.Source, Options{}).requireFallback(checkpoint, test.expectedReason)
		})
	}
}

// forgedGrantSource serves a log whose verifier state has two attester grants that
// no entry with a valid signature created, as a compromised majority could.
type forgedGrantSource struct {
	*memorysource.Source
	forgedRecords map[uint64][]byte
}

func (s forgedGrantSource) GetRecords(ctx context.Context, positions []uint64) ([]entry.Record, error) {
	records, err := s.Source.GetRecords(ctx, positions)
	for index := range records {
		if data := s.forgedRecords[records[index].Position]; data != nil {
			records[index].Data = data
		}
	}
	return records, err
}

func TestSnapshotAttestedUnderForgedGrantsIsRefused(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	source := forgedGrantSource{f.Source, map[uint64][]byte{}}
	majority := f.Log.NewWriter(entry.GenesisPosition, f.Log.Country.NodeSigners[0])
	attesters := []*logtest.Writer{f.Log.AddWriter("a", entry.PermissionAttest), f.Log.AddWriter("b", entry.PermissionAttest)}
	for _, attester := range attesters {
		grant, err := entry.Decode(f.Log.GetRecord(attester.Grant).Data)
		testutil.RequireNoError(t, err)
		source.forgedRecords[attester.Grant] = majority.Sign(entry.Entry{Kind: entry.KindGrant, NewGrant: grant.NewGrant})
	}
	f.attestManifest(f.forgeSnapshot(), attesters...)
	f.openView(source, Options{}).requireFallback(checkpoint, "does not derive from the genesis")
}

// appendForgedEntry appends content under the administrator's grant and key, with an invalid signature.
func (f *fixture) appendForgedEntry(content entry.Entry) uint64 {
	forged, err := entry.Decode(f.admin.Sign(content))
	testutil.RequireNoError(f.t, err)
	forged.Signatures[0].Value[0] ^= 1
	return f.Log.AppendWithoutSignatureCheck(forged.Encode())
}

func TestNoViewStartsFromCheckpointWithForgedAuthority(t *testing.T) {
	forgeGrant := func(f *fixture, subject string, permissions entry.Permissions, depth uint8) *logtest.Writer {
		signer := logtest.NewSigner(subject)
		grant := entry.Grant{PublicKey: signer.GetPublicKey(), Subject: subject, Permissions: permissions, Depth: depth}
		return f.Log.NewWriter(f.appendForgedEntry(entry.Entry{Kind: entry.KindGrant, NewGrant: &grant}), signer)
	}
	for name, forgeAttester := range map[string]func(*fixture) *logtest.Writer{
		"forged attester": func(f *fixture) *logtest.Writer { return forgeGrant(f, "forged", entry.PermissionAttest, 0) },
		"forged issuer": func(f *fixture) *logtest.Writer {
			return forgeGrant(f, "issuer", entry.PermissionAttest|entry.PermissionGrant, 1).Delegate(entry.Grant{Subject: "forged", Permissions: entry.PermissionAttest})
		},
		"forged rotation": func(f *fixture) *logtest.Writer {
			grant, signer := f.Log.AddWriter("victim", entry.PermissionAttest).Grant, logtest.NewSigner("forged")
			f.appendForgedEntry(entry.Entry{Kind: entry.KindRotate, Rotate: &entry.Rotate{Grant: grant, PublicKey: signer.GetPublicKey()}})
			return f.Log.NewWriter(grant, signer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, checkpoint := newRestoreFixture(t)
			// One of the two attesters is genuine, so a single forgery would complete the snapshot.
			accomplice, forged := f.Log.AddWriter("accomplice", entry.PermissionAttest), forgeAttester(f)
			f.attestManifest(f.forgeSnapshot(), accomplice, forged)
			f.openView(f.Source, Options{}).requireFallback(checkpoint, "does not derive from the genesis")
		})
	}
}

func TestChunkWithFalseStubIsReplaced(t *testing.T) {
	f := newFixture(t)
	attesters := f.openAttesters()
	f.admin.AppendEvent("plain", "k", "erased")
	beforeReuse := f.admin.EraseKey("k")
	f.admin.AppendEvent("plain", "k", "reused")
	checkpoint := f.appendSnapshot(attesters...)
	laterEvent := f.admin.AppendEvent("plain", "k", "later")
	citations := []uint64{beforeReuse, 1 << 60, laterEvent, f.admin.EraseKey("other"), f.admin.EraseEvent("k", laterEvent, 0)}
	v := f.openView(&faultySource{Source: f.Source, falseChunks: func(honest []byte) (copies [][]byte) {
		for _, cited := range citations {
			chunk, _ := snapshot.DecodeChunk(honest)
			chunk.Rows[0].ErasedBy = cited
			copies = append(copies, chunk.Encode())
		}
		return copies
	}}, Options{})
	v.requireState("reused;")
	if status := v.getStatus(); status.RestoredFrom != checkpoint || len(v.listAlarms()) != len(citations) {
		t.Errorf("restored from %d with alarms %v, expected %d and one alarm for each false stub", status.RestoredFrom, v.listAlarms(), checkpoint)
	}
}

func TestNewVersionWaitsForItsAttestersAndOldVersionStillRestores(t *testing.T) {
	f, oldCheckpoint := newRestoreFixture(t)
	oldDefinition, options := f.definition, Options{MaxReplayLength: 1, Attest: true}
	newCheckpoint := f.Log.AppendCheckpoint()
	f.definition.Version++
	waiting := f.openView(f.Source, options)
	testutil.WaitUntil(t, "the view waits", func() bool { return waiting.getStatus().Phase == PhaseWaiting })
	if _, err := waiting.Get(newExpiredContext(t), testShard, []byte("k"), 0); entry.GetCode(err) != entry.CodeNotReady || !strings.Contains(err.Error(), "run 2 attesters") {
		t.Errorf("Get error = %v, expected CodeNotReady with advice", err)
	}
	f.openView(f.newAttesterSource("new-1"), options)
	f.openView(f.newAttesterSource("new-2"), options)
	f.definition = oldDefinition
	for v, expected := range map[*testView]uint64{waiting: newCheckpoint, f.openView(f.Source, options): oldCheckpoint} {
		if v.requireState("e1;e2;"); v.getStatus().RestoredFrom != expected {
			t.Errorf("version %d restored from %d, expected %d", v.definition.Version, v.getStatus().RestoredFrom, expected)
		}
	}
}

// appendPages appends the events of pageCount whole pages, with the keys "key-PAGE-NUMBER".
func (f *fixture) appendPages(pageCount int) {
	const entrySize, keysPerPage = 512, 100
	for first := 0; first < pageCount*eventsPerPage; first += entrySize {
		events := make([]entry.Event, entrySize)
		for index := range events {
			events[index] = entry.NewEvent("plain", fmt.Appendf(nil, "key-%d-%d", first/eventsPerPage, index%keysPerPage), []byte("x"))
		}
		f.admin.AppendEvents(events...)
	}
}

// uploadCounter counts the chunks that an attester encodes.
type uploadCounter struct {
	*memorysource.Attester
	chunkCount int
}

func (u *uploadCounter) OpenUpload(context.Context, *snapshot.Manifest) (viewsource.Upload, error) {
	return u, nil
}

func (u *uploadCounter) StageChunk(ctx context.Context, reference snapshot.ChunkReference, data []byte, _ int64) (int, error) {
	u.chunkCount++
	return u.Attester.StageChunk(ctx, reference, data, 0)
}

func (u *uploadCounter) PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks viewsource.ChunkEncoder) error {
	return u.Attester.PublishSnapshot(ctx, grant, manifest, func(hashes map[entry.Hash]bool) iter.Seq2[[]byte, error] {
		u.chunkCount += len(hashes)
		return encodeChunks(hashes)
	})
}

func TestSnapshotsAndCacheMoveOnlyChangedPages(t *testing.T) {
	f := newFixture(t)
	uploads := &uploadCounter{Attester: f.newAttesterSource("attester")}
	attester := f.openView(uploads, Options{Attest: true})
	options := Options{CacheDirectory: t.TempDir(), MinAttestationCount: 1}
	f.appendPages(3)
	for round, expected := range []struct{ uploadCount, cachedCount int }{{3, 0}, {4, 2}} {
		f.admin.AppendEvent("plain", "key-1-7", "changed")
		f.appendSnapshot(attester)
		v := f.openView(f.Source, options)
		if v.computeDigestAtHead() != attester.computeDigestAtHead() {
			t.Errorf("round %d: digests differ", round)
		}
		if status := v.getStatus(); uploads.chunkCount != expected.uploadCount || status.CachedChunkCount != expected.cachedCount || status.LoadedChunkCount != 3 {
			t.Errorf("round %d: %d chunks uploaded, status %+v; expected %+v", round, uploads.chunkCount, status, expected)
		}
		v.closeAndDeleteSavedState()
	}
}

func TestDisagreeingAttestersRaiseAlarmThatNamesPage(t *testing.T) {
	f := newFixture(t)
	f.appendPages(2)
	honest := f.openView(f.newAttesterSource("honest"), Options{Attest: true})
	f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
		if string(event.Key) == "key-1-7" {
			return []byte("different"), nil
		}
		return reduceTrail(state, event)
	}
	f.appendSnapshot(honest, f.openView(f.newAttesterSource("different"), Options{Attest: true}))
	testutil.WaitUntil(t, "the alarm is raised", func() bool { return len(honest.listAlarms()) != 0 })
	if message := honest.listAlarms()[0].Message; !strings.Contains(message, "differ in page 1,") {
		t.Errorf("alarm = %q, expected page 1", message)
	}
	v := f.openView(f.Source, Options{})
	if v.getAtHead("k"); v.getStatus().RestoredFrom != 0 {
		t.Errorf("a view restored a snapshot on which the attesters disagree")
	}
}

func containsText(t *testing.T, directory, text string) (found bool) {
	testutil.RequireNoError(t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		found = found || bytes.Contains(data, []byte(text))
		return err
	}))
	return found
}

func TestErasureReachesChunkCache(t *testing.T) {
	for _, scenario := range []string{"running", "away", "away past the next snapshot", "away and replaying"} {
		t.Run(scenario, func(t *testing.T) {
			f := newFixture(t)
			attesters, options := f.openAttesters(), Options{CacheDirectory: t.TempDir()}
			position := f.admin.AppendEvent("plain", "k", "marker")
			f.admin.AppendEvent("plain", "k", "kept")
			f.appendSnapshot(attesters...)
			v := f.openView(f.Source, options)
			chunkDirectory := v.shards.Load().byName[testShard].cache.directory
			if v.requireState("marker;kept;"); !containsText(t, chunkDirectory, "marker") {
				t.Fatal("the cache does not hold the marker before the erasure")
			}
			if scenario != "running" {
				v.closeAndDeleteSavedState()
			}
			f.admin.EraseEvent("k", position, 0)
			if scenario == "away past the next snapshot" {
				f.appendSnapshot(attesters...)
			}
			if options.IgnoreSnapshots = scenario == "away and replaying"; scenario != "running" {
				v = f.openView(f.Source, options)
			}
			if v.requireState("kept;"); containsText(t, chunkDirectory, "marker") {
				t.Error("a chunk still holds the marker")
			}
			if testutil.RequireNoError(t, v.Close()); containsText(t, options.CacheDirectory, "marker") {
				t.Error("the cache still holds the marker")
			}
		})
	}
}

func TestDamagedCacheFileIsFetchedAgainAndDirectoryHasOneUser(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	options := Options{CacheDirectory: t.TempDir()}
	first := f.openView(f.Source, options)
	first.requireState("e1;e2;")
	if _, err := OpenSources(f.definition, map[entry.ShardName]viewsource.Source{testShard: f.Source}, options); entry.GetCode(err) != entry.CodeInvalidArgument {
		t.Errorf("second user of the directory: error = %v, expected CodeInvalidArgument", err)
	}
	first.closeAndDeleteSavedState()
	testutil.RequireNoError(t, os.Truncate(first.shards.Load().byName[testShard].cache.getPath(f.getLatestManifest().Chunks[0].Hash), 10))
	second := f.openView(f.Source, options)
	if second.requireState("e1;e2;"); second.getStatus().RestoredFrom != checkpoint || second.getStatus().CachedChunkCount != 0 {
		t.Errorf("status = %+v, expected a restore from %d without cached chunks", second.getStatus(), checkpoint)
	}
}

func TestChunksOfAnEarlierProcessAreNotRelayedBeforeTheHead(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		attester := f.openView(f.newAttesterSource("attester"), Options{Attest: true})
		f.admin.AppendEvent("plain", "key", "x")
		f.appendSnapshot(attester)
		options := Options{MinAttestationCount: 1, CacheDirectory: t.TempDir()}
		earlier := f.openView(f.Source, options)
		earlier.computeDigestAtHead()
		testutil.RequireNoError(t, earlier.Close())
		closed := earlier.shards.Load().byName[f.Log.Name]
		closed.deleteKeptRows()
		chunkHash := slices.Collect(maps.Keys(closed.cache.filters))[0]

		source := &heldStreamSource{Source: f.Source, released: make(chan struct{})}
		restarted := f.openView(source, options)
		cache := restarted.shards.Load().byName[f.Log.Name].cache
		synctest.Wait()
		if count := restarted.getStatus().CachedChunkCount; count != 1 || cache.readVerifiedChunk(chunkHash, 0) != nil {
			t.Errorf("loaded %d cached chunks; expected 1, which is not relayed while tombstones may be unread", count)
		}
		close(source.released)
		if restarted.computeDigestAtHead(); cache.readVerifiedChunk(chunkHash, 0) == nil {
			t.Error("the cached chunk is not relayed at the head")
		}
	})
}

// heldStreamSource is a Source whose streams return no record until released is closed.
type heldStreamSource struct {
	viewsource.Source
	released chan struct{}
}

func (s *heldStreamSource) OpenStream(ctx context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	stream, err := s.Source.OpenStream(ctx, options)
	return heldStream{stream, s.released}, err
}

type heldStream struct {
	viewsource.Stream
	released chan struct{}
}

func (s heldStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	select {
	case <-s.released:
		return s.Stream.ReadRecords(ctx)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestUnavailableSnapshotsOfOneKeyWithTwoGrantsHideNoOtherSnapshot(t *testing.T) {
	f, checkpoint := newRestoreFixture(t)
	rotated, renewed := f.Log.AddWriter("a", entry.PermissionAttest), f.Log.AddWriter("a", entry.PermissionAttest)
	rotated.Rotate(rotated, logtest.NewSigner("second key"))
	for range maxOfferCount + 1 {
		manifest := f.forgeSnapshot()
		manifest.Chunks[0].Hash[0]++
		f.attestManifest(manifest, rotated, renewed)
	}
	f.openView(f.Source, Options{}).requireFallback(checkpoint, "not_found")
}
