package view

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot/removedkeys"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

// newRemovingFixture has rows that last a day after a "final" event, unless a payload pins them.
func newRemovingFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.definition = newPinningDefinition()
	f.definition.TracksRemovedKeys, f.definition.MinRetention = true, day
	f.definition.GetRetention = func(_ []byte, eventType string) time.Duration {
		return map[string]time.Duration{"final": day}[eventType]
	}
	return f
}

// searchCountingSource counts the searches for keys.
type searchCountingSource struct {
	viewsource.Source
	searchCount atomic.Int64
}

func (s *searchCountingSource) FindKeyRecords(ctx context.Context, keys [][]byte, to uint64) iter.Seq2[*client.Record, error] {
	s.searchCount.Add(1)
	return s.Source.FindKeyRecords(ctx, keys, to)
}

func (v *testView) getShardView() *shardView { return v.shards.Load().byName[testShard] }

// getCompleteState returns the state of all of the key's events.
func (v *testView) getCompleteState(key string) string {
	rows := map[string]Row{key: v.getAtHead(key)}
	testutil.RequireNoError(v.fixture.t, v.CompleteRows(context.Background(), testShard, rows))
	return string(rows[key].State)
}

// listRemoved returns those of keys that the view's set has, once the view is idle at the head.
func (v *testView) listRemoved(keys ...string) []string {
	position := v.getAtHead("").Position
	// In a bubble, this lets the background work end, with its pauses.
	time.Sleep(removedKeysTimeout)
	removed := testutil.Must(v.GetRemovedKeys(context.Background(), testShard))
	testutil.RequireNoError(v.fixture.t, removed.WaitUntilLoaded(context.Background()))
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !removed.MayContain([]byte(key), position) })
}

// requireRemoved checks which of the keys "expired" and "live" the view's set has.
func (v *testView) requireRemoved(expected ...string) {
	v.fixture.t.Helper()
	if actual := v.listRemoved("expired", "live"); !slices.Equal(actual, expected) || v.getStatus().LacksRemovedKeys != (len(expected) == 2) {
		v.fixture.t.Fatalf("the set has %v, expected %v; status is %+v", actual, expected, v.getStatus())
	}
}

// listRemovedChunks returns the chunks of the part that the idle view would publish.
func (v *testView) listRemovedChunks() (references []snapshot.ChunkReference) {
	table := &v.getShardView().table
	var captured <-chan *removedkeys.Contents
	table.writer.borrowTable(context.Background(), func() { captured = table.removed.Load().Capture(table.getLastRemoval()) })
	return testutil.Must(new(removedkeys.PartBuilder).ListChunks(<-captured, func(snapshot.ChunkReference, *snapshot.Chunk) error { return nil }))
}

// appendExpiredRow appends the keys "expired" and "live". The next checkpoint removes the first.
func (f *fixture) appendExpiredRow() {
	f.admin.AppendEvent("final", "expired", "e1")
	f.admin.AppendEvent("plain", "live", "e2")
	f.Log.AdvanceClock(2 * day)
}

// removalEvent is an event in removalModel.
type removalEvent struct {
	key, payload string
	position     uint64
}

// removalModel keeps each key's events, and the deadline that its latest event has set.
type removalModel struct {
	*fixture
	random    *rand.Rand
	keys      []string
	events    []removalEvent
	histories map[string][]removalEvent
	deadlines map[string]int64
	removed   map[string]bool
}

