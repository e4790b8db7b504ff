package view

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
)

// pausedHistorySource reads no key history while pause is locked.
type pausedHistorySource struct {
	viewsource.Source
	pause *sync.Mutex
}

func (s *pausedHistorySource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	s.pause.Lock()
	defer s.pause.Unlock()
	return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
}

// openWithPendingRow returns a view whose row "k", with the remaining event "e2", is rebuilt only after resume.
func (f *fixture) openWithPendingRow(source viewsource.Source, options Options) (v *testView, resume func()) {
	paused := &pausedHistorySource{Source: source, pause: &sync.Mutex{}}
	erased := f.admin.AppendEvent("plain", "k", "e1")
	f.admin.AppendEvent("expiring", "k", "e2")
	v = f.openView(paused, options)
	v.requireState("e1;e2;")
	paused.pause.Lock()
	resume = sync.OnceFunc(paused.pause.Unlock)
	f.t.Cleanup(resume)
	f.admin.EraseEvent("k", erased, 0)
	v.getAtHead("other")
	return v, resume
}

func TestRebuildDelaysOnlyTheReadsThatDependOnItsKey(t *testing.T) {
	f := newFixture(t)
	v, resume := f.openWithPendingRow(f.Source, Options{})
	f.admin.AppendEvent("plain", "k", "e3")
	f.admin.AppendEvent("plain", "other", "x")
	if row := v.getAtHead("other"); string(row.State) != "x;" {
		t.Errorf("the other key has state %q, expected x;", row.State)
	}
	ctx, anyPosition := newExpiredContext(t), Positions{testShard: 0}
	readRow := func(ctx context.Context, key string) (row Row, err error) {
		_, err = v.ReadRows(ctx, anyPosition, func(reader *Reader) error {
			row = reader.Get(testShard, []byte(key))
			return nil
		})
		return row, err
	}
	if row, err := readRow(ctx, "other"); err != nil || string(row.State) != "x;" {
		t.Errorf("ReadRows of the other key = %q, %v; expected x;", row.State, err)
	}
	var errs [5]error
	_, errs[0] = v.Get(ctx, testShard, []byte("k"), 0)
	_, errs[1] = readRow(ctx, "k")
	_, errs[2] = v.ComputeDigest(ctx, testShard, 0)
	_, errs[3] = v.ReadRows(ctx, anyPosition, func(reader *Reader) error { reader.GetIndex(testShard); return nil })
	_, errs[4] = v.ReadAt(ctx, anyPosition, func(*Reader) error { t.Error("ReadAt called read"); return nil })
	for index, err := range errs {
		if _, isRefusal := errors.AsType[*RefusalError](err); !isRefusal || entry.GetCode(err) != entry.CodeNotReady {
			t.Errorf("read %d returned %v, expected a refusal with CodeNotReady", index, err)
		}
	}
	go resume()
	if row, err := readRow(t.Context(), "k"); err != nil || string(row.State) != "e2;e3;" {
		t.Errorf("ReadRows = %q, %v; expected e2;e3;", row.State, err)
	}
}

func TestRowThatChangesDuringItsRebuildEqualsAReplay(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, change := range map[string]func(*fixture){
		"more events than the buffer holds": func(f *fixture) {
			for index := range 50 {
				f.admin.AppendEvents(f.admin.NewEvent("plain", "other", "x"), f.admin.NewEvent("plain", "k", fmt.Sprint(index)),
					f.admin.NewEvent("plain", "k", strings.Repeat("x", maxTailBytes/20)))
			}
		},
		"second erasure": func(f *fixture) { f.admin.EraseEvent("k", f.admin.AppendEvent("plain", "k", "e3"), 0) },
		"erased key":     func(f *fixture) { f.admin.EraseKey("k") },
		"expiry":         func(f *fixture) { f.Log.AdvanceClock(31 * day); f.Log.AppendCheckpoint() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			v, resume := f.openWithPendingRow(f.Source, Options{})
			change(f)
			f.admin.AppendEvent("plain", "k", "last")
			v.getAtHead("other")
			resume()
			digest := v.computeDigestAtHead()
			f.Compact()
			if replayed := f.openView(f.Source, Options{}); replayed.computeDigestAtHead() != digest {
				t.Errorf("the row has state %.80q, expected %.80q", v.getAtHead("k").State, replayed.getAtHead("k").State)
			}
		})
	}
}

func TestAttesterCapturesACheckpointAfterThePendingRebuild(t *testing.T) {
	f := newFixture(t)
	v, resume := f.openWithPendingRow(f.newAttesterSource("attester"), Options{Attest: true})
	checkpoint := f.Log.AppendCheckpoint()
	v.getAtHead("other")
	resume()
	testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return v.getStatus().AttestedCheckpoint == checkpoint })
	restored := f.openView(f.Source, Options{MinAttestationCount: 1})
	if restored.requireState("e2;"); restored.getStatus().RestoredFrom != checkpoint {
		t.Errorf("status = %+v, expected a start from checkpoint %d", restored.getStatus(), checkpoint)
	}
}

