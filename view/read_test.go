package view

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/ridgeway-exchange/chainlog/client"
	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/testing/testutil"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
)

func TestReadWaitsForItsPositionOrIsRefused(t *testing.T) {
	f := newFixture(t)
	v := f.openView(f.Source, Options{})
	position := v.getAtHead("k").Position
	_, getErr := v.Get(newExpiredContext(t), testShard, []byte("k"), position+1)
	_, readErr := v.ReadAt(newExpiredContext(t), Positions{testShard: position + 1}, func(*Reader) error { return errors.New("read was called") })
	_, digestErr := v.ComputeDigest(newExpiredContext(t), testShard, position+1)
	for _, err := range []error{getErr, readErr, digestErr} {
		refusal, isRefusal := errors.AsType[*RefusalError](err)
		if !isRefusal || refusal.Position != position || refusal.MinPosition != position+1 || entry.GetCode(err) != entry.CodePositionNotReached {
			t.Errorf("error = %v, expected a refusal at position %d", err, position)
		}
	}
	var group sync.WaitGroup
	for offset := range uint64(20) {
		group.Go(func() {
			row, err := v.Get(t.Context(), testShard, []byte("k"), position+offset+1)
			if err != nil || row.Position <= position+offset || uint64(len(row.State)) != 2*(row.Position-position) {
				t.Errorf("Get at %d = %+v, %v", position+offset+1, row, err)
			}
		})
	}
	for range 20 {
		f.admin.AppendEvent("plain", "k", "x")
		f.Publish()
	}
	group.Wait()
}

func TestReadAtSeesWholeEntriesOfSeveralShards(t *testing.T) {
	country := logtest.NewCountry(t, "nl")
	shards := map[entry.ShardName]*memorysource.Source{}
	sources := map[entry.ShardName]viewsource.Source{}
	for _, name := range []entry.ShardName{"nl/ams", "nl/rtm"} {
		shards[name] = memorysource.NewShard(country.CreateShard(name))
		sources[name] = shards[name]
	}
	v, err := OpenSources(newTrailDefinition(), sources, Options{Logger: slog.New(slog.DiscardHandler)})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, v.Close()) }()
	const entryCount, keyCount = 30, 200
	var group sync.WaitGroup
	defer group.Wait()
	for _, shard := range shards {
		group.Go(func() {
			for range entryCount {
				events := make([]entry.Event, keyCount)
				for index := range events {
					events[index] = entry.NewEvent("plain", []byte{byte(index)}, []byte("x"))
				}
				shard.Log.Admin.AppendEvents(events...)
				shard.Publish()
			}
		})
	}
	for positions := (Positions{}); positions["nl/ams"] <= entryCount || positions["nl/rtm"] <= entryCount; {
		positions, err = v.ReadAt(t.Context(), Positions{"nl/ams": 0, "nl/rtm": 0}, func(reader *Reader) error {
			for name := range shards {
				first, last := reader.Get(name, []byte{0}), reader.Get(name, []byte{keyCount - 1})
				indexed := reader.GetIndex(name).(*mirrorIndex).states[string([]byte{0})]
				if !bytes.Equal(first.State, last.State) || indexed != string(last.State) || uint64(len(indexed)) != 2*(last.Position-1) {
					t.Errorf("shard %s has rows %+v and %+v, and %q in its index", name, first, last, indexed)
				}
			}
			return nil
		})
		testutil.RequireNoError(t, err)
	}
}

func TestLongReadAtDoesNotBlockGet(t *testing.T) {
	f := newFixture(t)
	reduced := make(chan struct{})
	f.definition.Reduce = func([]byte, *Event) ([]byte, error) { close(reduced); return []byte("new"), nil }
	v := f.openView(f.Source, Options{})
	_, err := v.ReadAt(t.Context(), Positions{testShard: 0}, func(*Reader) error {
		f.admin.AppendEvent("plain", "k", "x")
		f.Publish()
		<-reduced
		if row, err := v.Get(t.Context(), testShard, []byte("k"), 0); err != nil || row.Found {
			t.Errorf("Get = %+v, %v; expected the row before the waiting commit", row, err)
		}
		return nil
	})
	testutil.RequireNoError(t, err)
	v.requireState("new")
}

