package view

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/snapshot"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
)

const (
	restartKeyCount = 600
	markerPrefix    = "<marker "
)

// markedEvent is an event whose payload is markerPrefix, its index in restartModel.events, and ">".
type markedEvent struct {
	key      string
	position uint64
	index    int
	isErased bool
}

// restartModel runs one view with a cache directory through random changes, stops and kills.
type restartModel struct {
	*fixture
	t               *testing.T
	random          *rand.Rand
	options         Options
	hasSharedMemory bool
	// view is nil while it is stopped.
	view      *testView
	attesters []*testView
	events    []markedEvent

	resumeCount  int
	bucketCounts map[uint16]bool
}

// newPaddedReduce keeps every payload of a row. After an expiring event it adds paddingBytes, so
// that the state's size changes widely while the log stays small.
func newPaddedReduce(paddingBytes int) func([]byte, *Event) ([]byte, error) {
	padding := make([]byte, paddingBytes)
	return func(state []byte, event *Event) ([]byte, error) {
		state, _, _ = bytes.Cut(state, []byte{0})
		if state = append(state, event.Payload...); event.Type == "expiring" {
			state = append(state, padding...)
		}
		return state, nil
	}
}

func (m *restartModel) appendEvents() {
	events := make([]entry.Event, []int{1, 20, restartKeyCount}[m.random.IntN(3)])
	firstKey, eventType := m.random.IntN(restartKeyCount), []string{"plain", "expiring", "expiring"}[m.random.IntN(3)]
	for index := range events {
		key := fmt.Sprint("key", (firstKey+index)%restartKeyCount)
		events[index] = m.admin.NewEvent(eventType, key, fmt.Sprint(markerPrefix, len(m.events), ">"))
		m.events = append(m.events, markedEvent{key: key, position: m.Log.GetPosition() + 1, index: index})
	}
	m.admin.AppendEvents(events...)
}

func (m *restartModel) eraseEvents() {
	targets := make([]entry.Target, []int{1, 5, 40}[m.random.IntN(3)])
	for index := range targets {
		chosen := &m.events[m.random.IntN(len(m.events))]
		targets[index].KeyHash, chosen.isErased = entry.HashKey(m.Log.ID, []byte(chosen.key)), true
		if m.random.IntN(2) == 0 {
			targets[index].Position, targets[index].Index = chosen.position, chosen.index
			continue
		}
		for other := range m.events {
			m.events[other].isErased = m.events[other].isErased || m.events[other].key == chosen.key
		}
	}
	m.admin.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets}})
}

func (m *restartModel) changeLog() {
	switch choice := m.random.IntN(10); {
	case choice < 5:
		m.appendEvents()
	case choice < 8:
		m.eraseEvents()
	case choice < 9:
		m.Compact()
	default:
		m.Log.AdvanceClock(20 * day)
		m.appendSnapshot(m.attesters...)
	}
	m.Publish()
	synctest.Wait()
}

// listRows describes the fields of each row that the state digest omits.
func (v *testView) listRows() map[entry.KeyHash]string {
	// The store keeps expired rows until their removal has ended.
	synctest.Wait()
	rows, store := map[entry.KeyHash]string{}, v.shards.Load().byName[testShard].table.store
	store.VisitKeys(func(keyHashes []entry.KeyHash) {
		store.VisitRows(keyHashes, func(keyHash entry.KeyHash, row *snapshot.Row, page uint32) {
			rows[keyHash] = fmt.Sprint(page, row.FirstPosition, row.LastPosition, row.Expiry, row.HistoryHash)
		})
	})
	return rows
}

func (m *restartModel) startView() {
	m.view = m.openView(m.Source, m.options)
	replayed := m.openView(m.Source, Options{IgnoreSnapshots: true})
	if m.view.computeDigestAtHead() != replayed.computeDigestAtHead() || !maps.Equal(m.view.listRows(), replayed.listRows()) {
		m.t.Fatalf("the view with status %+v differs from a replay", m.view.getStatus())
	}
	testutil.RequireNoError(m.t, replayed.Close())
	if m.view.getStatus().ResumedFrom != 0 {
		m.resumeCount++
	}
}

func (m *restartModel) stopView() {
	stopped := m.view
	if m.view = nil; m.hasSharedMemory {
		m.stopSharedView(stopped)
		return
	} else if m.random.IntN(2) == 0 {
		m.options = copyAfterKill(m.t, m.options)
		testutil.RequireNoError(m.t, stopped.Close())
		testutil.RequireNoError(m.t, os.RemoveAll(stopped.options.CacheDirectory))
		return
	}
	testutil.RequireNoError(m.t, stopped.Close())
	if stopped.getStatus().SavedPosition != m.Log.GetPosition() {
		m.t.Fatalf("the closed view has status %+v, expected a save at position %d", stopped.getStatus(), m.Log.GetPosition())
	}
	m.bucketCounts[stopped.shards.Load().byName[testShard].savedState.BucketCount] = true
	m.requireNoErasedMarker()
}

