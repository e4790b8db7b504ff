package recovery

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/ridgeway-exchange/chainlog/internal/batch"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

// archivingNode is a sole replica that uploads its segments and its tail.
type archivingNode struct {
	*testNode
	uploader *archive.Uploader
	archiver *storage.Archiver
}

func startArchivingNode(t *testing.T, history *logtest.Log, bucket objectstore.Bucket) *archivingNode {
	return startArchivingNodeWithRegistry(t, history, bucket, nil)
}

func startArchivingNodeWithRegistry(t *testing.T, history *logtest.Log, bucket objectstore.Bucket, registry *archive.Registry) *archivingNode {
	n, returnTrue := &archivingNode{testNode: startRestoredNode(t, history, 0, bucket)}, func(context.Context) bool { return true }
	n.uploader = archive.NewUploader(archive.Config{
		Location: archive.Location{Bucket: bucket, Shard: history.Name, ShardID: history.ID}, Store: n.shard, Logger: slog.New(slog.DiscardHandler),
		VerifyHead:      func(head proof.Head) error { return history.Country.GetRegistry().VerifyHead(history.Name, head) },
		CheckOwnership:  func(context.Context) error { return nil },
		Registry:        registry,
		ConfirmPosition: func(context.Context) (uint64, error) { return n.shard.GetPosition(), nil },
		GetHead: func() (uint64, []byte) {
			head := history.SignHead(n.shard.GetPosition())
			return head.Size, head.Encode()
		},
	})
	n.archiver = n.shard.NewArchiver(storage.ArchiveConfig{
		IsUploader: returnTrue, HasCaughtUp: returnTrue, SyncTombstones: func() error { return nil }, GetMajority: func() int { return 1 },
		IsConfirmed: func(context.Context, storage.Object) bool { return true }, IsLeader: func() bool { return true }, PrepareObject: n.uploader.PrepareObject,
	})
	return n
}

// storeThrough appends and compacts the history through position, and uploads its sealed segments.
func (n *archivingNode) storeThrough(position uint64) {
	testutil.RequireNoError(n.t, errors.Join(n.shard.Append(n.history.GetBatch(n.shard.GetPosition()+1, position)), n.shard.Sync(position, nil)))
	testutil.Must(n.shard.Compact(n.t.Context()))
	n.archiver.RequestListing()
	for hasProgressed := true; hasProgressed; {
		hasProgressed = testutil.Must(n.archiver.RunStep(n.t.Context()))
	}
}

// archiveHistory uploads history to bucket, with a chunk that ends at each of positions, and one for the rest.
func archiveHistory(t *testing.T, bucket objectstore.Bucket, history *logtest.Log, positions ...uint64) objectstore.Bucket {
	n := startArchivingNode(t, history, bucket)
	for _, position := range append(positions, history.GetPosition()) {
		n.storeThrough(position)
		testutil.RequireNoError(t, n.uploader.UploadThrough(t.Context(), position))
	}
	return bucket
}

func listObjectNames(t *testing.T, bucket objectstore.Bucket, prefixes ...string) (names []string) {
	for _, prefix := range prefixes {
		for _, object := range testutil.Must(bucket.List(t.Context(), prefix)) {
			names = append(names, object.Name)
		}
	}
	return names
}

// restoreFromStore returns a restored node, and requires that its state is that of a prefix of history.
func restoreFromStore(t *testing.T, history *logtest.Log, bucket objectstore.Bucket, acceptLossAfter *uint64) (*testNode, error) {
	t.Helper()
	n := startRestoredNode(t, history, 0, objectstore.RefuseWrites(bucket))
	stored, err := FindStoredHistory(t.Context(), history.Country.GetRegistry(), history.Name, n.shard, acceptLossAfter)
	if err != nil {
		return nil, err
	}
	if state := testutil.Must(stored.Install(t.Context(), n.shard)); state.GetPosition() > 0 && !bytes.Equal(state.EncodeState(), history.Fork(state.GetPosition()).CopyVerifier().EncodeState()) {
		t.Fatalf("the restored state at position %d is not the history's", state.GetPosition())
	}
	return n, nil
}

func requireRestore(t *testing.T, history *logtest.Log, bucket objectstore.Bucket) {
	t.Helper()
	n, err := restoreFromStore(t, history, bucket, nil)
	if testutil.RequireNoError(t, err); n.shard.GetPosition() != history.GetPosition() {
		t.Fatalf("the restore ends at position %d, expected %d", n.shard.GetPosition(), history.GetPosition())
	}
}