func (m *removalModel) changeLog(attesters []*testView) {
	// New keys keep entering the log.
	key := m.keys[min(len(m.keys)-1, max(0, len(m.events)/4-m.random.IntN(6)))]
	switch choice := m.random.IntN(20); {
	case choice < 11 || len(m.events) == 0:
		eventType, event := []string{"final", "final", "plain"}[m.random.IntN(3)], removalEvent{key: key, payload: []string{"pin", "a", "b"}[m.random.IntN(3)]}
		event.position = m.admin.AppendEvent(eventType, key, event.payload)
		m.events, m.histories[key] = append(m.events, event), append(m.histories[key], event)
		if delete(m.deadlines, key); eventType == "final" {
			m.deadlines[key] = m.Log.GetClock() + day.Microseconds()
		}
	case choice < 15:
		// No sum of these is within seconds of a day, so the rounding of deadlines does not matter.
		m.Log.AdvanceClock([]time.Duration{7 * time.Hour, 2 * day, 400 * day}[m.random.IntN(3)])
		for key, deadline := range m.deadlines {
			m.removed[key] = m.removed[key] || deadline <= m.Log.GetClock()
		}
		m.appendSnapshot(attesters...)
	case choice < 18:
		event := m.events[max(0, len(m.events)-1-m.random.IntN(12))]
		m.admin.EraseEvent(event.key, event.position, 0)
		if index := slices.Index(m.histories[event.key], event); index >= 0 {
			m.histories[event.key][index].payload = ""
		}
	case choice < 19:
		m.admin.EraseKey(key)
		m.histories[key], m.removed[key] = nil, true
	default:
		m.Compact()
	}
	m.Publish()
}

func (m *removalModel) checkView(name string, v *testView, expectedChunks []snapshot.ChunkReference) {
	m.t.Helper()
	expected := slices.DeleteFunc(slices.Clone(m.keys), func(key string) bool { return !m.removed[key] })
	if actual := v.listRemoved(m.keys...); !slices.Equal(actual, expected) {
		m.t.Fatalf("view %q has the removed keys %v, expected %v; status is %+v", name, actual, expected, v.getStatus())
	}
	if !slices.Equal(v.listRemovedChunks(), expectedChunks) || len(v.listAlarms()) != 0 {
		m.t.Fatalf("view %q has other runs than the first attester, or the alarms %v", name, v.listAlarms())
	}
	for _, key := range m.keys[max(0, len(m.events)/4-8):min(len(m.keys), len(m.events)/4+2)] {
		var state bytes.Buffer
		for _, event := range m.histories[key] {
			state.WriteString(event.payload + ";")
		}
		if actual := v.getCompleteState(key); actual != state.String() {
			m.t.Fatalf("view %q gives key %s the complete state %q, expected %q", name, key, actual, &state)
		}
	}
}

func TestRemovedKeysAreEqualHoweverAViewStarted(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			testutil.RunBubble(t, func(t *testing.T) {
				m := &removalModel{
					fixture: newRemovingFixture(t), random: rand.New(rand.NewPCG(seed, 0)),
					histories: map[string][]removalEvent{}, deadlines: map[string]int64{}, removed: map[string]bool{},
				}
				for index := range 30 {
					m.keys = append(m.keys, fmt.Sprint("key", index))
				}
				openView := func(source viewsource.Source, options Options) *testView {
					options.removedKeysSealCount = 2
					return m.openView(source, options)
				}
				restartedSource, sharedOptions, savedOptions := m.newAttesterSource("restarted"), newSharedOptions(t), newPrivateOptions(t)
				attesters := []*testView{openView(m.newAttesterSource("tailing"), Options{Attest: true}), openView(restartedSource, Options{Attest: true})}
				restoredCount, resumedCount := 0, 0
				for range 12 {
					for range m.random.IntN(24) {
						m.changeLog(attesters)
					}
					testutil.RequireNoError(t, attesters[1].Close())
					attesters[1] = openView(restartedSource, Options{Attest: true})
					views := map[string]*testView{
						"replayed": openView(m.Source, Options{IgnoreSnapshots: true}), "restored": openView(m.Source, Options{}),
						"attached": openView(m.Source, sharedOptions), "resumed": openView(m.Source, savedOptions),
					}
					attesters[0].listRemoved()
					chunks := attesters[0].listRemovedChunks()
					m.checkView("tailing attester", attesters[0], chunks)
					m.checkView("restarted attester", attesters[1], chunks)
					for name, v := range views {
						m.checkView(name, v, chunks)
					}
					restoredCount += min(1, int(views["restored"].getStatus().RestoredFrom))
					resumedCount += min(1, int(views["attached"].getStatus().ResumedFrom), int(views["resumed"].getStatus().ResumedFrom))
					views["attached"].killProcess(t)
					delete(views, "attached")
					for _, v := range views {
						testutil.RequireNoError(t, v.Close())
					}
				}
				if status := attesters[0].getStatus(); restoredCount == 0 || resumedCount == 0 || status.RemovedKeyBytes == 0 {
					t.Errorf("%d restores, %d resumptions and status %+v; expected some of each, and a run", restoredCount, resumedCount, status)
				}
			})
		})
	}
}

