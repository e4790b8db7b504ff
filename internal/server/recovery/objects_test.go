package recovery

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/replica"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/archive"
	"github.com/ridgeway-exchange/chainlog/internal/server/storage/objectstore"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const archivedPosition = 3 * segmentLength

func newArchivedHistory(t *testing.T) *logtest.Log {
	log := newErasedHistory(t)
	appendEventsThrough(log, 150).AppendCheckpoint()
	return appendEventsThrough(log, archivedPosition+5)
}

func openBucket(t *testing.T) objectstore.Bucket {
	return testutil.Must(objectstore.Open("file://" + t.TempDir()))
}

// uploadHistories returns a bucket with the sealed segments of each of histories.
func uploadHistories(t *testing.T, histories ...*logtest.Log) objectstore.Bucket {
	bucket := openBucket(t)
	testutil.RequireNoError(t, objectstore.Claim(t.Context(), bucket, "nl"))
	for _, history := range histories {
		n := newTestNode(t, history, history.GetPosition())
		n.objects = bucket
		n.start()
		returnTrue := func(context.Context) bool { return true }
		archiver := n.shard.NewArchiver(storage.ArchiveConfig{
			IsUploader: returnTrue, HasCaughtUp: returnTrue, SyncTombstones: func() error { return nil }, GetMajority: func() int { return 1 },
			IsConfirmed: func(context.Context, storage.Object) bool { return true },
			PrepareObject: func(ctx context.Context, lastPosition uint64, _ bool) error {
				location := archive.Location{Bucket: bucket, Shard: history.Name, ShardID: history.ID}
				return location.StoreSegmentHead(ctx, n.shard, history.SignHead(history.GetPosition()), lastPosition)
			},
		})
		for testutil.Must(archiver.RunStep(t.Context())) {
		}
		n.stop()
	}
	return bucket
}

func startRestoredNode(t *testing.T, history *logtest.Log, position uint64, bucket objectstore.Bucket) *testNode {
	n := newTestNode(t, history, position)
	n.objects = bucket
	n.start()
	return n
}

func findObjectName(t *testing.T, bucket objectstore.Bucket, first uint64) string {
	for _, object := range testutil.Must(bucket.List(t.Context(), "shards/")) {
		if strings.Contains(object.Name, fmt.Sprintf("/%016d/", first)) {
			return object.Name
		}
	}
	t.Fatalf("no object starts at position %d", first)
	return ""
}

func TestRecoveryContinuesWithTheObjectsAfterABackup(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	for _, position := range []uint64{0, 5, segmentLength, erasedPosition + 1, archivedPosition - 1} {
		t.Run(fmt.Sprint(position), func(t *testing.T) {
			t.Parallel()
			n := startRestoredNode(t, history, position, bucket)
			n.requireRecovery(giveHead(history, 140), history, archivedPosition)
			n.requireRecords(archivedPosition)
			testutil.Must(n.shard.GetCheckpoint(151))
			testutil.RequireNoError(t, n.shard.Append(history.GetBatch(archivedPosition+1, history.GetPosition())))
		})
	}
}

func TestObjectsRepairAndContinueADamagedStore(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	intact := newTestNode(t, history, lastPosition)
	intact.objects = uploadHistories(t, history)
	for _, damage := range listFileDamages()[1:] {
		t.Run(damage.name, func(t *testing.T) {
			t.Parallel()
			n := intact.cloneDisk(t)
			damage.apply(n)
			n.start()
			n.requireRecovery(giveHead(history, 5), history, archivedPosition)
			n.requireRecords(archivedPosition)
		})
	}
}

func TestHeadDoesNotAcceptTheLossOfUnusableObjects(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	for name, test := range map[string]struct {
		damage   func(*testing.T, objectstore.Bucket) error
		position uint64
	}{
		"missing object": {func(t *testing.T, bucket objectstore.Bucket) error {
			return bucket.Delete(t.Context(), findObjectName(t, bucket, segmentLength+1))
		}, segmentLength},
		"empty object": {func(t *testing.T, bucket objectstore.Bucket) error {
			return bucket.Put(t.Context(), findObjectName(t, bucket, 2*segmentLength+1), func(io.Writer) error { return nil })
		}, 2 * segmentLength},
		"missing marker": {func(t *testing.T, bucket objectstore.Bucket) error { return bucket.Delete(t.Context(), "country/nl") }, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket := uploadHistories(t, history)
			testutil.RequireNoError(t, test.damage(t, bucket))
			n := startRestoredNode(t, history, 5, bucket)
			n.requireRefusal(giveHead(history, 5), fmt.Sprintf("the object store may hold receipts after position %d ", test.position))
			n.requireRefusal(replica.RecoveryRequest{LostNodes: []replica.NodeID{2}}, "the object store may hold receipts")
			n.requireRecovery(acceptLossAfter(test.position), history, test.position)
			n.requireRecords(test.position)
		})
	}
}

// readOnlyBucket fails each upload with uploadErr.
type readOnlyBucket struct {
	objectstore.Bucket
	uploadErr error
}

func (b readOnlyBucket) Put(context.Context, string, func(io.Writer) error) error { return b.uploadErr }

