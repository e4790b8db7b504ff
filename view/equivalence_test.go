package view

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

var modelKeys = []string{"a", "b", "c"}

// modelEvent is an event in the naive model, which keeps every event of every live row.
type modelEvent struct {
	key       string
	event     Event
	isErased  bool
	expiresAt int64
}

// visibleRow is what readers see of one key.
type visibleRow struct {
	state        string
	skippedCount int
}

// observation is what a view served at one position.
type observation struct {
	viewName string
	position uint64
	digest   entry.Hash
	rows     map[string]visibleRow
	index    mirrorIndex
}

// equivalenceMachine appends random entries, and runs views that reach each position by different routes.
type equivalenceMachine struct {
	*fixture
	writers     []*logtest.Writer
	liveEvents  []*modelEvent
	allEvents   []*modelEvent
	expected    map[uint64]map[string]visibleRow
	checkpoints []uint64

	views          []*testView
	attesters      []*testView
	attesterSource *memorysource.Attester
	// resumed starts again and again from its saved state.
	resumed *testView
	// pauseMutex is held while the paused view must not read.
	pauseMutex sync.Mutex
	isPaused   bool

	mutex        sync.Mutex
	observations []observation
}

// reduceDetailed also depends on the address, time and subject of each event.
func reduceDetailed(state []byte, event *Event) ([]byte, error) {
	state, err := reduceTrail(state, event)
	if len(state) != 0 {
		state = fmt.Appendf(state, "%s %s %d.%d %d %s|", event.Key, event.Type, event.Position, event.Index, event.Timestamp.UnixMicro(), event.Subject)
	}
	return state, err
}

// openObserved opens a view that commits one entry at a time and records all that it serves.
func (m *equivalenceMachine) openObserved(name string, source viewsource.Source, options Options) *testView {
	opened := make(chan *testView, 1)
	getView := sync.OnceValue(func() *testView { return <-opened })
	options.OnReadable = func(_ entry.ShardName, position uint64) {
		observed := observation{viewName: name, position: position, rows: map[string]visibleRow{}}
		table := &getView().shards.Load().byName[testShard].table
		if table.rebuilds.workers.Wait(); table.hidden.findAny() != nil {
			// Compaction has removed events that the row needs at this position, so it is not served.
			ctx, cancel := context.WithCancel(context.Background())
			cancel()
			if _, err := getView().ReadAt(ctx, Positions{testShard: position}, func(*Reader) error { return nil }); err != nil {
				return
			}
		}
		digest, _ := getView().ComputeDigest(context.Background(), testShard, position)
		_, _ = getView().ReadAt(context.Background(), Positions{testShard: position}, func(reader *Reader) error {
			for _, key := range modelKeys {
				row := reader.Get(testShard, []byte(key))
				observed.rows[key] = visibleRow{string(row.State), row.SkippedCount}
			}
			index := reader.GetIndex(testShard).(*mirrorIndex)
			observed.digest, observed.index = digest.StateDigest, mirrorIndex{maps.Clone(index.states), index.wrongStateCount}
			return nil
		})
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.observations = append(m.observations, observed)
	}
	v := m.openView(&faultySource{Source: source, filterRecords: func(*client.Record) {
		if name == "paused" {
			m.pauseMutex.Lock()
			defer m.pauseMutex.Unlock()
		}
	}}, options)
	opened <- v
	return v
}

// openRebuilding opens a view that keeps applying entries while its key histories are paused.
func (m *equivalenceMachine) openRebuilding() *testView {
	return m.openView(&pausedHistorySource{Source: m.Source, pause: &m.pauseMutex}, Options{})
}

// readRebuilding compares each row that the view of openRebuilding serves with the model.
func (m *equivalenceMachine) readRebuilding(t *rapid.T) {
	v := m.views[1]
	v.getAtHead("unused")
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if m.isPaused {
		cancel()
	}
	for _, key := range modelKeys {
		row, err := v.Get(ctx, testShard, []byte(key), 0)
		if err != nil && m.isPaused {
			continue
		}
		testutil.RequireNoError(t, err)
		for m.expected[row.Position] == nil {
			row.Position--
		}
		if actual, expected := (visibleRow{string(row.State), row.SkippedCount}), m.expected[row.Position][key]; actual != expected {
			t.Fatalf("key %q has row %v at position %d, expected %v", key, actual, row.Position, expected)
		}
	}
}

// earlySource offers at most one snapshot and a stale head, so that a view serves from as early as it may.
type earlySource struct {
	*memorysource.Source
	checkpoint uint64
}

func (s earlySource) GetHeadPosition(context.Context) (uint64, error) { return 1, nil }

func (s earlySource) FindRecords(ctx context.Context, kind entry.Kind, from, to uint64) ([]client.Record, error) {
	if kind == entry.KindRotate {
		return s.Source.FindRecords(ctx, kind, from, to)
	}
	records, err := s.Source.FindRecords(ctx, entry.KindAttest, 1, s.Log.GetPosition())
	return slices.DeleteFunc(records, func(record client.Record) bool { return record.Entry.Attest.Checkpoint != s.checkpoint }), err
}