func TestCompleteRowsSearchesOnlyForRemovedKeys(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newRemovingFixture(t)
		f.appendExpiredRow()
		f.admin.AppendEvent("plain", "absent", "e3")
		f.admin.EraseKey("absent")
		f.Log.AppendCheckpoint()
		source := &searchCountingSource{Source: f.Source}
		v := f.openView(source, Options{})
		if live, absent := v.getCompleteState("live"), v.getCompleteState("absent"); live != "e2;" || absent != "" || source.searchCount.Load() != 0 {
			t.Errorf("the states are %q and %q after %d searches, expected none", live, absent, source.searchCount.Load())
		}
		if state := v.getCompleteState("expired"); state != "e1;" {
			t.Errorf("the expired key has the state %q, expected its event", state)
		}
	})
}

// partlessAttester attests no removed keys while isPartless is set.
type partlessAttester struct {
	*memorysource.Attester
	isPartless *atomic.Bool
}

func (a partlessAttester) PublishSnapshot(ctx context.Context, grant uint64, manifest *snapshot.Manifest, encodeChunks viewsource.ChunkEncoder) error {
	if a.isPartless.Load() && snapshot.IsPartName(manifest.ViewName) {
		return nil
	}
	return a.Attester.PublishSnapshot(ctx, grant, manifest, encodeChunks)
}

func TestViewIsRightWithoutAPartAndAttestersReplayForOne(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newRemovingFixture(t)
		f.definition.TracksRemovedKeys = false
		sources := []viewsource.Source{f.newAttesterSource("first"), f.newAttesterSource("second")}
		earlierOptions := []Options{newSharedOptions(t), {}}
		var attesters []*testView
		for index := range sources {
			earlierOptions[index].Attest = true
			attesters = append(attesters, f.openView(sources[index], earlierOptions[index]))
		}
		f.appendExpiredRow()
		checkpoint := f.appendSnapshot(attesters...)

		f.definition.TracksRemovedKeys = true
		v := f.openView(f.Source, Options{})
		if v.requireRemoved("expired", "live"); v.getCompleteState("expired") != "e1;" || v.getCompleteState("live") != "e2;" || v.getStatus().RestoredFrom != checkpoint {
			t.Errorf("a view with status %+v has wrong states", v.getStatus())
		}
		for index := range attesters {
			// One attestation is not enough.
			v.requireRemoved("expired", "live")
			testutil.RequireNoError(t, attesters[index].Close())
			f.openView(sources[index], earlierOptions[index]).requireRemoved("expired")
		}
		v.requireRemoved("expired")
	})
}

func TestAttesterStartsFromTheLastSnapshotWithAPart(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, isPartless := newRemovingFixture(t), &atomic.Bool{}
		source, options := partlessAttester{f.newAttesterSource("restarted"), isPartless}, Options{Attest: true, MaxReplayLength: 1}
		attesters := []*testView{f.openView(f.newAttesterSource("tailing"), options), f.openView(source, options)}
		first := f.appendSnapshot(attesters...)
		isPartless.Store(true)
		f.appendExpiredRow()
		f.appendSnapshot(attesters...)
		v := f.openView(f.Source, Options{})
		v.requireRemoved("expired", "live")

		testutil.RequireNoError(t, attesters[1].Close())
		isPartless.Store(false)
		restarted := f.openView(source, options)
		if restarted.requireRemoved("expired"); restarted.getStatus().RestoredFrom != first {
			t.Errorf("RestoredFrom = %d, expected %d", restarted.getStatus().RestoredFrom, first)
		}
		v.requireRemoved("expired")
	})
}

