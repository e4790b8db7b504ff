package storage

import (
	"bytes"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSecondStoreGetsAndKeepsTheDerivedObjects(t *testing.T) {
	t.Parallel()
	f, second := newOffloadFixture(t), newMarkedBucket()
	f.adjustOptions = func(options *Options) { options.Objects = objectstore.NewMirror(second, f.bucket) }
	for index, replica := range f.replicas {
		testutil.RequireNoError(t, replica.log.index.Sync())
		f.restartReplica(index)
	}
	names := f.bucket.listDerivedNames("index")
	requireCopies := func() {
		t.Helper()
		for _, name := range names {
			if !bytes.Equal(second.objects[name], f.bucket.objects[name]) {
				t.Fatalf("the stores differ in %s", name)
			}
		}
	}
	archiver, expected := f.replicas[0].archiver, len(names)+len(f.bucket.listSegmentNames())
	second.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	_ = f.runArchivers()
	if count := archiver.GetStatus().MissingCount; count != expected {
		t.Fatalf("the status has %d missing objects, expected %d", count, expected)
	}
	second.intercept = nil
	for range 2 {
		testutil.RequireNoError(t, f.runArchivers())
	}
	if requireCopies(); archiver.GetStatus().MissingCount > 0 || !archiver.HasErasedThrough(f.GetPosition()) {
		t.Fatalf("the status is %+v, expected complete stores", archiver.GetStatus())
	}

	for _, name := range names {
		second.objects[name] = make([]byte, len(second.objects[name]))
	}
	if positions := testutil.Must(f.replicas[0].FindKey(f.oldKeyHash, 1, f.GetPosition(), 1)); len(positions) != 1 {
		t.Fatalf("with a damaged copy of the index, the old key has the positions %v", positions)
	}
	testutil.Must(f.replicas[0].Scrub(t.Context(), allPositions))
	requireCopies()
}
