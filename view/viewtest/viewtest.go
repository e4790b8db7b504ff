// Package viewtest runs a view on a log in memory, for unit tests of a
// view.Definition. It uses the real verifier and row store, and no network or disk.
package viewtest

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ridgeway-exchange/chainlog/entry"
	"github.com/ridgeway-exchange/chainlog/epcis"
	"github.com/ridgeway-exchange/chainlog/internal/testing/logtest"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource"
	"github.com/ridgeway-exchange/chainlog/internal/viewsource/memorysource"
	"github.com/ridgeway-exchange/chainlog/view"
)

// Shard is the name of a Tester's shard.
const Shard entry.ShardName = "nl/rtm"

// DefaultSubject is the subject of the events of Append.
const DefaultSubject = "tester"

// Tester appends to one shard. Each method returns once the view reflects its
// entry, and fails the test on any error. It serves one goroutine.
type Tester struct {
	// View is the view under test, for code that takes one.
	View *view.View

	t          testing.TB
	definition view.Definition
	shard      *memorysource.Source
	writers    map[string]*logtest.Writer

	mutex      sync.Mutex
	skipErrors []error
}

// New starts a view of definition on an empty shard. When the test ends, it
// replays the compacted log into a second view and fails the test if the states
// differ, which happens when Reduce is not deterministic.
func New(t testing.TB, definition view.Definition) *Tester {
	t.Helper()
	tester := &Tester{
		t: t, definition: definition, writers: map[string]*logtest.Writer{},
		shard: memorysource.NewShard(logtest.NewCountry(t, Shard.GetCountry()).CreateShard(Shard)),
	}
	tester.View = tester.openView(func(_ entry.ShardName, _ *view.Event, err error) {
		tester.mutex.Lock()
		defer tester.mutex.Unlock()
		tester.skipErrors = append(tester.skipErrors, err)
	})
	t.Cleanup(tester.compareWithReplay)
	return tester
}

func (t *Tester) openView(onSkip func(entry.ShardName, *view.Event, error)) *view.View {
	t.t.Helper()
	opened, err := view.OpenSources(t.definition, map[entry.ShardName]viewsource.Source{Shard: t.shard},
		view.Options{OnSkip: onSkip, ReadTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)})
	t.requireNoError(err)
	return opened
}

func (t *Tester) requireNoError(err error) {
	t.t.Helper()
	if err != nil {
		t.t.Fatalf("viewtest: %v", err)
	}
}

func (t *Tester) compareWithReplay() {
	t.t.Helper()
	t.shard.Compact()
	var digests []view.Digest
	for _, compared := range []*view.View{t.View, t.openView(nil)} {
		digest, err := compared.ComputeDigest(context.Background(), Shard, t.shard.Log.GetPosition())
		t.requireNoError(errors.Join(err, compared.Close()))
		digests = append(digests, digest)
	}
	if digests[0] != digests[1] {
		t.t.Errorf("viewtest: a replay has state digest %s and the live view %s; Reduce must depend only on its arguments", digests[1].StateDigest, digests[0].StateDigest)
	}
}

func (t *Tester) publishEntry(position uint64) uint64 {
	t.t.Helper()
	t.shard.Publish()
	_, err := t.View.Get(t.t.Context(), Shard, nil, position)
	t.requireNoError(err)
	return position
}

// Append appends one event and returns its position.
func (t *Tester) Append(key, eventType, payload string) uint64 {
	t.t.Helper()
	return t.AppendEvents(DefaultSubject, entry.NewEvent(eventType, []byte(key), []byte(payload)))
}

// AppendEvents appends events as one entry, under a grant with the given subject, and returns its position.
// Like a client.Writer, it gives each key its canonical spelling.
func (t *Tester) AppendEvents(subject string, events ...entry.Event) uint64 {
	t.t.Helper()
	events = slices.Clone(events)
	for index := range events {
		events[index].Key = epcis.NormalizeKey(events[index].Key)
	}
	return t.AppendVerbatim(subject, events...)
}

// AppendVerbatim is AppendEvents that keeps each key's spelling, as a log from before feature level 2 may.
func (t *Tester) AppendVerbatim(subject string, events ...entry.Event) uint64 {
	t.t.Helper()
	if t.writers[subject] == nil {
		t.writers[subject] = t.shard.Log.AddWriter(subject, entry.PermissionAppend)
	}
	return t.publishEntry(t.writers[subject].AppendEvents(events...))
}

// EraseKey erases all events of key.
func (t *Tester) EraseKey(key string) {
	t.t.Helper()
	t.publishEntry(t.shard.Log.Admin.EraseKey(key))
}

// EraseEvent erases the event of key at position and index.
func (t *Tester) EraseEvent(key string, position uint64, index int) {
	t.t.Helper()
	t.publishEntry(t.shard.Log.Admin.EraseEvent(key, position, index))
}

// AdvanceClock moves the log's clock forward and appends a checkpoint, which removes expired rows.
func (t *Tester) AdvanceClock(duration time.Duration) {
	t.t.Helper()
	t.shard.Log.AdvanceClock(duration)
	t.publishEntry(t.shard.Log.AppendCheckpoint())
}

// Get returns the row of key.
func (t *Tester) Get(key string) view.Row {
	t.t.Helper()
	row, err := t.View.Get(t.t.Context(), Shard, []byte(key), 0)
	t.requireNoError(err)
	return row
}

// FindKeys returns the keys that the view's index lists under term, in ascending order.
func (t *Tester) FindKeys(term string) []string {
	t.t.Helper()
	var keys []string
	_, err := t.View.ReadAt(t.t.Context(), view.Positions{Shard: 0}, func(reader *view.Reader) error {
		for row := range reader.FindRows(Shard, term) {
			keys = append(keys, string(row.Key))
		}
		return nil
	})
	t.requireNoError(err)
	slices.Sort(keys)
	return keys
}

// ListSkipErrors returns the error or panic of each event that Reduce has failed for.
func (t *Tester) ListSkipErrors() []error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.skipErrors)
}