func TestRecoveryContinuesWithTheTail(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := archiveHistory(t, uploadHistories(t), history, 3, archivedPosition-2, archivedPosition+2)
	for _, position := range []uint64{0, 5, archivedPosition, archivedPosition + 3} {
		n := startRestoredNode(t, history, position, bucket)
		n.requireRecovery(giveHead(history, archivedPosition+4), history, history.GetPosition())
		n.requireRecords(history.GetPosition())
	}
}

func TestErasureRoundGivesObjectsWithoutAHeadOne(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), archivedPosition)
	bucket := uploadHistories(t, history)
	upgraded := startArchivingNode(t, history, bucket)
	upgraded.storeThrough(archivedPosition)
	// The first round finds the objects of an earlier release, and the second a store that has lost their head.
	for range 2 {
		changeObjects(t, bucket, "heads/", deleteFile)
		testutil.RequireNoError(t, upgraded.uploader.EraseThrough(t.Context(), archivedPosition))
		startRestoredNode(t, history, 5, bucket).requireRecovery(giveHead(history, 5), history, archivedPosition)
	}
}

// The store has also lost an object that the backup has, so the recovery copies the later ones and checks their stubs.
func TestTombstoneIsStoredBeforeAnObjectIsRewrittenForIt(t *testing.T) {
	t.Parallel()
	history, bucket := appendEventsThrough(logtest.NewLog(t), archivedPosition), uploadHistories(t)
	uploading := startArchivingNode(t, history, bucket)
	uploading.storeThrough(archivedPosition)
	uploading.storeThrough(history.Admin.EraseEvent("key", archivedPosition, 0))
	testutil.RequireNoError(t, bucket.Delete(t.Context(), findObjectName(t, bucket, 1)))
	n := startRestoredNode(t, history, segmentLength+1, readOnlyBucket{bucket, objectstore.ErrNotOwner})
	n.requireRecovery(giveHead(history, 5), history, archivedPosition+1)
	n.requireRecords(archivedPosition + 1)
}

func TestRecoveryAndRestoreTakeTheTailOfTheLatestEpoch(t *testing.T) {
	t.Parallel()
	abandoned := appendEventsThrough(logtest.NewLog(t), 2*segmentLength+5)
	for _, commonSize := range []uint64{10, segmentLength + 10, 2*segmentLength + 1} {
		recovered := recoverAfter(abandoned, commonSize, commonSize+3)
		bucket := archiveHistory(t, archiveHistory(t, uploadHistories(t), abandoned), recovered)
		startRestoredNode(t, recovered, 5, bucket).requireRecovery(giveHead(recovered, 5), recovered, recovered.GetPosition())
		requireRestore(t, recovered, bucket)
	}
	forked := archiveHistory(t, archiveHistory(t, uploadHistories(t), abandoned), forkAfter(abandoned, 2*segmentLength+1, 2*segmentLength+3))
	if _, err := restoreFromStore(t, abandoned, forked, nil); err == nil || !strings.Contains(err.Error(), "with the same epoch") {
		t.Fatalf("the restore of a fork without an epoch returned %v", err)
	}
}

// recordingBucket records the names that are read.
type recordingBucket struct {
	objectstore.Bucket
	names *sync.Map
}

func (b recordingBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.names.Store(name, true)
	return b.Bucket.ReadRange(ctx, name, offset, length)
}

func TestRestoreReadsNoSegmentBeforeTheLastCheckpoint(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := recordingBucket{archiveHistory(t, uploadHistories(t), history, archivedPosition), &sync.Map{}}
	requireRestore(t, history, bucket)
	for first, isExpected := range map[uint64]bool{1: false, segmentLength + 1: false, 2*segmentLength + 1: true} {
		if _, isRead := bucket.names.Load(findObjectName(t, bucket, first)); isRead != isExpected {
			t.Errorf("the segment from position %d: isRead is %t", first, isRead)
		}
	}
}

