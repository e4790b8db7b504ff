package view

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// readStateFiles returns the files of the saved states in a cache directory, by path.
func readStateFiles(t *testing.T, cacheDirectory string) map[string][]byte {
	t.Helper()
	files := map[string][]byte{}
	for _, path := range testutil.Must(filepath.Glob(filepath.Join(cacheDirectory, "*", "*.state", "*"))) {
		files[path] = testutil.Must(os.ReadFile(path))
	}
	return files
}

func hasSavedText(t *testing.T, cacheDirectory, text string) bool {
	t.Helper()
	for _, content := range readStateFiles(t, cacheDirectory) {
		if bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

func countSavedBytes(t *testing.T, cacheDirectory string) (byteCount int) {
	t.Helper()
	for _, content := range readStateFiles(t, cacheDirectory) {
		byteCount += len(content)
	}
	return byteCount
}

// copyAfterKill returns the options of a view on what a kill would now leave of the cache directory. As after a reboot, it has no shared rows.
func copyAfterKill(t *testing.T, options Options) Options {
	t.Helper()
	synctest.Wait()
	directory := t.TempDir()
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(options.CacheDirectory)))
	options.CacheDirectory = directory
	return options
}

// saveAtHead runs a view up to the head, and closes it.
func (f *fixture) saveAtHead(source viewsource.Source, options Options) uint64 {
	v := f.openView(source, options)
	position := v.getAtHead("k").Position
	testutil.RequireNoError(f.t, v.Close())
	return position
}

// closeAndDeleteSavedState makes the next start use a snapshot.
func (v *testView) closeAndDeleteSavedState() {
	testutil.RequireNoError(v.fixture.t, v.Close())
	v.shards.Load().byName[testShard].deleteKeptRows()
}

// requireStart checks that a view resumes from expectedPosition, or 0 for a cold start, and equals a replay.
func (f *fixture) requireStart(source viewsource.Source, options Options, expectedPosition uint64) *testView {
	f.t.Helper()
	v, replayed := f.openView(source, options), f.openView(f.Source, Options{IgnoreSnapshots: true})
	defer func() { testutil.RequireNoError(f.t, replayed.Close()) }()
	if digest, expected := v.computeDigestAtHead(), replayed.computeDigestAtHead(); digest != expected || v.getStatus().ResumedFrom != expectedPosition {
		f.t.Fatalf("the view has digest %s and status %+v, expected %s and ResumedFrom %d", digest, v.getStatus(), expected, expectedPosition)
	}
	return v
}

func (f *fixture) appendToKeys(first, count int, eventType, payload string) {
	for ; count > 0; first, count = first+entry.MaxEvents, count-entry.MaxEvents {
		events := make([]entry.Event, min(count, entry.MaxEvents))
		for index := range events {
			events[index] = f.admin.NewEvent(eventType, fmt.Sprint("key", first+index), payload)
		}
		f.admin.AppendEvents(events...)
	}
	f.Publish()
}

func TestClosedViewResumesWithoutReducingOldEvents(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	f.appendToKeys(0, eventsPerPage+10, "plain", "old")
	position := f.saveAtHead(f.Source, options)
	expected := f.openView(f.Source, Options{}).computeDigestAtHead()
	f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
		if event.Position <= position {
			t.Errorf("position %d was reduced again", event.Position)
		}
		return reduceTrail(state, event)
	}
	idle := f.openView(f.Source, options)
	if idle.computeDigestAtHead() != expected {
		t.Errorf("the view of an idle shard has another digest after a restart: %+v", idle.getStatus())
	}
	testutil.RequireNoError(t, idle.Close())
	f.admin.AppendEvent("plain", "key1", "new")
	if row := f.openView(f.Source, options).getAtHead("key1"); string(row.State) != "old;new;" {
		t.Errorf("the row has state %q, expected old;new;", row.State)
	}
}

func TestViewThatIsKilledUnderLoadResumesFromItsLastSave(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		f.appendToKeys(0, 3*finalChangeCount, "expiring", "a")
		v := f.openView(f.Source, options)
		for step, change := range []func(){
			func() { f.appendToKeys(finalChangeCount, maxBufferedChangeCount+1, "plain", strings.Repeat("b", 200)) },
			func() { f.Log.AdvanceClock(31 * day); f.Log.AppendCheckpoint() },
			func() {
				f.appendToKeys(0, 10, "plain", "c")
				f.admin.EraseEvent("key1", f.Log.GetPosition(), 1)
				f.admin.EraseKey("key2000")
			},
			func() { f.appendToKeys(2000, 1, "plain", "fail") },
		} {
			position := v.getAtHead("k").Position
			time.Sleep(maxSavePause)
			if saved := v.getStatus().SavedPosition; saved != position {
				t.Fatalf("SavedPosition = %d before step %d, expected %d", saved, step, position)
			}
			killed := copyAfterKill(t, options)
			change()
			f.Compact()
			testutil.RequireNoError(t, f.requireStart(f.Source, killed, position).Close())
		}
	})
}

