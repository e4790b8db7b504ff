package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestLogOpensWithoutSpaceForItsMarker(t *testing.T) {
	directory := testutil.MountSmallDisk(t, 1<<20)
	if directory == "" {
		return
	}
	d, options := newMemoryDisk(), Options{MarkerPath: filepath.Join(directory, "marker")}
	restart := func(expected MarkerState) {
		t.Helper()
		l, report, _ := openTestLog(t, d, options)
		if report.Marker != expected {
			t.Fatalf("marker is %v, expected %v", report.Marker, expected)
		}
		testutil.RequireNoError(t, l.EnableMarker())
		appendEach(t, l, "a", "b")
		testutil.RequireNoError(t, l.Close())
	}
	restart(MarkerMissing)
	filler := testutil.FillDisk(t, directory)
	restart(MarkerCurrent)
	// The removal of the stale marker has freed a page.
	testutil.RequireNoError(t, os.Remove(options.MarkerPath))
	testutil.RequireNoError(t, os.Rename(filler, filler+".first"))
	testutil.FillDisk(t, directory)
	restart(MarkerMissing)
	restart(MarkerMissing)
	testutil.RequireNoError(t, os.Remove(filler+".first"))
	restart(MarkerMissing)
	restart(MarkerCurrent)
}
