package storage

import (
	"context"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestRestoreEvictsItsSegmentsAndUploadsOnlyThoseWithoutAValidObject(t *testing.T) {
	h := newHistory(t, 38).extend(400)
	f := newArchiveFixture(t, h, 1, 300)
	f.checkSettled()
	backup := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(backup, 300))
	testutil.Must(backup.Compact(t.Context()))
	names := f.bucket.listSegmentNames()
	delete(f.bucket.objects, names[0])
	f.bucket.objects[names[1]][100] ^= 1

	options := newTestOptions(vfs.NewMem())
	options.Objects, options.EvictsRestored = f.bucket, true
	restored := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, restored.StartAt(h.getStart(300), makeApplyPoint(300)))
	testutil.Must(restored.BackfillAndRestoreVerifier(t.Context(), 300, Copy{backup}))
	if actual := f.bucket.listSegmentNames(); restored.GetEvictedPosition() != 256 || len(actual) != 5 || !slices.Equal(actual[3:], names[2:]) {
		t.Fatalf("the restore evicted up to position %d and left the objects %v, after %v", restored.GetEvictedPosition(), actual, names)
	}
	testutil.RequireNoError(t, restored.store.Close())
	f.replicas[0] = f.openReplica(options.FileSystem, f.bucket)
	f.compactAt(400)
	f.checkSettled()
}

func TestRestoreKeepsTheSegmentsThatItMayNotUpload(t *testing.T) {
	h := newHistory(t, 38).extend(300)
	f := newArchiveFixture(t, h, 1, 300)
	f.checkSettled()
	backup := h.openShard(t, openTestStore(t, newTestOptions(vfs.NewMem())))
	testutil.RequireNoError(t, h.syncTo(backup, 300))
	testutil.Must(backup.Compact(t.Context()))
	delete(f.bucket.objects, f.bucket.listSegmentNames()[2])

	options := newTestOptions(vfs.NewMem())
	options.Objects, options.EvictsRestored = objectstore.GuardWrites(f.bucket, func(context.Context, string) error { return objectstore.ErrNotOwner }), true
	restored := h.openShard(t, openTestStore(t, options))
	testutil.RequireNoError(t, restored.StartAt(h.getStart(300), makeApplyPoint(300)))
	testutil.Must(restored.BackfillAndRestoreVerifier(t.Context(), 300, Copy{backup}))
	if actual := f.bucket.listSegmentNames(); restored.GetEvictedPosition() != 128 || len(actual) != 3 {
		t.Fatalf("the restore evicted up to position %d and left the objects %v, expected position 128 and 3 objects", restored.GetEvictedPosition(), actual)
	}
	testutil.RequireNoError(t, restored.store.Close())
	f.replicas[0] = f.openReplica(options.FileSystem, f.bucket)
	f.checkSettled()
}
