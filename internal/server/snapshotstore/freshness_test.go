package snapshotstore_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestViewWithoutARecentSnapshotIsReported(t *testing.T) {
	f := newFixture(t)
	requireResult := func(maxReplayLength uint64, expected string) {
		t.Helper()
		f.Publish()
		if result := fmt.Sprint(f.store.CheckFreshness(f.Log.Name, f.Store, maxReplayLength)); !strings.Contains(result, expected) {
			t.Fatalf("CheckFreshness(%d) = %s, expected %q", maxReplayLength, result, expected)
		}
	}
	const noError = "<nil>"
	requireResult(1, noError)
	first := f.upload(f.buildSnapshot("first"), f.attesters[0])
	requireResult(100, noError)
	requireResult(1, `view "custody" has no snapshot`)
	f.attestSnapshot(first, f.attesters[1])
	requireResult(1, noError)

	f.Log.AdvanceClock(time.Hour)
	second := f.buildSnapshot("second")
	requireResult(1, "must replay")
	requireResult(f.Log.GetPosition()-first.manifest.Checkpoint, noError)
	f.upload(second, f.attesters[:]...)
	requireResult(1, noError)
}