func TestSaveWritesOnlyTheChangedRows(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	f.appendToKeys(0, 2000, "plain", strings.Repeat("x", 500))
	f.saveAtHead(f.Source, options)
	before, beforeBytes := readStateFiles(t, options.CacheDirectory), countSavedBytes(t, options.CacheDirectory)
	f.admin.AppendEvent("plain", "key1", "y")
	f.saveAtHead(f.Source, options)
	changedCount := 0
	for path, content := range readStateFiles(t, options.CacheDirectory) {
		if !bytes.Equal(content, before[path]) {
			changedCount++
		}
	}
	if addedBytes := countSavedBytes(t, options.CacheDirectory) - beforeBytes; changedCount != 2 || addedBytes > 2000 {
		t.Errorf("one event changed %d files and added %d bytes, expected the manifest and one row", changedCount, addedBytes)
	}
}

func TestSaveCopiesARowOnceHoweverOftenItHasChanged(t *testing.T) {
	const paddingBytes = 64 << 10
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newPrivateOptions(t)
		f.definition.Reduce, f.definition.NewIndex = newPaddedReduce(paddingBytes), nil
		v := f.openView(f.Source, options)
		v.getAtHead("k")
		time.Sleep(time.Second)
		for range finalChangeCount / 2 {
			f.admin.AppendEvent("plain", "k", "")
			v.getAtHead("k")
		}
		f.admin.AppendEvent("expiring", "k", "a")
		v.getAtHead("k")
		testutil.RequireNoError(t, v.Close())
		if savedBytes := countSavedBytes(t, options.CacheDirectory); savedBytes < paddingBytes || savedBytes > 2*paddingBytes {
			t.Errorf("the saved state has %d bytes for one row of %d", savedBytes, paddingBytes)
		}
	})
}

// alteredSource has another key or another chain than its Source.
type alteredSource struct {
	viewsource.Source
	hasOtherKey, hasOtherChain bool
}

func (s alteredSource) DeriveSecret(purpose string) []byte {
	if s.hasOtherKey {
		purpose += " of another key"
	}
	return s.Source.DeriveSecret(purpose)
}

func (s alteredSource) GetChainHash(ctx context.Context, position uint64) (entry.Hash, error) {
	if s.hasOtherChain {
		position--
	}
	return s.Source.GetChainHash(ctx, position)
}

func TestDamagedOldOrForeignStateIsRefused(t *testing.T) {
	changeFiles := func(isManifest bool, change func(path string, content []byte) error) func(*testing.T, *fixture, string, *alteredSource) {
		return func(t *testing.T, _ *fixture, directory string, _ *alteredSource) {
			for path, content := range readStateFiles(t, directory) {
				if isManifest == (filepath.Base(path) == "manifest") && (isManifest || bytes.Contains(content, []byte("marker"))) {
					testutil.RequireNoError(t, change(path, content))
				}
			}
		}
	}
	for name, alter := range map[string]func(*testing.T, *fixture, string, *alteredSource){
		"altered row": changeFiles(false, func(path string, content []byte) error {
			return os.WriteFile(path, bytes.ReplaceAll(content, []byte("marker"), []byte("forged")), fs.ModePerm)
		}),
		"truncated bucket": changeFiles(false, func(path string, content []byte) error { return os.Truncate(path, int64(len(content)-1)) }),
		"missing bucket":   changeFiles(false, func(path string, _ []byte) error { return os.Remove(path) }),
		"empty manifest":   changeFiles(true, func(path string, _ []byte) error { return os.Truncate(path, 0) }),
		"altered manifest": changeFiles(true, func(path string, content []byte) error {
			return os.WriteFile(path, bytes.ReplaceAll(content, []byte(`"event_count":1`), []byte(`"event_count":2`)), fs.ModePerm)
		}),
		"another version": func(_ *testing.T, f *fixture, _ string, _ *alteredSource) { f.definition.Version++ },
		"another key":     func(_ *testing.T, _ *fixture, _ string, source *alteredSource) { source.hasOtherKey = true },
		"another chain":   func(_ *testing.T, _ *fixture, _ string, source *alteredSource) { source.hasOtherChain = true },
		"far behind a snapshot": func(_ *testing.T, f *fixture, _ string, _ *alteredSource) {
			for range 20 {
				f.admin.AppendEvent("plain", "k", "later")
			}
			f.appendSnapshot(f.openAttesters()...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
			f.appendToKeys(0, 10, "plain", "a")
			f.admin.AppendEvent("plain", "k", "marker")
			f.saveAtHead(f.Source, options)
			source := alteredSource{Source: f.Source}
			alter(t, f, options.CacheDirectory, &source)
			f.requireStart(source, options, 0)
		})
	}
}

