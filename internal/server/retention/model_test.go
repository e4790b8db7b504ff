package retention_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/server/retention"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/proof"
	"github.com/ridgeway-exchange/chainlog/verifier"
)

var errCrashed = errors.New("the leader crashed")

type modelEvent struct {
	key       string
	createdAt time.Duration
	timestamp int64
	isErased  bool
	isPacking bool
	// hadCustomsHold is the last answer of FindErasedHolds about the event. wasChecked reports that the current sweep got it.
	hadCustomsHold, wasChecked bool
}

// model is a retention.Log that checks each accepted tombstone against real time, which no clock of the shard shows.
type model struct {
	*logtest.Log
	t      *testing.T
	random *rand.Rand
	// realTime counts from startTimestamp. The log's clock is that of a majority, and can step ahead of it.
	realTime       time.Duration
	startTimestamp int64
	// clocks and progress are those of three replicas.
	clocks     [3]retention.Clock
	progress   [3]retention.Progress
	eraseAfter time.Duration
	events     map[entry.Target]*modelEvent
	// holds maps the key in a hold's ID to the keys that it covers.
	holds map[string][]string
	// hasCustomsHold has the keys whose container has an open customs hold.
	hasCustomsHold map[string]bool
	// hasFaults lets other entries precede a sweep's, and lets it crash or be resent.
	hasFaults bool
}

func newModel(t *testing.T, seed uint64) *model {
	log := logtest.NewLog(t)
	return &model{Log: log, t: t, random: rand.New(rand.NewPCG(seed, 0)), startTimestamp: log.GetClock(), events: map[entry.Target]*modelEvent{}, holds: map[string][]string{},
		hasCustomsHold: map[string]bool{}}
}

func (m *model) GetShardID() entry.Hash { return m.ID }

func (m *model) GetRecord(position uint64) (entry.Record, error) {
	return m.Log.GetRecord(position), nil
}

func (m *model) ReadRecords(from, to uint64, _ int) (page []byte, count int, _ error) {
	to = min(to, from+m.random.Uint64N(4))
	return m.EncodePage(from, to), int(to - from + 1), nil
}

func (m *model) findPositions(selector proof.Selector, from, to uint64, limit int) (positions []uint64, _ error) {
	for _, record := range m.ListRecords(from, to) {
		if len(positions) < limit && selector.MatchesEntry(m.decodeRecord(record)) {
			positions = append(positions, record.Position)
		}
	}
	return positions, nil
}

func (m *model) decodeRecord(record entry.Record) *entry.Entry {
	decoded := testutil.Must(entry.Decode(record.Data))
	decoded.ComputeDigest(m.ID)
	return decoded
}

func (m *model) FindKind(kind entry.Kind, from, to uint64, limit int) ([]uint64, error) {
	return m.findPositions(proof.Selector{Kind: kind}, from, to, limit)
}

func (m *model) FindKeys(keyHashes []entry.KeyHash, from, to uint64, _ int) ([]uint64, error) {
	return m.findPositions(proof.NewKeySetSelector(keyHashes), from, to, 3)
}

func (m *model) ProveRecord(record entry.Record) (verifier.ProvedRecord, uint64, error) {
	return m.Log.ProveRecord(record.Position, m.GetPosition()), m.GetPosition(), nil
}

func (m *model) FindErasedHolds(_ context.Context, targets []entry.Target) (holds []client.ErasedHold, _ error) {
	for _, target := range targets {
		if event := m.events[target]; event.isPacking {
			if event.hadCustomsHold, event.wasChecked = m.hasCustomsHold[event.key], true; event.hadCustomsHold {
				holds = append(holds, client.ErasedHold{Target: target})
			}
		}
	}
	return holds, nil
}

func (m *model) AppendEntry(_ context.Context, derived *entry.Entry) (uint64, error) {
	if m.hasFaults && m.random.IntN(3) == 0 {
		m.runOperation()
	}
	prepared := &verifier.Prepare(m.ID, [][]byte{derived.Encode()})[0]
	if err := m.CopyVerifier().CheckDerived(prepared, m.GetClock()); err != nil {
		return 0, err
	}
	position := m.AppendData(prepared.Data).Position
	if m.CopyVerifier().CheckDerived(prepared, m.GetClock()) == nil {
		m.t.Fatalf("a resent copy of position %d would be accepted", position)
	}
	if derived.Tombstone != nil {
		for _, target := range derived.Tombstone.Targets {
			event := m.events[target]
			if age := m.realTime - event.createdAt; event.isErased || event.hadCustomsHold || m.isHeld(event.key) || m.eraseAfter == 0 || age < m.eraseAfter {
				m.t.Fatalf("position %d erases %+v at the age %s, under the policy %s and the holds %v", position, event, age, m.eraseAfter, m.holds)
			}
			event.isErased = true
		}
		m.Compact()
	}
	if m.hasFaults && m.random.IntN(5) == 0 {
		return 0, errCrashed
	}
	return position, nil
}

