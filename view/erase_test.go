package view

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// listHistory returns the history of the key "k".
func (f *fixture) listHistory() []client.Record {
	return f.ListHistory(entry.HashKey(f.Log.ID, []byte("k")), 1, f.Log.GetPosition())
}

// withStub returns a copy of records whose element at index is a stub that cites erasedBy.
func withStub(records []client.Record, index int, erasedBy uint64) []client.Record {
	records = slices.Clone(records)
	stubbed, event := *records[index].Entry, records[index].Entry.Events[0]
	stubbed.Events = []entry.Event{{Type: event.Type, KeyHash: event.KeyHash, Commitment: event.Commitment, ErasedBy: erasedBy}}
	records[index].Entry = &stubbed
	return records
}

func TestErasedEventDoesNotReturnFromReplicaThatMissesTombstones(t *testing.T) {
	f := newFixture(t)
	first, second := f.admin.AppendEvent("plain", "k", "e1"), f.admin.AppendEvent("plain", "k", "e2")
	f.admin.AppendEvent("plain", "k", "e3")
	v := f.openView(&faultySource{Source: f.Source, falseHistories: [][]client.Record{f.listHistory()}}, Options{})
	f.admin.EraseEvent("k", first, 0)
	v.requireState("e2;e3;")
	f.admin.EraseEvent("k", second, 0)
	v.requireState("e3;")
}

func TestFalseKeyHistoryIsReplaced(t *testing.T) {
	f := newFixture(t)
	erased := f.admin.AppendEvent("plain", "k", "e1")
	f.admin.AppendEvent("plain", "k", "e2")
	f.admin.AppendEvent("plain", "k", "e3")
	honest := f.listHistory()
	otherSubject := slices.Clone(honest)
	otherSubject[1].Subject = "impostor"
	earlierTombstone := f.admin.EraseKey("other")
	tombstone := f.admin.EraseEvent("k", erased, 0)
	laterEvent, laterTombstone := f.admin.AppendEvent("plain", "other", "x"), f.admin.EraseKey("other")
	falseHistories := [][]client.Record{nil, honest[:2], {honest[0], honest[2], honest[1]}, append(honest[:3:3], honest[2]), otherSubject}
	for _, cited := range []uint64{1 << 60, laterEvent, laterTombstone, earlierTombstone, tombstone} {
		falseHistories = append(falseHistories, withStub(honest, 1, cited))
	}
	for index, history := range falseHistories {
		source := &countingSource{Source: f.Source}
		f.openView(&faultySource{Source: source, falseHistories: [][]client.Record{history}}, Options{}).requireState("e2;e3;")
		if source.historyCount.Load() != 1 {
			t.Errorf("false history %d was accepted", index)
		}
	}
}

// countingSource counts the key histories that are read from it.
type countingSource struct {
	viewsource.Source
	historyCount atomic.Int64
}

func (s *countingSource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	s.historyCount.Add(1)
	return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
}

func TestErasedEventStillPostponesExpiryAndReplayFetchesNoHistory(t *testing.T) {
	f := newFixture(t)
	live := f.openView(f.Source, Options{})
	var positions []uint64
	for _, payload := range []string{"day0", "day20", "day40"} {
		f.Log.AppendCheckpoint()
		positions = append(positions, f.admin.AppendEvent("expiring", "k", payload))
		f.Log.AdvanceClock(20 * day)
	}
	f.admin.EraseEvent("k", positions[1], 0)
	live.requireState("day0;day40;")
	f.Compact()
	source := &countingSource{Source: f.Source}
	replayed := f.openView(source, Options{})
	if replayed.computeDigestAtHead() != live.computeDigestAtHead() || source.historyCount.Load() != 0 {
		t.Errorf("replay has row %+v after %d history reads, expected the live row and no read", replayed.getAtHead("k"), source.historyCount.Load())
	}
	f.Log.AdvanceClock(11 * day)
	live.requireState("day0;day40;")
	f.Log.AppendCheckpoint()
	live.requireState("")
	replayed.requireState("")
}