func TestSavedStateNeedsTheAttestationsThatItDerivesFrom(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		second := f.newAttesterSource("attester-2")
		f.admin.AppendEvent("plain", "k", "a")
		f.appendSnapshot(f.openView(f.newAttesterSource("attester-1"), Options{Attest: true}), f.openView(second, Options{Attest: true}))
		position := f.saveAtHead(f.Source, options)
		f.admin.AppendEvent("plain", "k", "b")
		testutil.RequireNoError(t, f.requireStart(f.Source, options, position).Close())
		if isRevoked {
			f.admin.Append(entry.Entry{Kind: entry.KindRevoke, Revoke: &entry.Revoke{Grant: second.Writer.Grant}})
		} else {
			options.MinAttestationCount = 3
		}
		if status := f.requireStart(f.Source, options, 0).getStatus(); status.RestoredFrom != 0 {
			t.Errorf("status = %+v, expected a replay", status)
		}
	}
}

func TestAttesterDoesNotResumePastACheckpointWithoutASnapshot(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir(), MinAttestationCount: 1}
	source := f.newAttesterSource("attester")
	f.admin.AppendEvent("plain", "k", "a")
	checkpoint := f.Log.AppendCheckpoint()
	f.saveAtHead(source, options)
	options.Attest = true
	v := f.openView(source, options)
	testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return v.getStatus().AttestedCheckpoint == checkpoint })
	position := v.getAtHead("k").Position
	testutil.RequireNoError(t, v.Close())
	f.requireStart(source, options, position)
}

func TestErasedContentLeavesTheSavedState(t *testing.T) {
	for name, erase := range map[string]func(f *fixture, position uint64){
		"key":   func(f *fixture, _ uint64) { f.admin.EraseKey("k") },
		"event": func(f *fixture, position uint64) { f.admin.EraseEvent("k", position, 0) },
		"event of an expired row": func(f *fixture, position uint64) {
			f.Log.AdvanceClock(31 * day)
			f.Log.AppendCheckpoint()
			f.admin.EraseEvent("k", position, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
				f.admin.AppendEvent("plain", "other", "kept")
				erased := f.admin.AppendEvent("expiring", "k", "marker")
				f.saveAtHead(f.Source, options)
				f.admin.AppendEvent("expiring", "k", "second version")
				position := f.saveAtHead(f.Source, options)
				away := copyAfterKill(t, options)
				running := f.requireStart(f.Source, options, position)
				if time.Sleep(time.Second); !hasSavedText(t, options.CacheDirectory, "marker") {
					t.Fatal("the saved state lacks the marker before its erasure")
				}
				erase(f, erased)
				running.getAtHead("k")
				f.requireStart(f.Source, away, position)
				time.Sleep(time.Second)
				for _, options := range []Options{options, away} {
					if hasSavedText(t, options.CacheDirectory, "marker") || !hasSavedText(t, options.CacheDirectory, "kept") {
						t.Errorf("%s has erased content, or lacks the other row", options.CacheDirectory)
					}
					f.requireStart(f.Source, copyAfterKill(t, options), f.Log.GetPosition())
				}
			})
		})
	}
}

func TestStateIsDeletedIfARebuildKeepsErasedContentInIt(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
			erased := f.admin.AppendEvent("plain", "k", "marker")
			v := f.requireStart(unreachableHistorySource{f.Source}, options, f.saveAtHead(f.Source, options))
			f.admin.EraseEvent("k", erased, 0)
			if v.getAtHead("other"); isClosed {
				testutil.RequireNoError(t, v.Close())
			} else {
				synctest.Wait()
			}
			if hasSavedText(t, options.CacheDirectory, "marker") {
				t.Errorf("the saved state has erased content; closed: %t", isClosed)
			}
		})
	}
}

type unreachableHistorySource struct{ viewsource.Source }

func (unreachableHistorySource) ReadHistory(ctx context.Context, _ entry.KeyHash, _, _ uint64, _ func(viewsource.History) error) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestSaveIsExactAlthoughRowsChangeWhileItWrites(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	f.appendToKeys(0, 20_000, "plain", strings.Repeat("a", 200))
	v := f.openView(f.Source, options)
	for index := 0; v.getStatus().SavedPosition == 0; index++ {
		f.appendToKeys(index*337%21_000, 20, "plain", "b")
		v.getAtHead("k")
	}
	killed := Options{CacheDirectory: t.TempDir()}
	testutil.RequireNoError(t, os.CopyFS(killed.CacheDirectory, os.DirFS(options.CacheDirectory)))
	f.requireStart(f.Source, killed, v.getStatus().SavedPosition)
}

