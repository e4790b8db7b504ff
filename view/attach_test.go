package view

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/savedstate"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

func newSharedOptions(t *testing.T) Options {
	return Options{CacheDirectory: t.TempDir(), SharedMemoryDirectory: t.TempDir()}
}

// newPrivateOptions returns the options of a view that has no shared memory.
func newPrivateOptions(t *testing.T) Options {
	return Options{CacheDirectory: t.TempDir(), SharedMemoryDirectory: filepath.Join(t.TempDir(), "absent")}
}

// killProcess closes the view, and returns its cache directory and its shared memory to their content before that.
func (v *testView) killProcess(t *testing.T) {
	t.Helper()
	synctest.Wait()
	directories := []string{v.options.CacheDirectory}
	if shared, err := v.shards.Load().byName[testShard].rowLocation.FindDirectory(); err == nil {
		directories = append(directories, shared)
	}
	for _, directory := range directories {
		testutil.RequireNoError(t, os.CopyFS(directory+".killed", os.DirFS(directory)))
	}
	testutil.RequireNoError(t, v.Close())
	for _, directory := range directories {
		testutil.RequireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".killed", directory)))
	}
}

func listSharedFiles(options Options, pattern string) []string {
	return testutil.Must(filepath.Glob(filepath.Join(options.SharedMemoryDirectory, "chainlog-*", "*", pattern)))
}

func hasSharedMarker(options Options) (isFound bool) {
	synctest.Wait()
	for _, path := range listSharedFiles(options, "*") {
		isFound = isFound || bytes.Contains(testutil.Must(os.ReadFile(path)), []byte("marker"))
	}
	return isFound
}

func (v *testView) requireIndex(t *testing.T, expected map[string]string) {
	t.Helper()
	testutil.Must(v.ReadAt(t.Context(), Positions{testShard: v.fixture.Log.GetPosition()}, func(reader *Reader) error {
		if index := reader.GetIndex(testShard).(*mirrorIndex); index.wrongStateCount != 0 || !maps.Equal(index.states, expected) {
			t.Errorf("the index is %+v, expected the states %v", index, expected)
		}
		return nil
	}))
}

// killAfterSave leaves a saved state with the row "k", and later rows in shared memory. It returns both positions.
func (f *fixture) killAfterSave(t *testing.T, options Options) (savedPosition, sharedPosition uint64) {
	f.admin.AppendEvent("plain", "k", "old")
	savedPosition = f.saveAtHead(f.Source, options)
	v := f.requireStart(f.Source, options, savedPosition)
	time.Sleep(time.Second)
	f.admin.AppendEvent("plain", "other", "kept")
	sharedPosition = f.admin.AppendEvent("expiring", "k", "marker")
	v.getAtHead("k")
	v.killProcess(t)
	return savedPosition, sharedPosition
}

func TestKilledViewAttachesAndAppliesTheTombstonesOfItsDowntime(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newFixture(t), newSharedOptions(t)
			_, position := f.killAfterSave(t, options)
			if !hasSharedMarker(options) {
				t.Fatal("shared memory lacks the marker before its erasure")
			}
			if f.admin.EraseEvent("k", position, 0); isCompacted {
				f.Compact()
			}
			f.requireStart(f.Source, options, position).requireIndex(t, map[string]string{"k": "old;", "other": "kept;"})
			if hasSharedMarker(options) {
				t.Error("shared memory has erased content")
			}
		})
	}
}

func TestErasureReachesTheSharedRowsOfAStoppedView(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newSharedOptions(t)
		f.killAfterSave(t, options)
		f.admin.EraseKey("k")
		f.Compact()
		time.Sleep(day)
		var err error
		if hasSharedMarker(options) {
			err = errors.New("shared memory has erased content")
		}
		testutil.ExpectFailure(t, "shared memory has erased content", err)
	})
}

func TestViewThatIsKilledDuringARebuildHidesTheRowAndRepeatsIt(t *testing.T) {
	for _, isStub := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newFixture(t), newSharedOptions(t)
			f.admin.AppendEvent("plain", "k", "a")
			erased := f.admin.AppendEvent("plain", "k", "marker")
			f.appendSnapshot(f.openAttesters()...)
			if !isStub {
				f.saveAtHead(f.Source, options)
			}
			f.admin.EraseEvent("k", erased, 0)
			f.Compact()
			for _, payload := range []string{"b", "c"} {
				f.admin.AppendEvent("plain", "k", payload)
				v := f.openView(unreachableHistorySource{f.Source}, options)
				v.getAtHead("other")
				if row, err := v.Get(t.Context(), testShard, []byte("k"), 0); entry.GetCode(err) != entry.CodeNotReady {
					t.Fatalf("Get returned the state %q and the error %v, expected not_ready", row.State, err)
				}
				if v.killProcess(t); hasSharedMarker(options) {
					t.Error("shared memory has content whose tombstone the killed view had applied")
				}
			}
			f.requireStart(f.Source, options, f.Log.GetPosition()).requireIndex(t, map[string]string{"k": "a;b;c;"})
			if hasSharedMarker(options) {
				t.Error("shared memory has erased content")
			}
		})
	}
}

