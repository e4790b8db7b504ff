package rowfile

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func TestConcurrentCallsRemoveEveryOrphan(t *testing.T) {
	const orphanCount, callerCount = 500, 8
	root := t.TempDir()
	testutil.RequireNoError(t, os.Mkdir(getUserDirectory(root), 0o700))
	for index := range orphanCount {
		directory := filepath.Join(getUserDirectory(root), strconv.Itoa(index))
		testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, ownerName), []byte(filepath.Join(root, "missing")), 0o600))
	}
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if err := RemoveOrphans(root); err != nil {
				t.Errorf("RemoveOrphans returned %v, expected nil", err)
			}
		})
	}
	callers.Wait()
	if remaining := testutil.Must(os.ReadDir(getUserDirectory(root))); len(remaining) > 0 {
		t.Errorf("%d orphans remain, expected 0", len(remaining))
	}
}