func TestViewStopsListingChangesAboveItsLimitAndThenSavesAllRows(t *testing.T) {
	f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
	f.appendToKeys(0, 10, "plain", "a")
	f.saveAtHead(f.Source, options)
	v := f.openView(f.Source, options)
	testutil.WaitUntil(t, "the view serves", func() bool { return v.getStatus().Position != 0 })
	table := &v.shards.Load().byName[testShard].table
	table.writer.borrowTable(t.Context(), func() {
		for range minChangeLimit + 1 {
			table.changes.addKey(entry.KeyHash{1})
		}
		if len(table.changes.blocks) != 0 {
			t.Errorf("the log holds %d blocks above its limit, expected none", len(table.changes.blocks))
		}
	})
	f.appendToKeys(5, 10, "plain", "b")
	position := v.getAtHead("k").Position
	testutil.RequireNoError(t, v.Close())
	f.requireStart(f.Source, options, position)
}

func TestViewServesAlthoughItsStateCannotBeSaved(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir()}
		f.admin.AppendEvent("plain", "k", "a")
		v := f.requireStart(f.Source, options, f.saveAtHead(f.Source, options))
		time.Sleep(maxSavePause)
		for path := range readStateFiles(t, options.CacheDirectory) {
			testutil.RequireNoError(t, os.Remove(path))
		}
		f.admin.AppendEvent("plain", "k", "b")
		v.requireState("a;b;")
		if time.Sleep(maxSavePause); v.getStatus().SavedPosition != 0 {
			t.Errorf("status = %+v, expected no saved position", v.getStatus())
		}
		f.admin.AppendEvent("plain", "k", "c")
		v.requireState("a;b;c;")
		time.Sleep(failurePause)
		f.requireStart(f.Source, copyAfterKill(t, options), f.Log.GetPosition())
	})
}

func TestBusyViewSavesOnlyOnCloseAndAQuietOneOnceItsBudgetAllows(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newPrivateOptions(t)
		const keyCount = DefaultSaveBytesPerSecond / bytesPerChange * 11 / 10
		padding := make([]byte, 2*smallSaveBytes/keyCount)
		f.definition.NewIndex, f.definition.Reduce = nil, func(state []byte, event *Event) ([]byte, error) {
			if state = append(state[:0], event.Payload...); event.Type == "large" {
				state = append(state, padding...)
			}
			return state, nil
		}
		f.admin.AppendEvent("plain", "k", "marker")
		position := f.saveAtHead(f.Source, options)
		v := f.requireStart(f.Source, options, position)
		time.Sleep(time.Second / 2)
		applyLoad := func(duration time.Duration) {
			for range duration / time.Second {
				f.appendToKeys(keyCount, keyCount, "plain", "a")
				time.Sleep(time.Second)
			}
		}
		f.appendToKeys(0, keyCount, "large", "a")
		if applyLoad(time.Minute); v.getStatus().SavedPosition != position {
			t.Errorf("the busy view has status %+v, expected no save after position %d", v.getStatus(), position)
		}
		f.admin.EraseKey("k")
		v.getAtHead("k")
		if synctest.Wait(); hasSavedText(t, options.CacheDirectory, "marker") {
			t.Error("the busy view keeps erased content")
		}
		testutil.RequireNoError(t, v.Close())
		v = f.requireStart(f.Source, options, f.Log.GetPosition())
		f.appendToKeys(0, 3*keyCount/2, "large", "b")
		if time.Sleep(2 * time.Minute); v.getStatus().SavedPosition != f.Log.GetPosition() {
			t.Errorf("the quiet view has status %+v, expected a save at the head", v.getStatus())
		}
	})
}

func TestBusyViewWithALargerBudgetResumesAfterAKill(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), Options{CacheDirectory: t.TempDir(), SaveBytesPerSecond: 64 << 20}
		const keyCount = DefaultSaveBytesPerSecond / bytesPerChange * 11 / 10
		padding := make([]byte, smallSaveBytes*5/4/keyCount)
		f.definition.NewIndex, f.definition.Reduce = nil, func(state []byte, event *Event) ([]byte, error) {
			return append(append(state[:0], event.Payload...), padding...), nil
		}
		f.appendToKeys(0, keyCount, "plain", "first")
		v := f.openView(f.Source, options)
		for second := 0; v.getStatus().SavedPosition == 0; second++ {
			if second == 5 {
				t.Fatalf("the busy view has status %+v, expected a save", v.getStatus())
			}
			f.appendToKeys(0, keyCount, "plain", fmt.Sprint(second))
			time.Sleep(time.Second)
		}
		killed := copyAfterKill(t, options)
		position := v.getStatus().SavedPosition
		f.appendToKeys(0, 1, "plain", "last")
		f.requireStart(f.Source, killed, position)
	})
}
