package harness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rogpeppe/go-internal/lockedfile"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// LockFixedPorts waits until no other test on this machine uses the fixed ports of the fixture called name,
// and reserves them until the test ends. Call it before creating the cluster.
func LockFixedPorts(t testing.TB, name string) {
	t.Helper()
	testutil.SkipIfShort(t)
	unlock, err := lockedfile.MutexAt(filepath.Join(os.TempDir(), "chainlog-ports-"+name+".lock")).Lock()
	testutil.RequireNoError(t, err)
	t.Cleanup(unlock)
}