func TestPartOfARevokedAttesterDoesNotCount(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, isPartless := newRemovingFixture(t), &atomic.Bool{}
		isPartless.Store(true)
		revoked := f.newAttesterSource("revoked")
		attesters := []*testView{
			f.openView(f.newAttesterSource("complete"), Options{Attest: true}), f.openView(revoked, Options{Attest: true}),
			f.openView(partlessAttester{f.newAttesterSource("partless"), isPartless}, Options{Attest: true}),
		}
		f.appendExpiredRow()
		f.appendSnapshot(attesters...)
		f.openView(f.Source, Options{}).requireRemoved("expired")
		f.admin.Revoke(revoked.Writer)
		f.openView(f.Source, Options{}).requireRemoved("expired", "live")
	})
}

func TestViewWithoutTheFilesOfItsRemovedKeysRecoversThem(t *testing.T) {
	for _, hasAttesters := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newRemovingFixture(t), newSharedOptions(t)
			var attesters []*testView
			if hasAttesters {
				attesters = f.openAttesters()
			}
			f.appendExpiredRow()
			v := f.openView(f.Source, options)
			f.appendSnapshot(attesters...)
			v.requireRemoved("expired")
			v.killProcess(t)
			v = f.openView(f.Source, options)
			if v.requireRemoved("expired"); v.getStatus().ResumedFrom == 0 {
				t.Errorf("status is %+v, expected a start from the view's own rows", v.getStatus())
			}
			v.killProcess(t)
			testutil.RequireNoError(t, os.RemoveAll(v.getShardView().table.removedOptions.Directory))
			v = f.openView(f.Source, options)
			if v.requireRemoved("expired"); (v.getStatus().ResumedFrom != 0) != hasAttesters {
				t.Errorf("status is %+v, expected own rows with attesters and a replay without", v.getStatus())
			}
		})
	}
}

func TestRemovedKeysFollowTheChainThatSurvivesARecovery(t *testing.T) {
	for _, hasEarlierRows := range []bool{false, true} {
		testutil.RunBubble(t, func(t *testing.T) {
			f, options := newRemovingFixture(t), newPrivateOptions(t)
			f.appendExpiredRow()
			f.Log.AppendCheckpoint()
			v := f.openView(f.Source, options)
			v.requireRemoved("expired")
			testutil.RequireNoError(t, v.Close())
			survivingSize, earlierOptions := f.Log.GetPosition(), copyAfterKill(t, options)

			f.admin.EraseKey("live")
			v = f.openView(f.Source, options)
			if removed := v.listRemoved("live"); len(removed) != 1 {
				t.Fatal("the set lacks the erased key")
			}
			testutil.RequireNoError(t, v.Close())
			if hasEarlierRows {
				// The set's files are then ahead of the saved state, as after a loss of power.
				directory := v.getShardView().table.removedOptions.Directory
				copied := strings.Replace(directory, options.CacheDirectory, earlierOptions.CacheDirectory, 1)
				testutil.RequireNoError(t, errors.Join(os.RemoveAll(copied), os.CopyFS(copied, os.DirFS(directory))))
				options = earlierOptions
			}

			f.Source = memorysource.NewShard(f.Log.Recover(survivingSize, 1))
			v = f.openView(f.Source, options)
			if v.requireRemoved("expired"); (v.getStatus().ResumedFrom != 0) != hasEarlierRows {
				t.Errorf("status is %+v, expected own rows only if they precede the recovery", v.getStatus())
			}
		})
	}
}

func TestNewVersionDoesNotUseTheRemovedKeysOfItsCacheDirectory(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f, options := newRemovingFixture(t), newPrivateOptions(t)
		attesters := f.openAttesters()
		f.appendExpiredRow()
		checkpoint := f.appendSnapshot(attesters...)
		v := f.openView(f.Source, options)
		v.requireRemoved("expired")
		testutil.RequireNoError(t, v.Close())

		f.definition.Version++
		f.definition.GetRetention = func([]byte, string) time.Duration { return day }
		for _, attester := range f.openAttesters() {
			attester.listRemoved()
		}
		v = f.openView(f.Source, options)
		v.listRemoved()
		if state, status := v.getCompleteState("live"), v.getStatus(); state != "e2;" || status.RestoredFrom != checkpoint || status.LacksRemovedKeys {
			t.Errorf("the key that only version %d removes has the state %q, and status is %+v; expected its event, and a complete set after a start from position %d",
				f.definition.Version, state, status, checkpoint)
		}
	})
}