// killBeforeTombstone leaves rows in shared memory that have passed each entry before the log's first tombstone.
func (f *fixture) killBeforeTombstone(t *testing.T, options Options) {
	f.Compact()
	f.Publish()
	v := f.openView(&faultySource{Source: f.Source, filterRecords: func(record *client.Record) {
		if record.Entry.Kind == entry.KindTombstone {
			time.Sleep(time.Second)
		}
	}}, options)
	if v.killProcess(t); len(listSharedFiles(options, "attachment")) != 1 {
		t.Fatal("the killed view has left no rows")
	}
}

func TestRowsWhoseStubsCiteLaterTombstonesAreAttachedAndServedOnlyAfterThem(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newSharedOptions(t)
		f.admin.AppendEvent("plain", "k", "a")
		erased := f.admin.AppendEvent("plain", "k", "b")
		position := f.admin.AppendEvent("plain", "other", "c")
		f.admin.EraseEvent("k", erased, 0)
		lastTombstone := f.admin.EraseKey("other")
		f.killBeforeTombstone(t, options)
		options.OnReadable = func(_ entry.ShardName, readable uint64) {
			if readable < lastTombstone {
				t.Errorf("position %d is readable before the tombstone at %d", readable, lastTombstone)
			}
		}
		// The replica's head precedes the tombstones, and the stream commits at each position.
		source := &fixedHeadSource{&faultySource{Source: f.Source, filterRecords: func(*client.Record) {}}, position}
		f.requireStart(source, options, position).requireIndex(t, map[string]string{"k": "a;"})
	})
}

func TestAttachedRowsAreDiscardedIfATombstoneThatTheirStubsMayCiteIsRejected(t *testing.T) {
	for _, rejectedIndex := range []int{0, 1} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newFixture(t), newSharedOptions(t)
			f.admin.AppendEvent("plain", "k", "a")
			f.admin.AppendEvent("plain", "other", "b")
			tombstones := []uint64{f.admin.EraseKey("k"), f.admin.EraseKey("other")}
			f.killBeforeTombstone(t, options)
			rejectOnce := sync.Once{}
			f.requireStart(&faultySource{Source: f.Source, filterRecords: func(record *client.Record) {
				if record.Position == tombstones[rejectedIndex] {
					rejectOnce.Do(func() { record.Rejected = entry.Errorf(entry.CodePermissionDenied, "the signer cannot erase") })
				}
			}}, options, 0)
		})
	}
}

func TestAttachedPendingRowStallsNoCheckpoint(t *testing.T) {
	for _, eventType := range []string{"pin", "scanned"} {
		for _, erasureCount := range []int{1, 2} {
			if eventType == "scanned" && erasureCount == 2 {
				continue
			}
			testutil.RunBubble(t, func(t *testing.T) {
				f, _ := newStubFixture(t)
				options, source := newSharedOptions(t), unreachableHistorySource{f.Source}
				positions := []uint64{f.admin.AppendEvent(eventType, "pending", "a"), f.admin.AppendEvent(eventType, "pending", "b")}
				v := f.openView(source, options)
				v.getAtHead("other")
				for _, position := range positions[:erasureCount] {
					f.admin.EraseEvent("pending", position, 0)
					v.getAtHead("other")
					v.killProcess(t)
					v = f.openView(source, options)
				}
				f.Log.AdvanceClock(2 * day)
				f.Log.AppendCheckpoint()
				v.getAtHead("other")
				v.killProcess(t)
				f.requireStart(f.Source, options, f.Log.GetPosition())
			})
		}
	}
}

func TestCloseKeepsTheSharedRowsIfItCannotSaveThem(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newSharedOptions(t)
		erased := f.admin.AppendEvent("plain", "k", "a")
		v := f.openView(unreachableHistorySource{f.Source}, options)
		v.getAtHead("k")
		position := f.admin.EraseEvent("k", erased, 0)
		v.getAtHead("other")
		synctest.Wait()
		// No directory can be created below a file.
		shard := v.shards.Load().byName[testShard]
		*shard.savedState = *savedstate.New(filepath.Join(os.DevNull, "state"), nil)
		testutil.RequireNoError(t, v.Close())
		options.MaxReplayLength = 1
		f.requireStart(f.Source, options, position)
	})
}