func TestTombstoneWithAnotherKeysHashChangesNothing(t *testing.T) {
	f := newFixture(t)
	attesters := f.openAttesters()
	f.admin.AppendEvent("plain", "k2", "a")
	position := f.admin.AppendEvent("plain", "k1", "b")
	f.admin.AppendEvent("plain", "k2", "c")
	f.appendSnapshot(attesters...)
	expected := attesters[0].computeDigestAtHead()
	f.admin.EraseEvent("k2", position, 0)
	f.Compact()
	for _, v := range []*testView{attesters[0], f.openView(f.Source, Options{}), f.openView(f.Source, Options{IgnoreSnapshots: true})} {
		if v.computeDigestAtHead() != expected {
			t.Errorf("rows are %+v and %+v, expected no change", v.getAtHead("k1"), v.getAtHead("k2"))
		}
	}
}

func TestViewServesNothingBetweenStubAndItsTombstone(t *testing.T) {
	f := newFixture(t)
	release, tombstone := make(chan struct{}), uint64(4)
	v := f.openView(&faultySource{Source: f.Source, filterRecords: func(record *client.Record) {
		switch record.Position {
		case 2:
			*record = withStub([]client.Record{*record}, 0, tombstone)[0]
		case tombstone:
			<-release
		}
	}}, Options{})
	v.getAtHead("k")
	f.admin.AppendEvent("plain", "k", "e1")
	f.admin.AppendEvent("plain", "k", "e2")
	f.admin.EraseEvent("k", 2, 0)
	f.Publish()
	testutil.WaitUntil(t, "the view is before the tombstone", func() bool { return v.getStatus().AppliedPosition == tombstone-1 })
	row, err := v.Get(newExpiredContext(t), testShard, []byte("k"), 0)
	if _, isRefusal := errors.AsType[*RefusalError](err); !isRefusal || entry.GetCode(err) != entry.CodeNotReady {
		t.Errorf("Get = %+v, %v; expected a refusal with CodeNotReady", row, err)
	}
	close(release)
	v.requireState("e2;")
}

func TestStubThatCitesRejectedTombstoneRestartsView(t *testing.T) {
	f := newFixture(t)
	position := f.admin.AppendEvent("plain", "k", "kept")
	rejected := f.Log.NewWriter(entry.GenesisPosition, logtest.NewSigner("unauthorized")).AppendUnchecked(entry.Entry{
		Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("k"))}}},
	})
	isRejectionKnown := false
	v := f.openView(&faultySource{Source: f.Source, filterRecords: func(record *client.Record) {
		if isRejectionKnown = isRejectionKnown || record.Rejected != nil; record.Position == position && !isRejectionKnown {
			*record = withStub([]client.Record{*record}, 0, rejected.Position)[0]
		}
	}}, Options{})
	v.requireState("kept;")
	if alarms := v.listAlarms(); len(alarms) != 1 || alarms[0].Code != entry.CodeInvalidStub {
		t.Errorf("alarms = %v, expected one with CodeInvalidStub", alarms)
	}
}

func TestErasingLastEventRemovesKey(t *testing.T) {
	f := newFixture(t)
	v := f.openView(f.Source, Options{})
	emptyDigest := v.computeDigestAtHead()
	f.admin.EraseEvent("k", f.admin.AppendEvent("plain", "k", "e1"), 0)
	if row := v.getAtHead("k"); row.Found || len(row.Key) != 0 || v.computeDigestAtHead() != emptyDigest {
		t.Errorf("row = %+v, expected no key and the digest of an empty view", row)
	}
}

func TestStubbedEventStaysOutOfHistoryFromLaggingReplica(t *testing.T) {
	f := newFixture(t)
	first, second := f.admin.AppendEvent("plain", "k", "e1"), f.admin.AppendEvent("plain", "k", "e2")
	f.admin.AppendEvent("plain", "k", "e3")
	uncompacted := f.listHistory()
	f.admin.EraseEvent("k", second, 0)
	tombstone := f.admin.EraseEvent("k", first, 0)
	f.openView(&faultySource{Source: f.Source, falseHistories: [][]client.Record{uncompacted}, filterRecords: func(record *client.Record) {
		if record.Position == first {
			*record = withStub([]client.Record{*record}, 0, tombstone)[0]
		}
	}}, Options{}).requireState("e3;")
}