func (m *model) isHeld(key string) bool {
	return slices.Contains(slices.Concat(slices.Collect(maps.Values(m.holds))...), key)
}

func (m *model) advanceTime(duration time.Duration) {
	m.realTime += duration
	m.AdvanceClock(duration)
}

func (m *model) appendEvents(keys ...string) {
	var events []entry.Event
	isPacking := m.random.IntN(3) == 0
	for _, key := range keys {
		payload := "payload"
		if isPacking {
			payload = fmt.Sprintf(`{"type":"AggregationEvent","action":"ADD","eventTime":"2020-01-01T00:00:00Z","parentID":"container","childEPCs":[%q]}`, key)
		}
		events = append(events, m.Admin.NewEvent("arrived", key, payload))
	}
	position := m.Admin.AppendEvents(events...)
	for index, key := range keys {
		target := entry.Target{KeyHash: entry.HashKey(m.ID, []byte(key)), Position: position, Index: index}
		m.events[target] = &modelEvent{key: key, createdAt: m.realTime, timestamp: m.Log.GetRecord(position).Timestamp,
			isPacking: isPacking, hadCustomsHold: isPacking} // No packing may be erased unchecked.
	}
}

// setPolicy signs with a clock that shows real time.
func (m *model) setPolicy(eraseAfter time.Duration) {
	m.eraseAfter = eraseAfter
	m.Admin.Append(entry.Entry{Kind: entry.KindRetention, Retention: &entry.Retention{
		EraseAfter: entry.RetentionPeriod(eraseAfter / time.Second), SignerTime: m.startTimestamp + m.realTime.Microseconds(),
	}})
}

func (m *model) runOperation() {
	drawKey := func() string { return fmt.Sprint("key-", m.random.IntN(6)) }
	switch key, operation := drawKey(), m.random.IntN(44); {
	case operation >= 40:
		m.hasCustomsHold[key] = !m.hasCustomsHold[key]
	case operation < 12:
		m.appendEvents(key, drawKey())
	case operation < 24:
		m.advanceTime(time.Duration(m.random.IntN(90)) * time.Minute)
	case operation < 27:
		m.holds[key] = append(m.holds[key], key, drawKey())
		m.Admin.Append(m.NewLegalHold("case", m.holds[key]...))
	case operation < 35 && m.holds[key] != nil:
		delete(m.holds, key)
		m.Admin.Append(logtest.NewReleaseHold("case", key))
	case operation < 36:
		restartedIndex := m.random.IntN(len(m.clocks))
		m.clocks[restartedIndex], m.progress[restartedIndex] = retention.Clock{}, retention.Progress{}
	case operation < 39:
		m.setPolicy(time.Duration(m.random.IntN(5)) * time.Hour)
	case m.random.IntN(3) == 0:
		m.AdvanceClock(time.Duration(m.random.IntN(1000)) * time.Hour) // Every wall clock steps ahead.
	}
	for index := range m.clocks {
		m.getState(index)
	}
}

func (m *model) getState(replicaIndex int) retention.State {
	v := m.CopyVerifier()
	clock := m.clocks[replicaIndex].Advance(v.GetRetention(), m.realTime, m.GetClock())
	return retention.State{Position: v.GetPosition(), Retention: v.GetRetention(), Holds: v.GetLegalHolds(), Clock: clock, Progress: m.progress[replicaIndex]}
}

// sweepAndCheck requires that a sweep without an error leaves no event that was due and not held at its start,
// except a packing for which it has found a customs hold.
func (m *model) sweepAndCheck(replicaIndex int) error {
	state := m.getState(replicaIndex)
	var dueEvents []*modelEvent
	for _, event := range m.events {
		if m.eraseAfter != 0 && event.timestamp <= state.Clock-m.eraseAfter.Microseconds() && !m.isHeld(event.key) {
			dueEvents, event.wasChecked = append(dueEvents, event), false
		}
	}
	progress, err := retention.Sweep(m.t.Context(), m, state)
	m.progress[replicaIndex] = progress
	if code := entry.GetCode(err); err != nil && (!m.hasFaults || !errors.Is(err, errCrashed) && code != entry.CodeInvalidTarget && code != entry.CodeLegalHold) {
		m.t.Fatal(err)
	}
	for _, event := range dueEvents {
		if err == nil && !event.isErased && (!event.wasChecked || !event.hadCustomsHold) {
			m.t.Fatalf("the sweep from %+v left %+v", state.Retention, event)
		}
	}
	return err
}

