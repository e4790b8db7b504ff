package storage

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// Commit 85b67b10b040 refuses version 2. It would write a state of version 1 again without its evicted position.
func TestStateHasVersion2OnceASegmentIsEvicted(t *testing.T) {
	f := newArchiveFixture(t, newHistory(t, 22).extend(500), 1, 500)
	requireVersion := func(expected byte) {
		t.Helper()
		file := testutil.Must(f.replicas[0].store.files.OpenForRead(f.replicas[0].directory + "/" + stateName))
		defer file.Close()
		version := make([]byte, 1)
		if testutil.Must(file.ReadAt(version, magicBytes)); version[0] != expected {
			t.Fatalf("the state file has version %d, expected %d", version[0], expected)
		}
	}
	requireVersion(1)
	f.checkSettled()
	f.restartReplica(0)
	requireVersion(2)
}
