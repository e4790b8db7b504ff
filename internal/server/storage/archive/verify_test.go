package archive

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
)

// soleReplica is an Uploader whose rounds the test starts. Its segments have 64 records.
type soleReplica struct {
	*Uploader
	t        *testing.T
	history  *logtest.Log
	bucket   *memoryBucket
	headSize uint64
	// failsReads makes each read of a local table fail.
	failsReads atomic.Bool
}

func newMarkedBucket(t *testing.T) *memoryBucket {
	bucket := NewMemoryBucket().(*memoryBucket)
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), bucket, "nl"))
	return bucket
}

func startSoleReplica(t *testing.T, history *logtest.Log, bucket *memoryBucket) *soleReplica {
	r := &soleReplica{t: t, history: history, bucket: bucket}
	fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if r.failsReads.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".table") {
			return syscall.EIO
		}
		return nil
	}))
	logger := slog.New(slog.DiscardHandler)
	store := testutil.Must(storage.Open("/storage", storage.Options{
		Logger: logger, MaintenanceBytesPerSecond: math.MaxInt, FileSystem: fileSystem, SegmentHeight: 6, Objects: bucket, LocalHistoryBytes: 1 << 30,
	}))
	t.Cleanup(func() { _ = store.Close() }) // It reports an injected error.
	shard := testutil.Must(store.OpenShard(history.Name, history.ID))
	r.Uploader = NewUploader(Config{
		Location: Location{bucket, history.Name, history.ID}, Store: shard, Logger: logger, ErasureInterval: erasureInterval,
		CheckOwnership: func(context.Context) error { return nil }, VerifyHead: func(proof.Head) error { return nil },
		ConfirmPosition: func(context.Context) (uint64, error) { return shard.GetPosition(), nil },
		GetHead:         func() (uint64, []byte) { return r.headSize, new(r.history.SignHead(r.headSize)).Encode() },
	})
	r.commitRecords()
	return r
}

func (r *soleReplica) commitRecords() uint64 {
	store := r.config.Store
	r.headSize = r.history.GetPosition()
	testutil.RequireNoError(r.t, errors.Join(store.Append(r.history.GetBatch(store.GetPosition()+1, r.headSize)), store.Sync(r.headSize, nil)))
	return r.headSize
}

func (r *soleReplica) appendEvents(count int) uint64 {
	for range count {
		r.history.Admin.AppendEvent("scan", "other", "")
	}
	return r.commitRecords()
}

func (r *soleReplica) uploadSegments() {
	returnTrue := func(context.Context) bool { return true }
	archiver := r.config.Store.NewArchiver(storage.ArchiveConfig{
		IsUploader: returnTrue, HasCaughtUp: returnTrue, IsConfirmed: func(context.Context, storage.Object) bool { return true }, PrepareObject: r.PrepareObject,
	})
	testutil.Must(archiver.RunStep(r.t.Context()))
}

func (r *soleReplica) readPages() (pages []byte) {
	for _, name := range slices.Sorted(maps.Keys(r.bucket.objects)) {
		pages = append(pages, DecompressChunk(r.bucket.objects[name])...)
	}
	return pages
}

func TestChunkWithTheHeadOfAnAbandonedHistoryIsErased(t *testing.T) {
	former := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := former.history.Admin.AppendEvent("scan", "erased", erasedPayload)
	former.appendEvents(10)
	testutil.RequireNoError(t, former.runRound(t.Context(), former.uploadSlot, func(r *round) error {
		_, err := r.uploadChunk(t.Context(), former.history.GetHead(), 1, position)
		return err
	}))
	// The first history ends before the abandoned head, and the second passes it.
	for _, laterCount := range []int{1, 20} {
		bucket := newMarkedBucket(t)
		maps.Copy(bucket.objects, former.bucket.objects)
		recovered := startSoleReplica(t, former.history.Recover(position, 1), bucket)
		recovered.history.Admin.EraseKey("erased")
		tombstonePosition := recovered.commitRecords()
		recovered.appendEvents(laterCount)
		if testutil.RequireNoError(t, recovered.EraseThrough(t.Context(), tombstonePosition)); bytes.Contains(recovered.readPages(), []byte(erasedPayload)) {
			t.Fatalf("with %d later events, a chunk holds the erased payload", laterCount)
		}
	}
}