func (m *equivalenceMachine) startFrom(t *rapid.T, checkpoint uint64) {
	started := m.openObserved(fmt.Sprintf("started from %d", checkpoint), earlySource{m.Source, checkpoint}, Options{})
	started.getAtHead("a")
	if status := started.getStatus(); status.RestoredFrom != checkpoint {
		t.Fatalf("RestoredFrom = %d, expected %d; refused: %v", status.RestoredFrom, checkpoint, status.RefusedSnapshots)
	}
	m.views = append(m.views, started)
}

// recordModel computes the expected rows at position from scratch.
func (m *equivalenceMachine) recordModel(position uint64) {
	rows := map[string]visibleRow{}
	for _, key := range modelKeys {
		rows[key] = visibleRow{}
	}
	for _, live := range m.liveEvents {
		row := rows[live.key]
		switch payload := string(live.event.Payload); {
		case live.isErased:
		case payload == "fail" || payload == "panic":
			row.skippedCount++
		default:
			state, _ := reduceDetailed([]byte(row.state), &live.event)
			row.state = string(state)
		}
		rows[live.key] = row
	}
	m.expected[position] = rows
	m.Publish()
}

func (m *equivalenceMachine) dropKey(key string) {
	m.liveEvents = slices.DeleteFunc(m.liveEvents, func(live *modelEvent) bool { return live.key == key })
}

func (m *equivalenceMachine) appendEvents(t *rapid.T) {
	writer := rapid.SampledFrom(m.writers).Draw(t, "writer")
	events := make([]entry.Event, rapid.IntRange(0, 3).Draw(t, "eventCount"))
	for index := range events {
		events[index] = writer.NewEvent(rapid.SampledFrom([]string{"plain", "expiring"}).Draw(t, "type"), rapid.SampledFrom(modelKeys).Draw(t, "key"),
			rapid.SampledFrom([]string{"x", "y", "z", "fail", "panic", "reset"}).Draw(t, "payload"))
	}
	position := writer.AppendEvents(events...)
	timestamp := time.UnixMicro(m.Log.GetRecord(position).Timestamp)
	for index, event := range events {
		added := &modelEvent{key: string(event.Key), event: Event{
			Key: event.Key, Type: event.Type, Payload: event.Payload, Position: position, Index: index, Timestamp: timestamp, Subject: m.Log.GetVerdict(position).Subject,
		}}
		if event.Type == "expiring" {
			added.expiresAt = timestamp.Add(30 * day).UnixMicro()
		}
		m.liveEvents, m.allEvents = append(m.liveEvents, added), append(m.allEvents, added)
	}
	m.recordModel(position)
}

func (m *equivalenceMachine) appendTombstone(t *rapid.T) {
	if len(m.allEvents) == 0 {
		t.Skip("no event to erase")
	}
	targets := make([]entry.Target, rapid.IntRange(1, 3).Draw(t, "targetCount"))
	bound, hasLinks := rapid.SampledFrom(m.allEvents).Draw(t, "bound").event.Position+rapid.Uint64Range(0, 2).Draw(t, "boundOffset"), rapid.Bool().Draw(t, "hasLinks")
	for index := range targets {
		erased := rapid.SampledFrom(m.allEvents).Draw(t, "event")
		key, scope := erased.key, rapid.SampledFrom([]string{"event", "event", "event", "other key", "whole key", "bounded", "bounded"}).Draw(t, "scope")
		if scope == "other key" {
			key = rapid.SampledFrom(modelKeys).Draw(t, "key")
		}
		targets[index] = entry.Target{KeyHash: entry.HashKey(m.Log.ID, []byte(key))}
		if scope == "whole key" {
			m.dropKey(key)
			continue
		}
		if scope == "bounded" {
			targets[index].Position, targets[index].Index = bound, entry.BoundedIndex
			for _, live := range m.liveEvents {
				live.isErased = live.isErased || live.key == key && live.event.Position <= bound
			}
			continue
		}
		targets[index].Position, targets[index].Index = erased.event.Position, erased.event.Index
		erased.isErased = erased.isErased || key == erased.key
	}
	m.recordModel(m.admin.Append(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: targets, HasLinks: hasLinks}}))
}

func (m *equivalenceMachine) appendCheckpoint(t *rapid.T) {
	// The extra hour keeps the comparison clear of the rounding of expiry times to seconds.
	m.Log.AdvanceClock(time.Duration(rapid.SampledFrom([]int{0, 20, 31}).Draw(t, "dayCount"))*day + time.Hour)
	now := m.Log.GetClock()
	expiryTimes := map[string]int64{}
	for _, live := range m.liveEvents {
		expiryTimes[live.key] = live.expiresAt
	}
	for key, expiresAt := range expiryTimes {
		if expiresAt != 0 && expiresAt <= now {
			m.dropKey(key)
		}
	}
	checkpoint := m.appendSnapshot(m.attesters...)
	m.recordModel(checkpoint)
	m.checkpoints = append(m.checkpoints, checkpoint)
}

