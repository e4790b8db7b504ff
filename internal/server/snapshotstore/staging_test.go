package snapshotstore_test

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/rpc/api"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// stageChunk stages the chunk of s, and reports whether it had to be sent.
func (f *fixture) stageChunk(s testSnapshot) bool {
	f.t.Helper()
	response, err := f.service.StageChunk(f.t.Context(), connect.NewRequest(&api.StageChunkRequest{
		Shard: string(f.Log.Name), Header: s.manifest.GetHeader().Encode(), ChunkHash: s.chunk.Hash[:],
	}))
	testutil.RequireNoError(f.t, err)
	if response.Msg.IsMissing {
		testutil.RequireNoError(f.t, f.putChunk(entry.Hash(response.Msg.UploadId), s.chunk.Encode()))
	}
	return response.Msg.IsMissing
}

func TestStagedChunkIsSentOnceAndCompletesItsManifest(t *testing.T) {
	f := newFixture(t)
	staged := f.buildSnapshot("staged-key")
	wasSentFirst := f.stageChunk(staged)
	f.service = f.newClient(f.attesters[1])
	if wasSentAgain := f.stageChunk(staged); !wasSentFirst || wasSentAgain {
		t.Fatalf("the attesters sent the chunk: %t and %t, expected only the first", wasSentFirst, wasSentAgain)
	}
	if missingCount, err := f.putManifest(staged.manifest); err != nil || missingCount != 0 {
		t.Fatalf("PutManifest: got %d missing chunks and error %v, expected 0", missingCount, err)
	}
	f.expectRetention(true, "staged-key")
}

func TestStagedChunksAreErasedAndDiscarded(t *testing.T) {
	f := newFixture(t)
	f.stageChunk(f.buildSnapshot("abandoned-key"))
	f.stageChunk(f.buildSnapshot("erased-key"))
	f.stageChunk(f.buildVersion("unfinished-key", 2))
	f.expectRetention(false, "abandoned-key")
	f.expectRetention(true, "erased-key", "unfinished-key")

	f.attesters[0].Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{
		Targets: []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("erased-key"))}},
	}})
	f.compact(f.store)
	f.expectRetention(false, "erased-key")

	f.compact(f.openStore())
	f.expectRetention(false, "unfinished-key")
}
