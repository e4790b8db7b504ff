package snapshotstore

import (
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestUploadsLearnTheLowestRecentDemandOfTheirVersion(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		store := testutil.Must(loadShardStore(t.TempDir()))
		baseHash, uploadID, otherID := entry.Hash{1}, entry.Hash{2}, entry.Hash{3}
		for hash, manifest := range map[entry.Hash]*snapshot.Manifest{baseHash: {Checkpoint: 10}, uploadID: {Checkpoint: 20}, otherID: {Checkpoint: 20, ViewVersion: 2}} {
			store.manifests[hash] = newStoredManifest(manifest, time.Now())
		}
		requireAwaited := func(id entry.Hash, expected uint64) {
			t.Helper()
			if response := testutil.Must(store.addStagedChunk(id, store.manifests[id], entry.Hash{4}, 0)); response.AwaitedCheckpoint != expected {
				t.Errorf("AwaitedCheckpoint = %d, expected %d", response.AwaitedCheckpoint, expected)
			}
		}
		requireAwaited(uploadID, 0)
		for _, checkpoint := range []uint64{20, 30} {
			if chunkCount := testutil.Must(store.addDemand(baseHash, checkpoint)).ChunkCount; chunkCount != 1 {
				t.Errorf("chunk count is %d, expected 1", chunkCount)
			}
		}
		requireAwaited(uploadID, 20)
		requireAwaited(otherID, 0)
		payloadID := entry.Hash{5}
		store.manifests[payloadID] = newStoredManifest(&snapshot.Manifest{Checkpoint: 15, ViewName: snapshot.GetPayloadPartName("")}, time.Now())
		requireAwaited(payloadID, 20)
		for _, id := range []entry.Hash{uploadID, otherID, payloadID} {
			for range maxAnnouncedChunkCount + 1 {
				store.announceChunk(store.manifests[id], &snapshot.Chunk{Hash: id})
			}
		}
		for checkpoint, expected := range map[uint64]int{20: maxAnnouncedChunkCount, 30: 0} {
			if count := len(testutil.Must(store.addDemand(baseHash, checkpoint)).StoredChunks); count != expected {
				t.Errorf("%d chunks are listed for checkpoint %d, expected %d", count, checkpoint, expected)
			}
		}
		time.Sleep(demandLifetime)
		requireAwaited(uploadID, 0)

		_, err := store.addDemand(entry.Hash{9}, 20)
		testutil.RequireCode(t, err, entry.CodeNotFound)
		_, err = store.addDemand(baseHash, 10)
		testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	})
}

func TestMissingChunkIsAwaitedOnlyDuringADemand(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		store, baseHash, chunkHash := testutil.Must(loadShardStore(t.TempDir())), entry.Hash{1}, entry.Hash{2}
		store.manifests[baseHash] = newStoredManifest(&snapshot.Manifest{Checkpoint: 10}, time.Now())
		requireWait := func(expected time.Duration) {
			t.Helper()
			start := time.Now()
			if store.waitForChunk(t.Context(), chunkHash); time.Since(start) != expected {
				t.Errorf("the wait took %s, expected %s", time.Since(start), expected)
			}
		}
		requireWait(0)
		testutil.Must(store.addDemand(baseHash, 20))
		requireWait(awaitedChunkTimeout)
		time.AfterFunc(awaitedChunkPollInterval/2, func() { store.composites.Store(chunkHash, compositeChunk{}) })
		requireWait(awaitedChunkPollInterval)
	})
}