func TestRestoreWithAnyDamagedObjectIsCompleteOrNamesItsLoss(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := archiveHistory(t, uploadHistories(t), history, archivedPosition+1, archivedPosition+3)
	// This state has the true chain, but precedes no checkpoint that would authenticate the rest of it.
	unauthenticated := testutil.Must(zstd.NewWriter(io.Discard)).EncodeAll(history.Fork(160).CopyVerifier().EncodeState(), nil)
	refusalCount := 0
	for _, name := range listObjectNames(t, bucket, "heads/", "shards/", "tails/") {
		for damageName, damage := range map[string]func([]byte) []byte{
			"missing":   deleteFile,
			"empty":     func([]byte) []byte { return []byte{} },
			"truncated": func(content []byte) []byte { return content[:len(content)-3] },
			"unsigned": func(content []byte) []byte {
				return bytes.ReplaceAll(content, []byte("— chainlog/"), []byte("— CHAINLOG/"))
			},
			"state": func([]byte) []byte { return unauthenticated },
			"flipped": func(content []byte) []byte {
				content[len(content)*3/4] ^= 1
				return content
			},
		} {
			var original []byte
			changeObjects(t, bucket, name, func(content []byte) []byte {
				original = bytes.Clone(content)
				return damage(content)
			})
			expected := history.GetPosition()
			if damageName == "missing" && strings.Contains(name, fmt.Sprintf("-%016d-", expected)) {
				expected = archivedPosition + 3 // The store is as it was before its last upload.
			}
			n, err := restoreFromStore(t, history, bucket, nil)
			if err != nil {
				_, position, _ := strings.Cut(err.Error(), "--accept-loss-after nl/rtm=")
				if _, scanErr := fmt.Sscan(position, &expected); scanErr != nil {
					t.Fatalf("%s is %s: the refusal names no position: %v", name, damageName, err)
				}
				n, refusalCount = testutil.Must(restoreFromStore(t, history, bucket, &expected)), refusalCount+1
			}
			if n.shard.GetPosition() != expected {
				t.Errorf("%s is %s: the restore ends at position %d, expected %d", name, damageName, n.shard.GetPosition(), expected)
			}
			testutil.RequireNoError(t, bucket.PutMarker(t.Context(), name, original))
		}
	}
	if refusalCount == 0 {
		t.Fatal("no damage caused a refusal")
	}
}

// advancingBucket calls advance before each request.
type advancingBucket struct {
	objectstore.Bucket
	advance func()
}

func (b advancingBucket) List(ctx context.Context, prefix string) ([]objectstore.Object, error) {
	b.advance()
	return b.Bucket.List(ctx, prefix)
}

func (b advancingBucket) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.advance()
	return b.Bucket.ReadRange(ctx, name, offset, length)
}

func TestRestoreSucceedsWhenTheOwnerSealsASegmentBeforeAnyOfItsRequests(t *testing.T) {
	t.Parallel()
	const storedPosition = archivedPosition + 5
	history := appendEventsThrough(newArchivedHistory(t), archivedPosition+segmentLength+5)
	for requestIndex, hasAdvanced := 0, true; hasAdvanced; requestIndex++ {
		bucket := uploadHistories(t)
		owner := startArchivingNode(t, history, bucket)
		uploadThrough := func(position uint64) {
			owner.storeThrough(position)
			testutil.RequireNoError(t, owner.uploader.UploadThrough(t.Context(), position))
		}
		uploadThrough(storedPosition)
		var mutex sync.Mutex
		requestCount := 0
		n, err := restoreFromStore(t, history, advancingBucket{bucket, func() {
			mutex.Lock()
			defer mutex.Unlock()
			if requestCount++; requestCount == requestIndex+1 {
				uploadThrough(history.GetPosition())
			}
		}}, nil)
		if err != nil || n.shard.GetPosition() < storedPosition {
			t.Fatalf("the owner advanced before request %d, and the restore returned %v or ends before position %d", requestIndex, err, storedPosition)
		}
		hasAdvanced = requestCount > requestIndex
	}
}

