package view

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/internal/wait"
)

// demandSource appends checkpoints on request, and passes demands to an attester whose chunks take a second each.
type demandSource struct {
	*memorysource.Attester
	requestCount, chunkCount, awaitedCheckpoint atomic.Uint64
}

func (s *demandSource) EnsureCheckpoint(context.Context, uint64) (uint64, error) {
	s.requestCount.Add(1)
	defer s.Publish()
	return s.Log.AppendCheckpoint(), nil
}

func (s *demandSource) AwaitSnapshot(_ context.Context, _ entry.Hash, minCheckpoint uint64) (viewsource.UploadProgress, error) {
	s.awaitedCheckpoint.Store(minCheckpoint)
	return viewsource.UploadProgress{ChunkCount: s.chunkCount.Load()}, nil
}

func (s *demandSource) OpenUpload(context.Context, *snapshot.Manifest) (viewsource.Upload, error) {
	return s, nil
}

func (s *demandSource) GetAwaitedCheckpoint() uint64 { return s.awaitedCheckpoint.Load() }

func (s *demandSource) StageChunk(ctx context.Context, reference snapshot.ChunkReference, data []byte, _ int64) (int, error) {
	wait.Sleep(ctx, time.Second)
	s.chunkCount.Add(1)
	return s.Attester.StageChunk(ctx, reference, data, 0)
}

func TestStartRequestsASnapshotInsteadOfALongReplay(t *testing.T) {
	for _, tested := range []struct {
		name                                 string
		entryCount                           int
		isAttesterClosed, hasSavedState      bool
		isRequestExpected, isRestoreExpected bool
	}{
		{name: "short replay", entryCount: 2},
		{name: "long replay", entryCount: 20, isRequestExpected: true, isRestoreExpected: true},
		{name: "old saved state", entryCount: 20, hasSavedState: true, isRequestExpected: true, isRestoreExpected: true},
		{name: "no attester", entryCount: 20, isAttesterClosed: true, isRequestExpected: true},
	} {
		t.Run(tested.name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newFixture(t)
				source := &demandSource{Attester: f.newAttesterSource("attester")}
				attester := f.openView(source, Options{Attest: true})
				options := Options{MinAttestationCount: 1, MaxReplayLength: 8 * requestLengthDivisor, CacheDirectory: t.TempDir()}
				f.admin.AppendEvent("plain", "erased", "x")
				expectedCheckpoint := f.appendSnapshot(attester)
				if tested.hasSavedState {
					earlier := f.openView(source, options)
					earlier.computeDigestAtHead()
					testutil.RequireNoError(t, earlier.Close())
				}
				if tested.isAttesterClosed {
					testutil.RequireNoError(t, attester.Close())
				}
				for range tested.entryCount {
					f.admin.AppendEvent("plain", "k", "x")
				}
				requestedCheckpoint := f.Log.GetPosition() + 1
				started := f.openView(source, options)
				synctest.Wait()
				f.admin.EraseKey("erased")
				if started.computeDigestAtHead() != f.openView(f.Source, Options{IgnoreSnapshots: true}).computeDigestAtHead() {
					t.Error("the digest differs from a replay's")
				}
				if tested.isRestoreExpected {
					expectedCheckpoint = requestedCheckpoint
				}
				if restoredFrom, count := started.getStatus().RestoredFrom, source.requestCount.Load(); restoredFrom != expectedCheckpoint || count > 1 || (count == 1) != tested.isRequestExpected {
					t.Errorf("restored from %d after %d requests, expected %d", restoredFrom, count, expectedCheckpoint)
				}
			})
		})
	}
}