func TestHistoryThatCitesARejectedTombstoneIsReplaced(t *testing.T) {
	f := newFixture(t)
	erased := f.admin.AppendEvent("plain", "k", "e1")
	f.admin.AppendEvent("plain", "k", "e2")
	history := f.listHistory()
	f.admin.EraseEvent("k", erased, 0)
	rejected := f.Log.NewWriter(entry.GenesisPosition, logtest.NewSigner("unauthorized")).AppendUnchecked(entry.Entry{
		Kind: entry.KindTombstone, Tombstone: &entry.Tombstone{Targets: []entry.Target{{KeyHash: entry.HashKey(f.Log.ID, []byte("k"))}}},
	})
	f.openView(&faultySource{Source: f.Source, falseHistories: [][]client.Record{withStub(history, 1, rejected.Position)}}, Options{}).requireState("e2;")
}

func TestRebuildAfterAStubOfALaterTombstoneDelaysNoOtherKey(t *testing.T) {
	f := newFixture(t)
	stubbed, erased := f.admin.AppendEvent("plain", "other", "x"), f.admin.AppendEvent("plain", "k", "e1")
	f.admin.EraseEvent("k", erased, 0)
	tombstone := f.admin.EraseKey("other")
	f.admin.AppendEvent("plain", "other", "y")
	v := f.openView(&faultySource{Source: unreachableHistorySource{f.Source}, filterRecords: func(record *client.Record) {
		if record.Position == stubbed {
			*record = withStub([]client.Record{*record}, 0, tombstone)[0]
		}
	}}, Options{})
	if row := v.getAtHead("other"); string(row.State) != "y;" {
		t.Errorf("the other key has state %q, expected y;", row.State)
	}
}

func TestAttesterAppliesEntriesAfterACheckpointDuringARebuild(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		source := &blockedHistorySource{Source: f.newAttesterSource("delayed"), unblocked: make(chan struct{})}
		delayed, other := f.openView(source, Options{Attest: true}), f.openView(f.newAttesterSource("other"), Options{Attest: true})
		erased := f.admin.AppendEvent("plain", "k", "e1")
		f.admin.AppendEvent("plain", "k", "e2")
		f.admin.EraseEvent("k", erased, 0)
		f.admin.AppendEvent("expiring", "k", "e3")
		other.requireState("e2;e3;")
		checkpoint := f.appendSnapshot(other)
		f.admin.AppendEvent("plain", "k", "e4")
		delayed.getAtHead("other")
		close(source.unblocked)
		testutil.WaitUntil(t, "the checkpoint is attested", func() bool { return delayed.getStatus().AttestedCheckpoint == checkpoint })
		// A restore needs equal manifests from both attesters.
		restored := f.openView(f.Source, Options{})
		if restored.requireState("e2;e3;e4;"); restored.getStatus().RestoredFrom != checkpoint {
			t.Errorf("status = %+v, expected a start from checkpoint %d", restored.getStatus(), checkpoint)
		}
	})
}

func TestSnapshotWithUnavailableHistoryDelaysNoCompleteSnapshot(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		v := f.openView(&blockedHistorySource{Source: f.newAttesterSource("attester")}, Options{Attest: true})
		f.admin.EraseEvent("k", f.admin.AppendEvent("plain", "k", "e1"), 0)
		f.Log.AppendCheckpoint()
		f.Log.AppendCheckpoint()
		v.getAtHead("other")
		f.admin.EraseKey("k")
		f.appendSnapshot(v)
	})
}

// blockedHistorySource reads no key history until unblocked is closed.
type blockedHistorySource struct {
	viewsource.Source
	unblocked chan struct{}
}

func (s *blockedHistorySource) ReadHistory(ctx context.Context, keyHash entry.KeyHash, from, to uint64, consume func(viewsource.History) error) error {
	select {
	case <-s.unblocked:
		return s.Source.ReadHistory(ctx, keyHash, from, to, consume)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// unavailableHistorySource fails every read of a key history, and like a viewsource.Cluster returns only when ctx ends.
type unavailableHistorySource struct{ viewsource.Source }

func (unavailableHistorySource) ReadHistory(ctx context.Context, _ entry.KeyHash, _, _ uint64, consume func(viewsource.History) error) error {
	_ = consume(func(yield func(*client.Record, error) bool) {
		yield(nil, entry.Errorf(entry.CodeUnavailable, "the object store is down"))
	})
	<-ctx.Done()
	return ctx.Err()
}

func TestAttesterClosesCapturesWhoseHistoryIsUnavailable(t *testing.T) {
	testutil.RunBubble(t, func(t *testing.T) {
		f := newFixture(t)
		v := f.openView(unavailableHistorySource{f.newAttesterSource("attester")}, Options{Attest: true})
		f.admin.EraseEvent("k", f.admin.AppendEvent("plain", "k", "e1"), 0)
		for range 3 {
			f.Log.AppendCheckpoint()
			v.getAtHead("other")
			synctest.Wait()
		}
		if captures := reflect.ValueOf(testutil.Must(v.getShard(t.Context(), f.Log.Name)).table.store).Elem().FieldByName("captures"); captures.Len() != 0 {
			t.Errorf("%d captures still save changed and erased rows, expected none", captures.Len())
		}
	})
}
