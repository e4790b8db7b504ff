package storage

import (
	"errors"
	"testing"
)

func TestNothingIsUploadedToABucketThatKeepsDeletedObjects(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 34).extend(200), 3, 200)
	f.bucket.deletionError = errors.New("the bucket has versioning")
	if err, names := f.runArchivers(), f.bucket.listSegmentNames(); !errors.Is(err, f.bucket.deletionError) || len(names) != 0 {
		t.Fatalf("the archivers returned %v and uploaded %v, expected %q and no object", err, names, f.bucket.deletionError)
	}
	f.bucket.deletionError = nil
	f.checkSettled()
}