func TestAwaitedSnapshotPreemptsOnlyOneEarlierUpload(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		source := &demandSource{Attester: f.newAttesterSource("attester")}
		attester := f.openView(source, Options{Attest: true})
		// Each of these rows fills half of a chunk.
		for index := range 6 {
			f.admin.AppendEvent("plain", strconv.Itoa(index), strings.Repeat("x", 520<<10))
		}
		var checkpoints []uint64
		for index := range 3 {
			if checkpoints = append(checkpoints, f.appendSnapshot()); index > 0 {
				source.awaitedCheckpoint.Store(checkpoints[index])
			}
			time.Sleep(1100 * time.Millisecond)
			f.admin.AppendEvent("plain", "k", "x")
		}
		testutil.WaitUntil(t, "the last checkpoint is attested", func() bool { return attester.getStatus().AttestedCheckpoint == checkpoints[2] })
		var attested []uint64
		for _, record := range testutil.Must(f.FindRecords(t.Context(), entry.KindAttest, 1, f.Log.GetPosition())) {
			attested = append(attested, record.Entry.Attest.Checkpoint)
		}
		if !slices.Equal(attested, checkpoints[1:]) {
			t.Errorf("attested %v, expected all but the first of %v", attested, checkpoints)
		}
	})
}

func TestCachedChunksAreNotRelayedWhileATombstoneIsReadAhead(t *testing.T) {
	cache := &chunkCache{directory: t.TempDir(), filters: map[entry.Hash]snapshot.KeyFilter{}}
	chunk := snapshot.NewChunk([]snapshot.Row{{KeyHash: entry.KeyHash{1}, Key: []byte("kept")}})
	cache.writeChunk(chunk.Hash, chunk.Encode())
	if cache.readVerifiedChunk(chunk.Hash, 7) != nil {
		t.Error("a chunk is relayed before the tombstone is applied")
	}
	cache.addTombstone(7, &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.KeyHash{2}}}})
	if testutil.RequireNoError(t, cache.removeErased()); cache.readVerifiedChunk(chunk.Hash, 7) == nil {
		t.Error("a chunk without an erased row is not relayed after the tombstone is applied")
	}
}

// evictingSource is a demandSource on replicas that lack space: they drop each snapshot once its successor is attested.
// beforeRead, if set, is called by the next GetManifest.
type evictingSource struct {
	*demandSource
	attester   *testView
	beforeRead atomic.Pointer[func()]
}

func (s *evictingSource) GetManifest(ctx context.Context, hash entry.Hash) (*snapshot.Manifest, error) {
	if call := s.beforeRead.Swap(nil); call != nil {
		(*call)()
	}
	manifest, err := s.demandSource.GetManifest(ctx, hash)
	if err == nil && manifest.Checkpoint < s.attester.getStatus().AttestedCheckpoint {
		return nil, entry.Errorf(entry.CodeNotFound, "manifest %s is evicted", hash)
	}
	return manifest, err
}

func (s *evictingSource) AwaitSnapshot(ctx context.Context, baseHash entry.Hash, minCheckpoint uint64) (viewsource.UploadProgress, error) {
	// The attestation arrives between a view's search and its next call.
	wait.Sleep(ctx, 2*time.Second)
	if _, err := s.GetManifest(ctx, baseHash); err != nil {
		return viewsource.UploadProgress{}, err
	}
	return s.demandSource.AwaitSnapshot(ctx, baseHash, minCheckpoint)
}

func TestStartTakesTheSuccessorOfASnapshotThatTheReplicasEvict(t *testing.T) {
	for _, name := range []string{"while it waits", "before its download"} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f := newFixture(t)
				source := &evictingSource{demandSource: &demandSource{Attester: f.newAttesterSource("attester")}}
				source.attester = f.openView(source.demandSource, Options{Attest: true})
				f.admin.AppendEvent("plain", "k", "x")
				f.appendSnapshot(source.attester)
				for range 20 {
					f.admin.AppendEvent("plain", "k", "x")
				}
				options, expected := Options{MinAttestationCount: 1, MaxReplayLength: 8 * requestLengthDivisor}, f.Log.GetPosition()+1
				if name == "before its download" {
					options.MaxReplayLength = 0
					source.beforeRead.Store(new(func() { f.appendSnapshot(source.attester) }))
				}
				started := f.openView(source, options)
				testutil.RequireNoError(t, started.WaitUntilReady(t.Context()))
				if status := started.getStatus(); status.RestoredFrom != expected || name == "while it waits" && len(status.RefusedSnapshots) != 0 {
					t.Errorf("restored from %d after the refusals %v, expected %d", status.RestoredFrom, status.RefusedSnapshots, expected)
				}
			})
		})
	}
}
