package view

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/fakecluster"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// behindSource reports that it is behind while isBehind is set, and from its call number behindAtCall on, unless that is 0.
type behindSource struct {
	viewsource.Source
	isBehind                atomic.Bool
	callCount, behindAtCall atomic.Int64
}

func (s *behindSource) IsBehind() bool {
	if s.callCount.Add(1) == s.behindAtCall.Load() {
		s.isBehind.Store(true)
	}
	return s.isBehind.Load()
}

// The model: the files of a view that is behind change only by a tombstone, which empties them. A current view saves its head.
func TestViewThatIsBehindSavesNothingButErasesAndResumes(t *testing.T) {
	for seed := range uint64(4) {
		testutil.RunBubble(t, func(t *testing.T) {
			random, f, options := rand.New(rand.NewPCG(seed, 0)), newFixture(t), newPrivateOptions(t)
			source := &behindSource{Source: f.Source}
			v := f.openView(source, options)
			for step := range 8 {
				marker := fmt.Sprintf("marker%d;", step)
				f.admin.AppendEvent("plain", "k", marker)
				v.getAtHead("k")
				if time.Sleep(time.Minute); v.getStatus().SavedPosition != f.Log.GetPosition() || v.getStatus().IsBehind {
					t.Fatalf("seed %d, step %d: the current view has status %+v, expected a save at the head", seed, step, v.getStatus())
				}
				// The view falls behind before or during its next save.
				source.behindAtCall.Store(source.callCount.Load() + 1 + random.Int64N(8))
				f.appendToKeys(0, finalChangeCount+1+random.IntN(100), "plain", "a")
				time.Sleep(time.Minute)
				files, savedPosition := readStateFiles(t, options.CacheDirectory), v.getStatus().SavedPosition
				f.admin.AppendEvent("plain", "other", "b")
				v.getAtHead("k")
				if time.Sleep(time.Minute); !v.getStatus().IsBehind || savedPosition == f.Log.GetPosition()-1 || !maps.EqualFunc(files, readStateFiles(t, options.CacheDirectory), bytes.Equal) {
					t.Fatalf("seed %d, step %d: the view has written files while it was behind, with status %+v", seed, step, v.getStatus())
				}
				switch random.IntN(4) {
				case 0:
					f.admin.EraseKey("k")
					if v.getAtHead("k"); hasSavedText(t, options.CacheDirectory, marker) {
						t.Fatalf("seed %d, step %d: the view that is behind keeps erased content", seed, step)
					}
				case 1:
					testutil.RequireNoError(t, f.requireStart(f.Source, copyAfterKill(t, options), savedPosition).Close())
				case 2:
					testutil.RequireNoError(t, v.Close())
					v = f.requireStart(source, options, f.Log.GetPosition())
				}
				source.isBehind.Store(false)
			}
		})
	}
}

func TestViewThatIsBehindLoadsPayloadsOnlyIfTheyAreNeeded(t *testing.T) {
	for _, reason := range []string{"current", "read", "attester"} {
		t.Run(reason, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				f, _ := newPayloadFixture(t)
				f.appendSnapshot(f.openAttesters()...)
				payloads := &payloadSource{Source: f.Source}
				source := &behindSource{Source: payloads}
				payloads.hasPayloadParts.Store(true)
				source.isBehind.Store(true)
				v := f.openView(source, Options{Attest: reason == "attester"})
				switch reason {
				case "current":
					v.requireMissingKeys("k", "other")
					source.isBehind.Store(false)
				case "read":
					v.requireMissingKeys("k", "other")
					payloads.isHistoryDown.Store(true)
					v.requirePayload("k", "last")
				}
				v.requireMissingKeys()
			})
		})
	}
}

func TestCloseWritesNoLargeSharedRowsOnceTheShardHasASnapshot(t *testing.T) {
	for _, test := range []struct {
		name          string
		attesterCount int
		newOptions    func(*testing.T) Options
		isSaved       bool
	}{{"two attesters", 2, newSharedOptions, false}, {"one attester", 1, newSharedOptions, true}, {"private rows", 2, newPrivateOptions, true}} {
		t.Run(test.name, func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				const paddingBytes = 1 << 20
				f, options := newFixture(t), test.newOptions(t)
				f.definition.Reduce, f.definition.NewIndex = newPaddedReduce(paddingBytes), nil
				f.admin.AppendEvent("plain", "k", "a")
				source := &behindSource{Source: f.Source}
				source.isBehind.Store(true)
				v := f.openView(source, options)
				v.getAtHead("k")
				var attesters []*testView
				for index := range test.attesterCount {
					attesters = append(attesters, f.openView(f.newAttesterSource(fmt.Sprint("attester-", index)), Options{Attest: true}))
				}
				f.appendSnapshot(attesters...)
				for _, attester := range attesters {
					testutil.RequireNoError(t, attester.Close())
				}
				f.appendToKeys(0, smallSaveBytes/paddingBytes+1, "expiring", "b")
				// The second process sees no attestation.
				for range 2 {
					v.getAtHead("k")
					testutil.RequireNoError(t, v.Close())
					if synctest.Wait(); countSavedBytes(t, options.CacheDirectory) > 0 != test.isSaved {
						t.Fatalf("the saved state has %d bytes, expected a save: %t", countSavedBytes(t, options.CacheDirectory), test.isSaved)
					}
					v = f.requireStart(source, options, f.Log.GetPosition())
				}
				if !test.isSaved {
					rebooted := copyAfterKill(t, options)
					rebooted.SharedMemoryDirectory, rebooted.MaxReplayLength = t.TempDir(), 1
					f.requireStart(f.Source, rebooted, 0)
				}
			})
		})
	}
}

func TestStatusReportsAViewThatAppliesTooSlowly(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		cluster := fakecluster.StartInVirtualTime(t, 3)
		var applyTime atomic.Int64
		options := Options{Logger: slog.New(slog.DiscardHandler), OnReadable: func(entry.ShardName, uint64) { time.Sleep(time.Duration(applyTime.Load())) }}
		v := testutil.Must(Open(t.Context(), cluster.NewClient(cluster.Country.AdminSigner), newTrailDefinition(), []entry.ShardName{testShard}, options))
		defer func() { _ = v.Close() }()
		testutil.RequireNoError(t, v.WaitUntilReady(t.Context()))
		for _, duration := range []time.Duration{0, 5 * time.Second, 0} {
			applyTime.Store(int64(duration))
			for range 100 {
				cluster.Log.Admin.AppendEvent("plain", "k", "a")
				time.Sleep(100 * time.Millisecond)
			}
			if status := v.GetStatus()[0]; status.IsBehind != (duration != 0) {
				t.Errorf("a view that takes %s for each batch has the status %+v", duration, status)
			}
		}
	})
}
