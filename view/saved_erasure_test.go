package view

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

// The state has 16 buckets, although its rows fit into one at the time of the restart.
func TestResumedViewUpdatesAndErasesRowsInTheirOriginalBuckets(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	const keyCount = 50
	f.appendToKeys(0, keyCount, "plain", "marker")
	f.appendToKeys(keyCount, keyCount, "plain", "old")
	f.appendToKeys(2*keyCount, 10_000, "expiring", strings.Repeat("x", 500))
	v := f.openView(f.Source, options)
	testutil.WaitUntil(t, "the state is saved", func() bool { return v.getStatus().SavedPosition != 0 })
	f.Log.AdvanceClock(31 * day)
	f.Log.AppendCheckpoint()
	v.getAtHead("k")
	testutil.RequireNoError(t, v.Close())
	for index := range keyCount {
		f.admin.EraseKey(fmt.Sprint("key", index))
	}
	f.appendToKeys(keyCount, keyCount, "plain", "new")
	position := f.saveAtHead(f.Source, options)
	if hasSavedText(t, options.CacheDirectory, "marker") {
		t.Error("the saved state has erased content")
	}
	f.requireStart(f.Source, options, position)
}

func TestStartDeletesTheFilesThatAKilledCompactionHasReplaced(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		f.admin.AppendEvent("plain", "k", "marker")
		f.saveAtHead(f.Source, options)
		replacedFiles := readStateFiles(t, options.CacheDirectory)
		f.admin.EraseKey("k")
		f.saveAtHead(f.Source, options)
		for path, content := range replacedFiles {
			if filepath.Base(path) != "manifest" {
				testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			}
		}
		// A view whose stream is blocked does not save.
		f.openView(&faultySource{Source: f.Source, filterRecords: func(*client.Record) { <-t.Context().Done() }}, options)
		if synctest.Wait(); hasSavedText(t, options.CacheDirectory, "marker") {
			t.Error("the saved state has erased content")
		}
	})
}

func TestSavedStateHasNoErasedContentOnceTheTombstoneIsServed(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		erased := f.admin.AppendEvent("plain", "k", "marker")
		v := f.requireStart(unreachableHistorySource{f.Source}, options, f.saveAtHead(f.Source, options))
		// The tombstone arrives in the pause after the first save.
		time.Sleep(3 * minErasurePause / 2)
		f.admin.EraseEvent("k", erased, 0)
		v.getAtHead("other")
		for _, delay := range []time.Duration{0, 2 * maxSavePause} {
			time.Sleep(delay)
			if synctest.Wait(); hasSavedText(t, options.CacheDirectory, "marker") {
				t.Errorf("the saved state has erased content after %s", delay)
			}
		}
	})
}
