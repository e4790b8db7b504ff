package storage

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ridgeway-exchange/chainlog/internal/server/storage/sealed"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestSegmentIsNotEvictedIfItsObjectWasDamagedAfterItsConfirmation(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 29).extend(100), 3, 100)
	setWindow := func(byteCount int64) {
		for _, replica := range f.replicas {
			replica.store.options.LocalHistoryBytes = byteCount
		}
	}
	setWindow(1 << 30)
	testutil.RequireNoError(t, f.runArchivers())
	f.bucket.objects[f.bucket.listSegmentNames()[0]][100] ^= 1
	setWindow(1)
	f.checkSettled()
}

func TestObjectIsNotDeletedIfItsSuccessorWasDamagedAfterItsConfirmation(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 25).extend(127), 3, 64)
	f.checkSettled()
	f.bucket.intercept = func(operation string) error {
		if operation == "delete" {
			return errOutage
		}
		return nil
	}
	f.compactAt(127)
	_ = f.runArchivers()
	names := f.bucket.listSegmentNames()
	if len(names) != 2 {
		t.Fatalf("the store has the objects %v, expected two generations", names)
	}
	f.bucket.intercept = nil
	f.bucket.objects[names[1]][100] ^= 1
	f.checkSettled()
}

func TestUploaderThatCatchesUpReportsNoLoss(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 25).extend(127), 3, 64)
	f.checkSettled()
	lagging := f.replicas[2]
	lagging.isAway = true
	f.compactAt(127)
	f.checkSettled()
	lagging.archiver.config.IsUploader = func(context.Context) bool { return f.syncTo(lagging.ShardStore, 127) == nil }
	testutil.Must(lagging.archiver.RunStep(t.Context()))
	if lost := lagging.archiver.GetStatus().LostRanges; len(lost) > 0 {
		t.Fatalf("the ranges %v count as lost, although their object is valid", lost)
	}
}

// A paused replica may still delete the predecessor of an object that is then lost.
func TestPredecessorOfALostObjectIsNotReliedOn(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 31).extend(100), 3, 100)
	holder := f.replicas[2]
	holder.store.options.LocalHistoryBytes = 1 << 30
	testutil.RequireNoError(t, f.runArchivers())
	predecessor := f.bucket.listSegmentNames()[0]
	content := f.bucket.objects[predecessor]
	delete(f.bucket.objects, predecessor)
	testutil.RequireNoError(t, f.runArchivers())

	delete(f.bucket.objects, f.bucket.listSegmentNames()[0])
	f.bucket.objects[predecessor], holder.store.options.LocalHistoryBytes = content, 1
	testutil.RequireNoError(t, f.runArchivers())
	delete(f.bucket.objects, predecessor)
	f.checkSettled()
}

// No replica that takes part in the eviction has seen the lost object, or the request to delete its predecessor.
func TestDeletionThatOutlastsALostSuccessorAndADiskLosesNothing(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 35).extend(100), 3, 100)
	deleter, holder := f.replicas[0], f.replicas[2]
	holder.store.options.LocalHistoryBytes = 1 << 30
	testutil.RequireNoError(t, f.runArchivers())
	predecessor := f.bucket.listSegmentNames()[0]
	name, _ := sealed.ParseName(strings.TrimPrefix(predecessor, deleter.log.getObjectPrefix()))
	successor := deleter.log.getObjectPrefix() + name.DeriveSuccessor(1).String()
	f.bucket.objects[successor], f.bucket.delaysDeletions, holder.isAway = f.bucket.objects[predecessor], true, true
	if err := f.runArchivers(); !errors.Is(err, errOutage) {
		t.Fatalf("the archivers returned %v, expected the delayed deletion", err)
	}

	delete(f.bucket.objects, successor)
	f.replicas[1] = f.openReplica(vfs.NewMem(), f.bucket)
	deleter.isAway, holder.isAway, holder.store.options.LocalHistoryBytes = true, false, 1
	f.compactAt(100)
	f.bucket.delaysDeletions = false
	testutil.RequireNoError(t, f.runArchivers())
	for _, name := range f.bucket.delayedDeletions {
		delete(f.bucket.objects, name)
	}
	f.checkSettled()
}

func TestObjectWithDamageOutsideItsRecordsIsReplaced(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 34).extend(100), 3, 100)
	f.checkSettled()
	log, _ := f.replicas[0].getLogs()
	for _, isInTrailer := range []bool{true, false} {
		name, object := f.bucket.listSegmentNames()[0], testutil.Must(log.getReference(log.getSegment(1))).Object
		offset := testutil.Must(log.getDirectory(object)).Postings.Offset
		if isInTrailer {
			offset = object.Size - 1
		}
		f.bucket.objects[name][offset] ^= 1
		testutil.Must(f.replicas[0].Scrub(t.Context(), allPositions))
		if f.checkSettled(); f.bucket.objects[name] != nil {
			t.Fatalf("object %s is kept with damage at offset %d", name, offset)
		}
	}
}