func TestPendingRowIsSavedWithoutItsContent(t *testing.T) {
	for name, stopView := range map[string]func(*testView, *testing.T){
		"closed": func(v *testView, t *testing.T) { testutil.RequireNoError(t, v.Close()) },
		"killed": func(v *testView, t *testing.T) { time.Sleep(maxSavePause); v.killProcess(t) },
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f, _ := newStubFixture(t)
				options, source := newPrivateOptions(t), unreachableHistorySource{f.Source}
				options.MinAttestationCount = 3
				erased := f.admin.AppendEvent("scanned", "pending", "marker")
				f.admin.AppendEvent("scanned", "pending", "kept")
				v := f.openView(source, options)
				v.getAtHead("pending")
				f.admin.EraseEvent("pending", erased, 0)
				options.MaxReplayLength = 1
				// The second start saves a stub that has had an event.
				for range 2 {
					v.getAtHead("other")
					stopView(v, t)
					for _, path := range testutil.Must(filepath.Glob(filepath.Join(options.CacheDirectory, "*", "*.state", "*"))) {
						if bytes.Contains(testutil.Must(os.ReadFile(path)), []byte("marker")) {
							t.Errorf("%s has erased content", path)
						}
					}
					v = f.openView(source, options)
					v.getAtHead("other")
					_, err := v.Get(t.Context(), testShard, []byte("pending"), 0)
					testutil.RequireCode(t, err, entry.CodeNotReady)
					f.admin.AppendEvent("scanned", "pending", "later")
				}
				position := v.getAtHead("other").Position
				stopView(v, t)
				stopView(f.requireStart(f.Source, options, position), t)
				// The rebuilt row has replaced the stub.
				f.requireStart(source, options, position)
			})
		})
	}
}

func TestDamagedOrForeignSharedRowsAreRefused(t *testing.T) {
	replaceText := func(name, old, replacement string) func(*fixture, Options, *alteredSource) error {
		return func(_ *fixture, options Options, _ *alteredSource) error {
			path := listSharedFiles(options, name)[0]
			return os.WriteFile(path, bytes.ReplaceAll(testutil.Must(os.ReadFile(path)), []byte(old), []byte(replacement)), 0o600)
		}
	}
	for name, test := range map[string]struct {
		alter             func(*fixture, Options, *alteredSource) error
		isSavedStateValid bool
	}{
		"altered row":        {replaceText("blocks", "marker", "forged"), true},
		"altered attachment": {replaceText("attachment", "attestations", "xttestations"), true},
		"truncated blocks": {func(_ *fixture, o Options, _ *alteredSource) error {
			return os.Truncate(listSharedFiles(o, "blocks")[0], 0)
		}, true},
		"reboot": {func(_ *fixture, o Options, _ *alteredSource) error {
			return os.RemoveAll(filepath.Dir(listSharedFiles(o, "blocks")[0]))
		}, true},
		"another version": {func(f *fixture, _ Options, _ *alteredSource) error { f.definition.Version++; return nil }, false},
		"another key":     {func(_ *fixture, _ Options, s *alteredSource) error { s.hasOtherKey = true; return nil }, false},
		"another chain":   {func(_ *fixture, _ Options, s *alteredSource) error { s.hasOtherChain = true; return nil }, false},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f, options := newFixture(t), newSharedOptions(t)
				expectedPosition, _ := f.killAfterSave(t, options)
				source := alteredSource{Source: f.Source}
				if testutil.RequireNoError(t, test.alter(f, options, &source)); !test.isSavedStateValid {
					expectedPosition = 0
				}
				if f.requireStart(source, options, expectedPosition); len(listSharedFiles(options, "blocks")) != 1 {
					t.Errorf("shared memory has the files %v, expected one", listSharedFiles(options, "blocks"))
				}
			})
		})
	}
}

func TestAttachedViewDeletesASavedStateThatPrecedesATombstone(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newFixture(t), newSharedOptions(t)
		erased := f.admin.AppendEvent("plain", "k", "marker")
		f.saveAtHead(f.Source, options)
		oldFiles := readStateFiles(t, options.CacheDirectory)
		f.admin.EraseEvent("k", erased, 0)
		// A view with a pending rebuild does not save.
		for range 2 {
			for path, content := range oldFiles {
				testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
			}
			v := f.openView(unreachableHistorySource{f.Source}, options)
			v.getAtHead("other")
			if v.killProcess(t); hasSavedText(t, options.CacheDirectory, "marker") {
				t.Fatal("the saved state has erased content")
			}
		}
	})
}