func TestLocalSegmentWithoutAnObjectSurvivesTheAdditionOfLaterObjects(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	// A node refuses the uploads of a restored replica with CodeNotReady.
	for _, uploadErr := range []error{nil, objectstore.ErrNotOwner, entry.Errorf(entry.CodeNotReady, "not joined"), fs.ErrPermission} {
		bucket := uploadHistories(t, history)
		testutil.RequireNoError(t, bucket.Delete(t.Context(), findObjectName(t, bucket, 1)))
		if uploadErr != nil {
			bucket = readOnlyBucket{bucket, uploadErr}
		}
		n := startRestoredNode(t, history, erasedPosition-1, bucket)
		n.requireRecovery(giveHead(history, 5), history, archivedPosition)
		n.requireRecords(archivedPosition)
	}
}

func TestRecoveryNamesBothRemediesForAnObjectWhoseTombstoneIsLostAfterALostObject(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), archivedPosition)
	history.Admin.EraseEvent("key", archivedPosition, 0)
	bucket := uploadHistories(t, history)
	testutil.RequireNoError(t, bucket.Delete(t.Context(), findObjectName(t, bucket, 1)))
	n := startRestoredNode(t, history, segmentLength+1, readOnlyBucket{bucket, objectstore.ErrNotOwner})
	err := Apply(t.Context(), testutil.Must(n.planRecovery(giveHead(history, 5))), n.shard, n)
	if expected := fmt.Sprintf("--upload-missing; to give up the later records, move the objects from position %d on away", 2*segmentLength+1); !strings.Contains(fmt.Sprint(err), expected) {
		t.Fatalf("Apply returned %v, expected a refusal with %q", err, expected)
	}

	testutil.RequireNoError(t, bucket.Delete(t.Context(), findObjectName(t, bucket, 2*segmentLength+1)))
	n.requireRecovery(giveHead(history, 5), history, 2*segmentLength)
	n.requireRecords(2 * segmentLength)
}

func TestObjectsOfAnotherHistoryAreToldApartByHashes(t *testing.T) {
	t.Parallel()
	abandoned := appendEventsThrough(logtest.NewLog(t), archivedPosition)
	current := forkAfter(abandoned, 10, 2*segmentLength)
	both, onlyAbandoned := uploadHistories(t, abandoned, current), uploadHistories(t, abandoned)
	t.Run("the backup follows the fork", func(t *testing.T) {
		// Without an epoch, the backup and its head may as well be those of the abandoned history.
		for position, bucket := range map[uint64]objectstore.Bucket{2 * segmentLength: both, 11: onlyAbandoned} {
			n := startRestoredNode(t, current, 11, bucket)
			n.requireRefusal(giveHead(current, 11), fmt.Sprint("--accept-loss-after nl/rtm=", position))
			n.requireRecovery(acceptLossAfter(position), current, position)
		}
	})
	t.Run("the backup precedes the fork", func(t *testing.T) {
		n := startRestoredNode(t, current, 10, both)
		n.requireRefusal(giveHead(current, 10), "fork, and end at positions [128 192]")
		n.requireRefusal(acceptLossAfter(10), "fork, and end at positions [128 192]")
		n.requireRefusal(giveHead(current, 11), "--accept-loss-after nl/rtm=128")
		startRestoredNode(t, current, 10, both).requireRecovery(acceptLossAfter(2*segmentLength), current, 2*segmentLength)
	})
	t.Run("one has a later epoch", func(t *testing.T) {
		recovered := recoverAfter(abandoned, 10, 2*segmentLength)
		startRestoredNode(t, recovered, 5, uploadHistories(t, abandoned, recovered)).requireRecovery(giveHead(recovered, 5), recovered, 2*segmentLength)
	})
	t.Run("only a row follows the fork", func(t *testing.T) {
		n := newTestNode(t, current, 20)
		n.changeFiles(".records", func(content []byte) []byte { return content[:len(content)/2] })
		n.objects = onlyAbandoned
		n.start()
		n.requireRecovery(acceptLossAfter(10), current, 10)
	})
	t.Run("only a salvaged row follows the fork", func(t *testing.T) {
		n := newTestNode(t, current, 20)
		n.changeFiles(".records", func(content []byte) []byte { return content[:len(content)/2] })
		n.objects = onlyAbandoned
		n.startSalvaged(current.Fork(10), 10)
		n.requireRecovery(acceptLossAfter(10), current, 10)
	})
	t.Run("only an unapplied entry follows the fork", func(t *testing.T) {
		n := startRestoredNode(t, current, 10, onlyAbandoned)
		n.raftLog = current.Fork(12)
		n.requireRefusal(giveHead(current, 10), "fork, and end at positions [12 192]")
		n.requireRecovery(acceptLossAfter(12), current, 12)
	})
}

