package rowfile

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/fileutil"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

func newLocation(t *testing.T, root string) Location {
	return Location{Root: root, ReferencePath: filepath.Join(t.TempDir(), "reference"), Secret: []byte("secret")}
}

func TestFileHasOneUserAndOneCacheDirectory(t *testing.T) {
	original := newLocation(t, t.TempDir())
	file := testutil.Must(original.Create())
	if _, err := original.Open(); !errors.Is(err, fileutil.ErrLocked) {
		t.Errorf("a second Open returned %v, expected ErrLocked", err)
	}
	file.Close()
	copied := newLocation(t, original.Root)
	testutil.RequireNoError(t, os.WriteFile(copied.ReferencePath, testutil.Must(os.ReadFile(original.ReferencePath)), 0o600))
	if _, err := copied.Open(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Open of a copied reference returned %v, expected ErrNotExist", err)
	}
	testutil.Must(copied.Create()).Close()
	testutil.Must(original.Open()).Close()
}

func TestRemoveOrphansKeepsReferencedAndOpenFiles(t *testing.T) {
	root := t.TempDir()
	for _, state := range []struct{ isOpen, isReferenced bool }{{false, true}, {true, false}, {false, false}} {
		location := newLocation(t, root)
		file := testutil.Must(location.Create())
		if state.isOpen {
			defer file.Close()
		} else {
			file.Close()
		}
		if !state.isReferenced {
			testutil.RequireNoError(t, os.Remove(location.ReferencePath))
		}
		testutil.RequireNoError(t, RemoveOrphans(root))
		if _, err := os.Stat(file.directory); (err == nil) != (state.isOpen || state.isReferenced) {
			t.Errorf("Stat of a file with %+v returned %v", state, err)
		}
	}
}

func TestCreateRefusesAUserDirectoryThatOthersCanAccess(t *testing.T) {
	location := newLocation(t, t.TempDir())
	testutil.RequireNoError(t, errors.Join(os.Mkdir(getUserDirectory(location.Root), 0o700), os.Chmod(getUserDirectory(location.Root), 0o777)))
	if _, err := location.Create(); err == nil {
		t.Error("Create succeeded in a directory with mode 0777")
	}
}

func TestExtentStaysUsableIfItsPagesCannotBeAllocated(t *testing.T) {
	file := testutil.Must(newLocation(t, t.TempDir()).Create())
	defer file.Close()
	extent := file.AllocateExtent(1, BlockCapacity, 1)
	extent[0] = 1
	// As on a full file system, fallocate now fails, and an access to a further page would raise SIGBUS.
	testutil.RequireNoError(t, errors.Join(file.blocks.file.Truncate(int64(os.Getpagesize())), file.blocks.file.Close()))
	file.ReserveBytes(extent, len(extent), 0)
	expected := bytes.Repeat([]byte{1}, len(extent))
	if copy(extent[1:], expected); !bytes.Equal(extent, expected) || file.IsShared() {
		t.Errorf("the extent has lost content, or IsShared is %t", file.IsShared())
	}
}