func (m *equivalenceMachine) appendRejected(t *rapid.T) {
	unauthorized := m.Log.NewWriter(entry.GenesisPosition, logtest.NewSigner("unauthorized"))
	key := rapid.SampledFrom(modelKeys).Draw(t, "key")
	unauthorized.AppendUnchecked(entry.Entry{Kind: entry.KindEvents, Events: []entry.Event{unauthorized.NewEvent("plain", key, "forged")}})
	unauthorized.AppendUnchecked(entry.Entry{Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(m.Log.ID, []byte(key))}}}})
	m.Publish()
}

func (m *equivalenceMachine) togglePause(*rapid.T) {
	if m.isPaused = !m.isPaused; m.isPaused {
		m.pauseMutex.Lock()
	} else {
		m.pauseMutex.Unlock()
	}
}

func (m *equivalenceMachine) restartAttester(t *rapid.T) {
	testutil.RequireNoError(t, m.attesters[1].Close())
	m.attesters[1] = m.openObserved("restarted attester", m.attesterSource, Options{Attest: true})
	m.attesters[1].getAtHead("a")
	if count := len(m.checkpoints); count != 0 && m.attesters[1].getStatus().RestoredFrom != m.checkpoints[count-1] {
		t.Fatalf("attester did not restore the latest snapshot: %+v", m.attesters[1].getStatus())
	}
}

func (m *equivalenceMachine) resumeView(t *rapid.T) {
	testutil.RequireNoError(t, m.resumed.Close())
	if rapid.Bool().Draw(t, "missesErasure") && len(m.allEvents) != 0 {
		m.appendEvents(t)
		m.appendTombstone(t)
		m.Compact()
	}
	m.resumed = m.openObserved("resumed", m.Source, Options{CacheDirectory: m.resumed.options.CacheDirectory})
	m.resumed.getAtHead("a")
}

func (m *equivalenceMachine) checkObservations(t *rapid.T) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	digests := map[uint64]entry.Hash{}
	for _, observed := range m.observations {
		position := observed.position
		for m.expected[position] == nil {
			position--
		}
		if expected := m.expected[position]; !reflect.DeepEqual(observed.rows, expected) {
			t.Fatalf("view %q served %v at position %d, expected %v", observed.viewName, observed.rows, observed.position, expected)
		}
		for key, row := range observed.rows {
			if observed.index.states[key] != row.state || observed.index.wrongStateCount != 0 {
				t.Fatalf("view %q has index %+v at position %d, expected state %q for key %q", observed.viewName, observed.index, observed.position, row.state, key)
			}
		}
		if digest, exists := digests[position]; exists && digest != observed.digest {
			t.Fatalf("view %q has digest %s at position %d, expected %s", observed.viewName, observed.digest, observed.position, digest)
		}
		digests[position] = observed.digest
	}
}

func TestLivePausedReplayedAndRestoredViewsServeOneState(t *testing.T) {
	createDirectory := t.TempDir
	rapid.Check(t, func(t *rapid.T) {
		m := &equivalenceMachine{fixture: newFixture(t), expected: map[uint64]map[string]visibleRow{}}
		m.definition.Reduce = reduceDetailed
		m.writers = []*logtest.Writer{m.Log.AddWriter("scanner", entry.PermissionAppend), m.Log.AddWriter("broker", entry.PermissionAppend)}
		m.recordModel(entry.GenesisPosition)
		m.attesterSource = m.newAttesterSource("attester-2")
		m.attesters = []*testView{
			m.openObserved("live attester", m.newAttesterSource("attester-1"), Options{Attest: true}),
			m.openObserved("restarted attester", m.attesterSource, Options{Attest: true}),
		}
		m.views = []*testView{m.openObserved("paused", m.Source, Options{})}
		m.views = append(m.views, m.openRebuilding())
		m.resumed = m.openObserved("resumed", m.Source, Options{CacheDirectory: createDirectory()})
		func() {
			defer func() {
				if m.isPaused {
					m.togglePause(t)
				}
			}()
			t.Repeat(map[string]func(*rapid.T){
				"events": m.appendEvents, "more events": m.appendEvents, "tombstone": m.appendTombstone, "another tombstone": m.appendTombstone,
				"checkpoint": m.appendCheckpoint, "rejected": m.appendRejected, "pause": m.togglePause, "restart": m.restartAttester, "read": m.readRebuilding, "resume": m.resumeView,
				"compact": func(*rapid.T) { m.Compact() },
				"start":   func(t *rapid.T) { m.startFrom(t, rapid.SampledFrom(append(m.checkpoints, 0)).Draw(t, "checkpoint")) },
			})
		}()
		m.readRebuilding(t)
		m.Compact()
		for _, checkpoint := range append(m.checkpoints, 0) {
			m.startFrom(t, checkpoint)
		}
		for _, v := range slices.Concat(m.views, m.attesters) {
			v.getAtHead("a")
			testutil.RequireNoError(t, v.Close())
			if alarms := v.listAlarms(); len(alarms) != 0 {
				t.Fatalf("unexpected alarms: %v", alarms)
			}
		}
		m.checkObservations(t)
	})
}
