package rowstore

import (
	"archive/zip"
	"errors"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// Release 8709d7a4 wrote the archive's files, with pages of 4 KiB, and was killed during its second commit.
func TestRowsOfTheLastReleaseAttachAndChange(t *testing.T) {
	if os.Getpagesize() != 4096 {
		t.Skip("shared memory does not move between machines, and the archive is from one with another page size")
	}
	archive, location := testutil.Must(zip.OpenReader("testdata/rows-8709d7a4.zip")), newFileLocation(t.TempDir())
	defer archive.Close() //nolint:errcheck // It is only read.
	testutil.Must(location.Create()).Close()
	userDirectory := filepath.Dir(testutil.Must(location.FindDirectory()))
	directory := filepath.Join(userDirectory, path.Dir(archive.File[0].Name))
	testutil.RequireNoError(t, errors.Join(
		os.CopyFS(userDirectory, archive),
		os.WriteFile(filepath.Join(directory, "owner"), []byte(location.ReferencePath), 0o600),
		os.WriteFile(location.ReferencePath, []byte(directory), 0o600)))

	stateSizes, model := []int{5, 301, 302, 700, 701, 5000, 5050, 33_000}, rowMap{}
	for keyNumber, size := range stateSizes {
		model[getKeyHash(keyNumber)] = newRow(keyNumber, size, 1).Clone()
	}
	for keyNumber, size := range append(stateSizes, 0) {
		store, visited, err := attachStore(location)
		if err != nil || !reflect.DeepEqual(visited, model) {
			t.Fatalf("after %d replaced rows, the file has other rows than expected, or the error %v", keyNumber, err)
		}
		row := newRow(keyNumber, size, 2)
		model[row.KeyHash] = row.Clone()
		store.StageRow(row, 0)
		store.Commit(2)
		store.Clear()
	}
}