func TestCloseSavesAllRowsAndLeavesOnlyLargeOnesInSharedMemory(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const paddingBytes = 1 << 20
		f, options := newFixture(t), newSharedOptions(t)
		f.definition.Reduce, f.definition.NewIndex = newPaddedReduce(paddingBytes), nil
		f.admin.AppendEvent("plain", "k", "a")
		position := f.saveAtHead(f.Source, options)
		if files := listSharedFiles(options, "*"); len(files) != 0 {
			t.Errorf("a small view has left %v", files)
		}
		v := f.requireStart(f.Source, options, position)
		time.Sleep(time.Second)
		f.appendToKeys(0, smallSaveBytes/paddingBytes+1, "expiring", "b")
		v.getAtHead("k")
		if testutil.RequireNoError(t, v.Close()); len(listSharedFiles(options, "blocks")) != 1 {
			t.Error("a large view has left no rows in shared memory")
		}
		rebooted := copyAfterKill(t, options)
		rebooted.SharedMemoryDirectory = t.TempDir()
		testutil.RequireNoError(t, f.requireStart(f.Source, rebooted, f.Log.GetPosition()).Close())
		testutil.RequireNoError(t, f.requireStart(f.Source, options, f.Log.GetPosition()).Close())

		testutil.RequireNoError(t, os.RemoveAll(options.CacheDirectory))
		f.openView(f.Source, Options{CacheDirectory: t.TempDir(), SharedMemoryDirectory: options.SharedMemoryDirectory, IgnoreSnapshots: true})
		if files := listSharedFiles(options, "*"); len(files) != 0 {
			t.Errorf("a deleted cache directory has left %v", files)
		}
	})
}

func TestViewDeletesItsRowsInAnEarlierSharedMemoryDirectory(t *testing.T) {
	for _, newOptions := range []func(*testing.T) Options{newSharedOptions, newPrivateOptions} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, earlier, options := newFixture(t), newSharedOptions(t), newOptions(t)
			options.CacheDirectory = earlier.CacheDirectory
			savedPosition, sharedPosition := f.killAfterSave(t, earlier)
			f.admin.EraseEvent("k", sharedPosition, 0)
			if f.requireStart(f.Source, options, savedPosition); hasSharedMarker(earlier) {
				t.Error("the earlier SharedMemoryDirectory has erased content")
			}
		})
	}
}

func TestViewDeletesTheRowsOfADroppedShardInAnEarlierSharedMemoryDirectory(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, earlier, options := newFixture(t), newSharedOptions(t), newSharedOptions(t)
		options.CacheDirectory = earlier.CacheDirectory
		if f.killAfterSave(t, earlier); !hasSharedMarker(earlier) {
			t.Fatal("shared memory lacks the marker before the shard is dropped")
		}
		if f.openView(otherShardSource{f.Source}, options); len(listSharedFiles(earlier, "*")) != 0 {
			t.Errorf("the earlier SharedMemoryDirectory has the files %v", listSharedFiles(earlier, "*"))
		}
	})
}

type otherShardSource struct{ viewsource.Source }

func (otherShardSource) GetShardID() entry.Hash { return entry.Hash{1} }

func TestCloseDuringARebuildLeavesNoErasedContent(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		const paddingBytes = 1 << 20
		f, options := newFixture(t), newSharedOptions(t)
		f.definition.Reduce, f.definition.NewIndex = newPaddedReduce(paddingBytes), nil
		f.appendToKeys(0, smallSaveBytes/paddingBytes+1, "expiring", "b")
		f.admin.AppendEvent("plain", "k", "a")
		erased := f.admin.AppendEvent("plain", "k", "marker")
		v := f.openView(unreachableHistorySource{f.Source}, options)
		if v.getAtHead("k"); !hasSharedMarker(options) {
			t.Fatal("shared memory lacks the marker before its erasure")
		}
		f.admin.EraseEvent("k", erased, 0)
		v.getAtHead("other")
		if testutil.RequireNoError(t, v.Close()); hasSharedMarker(options) {
			t.Error("shared memory has content whose tombstone the closed view had applied")
		}
	})
}

func TestAttachedViewLoadsThePayloadsThatWereMissingAtTheKill(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, _ := newPayloadFixture(t)
		f.appendSnapshot(f.openAttesters()...)
		source, options := &payloadSource{Source: f.Source}, newSharedOptions(t)
		v := f.openView(source, options)
		v.requireMissingKeys("k", "other")
		position := f.admin.AppendEvent("plain", "small", "later")
		v.getAtHead("small")
		v.killProcess(t)
		v.shards.Load().byName[testShard].deleteSavedState()

		v = f.openView(source, options)
		if v.requireMissingKeys("k", "other"); v.getStatus().ResumedFrom != position {
			t.Fatalf("ResumedFrom is %d, expected %d", v.getStatus().ResumedFrom, position)
		}
		v.requirePayload("k", "last")
		source.hasPayloadParts.Store(true)
		v.requireMissingKeys()
		v.requirePayload("other", "other")
	})
}
