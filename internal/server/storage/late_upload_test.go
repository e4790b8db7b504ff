package storage

import (
	"errors"
	"maps"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestFinishedErasureIsNotUndoneByALateUpload(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 25).extend(400), 3, 130)
	f.checkSettled()
	delayedUploads := maps.Clone(f.bucket.objects)
	f.compactAt(400)
	f.checkSettled()
	objectCount := len(f.bucket.objects)
	maps.Copy(f.bucket.objects, delayedUploads) // No upload has a precondition.
	var err error
	if len(f.bucket.objects) > objectCount && f.replicas[0].archiver.HasErasedThrough(130) {
		err = errors.New("the store has an object from before the finished erasure")
	}
	testutil.ExpectFailure(t, "from before the finished erasure", err)
}