func TestSweepsEraseExactlyTheDueEvents(t *testing.T) {
	erasedCount := 0
	for seed := range uint64(40) {
		m := newModel(t, seed)
		m.setPolicy(2 * time.Hour)
		for range 40 {
			for range m.random.IntN(6) {
				m.runOperation()
			}
			m.hasFaults = m.random.IntN(2) == 0
			_ = m.sweepAndCheck(m.random.IntN(len(m.clocks))) // It has checked the error.
		}
		for _, event := range m.events {
			if event.isErased {
				erasedCount++
			}
		}
	}
	if erasedCount < 500 {
		t.Errorf("only %d events were erased, so the model tests too little", erasedCount)
	}
}

func TestSweepIsDueUntilItFinishesAndThenAfterTheInterval(t *testing.T) {
	m := newModel(t, 0)
	requireDue := func(expected bool) {
		t.Helper()
		if state := m.getState(0); state.IsSweepDue() != expected {
			t.Fatalf("IsSweepDue is %t in %+v", !expected, state)
		}
	}
	for range 3 {
		m.appendEvents(slices.Repeat([]string{"key"}, 700)...)
	}
	m.advanceTime(30 * time.Hour)
	requireDue(false)
	m.setPolicy(24 * time.Hour)
	requireDue(true)
	if _, err := retention.Sweep(t.Context(), crashingLog{m}, m.getState(0)); !errors.Is(err, errCrashed) {
		t.Fatalf("the sweep returned %v, expected a crash", err)
	}
	requireDue(true)
	testutil.RequireNoError(t, m.sweepAndCheck(0))
	m.advanceTime(59 * time.Minute)
	requireDue(false)
	m.advanceTime(time.Minute)
	requireDue(true)
}

// crashingLog crashes at the first tombstone.
type crashingLog struct{ *model }

func (l crashingLog) AppendEntry(_ context.Context, derived *entry.Entry) (uint64, error) {
	if derived.Tombstone != nil {
		return 0, errCrashed
	}
	return l.AppendData(derived.Encode()).Position, nil
}

func TestSweepErasesNothingUnderAnInheritedHold(t *testing.T) {
	m := newModel(t, 0)
	country := logtest.NewCountry(t, "nl").CreateShard("nl")
	country.Admin.Append(country.NewLegalHold("case", "held"))
	m.Log = country.OpenPort("nl/rtm")
	m.Admin, m.startTimestamp = m.GetInheritedWriter(country.Admin), m.GetClock()
	m.holds["held"] = []string{"held", "free"}
	m.appendEvents("held", "free")
	m.advanceTime(2 * time.Hour)
	m.setPolicy(time.Hour)
	testutil.RequireNoError(t, m.sweepAndCheck(0))
	if state := m.getState(0); state.IsSweepDue() {
		t.Fatal("a sweep is due although it can erase nothing")
	}
	m.holds["held"] = []string{"held"}
	m.Admin.Append(m.NewLegalHold("case", "held"))
	if state := m.getState(0); !state.IsSweepDue() {
		t.Fatal("no sweep is due after the hold got its key")
	}
	testutil.RequireNoError(t, m.sweepAndCheck(0))
}

func TestDeferredPackingMakesNoSweepDueOnItsLeader(t *testing.T) {
	m := newModel(t, 0)
	for range 20 {
		m.appendEvents("key")
	}
	m.hasCustomsHold["key"] = true
	m.advanceTime(30 * time.Hour)
	m.setPolicy(24 * time.Hour)
	testutil.RequireNoError(t, m.sweepAndCheck(0))
	leader, follower := m.getState(0), m.getState(1)
	if r := leader.Retention; r.SweptPosition == r.CutoffPosition || leader.IsSweepDue() || !follower.IsSweepDue() {
		t.Fatalf("after %+v a sweep is due on the leader: %t, and on a successor: %t; expected a deferred event, false and true", r, leader.IsSweepDue(), follower.IsSweepDue())
	}
}

func TestSweepErasesReleasedKeysOnceAtAndAfterDeferredPositions(t *testing.T) {
	m := newModel(t, 0)
	for range 20 {
		m.appendEvents("packed", "held")
	}
	m.hasCustomsHold["packed"], m.holds["held"] = true, []string{"held"}
	m.Admin.Append(m.NewLegalHold("case", "held"))
	m.advanceTime(30 * time.Hour)
	m.setPolicy(24 * time.Hour)
	testutil.RequireNoError(t, m.sweepAndCheck(0))
	clear(m.holds)
	m.Admin.Append(logtest.NewReleaseHold("case", "held"))
	testutil.RequireNoError(t, m.sweepAndCheck(0))
}
