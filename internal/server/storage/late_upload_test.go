package storage

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// newAbandonedUploadFixture has compacted tombstones that the unfinished uploads of its first two segments lack.
func newAbandonedUploadFixture(t *testing.T) *archiveFixture {
	f := newArchiveFixture(t, newHistory(t, 25).extend(400), 1, 130)
	f.abandonUploads()
	f.compactAt(400)
	return f
}

// abandonUploads runs a step in which the requests that complete two uploads fail.
func (f *archiveFixture) abandonUploads() {
	f.t.Helper()
	f.bucket.intercept = func(operation string) error {
		if operation == "put" {
			return errOutage
		}
		return nil
	}
	if _, err := f.replicas[0].archiver.RunStep(f.t.Context()); !errors.Is(err, errOutage) || len(f.bucket.uploads) != 2 {
		f.t.Fatalf("the step returned %v and left %d uploads, expected the outage and 2", err, len(f.bucket.uploads))
	}
	f.bucket.intercept = nil
}

func (f *archiveFixture) completeUploads(prefix string) {
	for _, name := range testutil.Must(f.bucket.ListUploads(f.t.Context(), prefix)) {
		testutil.RequireNoError(f.t, f.bucket.completeUpload(name))
	}
}

// finishErasure runs no step after the one that finishes the erasure, since that would remove a late upload's object.
func (f *archiveFixture) finishErasure() {
	f.t.Helper()
	archiver := f.replicas[0].archiver
	archiver.RequestListing()
	for range 6 {
		if testutil.Must(archiver.RunStep(f.t.Context())); archiver.HasErasedThrough(400) {
			return
		}
	}
	f.t.Fatalf("the erasure is unfinished, with status %+v", archiver.GetStatus())
}

func (f *archiveFixture) checkObjectsAreErased() {
	f.t.Helper()
	var visible []string
	for _, record := range f.listVisibleRecords(400) {
		visible = append(visible, markerPattern.FindAllString(string(record.Data), -1)...)
	}
	for _, name := range f.bucket.listSegmentNames() {
		for _, marker := range markerPattern.FindAllString(string(f.bucket.decompressObject(name)), -1) {
			if !slices.Contains(visible, marker) {
				f.t.Fatalf("object %s holds %s, which is erased", name, marker)
			}
		}
	}
}

func TestFinishedErasureIsNotUndoneByALateUpload(t *testing.T) {
	t.Parallel()
	f := newAbandonedUploadFixture(t)
	f.finishErasure()
	f.completeUploads("")
	f.checkObjectsAreErased()
}

func TestErasureFindsAnUploadThatCompletesJustBeforeItsAbort(t *testing.T) {
	t.Parallel()
	f := newAbandonedUploadFixture(t)
	f.bucket.beforeAbort = f.completeUploads
	f.finishErasure()
	f.checkObjectsAreErased()
}

func TestUploadAppliesTombstonesThatPrecedeItsCreation(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, newHistory(t, 25).extend(400), 1, 130)
	f.bucket.beforeUpload = func() { testutil.RequireNoError(t, f.syncTo(f.replicas[0].ShardStore, 400)) }
	f.abandonUploads()
	f.completeUploads("")
	f.checkObjectsAreErased()
}

func TestAbortedUploadIsRepeatedWithoutAnError(t *testing.T) {
	t.Parallel()
	f := newArchiveFixture(t, newHistory(t, 25).extend(400), 1, 130)
	f.bucket.intercept = func(string) error { return f.bucket.AbortUploads(t.Context(), "") }
	archiver := f.replicas[0].archiver
	if _, err := archiver.RunStep(t.Context()); err != nil || archiver.HasErasedThrough(130) {
		t.Fatalf("the step returned %v and left %v, expected no error and pending segments", err, slices.Collect(maps.Keys(f.bucket.objects)))
	}
	f.bucket.intercept = nil
	f.checkSettled()
}