func TestChunkWithAStubOfAnAbandonedTombstoneIsReplaced(t *testing.T) {
	former := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := former.history.Admin.AppendEvent("scan", "erased", erasedPayload)
	former.history.Admin.EraseKey("erased")
	former.commitRecords()
	former.headSize = position
	testutil.RequireNoError(t, former.UploadThrough(t.Context(), position))

	recovered := startSoleReplica(t, former.history.Recover(position, 1), former.bucket)
	end := recovered.appendEvents(3)
	testutil.RequireNoError(t, errors.Join(recovered.UploadThrough(t.Context(), end), recovered.maintainIfDue(t.Context())))
	if !bytes.Equal(recovered.readPages(), recovered.history.EncodePage(1, end)) {
		t.Fatal("the chunks differ from the replica's records")
	}
}

func TestDamagedChunkIsReplacedThoughEarlierOnesHaveItsRecords(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(3)
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	damaged := testutil.Must(r.config.listTailObjects(t.Context())).chunks[0]
	damaged.generation++
	name := r.config.getPrefix(storage.TailsDirectory) + damaged.formatName()
	r.bucket.objects[name] = []byte("damaged")
	if testutil.RequireNoError(t, r.EraseThrough(t.Context(), position)); r.bucket.objects[name] != nil || !bytes.Equal(r.readPages(), r.history.EncodePage(1, position)) {
		t.Fatalf("the store has the objects %v, expected one intact chunk", slices.Collect(maps.Keys(r.bucket.objects)))
	}
}

func TestPositionIgnoresADamagedChunkWhoseRepairHasFailed(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(3)
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	r.bucket.objects[testutil.Must(r.config.listTailObjects(t.Context())).chunks[0].Name] = []byte("damaged")
	r.config.Bucket = objectstore.RefuseWrites(r.bucket)
	if r.EraseThrough(t.Context(), position) == nil || r.UploadThrough(t.Context(), position) == nil || r.GetStatus().Position != 0 {
		t.Fatalf("the status is %+v, expected position 0 and two failures", r.GetStatus())
	}
}

func TestLocalReadErrorFailsTheErasureAndMakesNoObjectForeign(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(100)
	r.uploadSegments()
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	r.appendEvents(600) // The earlier chain hashes leave the memory.
	expected := slices.Sorted(maps.Keys(r.bucket.objects))
	r.failsReads.Store(true)
	err := r.EraseThrough(t.Context(), position)
	if actual := slices.Sorted(maps.Keys(r.bucket.objects)); err == nil || len(r.GetStatus().UnknownNames) > 0 || !slices.Equal(actual, expected) {
		t.Fatalf("the erasure returned %v, and left the status %+v and the objects %v, expected an error and %v", err, r.GetStatus(), actual, expected)
	}
}

func TestReplacedStoreGetsNoStartBeforeItsSegment(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(70)
	r.uploadSegments()
	testutil.RequireNoError(t, r.UploadThrough(t.Context(), position))
	r.bucket.objects = newMarkedBucket(t).objects
	if testutil.RequireNoError(t, r.StoreThrough(t.Context(), position)); !bytes.Equal(r.readPages(), r.history.EncodePage(1, position)) {
		t.Fatalf("the store has the objects %v, expected a chunk with all records", slices.Collect(maps.Keys(r.bucket.objects)))
	}
}

func TestRecoveryOfARunningReplicaVoidsItsStoredPosition(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	position := r.appendEvents(3)
	testutil.RequireNoError(t, errors.Join(r.UploadThrough(t.Context(), position), r.UploadThrough(t.Context(), r.appendEvents(10)), r.maintainIfDue(t.Context())))
	r.history = r.history.Recover(position, 1)
	r.config.Store = startSoleReplica(t, r.history, r.bucket).config.Store
	r.headSize = r.history.GetPosition()
	if testutil.RequireNoError(t, r.maintainIfDue(t.Context())); r.GetStatus().Position != position || len(r.GetStatus().UnknownNames) != 1 {
		t.Fatalf("the status is %+v, expected position %d and one unknown chunk", r.GetStatus(), position)
	}
}

func TestStoredHeadGivesTheFrontierAtTheEndOfItsSegment(t *testing.T) {
	r := startSoleReplica(t, logtest.NewLog(t), newMarkedBucket(t))
	end := r.appendEvents(400)
	for position := uint64(64); position <= end; position += 64 {
		for _, size := range []uint64{position, position + 1, end} {
			testutil.RequireNoError(t, r.config.StoreSegmentHead(t.Context(), r.config.Store, r.history.SignHead(size), position))
			start := testutil.Must(r.config.ReadSegmentEnd(t.Context(), position, r.history.GetChainHash(position)))
			if actual, expected := start.Frontier.ComputeRoot(), r.history.SignHead(position).Root; actual != expected {
				t.Fatalf("a head of size %d gives the root %s at position %d, expected %s", size, actual, position, expected)
			}
		}
	}
}
