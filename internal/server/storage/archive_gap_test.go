package storage

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// gapFixture is a sole replica, restored from a store that has lost the second of four segments. It has erased a key of each.
type gapFixture struct {
	*rewriteFixture
	restored    *archivedReplica
	lostName    string
	lostContent []byte
}

func newGapFixture(t *testing.T) *gapFixture {
	f := &gapFixture{rewriteFixture: newRewriteFixture(t)}
	f.sealSegment()
	f.sealSegment()
	f.lostName = f.bucket.listSegmentNames()[1]
	f.lostContent = f.bucket.objects[f.lostName]
	delete(f.bucket.objects, f.lostName)
	f.restored = f.openReplica(vfs.NewMem(), f.bucket)
	f.replicas = []*archivedReplica{f.restored}
	f.restored.archiver.config.ReadSegmentEnd = f.readSegmentEnd
	testutil.RequireNoError(t, f.restored.StartAfterObjects(f.getStart(f.GetPosition())))
	f.compactAt(f.eraseNextKey())
	f.AdvanceClock(2 * testErasureDeadline)
	return f
}

func (f *gapFixture) readSegmentEnd(_ context.Context, position uint64, _ entry.Hash) (Start, error) {
	return f.getStart(position), nil
}

func (f *gapFixture) runBackfill(expectedFirstPosition uint64) {
	f.t.Helper()
	if err := f.restored.Backfill(f.t.Context()); (err == nil) != (expectedFirstPosition == 1) || f.restored.GetFirstPosition() != expectedFirstPosition {
		f.t.Fatalf("the backfill returned %v with first position %d, expected %d", err, f.restored.GetFirstPosition(), expectedFirstPosition)
	}
	f.compactAt(f.GetPosition())
	testutil.RequireNoError(f.t, f.runArchivers())
}

func (f *gapFixture) hasMarker(marker string) bool {
	return slices.ContainsFunc(f.bucket.listSegmentNames(), func(name string) bool { return bytes.Contains(f.bucket.decompressObject(name), []byte(marker)) })
}

func TestRestoredReplicaReadsAndErasesTheSegmentsAfterALostOne(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	if !f.hasMarker("marker-129;") {
		t.Fatal("the search does not find the event before its erasure")
	}
	if f.runBackfill(129); f.hasMarker("marker-129;") || f.hasMarker("marker-225;") || !f.hasMarker("marker-130;") {
		t.Fatal("the erasure missed an object after the lost one, or removed another event")
	}
	size := f.GetPosition()
	path := testutil.Must(f.restored.NewProver(size).ProveInclusion(131))
	testutil.RequireNoError(t, proof.CheckInclusion(path, 131, f.GetChainHash(131), size, f.SignHead(size).Root))

	f.bucket.objects[f.lostName] = f.lostContent
	f.runBackfill(1)
	f.checkSettled()
}

func TestAdoptionAfterALostSegmentResumesAfterEachFailedRequest(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := newGapFixture(t)
	for limit := 0; f.restored.GetFirstPosition() > 129 && limit < 100; limit++ {
		var requestCount atomic.Int64
		f.bucket.intercept = func(string) error {
			if requestCount.Add(1) > int64(limit) {
				return errOutage
			}
			return nil
		}
		_ = f.restored.Backfill(t.Context())
		f.bucket.intercept = nil
		f.restartReplica(0)
		f.restored = f.replicas[0]
		f.restored.archiver.config.ReadSegmentEnd = f.readSegmentEnd
	}
	if f.runBackfill(129); f.hasMarker("marker-129;") {
		t.Fatal("the erasure missed an object after the lost one")
	}
}

func TestWrongFrontierOfALostSegmentIsDiscarded(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	f.restored.archiver.config.ReadSegmentEnd = func(_ context.Context, position uint64, chainHash entry.Hash) (Start, error) {
		frontier, err := proof.ReadFrontier(position, func(int, uint64) (entry.Hash, error) { return entry.Hash{1}, nil })
		return Start{Position: position, ChainHash: chainHash, Frontier: frontier}, err
	}
	f.runBackfill(257)
	f.restored.archiver.config.ReadSegmentEnd = f.readSegmentEnd
	f.runBackfill(129)
}

func TestRestoredReplicaErasesTheSegmentsBeforeALostOne(t *testing.T) {
	t.Parallel()
	f := newGapFixture(t)
	var err error
	if f.runBackfill(129); f.hasMarker("marker-33;") {
		err = errors.New("an intact object keeps the erased event")
		if overdue := f.restored.archiver.GetStatus().OverdueNames; !slices.Equal(overdue, []string{f.restored.log.getObjectPrefix()}) {
			t.Fatalf("the overdue objects are %v, expected the shard's prefix", overdue)
		}
	}
	testutil.ExpectFailure(t, "an intact object keeps the erased event", err)
}
