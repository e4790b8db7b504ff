package view

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

func TestErasureReachesSharedRowsAfterTheCacheDirectoryGetsAnotherPath(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, earlier := newFixture(t), newSharedOptions(t)
			savedPosition, sharedPosition := f.killAfterSave(t, earlier)
			options, expectedPosition := earlier, sharedPosition
			options.CacheDirectory = filepath.Join(t.TempDir(), "cache")
			if isMoved {
				options.SharedMemoryDirectory, expectedPosition = t.TempDir(), savedPosition
				testutil.RequireNoError(t, os.Rename(earlier.CacheDirectory, options.CacheDirectory))
			} else {
				testutil.RequireNoError(t, os.Symlink(earlier.CacheDirectory, options.CacheDirectory))
			}
			f.admin.EraseEvent("k", sharedPosition, 0)
			if f.requireStart(f.Source, options, expectedPosition); hasSharedMarker(earlier) {
				t.Errorf("shared memory has erased content; moved: %t", isMoved)
			}
		})
	}
}

func TestEachStartReportsTheSharedRowsOfAnotherUserUntilTheyAreDeleted(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newSharedOptions(t)
		f.killAfterSave(t, options)
		directory, foreignParent := filepath.Dir(listSharedFiles(options, "blocks")[0]), filepath.Join(options.SharedMemoryDirectory, "chainlog-other")
		foreignDirectory := filepath.Join(foreignParent, filepath.Base(directory))
		referencePath := testutil.Must(filepath.Glob(filepath.Join(options.CacheDirectory, "*", "*.rows")))[0]
		testutil.RequireNoError(t, errors.Join(os.Rename(filepath.Dir(directory), foreignParent), os.WriteFile(referencePath, []byte(foreignDirectory), 0o600)))
		for _, isPresent := range []bool{true, true, false} {
			if !isPresent {
				testutil.RequireNoError(t, os.RemoveAll(foreignDirectory))
			}
			var output bytes.Buffer
			options.Logger = slog.New(slog.NewTextHandler(&output, nil))
			v := testutil.Must(OpenSources(f.definition, map[entry.ShardName]viewsource.Source{testShard: f.Source}, options))
			testutil.RequireNoError(t, errors.Join(v.WaitUntilReady(t.Context()), v.Close()))
			if strings.Contains(output.String(), foreignDirectory) != isPresent {
				t.Errorf("the directory exists: %t, and the log is %s", isPresent, &output)
			}
		}
	})
}