// The store has exchanged two writers' entries, and recomputed the chain hashes. No replica has signed that order.
func TestRecoveryTakesNoObjectWhoseEntriesTheStoreHasReordered(t *testing.T) {
	t.Parallel()
	history := appendEventsThrough(logtest.NewLog(t), 5)
	scanner := history.AddWriter("scanner", entry.PermissionAppend)
	backupPosition := history.GetPosition()
	first := scanner.AppendEvent("scan", "key", "")
	appendEventsThrough(history, segmentLength)
	reordered, records := history.Fork(backupPosition), history.ListRecords(first, segmentLength)
	for _, record := range slices.Concat(records[1:2], records[:1], records[2:]) {
		reordered.AppendData(record.Data)
	}
	genuine := uploadHistories(t, history)
	genuineHead := testutil.Must(genuine.List(t.Context(), "heads/"))[0]
	for name, changeHead := range map[string]func([]byte) []byte{
		"no head": deleteFile,
		"unsigned head": func(content []byte) []byte {
			return bytes.ReplaceAll(content, []byte("— chainlog/"), []byte("— store/"))
		},
		"head of the signed order": func([]byte) []byte {
			return testutil.Must(genuine.ReadRange(t.Context(), genuineHead.Name, 0, genuineHead.Size))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := uploadHistories(t, reordered)
			changeObjects(t, bucket, "heads/", changeHead)
			n := startRestoredNode(t, history, backupPosition, bucket)
			n.requireRefusal(giveHead(history, backupPosition), fmt.Sprintf("covers its objects of positions %d to %d", first, segmentLength))
			n.requireRecovery(acceptLossAfter(backupPosition), history, backupPosition)
			findObjectName(t, bucket, 1)
		})
	}
}

// changeObjects applies change to each object with prefix. A nil result deletes it.
func changeObjects(t *testing.T, bucket objectstore.Bucket, prefix string, change func([]byte) []byte) {
	for _, object := range testutil.Must(bucket.List(t.Context(), prefix)) {
		content := change(testutil.Must(bucket.ReadRange(t.Context(), object.Name, 0, object.Size)))
		if testutil.RequireNoError(t, bucket.Delete(t.Context(), object.Name)); content != nil {
			testutil.RequireNoError(t, bucket.PutMarker(t.Context(), object.Name, content))
		}
	}
}

func TestGivenHeadCoversTheObjectsOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	changeObjects(t, bucket, "heads/", deleteFile)
	startRestoredNode(t, history, 5, bucket).requireRecovery(giveHead(history, archivedPosition), history, archivedPosition)

	n, request := startRestoredNode(t, history, 5, bucket), giveHead(history, 2*segmentLength)
	n.requireRefusal(request, fmt.Sprintf("covers its objects of positions %d to %d", 2*segmentLength+1, archivedPosition))
	request.AcceptLossAfter = new(uint64(2 * segmentLength))
	n.requireRecovery(request, history, 2*segmentLength)
	n.requireRecords(2 * segmentLength)
}

// Nothing authenticates the order and timestamps of such objects, so the request must name their end.
func TestRecoveryTakesObjectsThatNoHeadCovers(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	changeObjects(t, bucket, "heads/", deleteFile)
	for _, signedPosition := range []uint64{5, 2 * segmentLength, 2*segmentLength + 9} {
		n, request := startRestoredNode(t, history, 5, bucket), giveHead(history, signedPosition)
		n.requireRefusal(request, fmt.Sprint("keep them by giving position ", archivedPosition))
		request.AcceptLossAfter = new(uint64(archivedPosition))
		if plan := testutil.Must(n.planRecovery(request)); plan.CommittedPosition != signedPosition {
			t.Fatalf("the plan has the committed position %d, expected %d", plan.CommittedPosition, signedPosition)
		}
		n.requireRecovery(request, history, archivedPosition)
		n.requireRecords(archivedPosition)
	}
}

func TestRecoveryTakesNoUnsignedObjectThatAHeadContradicts(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	changeObjects(t, bucket, "heads/", deleteFile)
	request := giveHead(forkAfter(history, 10, 20), 20)
	request.AcceptLossAfter = new(uint64(archivedPosition))
	if plan, _ := startRestoredNode(t, history, 5, bucket).planRecovery(request); plan.Position != 5 {
		t.Fatalf("the plan ends at position %d, expected 5", plan.Position)
	}
}

func TestGivenHeadCoversAPartOfAnObjectButNoneThatItCannotBeLinkedTo(t *testing.T) {
	t.Parallel()
	history := newArchivedHistory(t)
	bucket := uploadHistories(t, history)
	changeObjects(t, bucket, "heads/", deleteFile)
	for _, backupPosition := range []uint64{5, archivedPosition - 9} {
		n, request := startRestoredNode(t, history, backupPosition, bucket), giveHead(history, archivedPosition-1)
		n.requireRefusal(request, fmt.Sprintf("--accept-loss-after nl/rtm=%d", archivedPosition-1))
		request.AcceptLossAfter = new(uint64(archivedPosition - 1))
		n.requireRecovery(request, history, archivedPosition-1)
		n.requireRecords(archivedPosition - 1)
	}
	// That root depends on a lost record, so it would not distinguish reordered objects.
	request := giveHead(history, archivedPosition+1)
	request.AcceptLossAfter = new(uint64(archivedPosition))
	startRestoredNode(t, history, 5, bucket).requireRefusal(request, "no signed head")
}