// stopSharedView closes or kills the view, and sometimes reboots its machine.
func (m *restartModel) stopSharedView(stopped *testView) {
	if m.random.IntN(4) == 0 {
		testutil.RequireNoError(m.t, stopped.Close())
	} else {
		stopped.killProcess(m.t)
	}
	if m.random.IntN(4) == 0 {
		stopped.shards.Load().byName[testShard].deleteSharedRows()
	}
}

func (m *restartModel) requireNoErasedMarker() {
	synctest.Wait()
	if m.requireNoErasedMarkerIn(m.options.CacheDirectory); m.hasSharedMemory {
		m.requireNoErasedMarkerIn(m.options.SharedMemoryDirectory)
	}
}

func (m *restartModel) requireNoErasedMarkerIn(directory string) {
	testutil.RequireNoError(m.t, filepath.WalkDir(directory, func(path string, file fs.DirEntry, err error) error {
		if err != nil || file.IsDir() {
			return err
		}
		for _, rest := range bytes.Split(testutil.Must(os.ReadFile(path)), []byte(markerPrefix))[1:] {
			number, _, _ := bytes.Cut(rest, []byte(">"))
			if event := m.events[testutil.Must(strconv.Atoi(string(number)))]; event.isErased {
				return fmt.Errorf("%s has the payload of the erased event %+v", path, event)
			}
		}
		return nil
	}))
}

func (m *restartModel) runCycle() {
	m.startView()
	for range m.random.IntN(5) {
		m.changeLog()
		m.view.getAtHead("absent key")
		m.requireNoErasedMarker()
		pause := []time.Duration{0, minErasurePause, minSavePause, time.Minute}[m.random.IntN(4)]
		if time.Sleep(pause); pause == time.Minute {
			m.requireNoErasedMarker()
		}
	}
	m.stopView()
	for range m.random.IntN(3) {
		m.changeLog()
	}
}

func TestRepeatedlyRestartedViewEqualsAReplayAndKeepsNoErasedContent(t *testing.T) {
	for _, size := range []struct {
		paddingBytes, seedCount, cycleCount int
		expectedBucketCount                 uint16
	}{{100, 2, 15, 1}, {12 << 10, 2, 15, 16}, {120 << 10, 1, 6, 256}} {
		for seed := range size.seedCount {
			t.Run(fmt.Sprintf("%d buckets, seed %d", size.expectedBucketCount, seed), func(t *testing.T) {
				if size.expectedBucketCount > 1 {
					testutil.SkipIfShort(t)
				}
				t.Parallel()
				testutil.RunBubble(t, func(t *testing.T) {
					m := &restartModel{
						fixture: newFixture(t), t: t, random: rand.New(rand.NewPCG(uint64(seed), uint64(size.paddingBytes))),
						options: newPrivateOptions(t), bucketCounts: map[uint16]bool{},
					}
					m.definition.Reduce, m.definition.NewIndex = newPaddedReduce(size.paddingBytes), nil
					m.attesters = m.openAttesters()
					m.appendEvents()
					for range size.cycleCount {
						m.runCycle()
					}
					m.startView()
					if m.resumeCount < size.cycleCount/3 || !m.bucketCounts[size.expectedBucketCount] {
						t.Errorf("the run resumed %d times in %d cycles, with the bucket counts %v; expected a third, and %d buckets",
							m.resumeCount, size.cycleCount, slices.Sorted(maps.Keys(m.bucketCounts)), size.expectedBucketCount)
					}
				})
			})
		}
	}
}

func TestRepeatedlyAttachedViewEqualsAReplayAndKeepsNoErasedContent(t *testing.T) {
	const cycleCount = 9
	for seed, paddingBytes := range []int{100, 1000} {
		testutil.RunBubble(t, func(t *testing.T) {
			m := &restartModel{fixture: newFixture(t), t: t, random: rand.New(rand.NewPCG(uint64(seed), 0)), options: newSharedOptions(t), hasSharedMemory: true}
			m.definition.Reduce, m.definition.NewIndex = newPaddedReduce(paddingBytes), nil
			m.attesters = m.openAttesters()
			m.appendEvents()
			for range cycleCount {
				m.runCycle()
			}
			if m.startView(); m.resumeCount < cycleCount*2/3 {
				t.Errorf("seed %d resumed %d times in %d cycles, expected two thirds", seed, m.resumeCount, cycleCount)
			}
		})
	}
}