func TestRestoreReadsTheSegmentThatHasReplacedATailTooLargeForMemory(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	storedPosition := history.GetPosition()
	abandoned := forkAfter(history, storedPosition-1, archivedPosition+segmentLength)
	bucket := archiveHistory(t, uploadHistories(t), history)
	n := startRestoredNode(t, history, 0, objectstore.RefuseWrites(bucket))
	stored := testutil.Must(FindStoredHistory(t.Context(), history.Country.GetRegistry(), history.Name, n.shard, nil))
	stored.tail.readPage = func(context.Context, uint64, uint64, func(batch.Page) error) error { return fs.ErrNotExist }
	copySegments := func(source *logtest.Log) {
		uploaded := uploadHistories(t, source)
		for _, object := range testutil.Must(uploaded.List(t.Context(), "shards/")) {
			testutil.RequireNoError(t, bucket.PutMarker(t.Context(), object.Name, testutil.Must(uploaded.ReadRange(t.Context(), object.Name, 0, object.Size))))
		}
	}
	copySegments(abandoned)
	if _, err := stored.Install(t.Context(), startRestoredNode(t, history, 0, bucket).shard); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("with only another history's segment, Install returned %v, expected %v", err, fs.ErrNotExist)
	}
	copySegments(appendEventsThrough(history, archivedPosition+segmentLength))
	if state := testutil.Must(stored.Install(t.Context(), n.shard)); state.GetChainHash() != history.GetChainHash(storedPosition) {
		t.Fatalf("the restore ends at position %d, expected the history's position %d", state.GetPosition(), storedPosition)
	}
}

// emptyReplica implements EmptyReplica.
type emptyReplica struct{ *testNode }

func (r emptyReplica) Fill(install func(*storage.ShardStore) (*verifier.Verifier, error)) error {
	_, err := install(r.shard)
	return err
}

func (r emptyReplica) Clear() (err error) {
	if err = r.store.RemoveShard(r.history.Name); err == nil {
		r.shard, err = r.store.OpenShard(r.history.Name, r.history.ID)
	}
	return err
}

func TestRestoreReadsALargeTailWhoseEventIsErasedMeanwhile(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	history.Admin.AppendEvent("scan", "erased meanwhile", "content")
	bucket := uploadHistories(t)
	owner := startArchivingNode(t, history, bucket)
	uploadAll := func() {
		owner.storeThrough(history.GetPosition())
		testutil.RequireNoError(t, owner.uploader.UploadThrough(t.Context(), history.GetPosition()))
	}
	uploadAll()
	nodes := []*testNode{startRestoredNode(t, history, 0, objectstore.RefuseWrites(bucket)), startRestoredNode(t, history, 0, objectstore.RefuseWrites(bucket))}
	findCount := 0
	_, err := InstallOnAll(t.Context(), []EmptyReplica{emptyReplica{nodes[0]}, emptyReplica{nodes[1]}}, func(empty *storage.ShardStore) (*StoredHistory, error) {
		stored, err := FindStoredHistory(t.Context(), history.Country.GetRegistry(), history.Name, empty, nil)
		if findCount++; findCount == 1 {
			stored.tail.readPage = func(context.Context, uint64, uint64, func(batch.Page) error) error { return fs.ErrNotExist }
			history.Admin.EraseKey("erased meanwhile")
			appendEventsThrough(history, archivedPosition+segmentLength+1)
			uploadAll()
		}
		return stored, err
	})
	testutil.RequireNoError(t, err)
	for _, n := range nodes {
		if findCount != 2 || n.shard.GetPosition() != history.GetPosition() {
			t.Errorf("the restore ends at position %d after %d searches, expected %d after 2", n.shard.GetPosition(), findCount, history.GetPosition())
		}
	}
}

func TestRestoreIgnoresAnEarlierStartThatALostSegmentFollows(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := archiveHistory(t, uploadHistories(t), history.Fork(segmentLength+1))
	start := testutil.Must(bucket.List(t.Context(), "tails/"))[1]
	content := testutil.Must(bucket.ReadRange(t.Context(), start.Name, 0, start.Size))
	if !strings.Contains(start.Name, "/start-") {
		t.Fatalf("object %s is no start", start.Name)
	}
	// The owner was stopped before it deleted the earlier start.
	archiveHistory(t, bucket, history)
	testutil.RequireNoError(t, errors.Join(bucket.PutMarker(t.Context(), start.Name, content), bucket.Delete(t.Context(), findObjectName(t, bucket, 1))))
	requireRestore(t, history, bucket)
}

func TestRecoveryAfterARestoreFromTheStoreReadsNoSegment(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := recordingBucket{archiveHistory(t, uploadHistories(t), history), &sync.Map{}}
	n := testutil.Must(restoreFromStore(t, history, bucket, nil))
	testutil.RequireNoError(t, n.shard.Sync(history.GetPosition(), history.CopyVerifier().EncodeState()))
	bucket.names.Clear()
	n.requireRecovery(giveHead(history, history.GetPosition()), history, history.GetPosition())
	for name := range bucket.names.Range {
		if strings.HasPrefix(name.(string), "shards/") {
			t.Errorf("the recovery read object %s", name)
		}
	}
}
