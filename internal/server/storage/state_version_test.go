package storage

import (
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// Earlier releases read versions 1 to 4. They would drop an evicted position, ignore packed checkpoint states, or take newer entries for damage.
func TestStateHasVersion5BeforeAndAfterASegmentIsEvicted(t *testing.T) {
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
	requireVersion(5)
	f.checkSettled()
	f.restartReplica(0)
	requireVersion(5)
}
