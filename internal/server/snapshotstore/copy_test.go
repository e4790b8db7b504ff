package snapshotstore_test

import (
	"context"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/snapshotstore"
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
