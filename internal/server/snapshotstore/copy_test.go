package snapshotstore_test

import (
	"context"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// forgingSource answers every request for a chunk with one chunk.
type forgingSource struct {
	snapshotstore.Source
	chunk []byte
}

func (s forgingSource) ReadChunk(context.Context, entry.ShardName, entry.Hash) ([]byte, error) {
	return s.chunk, nil
}

func TestCopyTakesOnlyAttestedSnapshotsAndNoErasedRow(t *testing.T) {
	f := newFixture(t)
	f.upload(f.buildVersion("fully-attested", 1), f.attesters[:]...)
	f.upload(f.buildVersion("singly-attested", 2), f.attesters[0])
	f.upload(f.buildVersion("erased-key", 3), f.attesters[:]...)
	unattested := f.upload(f.buildVersion("not-attested", 4))
	f.attesters[0].EraseKey("erased-key")
	f.Publish()

	f.directory = t.TempDir()
	target := f.openStore()
	err := target.CopyFrom(t.Context(), forgingSource{f.store, unattested.chunk.Encode()}, f.Log.Name, f.Store)
	testutil.RequireCode(t, err, entry.CodeInvalidArgument)
	testutil.RequireNoError(t, target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
	f.expectManifestCount(3)
	f.expectRetention(true, "fully-attested", "singly-attested")
	f.expectRetention(false, "erased-key", "not-attested")
}

func TestCopyRefusesAStubThatNoTombstoneCovers(t *testing.T) {
	f := newFixture(t)
	uploaded := f.upload(f.buildSnapshot("withheld-key"), f.attesters[:]...)
	unrelated := f.attesters[0].EraseKey("other-key")
	f.Publish()
	f.directory = t.TempDir()
	target := f.openStore()
	for cited, code := range map[uint64]entry.Code{unrelated: entry.CodeInvalidStub, unrelated + 100: entry.CodePositionNotReached} {
		var forged snapshot.Erasures
		forged.AddTombstone(cited, &entry.Tombstone{Targets: []entry.Target{{KeyHash: uploaded.chunk.Rows[0].KeyHash}}})
		stubbed, _, err := snapshot.StubChunk(uploaded.chunk.Encode(), &forged)
		testutil.RequireNoError(t, err)
		testutil.RequireCode(t, target.CopyFrom(t.Context(), forgingSource{f.store, stubbed}, f.Log.Name, f.Store), code)
	}
	testutil.RequireNoError(t, target.CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
	f.expectRetention(true, "withheld-key")
}

func TestCopyAppliesTheRevocationOfAKey(t *testing.T) {
	f := newFixture(t)
	f.Log.TrackKeys()
	f.upload(f.buildVersion("revoked-attester", 1), f.attesters[0])
	f.upload(f.buildVersion("live-attester", 2), f.attesters[1])
	f.Log.AppendData(f.Log.Admin.SignRevocation(f.attesters[0].GetPublicKey()).Encode())
	f.Publish()

	f.directory = t.TempDir()
	testutil.RequireNoError(t, f.openStore().CopyFrom(t.Context(), f.store, f.Log.Name, f.Store))
	f.expectManifestCount(1)
	f.expectRetention(true, "live-attester")
}