func TestFailedReduceSkipsEventAndIsCounted(t *testing.T) {
	f := newFixture(t)
	f.definition.Reduce = func(state []byte, event *Event) ([]byte, error) {
		if event.Type == "oversized" {
			return make([]byte, MaxStateSize+1), nil
		}
		return reduceTrail(state, event)
	}
	var reasons []string
	v := f.openView(f.Source, Options{OnSkip: func(_ entry.ShardName, _ *Event, err error) { reasons = append(reasons, err.Error()) }})
	for _, payload := range []string{"a", "fail", "panic", "b"} {
		f.admin.AppendEvent("plain", "k", payload)
	}
	f.admin.AppendEvent("oversized", "k", "c")
	if row := v.getAtHead("k"); string(row.State) != "a;b;" || row.SkippedCount != 3 || len(reasons) != 3 {
		t.Errorf("row = %+v with reasons %q, expected state a;b; and 3 skipped events", row, reasons)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(v.NewCollector())
	families, err := registry.Gather()
	testutil.RequireNoError(t, err)
	skipped := families[len(families)-2]
	if skipped.GetName() != "chainlog_view_skipped_events_total" || skipped.GetMetric()[0].GetCounter().GetValue() != 3 {
		t.Errorf("metric = %v, expected 3 skipped events", skipped)
	}
}

// forkedSource fails every stream after its first records.
type forkedSource struct{ viewsource.Source }

type forkedStream struct {
	viewsource.Stream
	hasRead bool
}

func (s forkedSource) OpenStream(ctx context.Context, options viewsource.StreamOptions) (viewsource.Stream, error) {
	stream, err := s.Source.OpenStream(ctx, options)
	return &forkedStream{Stream: stream}, err
}

func (s *forkedStream) ReadRecords(ctx context.Context) ([]client.Record, error) {
	if s.hasRead {
		return nil, entry.Errorf(entry.CodeForkDetected, "two heads conflict")
	}
	s.hasRead = true
	return s.Stream.ReadRecords(ctx)
}

func TestStoppedOrClosedViewRefusesReads(t *testing.T) {
	f := newFixture(t)
	forked, closed := f.openView(forkedSource{f.Source}, Options{}), f.openView(f.Source, Options{})
	if err := forked.WaitForFailure(t.Context()); entry.GetCode(err) != entry.CodeForkDetected {
		t.Errorf("WaitForFailure = %v, expected CodeForkDetected", err)
	}
	testutil.RequireNoError(t, closed.WaitUntilReady(t.Context()))
	testutil.RequireNoError(t, closed.Close())
	for v, expected := range map[*testView]entry.Code{forked: entry.CodeForkDetected, closed: entry.CodeClosed} {
		if _, err := v.Get(t.Context(), testShard, []byte("k"), 0); entry.GetCode(err) != expected {
			t.Errorf("Get error = %v, expected %s", err, expected)
		}
		if _, err := v.Get(t.Context(), "de/ham", []byte("k"), 0); entry.GetCode(err) != entry.CodeUnknownShard {
			t.Errorf("Get error = %v, expected CodeUnknownShard", err)
		}
	}
}

func TestReadPermissionFollowsLog(t *testing.T) {
	f := newFixture(t)
	reader, writer := f.Log.AddWriter("reader", entry.PermissionRead), f.Log.AddWriter("writer", entry.PermissionAppend)
	v := f.openView(f.Source, Options{})
	getCode := func(holder *logtest.Writer) entry.Code {
		v.getAtHead("k")
		return entry.GetCode(v.CheckReadPermission(t.Context(), testShard, holder.Signers[0].GetPublicKey()))
	}
	if getCode(reader) != "" || getCode(writer) != entry.CodePermissionDenied {
		t.Errorf("codes are %q for the reader and %q for the writer", getCode(reader), getCode(writer))
	}
	if f.admin.Revoke(reader); getCode(reader) != entry.CodePermissionDenied {
		t.Errorf("a revoked key may still read")
	}
}

func TestInvalidDefinitionIsRefused(t *testing.T) {
	sources := map[entry.ShardName]viewsource.Source{testShard: newFixture(t).Source}
	for field, alter := range map[string]func(*Definition){
		"Name":    func(d *Definition) { d.Name = "../trail" },
		"Version": func(d *Definition) { d.Version = 0 },
		"Reduce":  func(d *Definition) { d.Reduce = nil },
		"Expiry":  func(d *Definition) { d.Expiry = map[string]time.Duration{"delivered": 0} },
	} {
		definition := newTrailDefinition()
		alter(&definition)
		if _, err := OpenSources(definition, sources, Options{}); entry.GetCode(err) != entry.CodeInvalidArgument || !strings.Contains(err.Error(), field) {
			t.Errorf("error = %v, expected CodeInvalidArgument about %s", err, field)
		}
	}
}
